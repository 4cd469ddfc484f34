#include <csignal>

#include "admin/local/background_process.h"
#include "admin/local/mount_process.h"
#include "cli/command.h"
#include "cli/mount_client.h"
#include "cli/mount_point.h"
#include "cli/mount_takeover.h"
#include "client/client_runtime.h"
#include "common/log.h"
#include "common/mount_privileges.h"
#include "fuse/fuse_mount.h"
#include "fuse/supervisor/supervisor.h"
#include "fuse/transport/mount_options.h"
#include "fuse/upgrade/upgrade_request.h"

namespace dcfs {
namespace {

struct MountArguments {
  std::string mount_point;
  std::vector<std::string> options;
  std::string log_path;
  bool is_foreground = false;
  bool is_upgrade = false;
};

Status run_mount(const std::filesystem::path& config_path, const MountArguments& arguments) {
  if (arguments.is_upgrade) return fuse::request_upgrade(arguments.mount_point);
  // `mount -a` recognizes a mounted entry of fstab by its source.
  DCFS_ASSIGN_OR_RETURN(const fuse::KernelOptions fuse_options,
                        fuse::convert_mount_options(std::filesystem::absolute(config_path), arguments.options));
  DCFS_ASSIGN_OR_RETURN(std::optional<fuse::InheritedMount> inherited, fuse::take_inherited_mount());
  if (inherited) return resume_mount(config_path, fuse_options, *std::move(inherited));
  DCFS_RETURN_IF_ERROR(check_mount_point(arguments.mount_point));
  if (const Status status = check_mount_privileges(); !status.is_ok() && !fuse_options.is_unprivileged) {
    return make_error(status.get_code(),
                      "{}. Mount as root on the host, or pass -o {} and accept the limits in docs/user/posix.md",
                      status.get_message(), kUnprivilegedMountOption);
  }
  if (!arguments.is_foreground) {
    std::filesystem::path log_path = arguments.log_path;
    if (log_path.empty()) {
      DCFS_ASSIGN_OR_RETURN(log_path, get_default_mount_log_path());
    }
    return start_mount_process(config_path, arguments.mount_point, log_path, arguments.options).get_status();
  }
  configure_logging(LogLevel::kInfo);
  // The programs that use a mount outlive the terminal that started it.
  std::signal(SIGHUP, SIG_IGN);
  std::error_code ignored_error;  // run_fuse_mount() reports it.
  DCFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path));
  apply_mount_options(config, fuse_options, std::filesystem::canonical(arguments.mount_point, ignored_error));
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config, Role::kClient));
  // No job depends on a new mount, so a wrong address fails it at once, whatever io_timeout is.
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  client->start_transfer_threads();
  DCFS_RETURN_IF_ERROR(client->connect_file_system());
  return serve_mount(*client, {.mount_point = arguments.mount_point, .fuse_options = fuse_options, .on_mounted = [] {
                                 report_start({});
                               }});
}

}  // namespace

void add_mount_command(CLI::App& app) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App& command = add_client_command(app, "mount", "Mount the file system",
                                         [arguments](const auto& path) { return run_mount(path, *arguments); });
  command.add_option("MOUNTPOINT", arguments->mount_point, "An existing directory")->required();
  command
      .add_option("-o,--options", arguments->options,
                  "Options of mount(8), such as ro or noexec. subdir=PATH mounts a subdirectory. A user other than "
                  "root needs unprivileged")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--foreground", arguments->is_foreground, "Stay attached, and log to standard error");
  command
      .add_option(
          "--log", arguments->log_path,
          "The log file of a background mount. Default: /var/log/dcfs-mount.log, or else ~/.local/state/dcfs/mount.log")
      ->excludes("--foreground");
  command
      .add_flag("--upgrade", arguments->is_upgrade,
                "Make this program serve the existing mount. Open files, mappings and locks stay valid")
      ->excludes("--foreground", "--log", "--options");

  const auto descriptors = std::make_shared<fuse::SupervisorDescriptors>();
  CLI::App& supervisor =
      *app.add_subcommand(fuse::kSupervisorCommand, "Act for a mount that is paused or has died")->group("");
  supervisor.add_option("DESCRIPTORS", *descriptors, "The descriptors that the mount passes")
      ->required()
      ->expected(fuse::kMinSupervisorDescriptorCount, -1);
  set_action(supervisor, [descriptors] { return fuse::run_supervisor(*descriptors); });
}

}  // namespace dcfs
