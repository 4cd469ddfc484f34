#include "cli/program.h"
#include "cli/tool_commands.h"

namespace {

void add_commands(CLI::App& app) {
  dcfs::add_cluster_commands(app);
  dcfs::add_deployment_commands(app);
  dcfs::add_mount_command(app);
  dcfs::add_status_commands(app);
  dcfs::add_monitor_command(app);
  dcfs::add_client_management_commands(app);
  dcfs::add_top_command(app);
  dcfs::add_config_commands(app);
  dcfs::add_operations_commands(app);
  dcfs::add_upgrade_commands(app);
  dcfs::add_metadata_commands(app);
  dcfs::add_fsck_command(app);
  dcfs::add_volume_commands(app);
  dcfs::add_usage_command(app);
  dcfs::add_trash_commands(app);
  dcfs::add_credential_commands(app);
  dcfs::add_locate_command(app);
  dcfs::add_tool_commands(app);
  dcfs::add_manual_command(app);
}

}  // namespace

int main(int argc, char** argv) {
  if (dcfs::is_tool_command({argv, argv + argc})) return dcfs::execute_tool_command(argv);
  return dcfs::run_program(argc, argv, add_commands);
}
