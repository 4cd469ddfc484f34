#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "admin/background_process.h"
#include "admin/mount_process.h"
#include "cli/command.h"
#include "cli/mount_point.h"
#include "client/client_runtime.h"
#include "cluster/generation.h"
#include "common/log.h"
#include "common/mount_privileges.h"
#include "common/timeouts.h"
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

Lineage read_lineage(ClientRuntime& client) {
  Lineage lineage;
  client.get_loop().run_function([&] { lineage = get_lineage(client.get_cluster().get_map()); });
  return lineage;
}

Status serve_mount(ClientRuntime& client, MountOptions options) {
  client.get_loop().run_function([&] { client.open_mount_connections(); });
  options.lineage_id = read_lineage(client).id;
  options.client_id = client.get_client_id();
  DCFS_RETURN_IF_ERROR(run_fuse_mount(client.get_loop(), client.get_file_system(), std::move(options)));
  return client.disconnect_file_system();
}

Result<std::unique_ptr<ClientRuntime>> create_client(const std::filesystem::path& config_path,
                                                     const fuse::KernelOptions& fuse_options,
                                                     const std::string& mount_point, uint64_t client_id) {
  DCFS_ASSIGN_OR_RETURN(ClientConfig config, load_client_config(config_path));
  config.mount_point = mount_point;
  config.file_system.client_id = client_id;
  if (fuse_options.io_timeout_extension) config.file_system.io_timeout_extension = *fuse_options.io_timeout_extension;
  return ClientRuntime::create(config, Role::kClient);
}

Result<std::unique_ptr<ClientRuntime>> reconnect_cluster(const std::filesystem::path& config_path,
                                                         const fuse::KernelOptions& fuse_options,
                                                         const fuse::InheritedMount& mount, uint64_t client_id = 0) {
  DCFS_ASSIGN_OR_RETURN(auto client, create_client(config_path, fuse_options, mount.channel.mount_path, client_id));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  if (mount.lineage_id == 0 || read_lineage(*client).descends_from(mount.lineage_id)) return client;
  return make_error(ErrorCode::kInvalidArgument, "{} names another file system than the mounted one",
                    config_path.string());
}

// No program serves the mount while its successor reads these files.
Status check_outside_mount(const std::filesystem::path& path, dev_t mount_device) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& name : path) {
    prefix /= name;
    if (struct stat status{}; ::stat(prefix.c_str(), &status) == 0 && status.st_dev == mount_device) {
      return make_error(ErrorCode::kInvalidArgument, "the path {} leads through the mount itself", path.string());
    }
  }
  return {};
}

Status check_takeover(const std::filesystem::path& config_path, const fuse::KernelOptions& fuse_options,
                      const fuse::InheritedMount& mount) {
  DCFS_ASSIGN_OR_RETURN(const auto client, reconnect_cluster(config_path, fuse_options, mount));
  DCFS_RETURN_IF_ERROR(check_outside_mount(config_path, mount.channel.mount_device));
  return check_outside_mount(client->get_config().credential, mount.channel.mount_device);
}

// Continues a mount after an upgrade or a crash.
Status resume_mount(const std::filesystem::path& config_path, const fuse::KernelOptions& fuse_options,
                    fuse::InheritedMount inherited) {
  skip_start_report();
  if (inherited.is_dry_run) return check_takeover(config_path, fuse_options, inherited);
  configure_logging(LogLevel::kInfo);
  const Result<ClientConfig> config = load_client_config(config_path);
  const TimePoint deadline =
      std::chrono::steady_clock::now() + timeouts::kNoProgressTimeout +
      fuse_options.io_timeout_extension.value_or(config.is_ok() ? config->file_system.io_timeout_extension : 0s);
  DCFS_ASSIGN_OR_RETURN(auto memory, fuse::RestartMemory::attach(UniqueDescriptor(
                                         ::fcntl(inherited.channel.restart_memory_descriptor, F_DUPFD_CLOEXEC, 0))));
  auto client = reconnect_cluster(config_path, fuse_options, inherited, memory.get_header().client_id);
  // An exit fails every open descriptor. But no call can time out or be interrupted during this wait.
  while (!client.is_ok()) {
    if (inherited.is_restart() && std::chrono::steady_clock::now() >= deadline) {
      memory.get_header().is_restartable = false;
      return client.get_status().add_context("cannot restart the crashed mount");
    }
    DCFS_LOG_WARNING("cannot resume the mount yet: {}", client.get_status().get_message());
    std::this_thread::sleep_for(timeouts::kProgressCheckInterval);
    client = reconnect_cluster(config_path, fuse_options, inherited, memory.get_header().client_id);
  }
  memory = {};  // The channel attaches it again, through the original descriptor.
  ClientRuntime& runtime = **client;
  runtime.start_transfer_threads();
  runtime.get_loop().run_function([&] { runtime.create_file_system(); });
  return serve_mount(runtime, {.fuse_options = fuse_options, .inherited = std::move(inherited)});
}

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
                      "{}. Mount as root on the host, or pass -o {} and accept the limits in docs/posix.md",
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
  DCFS_ASSIGN_OR_RETURN(
      const auto client,
      create_client(config_path, fuse_options, std::filesystem::canonical(arguments.mount_point, ignored_error),
                    /*client_id=*/0));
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
