#include "cli/mount_takeover.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/signalfd.h>

#include "admin/local/background_process.h"
#include "cli/mount_client.h"
#include "client/upgrade/client_state.h"
#include "client/upgrade/logged_map.h"
#include "cluster/files/volumes.h"
#include "cluster/recovery/lineage_succession.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "fuse/upgrade/mount_dependencies.h"

namespace dcfs {
namespace {

using fuse::InheritedMount;
using fuse::RestartMemory;

Result<ClientConfig> load_config_file(const std::filesystem::path& path, const InheritedMount& mount) {
  DCFS_RETURN_IF_ERROR(fuse::check_outside_mount(path, mount.channel.mount_device));
  return load_client_config(path);
}

// The file can have newer addresses than the saved text.
Result<ClientConfig> load_config(const std::filesystem::path& path, const InheritedMount& mount,
                                 const RestartMemory& memory) {
  Result<ClientConfig> config = load_config_file(path, mount);
  const std::string saved_text = memory.get_header().config.load();
  if (config.is_ok() || saved_text.empty()) return config;
  DCFS_LOG_WARNING("{}; continuing with the previous configuration", config.get_status().get_message());
  return parse_client_config(path, saved_text);
}

// The sessions belong to the predecessor's credential, whatever its file has by now.
Result<Credential> load_credential(const ClientConfig& config, const RestartMemory& memory) {
  const std::string saved_pem = memory.get_header().credential.load();
  return saved_pem.empty() ? Credential::load(config.credential) : Credential::parse(saved_pem);
}

Result<std::unique_ptr<ClientRuntime>> reconnect_cluster(
    const ClientConfig& config, const InheritedMount& mount, const RestartMemory& memory,
    const std::optional<proto::MapDelta>& initial_map = std::nullopt) {
  DCFS_ASSIGN_OR_RETURN(const Credential credential, load_credential(config, memory));
  auto client = std::make_unique<ClientRuntime>(config, credential, Role::kClient, initial_map);
  if (mount.lineage_id != 0)
    client->get_loop().run_function([&] { client->get_cluster().set_stored_lineage_id(mount.lineage_id); });
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  if (mount.lineage_id == 0 || accepts_clients_of(read_lineage(*client), mount.lineage_id)) return client;
  return Status(ErrorCode::kInvalidArgument, "the configuration names another file system than the mounted one");
}

// Release 0.4 passes its environment unfiltered.
Status check_environment(dev_t mount_device) {
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (fuse::remove_paths_through_mount(*variable, mount_device) == *variable) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the mount's environment has {}, which leads through the mount itself", *variable);
  }
  return {};
}

// Release 0.4 saves no credential, so only the shards can tell whether its file has been replaced.
Status check_session_ownership(ClientRuntime& client, const RestartMemory& memory) {
  for (const auto& [shard, session_id] :
       client::list_logged_sessions(memory.get_log_memory(), RestartMemory::kLogSize)) {
    proto::ListVolumes::Request request;
    request.mutable_header()->set_session_id(session_id);
    const auto response = client.get_loop().run_task([&] {
      return call_shard_leader<proto::ListVolumes>(client.get_cluster(), shard, request, timeouts::kNoProgressTimeout);
    });
    if (response.get_code() == ErrorCode::kPermissionDenied) return response.get_status();
  }
  return {};
}

Status check_takeover(const std::filesystem::path& config_path, const InheritedMount& mount) {
  DCFS_RETURN_IF_ERROR(check_environment(mount.channel.mount_device));
  DCFS_ASSIGN_OR_RETURN(const ClientConfig config, load_config_file(config_path, mount));
  DCFS_RETURN_IF_ERROR(fuse::check_outside_mount(config.credential, mount.channel.mount_device));
  DCFS_ASSIGN_OR_RETURN(
      UniqueDescriptor memory_file,
      open_descriptor(fmt::format("/proc/{}/fd/{}", ::getppid(), mount.channel.restart_memory_descriptor), O_RDWR));
  DCFS_ASSIGN_OR_RETURN(const RestartMemory memory, RestartMemory::attach(std::move(memory_file)));
  DCFS_ASSIGN_OR_RETURN(const auto client, reconnect_cluster(config, mount, memory));
  if (memory.get_header().credential.size > 0 || client->get_credential().get_role() != Role::kTeam) return {};
  return check_session_ownership(*client, memory)
      .add_context(fmt::format("{} must still have the credential of the mount", config.credential.string()));
}

// Returns an error early if a stop signal is pending or the kernel has closed the connection.
Status wait_for_retry(int connection) {
  const sigset_t stop_signals = fuse::make_stop_signal_set();
  const UniqueDescriptor signals(::signalfd(-1, &stop_signals, SFD_CLOEXEC));
  std::array<pollfd, 2> entries{{{.fd = signals.get(), .events = POLLIN}, {.fd = connection}}};
  if (::poll(entries.data(), entries.size(), timeouts::kProgressCheckInterval / 1ms) <= 0) return {};
  return {ErrorCode::kShutDown,
          entries[0].revents != 0 ? "the mount has received a stop signal" : "the kernel has closed the connection"};
}

// An exit fails every open descriptor. But no call can time out or be interrupted during this wait. After an upgrade it
// has no deadline, because mappings can have stores that only this process can write back. After a crash, the
// second attempt needs no server if the restart log has a map.
Result<std::unique_ptr<ClientRuntime>> wait_for_cluster(const std::filesystem::path& config_path,
                                                        const fuse::KernelOptions& fuse_options,
                                                        const InheritedMount& mount, const RestartMemory& memory) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  Duration timeout_extension = fuse_options.io_timeout_extension.value_or(0s);
  std::optional<proto::MapDelta> logged_map;
  const auto connect = [&]() -> Result<std::unique_ptr<ClientRuntime>> {
    DCFS_ASSIGN_OR_RETURN(ClientConfig config, load_config(config_path, mount, memory));
    apply_mount_options(config, fuse_options, mount.channel.mount_path);
    config.file_system.client_id = memory.get_header().client_id;
    timeout_extension = config.file_system.io_timeout_extension;
    return reconnect_cluster(config, mount, memory, logged_map);
  };
  while (true) {
    Result<std::unique_ptr<ClientRuntime>> client = connect();
    const TimePoint deadline = start_time + timeouts::kNoProgressTimeout + timeout_extension;
    if (client.is_ok() || client.get_code() == ErrorCode::kPermissionDenied ||
        (mount.is_restart() && std::chrono::steady_clock::now() >= deadline)) {
      return client;
    }
    DCFS_LOG_WARNING("cannot resume the mount yet: {}", client.get_status().get_message());
    DCFS_RETURN_IF_ERROR(wait_for_retry(mount.channel.connection_descriptor));
    if (mount.is_restart() && client.get_code() == ErrorCode::kUnreachable)
      logged_map = client::find_logged_map(memory.get_log_memory(), RestartMemory::kLogSize);
  }
}

}  // namespace

Status resume_mount(const std::filesystem::path& config_path, const fuse::KernelOptions& fuse_options,
                    InheritedMount inherited) {
  skip_start_report();
  if (inherited.is_dry_run) return check_takeover(config_path, inherited);
  configure_logging(LogLevel::kInfo);
  DCFS_ASSIGN_OR_RETURN(auto memory, RestartMemory::attach(UniqueDescriptor(
                                         ::fcntl(inherited.channel.restart_memory_descriptor, F_DUPFD_CLOEXEC, 0))));
  const auto client = wait_for_cluster(config_path, fuse_options, inherited, memory);
  if (!client.is_ok()) {
    memory.get_header().is_restartable = false;
    return client.get_status().add_context(inherited.is_restart() ? "cannot restart the crashed mount"
                                                                  : "cannot resume the upgraded mount");
  }
  memory = {};  // The channel attaches it again, through the original descriptor.
  ClientRuntime& runtime = **client;
  runtime.start_transfer_threads();
  runtime.get_loop().run_function([&] { runtime.create_file_system(); });
  return serve_mount(runtime, {.fuse_options = fuse_options, .inherited = std::move(inherited)});
}

}  // namespace dcfs
