#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "cli/command.h"
#include "common/crash_handler.h"
#include "common/descriptor_limit.h"
#include "common/files.h"

namespace {

// Servers and clients keep connections to every server.
void reserve_descriptors() {
  constexpr uint64_t kReservedDescriptorCount = 8192;
  const uint64_t descriptor_limit = dcfs::raise_descriptor_limit();
  // Once a process has threads, each doubling of its descriptor table blocks for an RCU grace period.
  const auto last_descriptor = static_cast<int>(std::min(descriptor_limit, kReservedDescriptorCount) - 1);
  const dcfs::UniqueDescriptor duplicate(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  dcfs::install_crash_handler();
  reserve_descriptors();

  CLI::App app("A declustered, erasure-coded distributed file system.", "dcfs");
  app.set_version_flag("--version", "dcfs " DCFS_VERSION);
  app.require_subcommand(1);
  // A mistyped flag is the cause even when it also leaves a required one missing, which CLI11 reports first.
  app.failure_message([](const CLI::App* root, const CLI::Error& error) {
    const std::vector<std::string> unexpected = root->remaining(true);
    const std::string cause =
        unexpected.empty() ? error.what() : fmt::format("unexpected argument '{}'", unexpected[0]);
    return fmt::format("dcfs: {}\nRun with --help for usage.\n", cause);
  });
  dcfs::add_cluster_commands(app);
  dcfs::add_deployment_commands(app);
  dcfs::add_mount_command(app);
  dcfs::add_status_commands(app);
  dcfs::add_monitor_command(app);
  dcfs::add_config_commands(app);
  dcfs::add_operations_commands(app);
  dcfs::add_metadata_commands(app);
  dcfs::add_fsck_command(app);
  dcfs::add_locate_command(app);
  dcfs::add_bench_commands(app);
  dcfs::add_simulate_command(app);
  dcfs::add_manual_command(app);
  dcfs::add_complete_command(app);
  int exit_status = 0;
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    exit_status = app.exit(error);
  }
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return exit_status;
  std::fputs("dcfs: cannot write to standard output\n", stderr);
  return exit_status == 0 ? 1 : exit_status;
}
