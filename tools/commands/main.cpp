#include "admin/local/background_process.h"
#include "cli/program.h"
#include "commands/commands.h"

int main(int argc, char** argv) {
  dcfs::BackgroundProcess::set_executable_path(dcfs::get_sibling_executable_path("dcfs"));
  return dcfs::run_program(argc, argv, [](CLI::App& app) {
    dcfs::add_bench_commands(app);
    dcfs::add_simulate_command(app);
    dcfs::add_tools_manual_command(app);
  });
}
