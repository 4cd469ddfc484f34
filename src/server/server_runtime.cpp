#include "server/server_runtime.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>

#include <regex>

#include "common/descriptor_limit.h"
#include "common/log.h"
#include "drive/drive_file.h"
#include "drive/io_ring.h"
#include "drive/superblock.h"
#include "metadata/state/schema.h"
#include "runtime/tcp/wire_format.h"

namespace dcfs {
namespace {

// Locks the server's directory and checks that it does not belong to another cluster or server.
Result<UniqueDescriptor> claim_directory(const ServerConfig& config, const ClusterId& cluster_id) {
  DCFS_RETURN_IF_ERROR(ensure_directory(config.directory));
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor lock, open_descriptor(config.directory, O_RDONLY | O_DIRECTORY));
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kAlreadyExists, "directory {} is in use by another server", config.directory.string());
  }
  const std::filesystem::path path = config.directory / "owner";
  const std::string expected = fmt::format("server {} of cluster {}", config.record.id(), cluster_id);
  if (const auto stored = read_text_file(path); stored.is_ok()) {
    if (*stored == expected) return lock;
    // Anything else is damage to this file, which must not keep the server down.
    if (std::regex_match(stored->substr(0, 80), std::regex("server [0-9]+ of cluster [0-9a-f]{32}"))) {
      return make_error(ErrorCode::kInvalidArgument, "directory {} belongs to {}, but this is {}",
                        config.directory.string(), *stored, expected);
    }
  }
  // A server with a full disk still serves its pieces.
  if (const Status status = replace_text_file(path, expected); status.get_code() != ErrorCode::kNoSpace) {
    DCFS_RETURN_IF_ERROR(status);
  }
  return lock;
}

// Raft and the failure detector have deadlines, and piece traffic can keep every core busy. On Linux this applies to
// the calling thread. Without CAP_SYS_NICE or RLIMIT_NICE it fails, which is harmless.
void raise_thread_priority() {
  constexpr int kNiceDecrement = 5;
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) - kNiceDecrement);
}

}  // namespace

std::string get_server_version() {
  return fmt::format("{} (wire {}, metadata {}, drive {})", DCFS_VERSION, tcp::kWireVersion, metadata::kSchemaVersion,
                     drive::kDriveFormatVersion);
}

void ServerRuntime::Listener::close() {
  loop.run_function([&] {
    endpoints.reset();
    endpoint.reset();
    transport.reset();
  });
}

Status ServerRuntime::Listener::listen(const std::function<std::unique_ptr<Transport>()>& create_transport,
                                       const Address& address, uint64_t bandwidth, size_t thread_count) {
  std::vector<EndpointGroup::Thread> other_threads;
  while (other_threads.size() + 1 < thread_count) {
    other_threads.push_back({&other_loops.emplace_back(thread_name), create_transport});
  }
  Status status;
  loop.run_function([&] {
    transport = create_transport();
    endpoint = std::make_unique<RpcEndpoint>(*transport, bandwidth);
    endpoints = std::make_unique<EndpointGroup>(*endpoint, other_threads);
    status = endpoint->listen(address);
  });
  return status;
}

Result<std::unique_ptr<ServerRuntime>> ServerRuntime::start(const ServerConfig& config, ServerDevices devices) {
  DCFS_ASSIGN_OR_RETURN(const Credential credential, Credential::load(config.credential));
  if (credential.get_role() != Role::kServer) {
    return make_error(ErrorCode::kPermissionDenied, "{} is not a server credential", config.credential.string());
  }
  // Otherwise it would report all of its drives as failed, and they would be rebuilt without a grace period.
  DCFS_RETURN_IF_ERROR(drive::check_io_uring_support());
  std::unique_ptr<ServerRuntime> server(new ServerRuntime(std::move(devices)));
  const auto create_transport = [&] {
    return server->devices_.create_transport(credential, config.encrypt_piece_traffic, config.socket_options);
  };
  server->control_.loop.run_function(raise_thread_priority);
  DCFS_RETURN_IF_ERROR(
      server->control_.listen(create_transport, config.listen_address, /*bandwidth=*/0, /*thread_count=*/1));
  DCFS_RETURN_IF_ERROR(server->data_.listen(create_transport, config.listen_data_address, config.network_bandwidth,
                                            config.data_thread_count));
  DCFS_ASSIGN_OR_RETURN(server->directory_lock_, claim_directory(config, credential.get_cluster_id()));
  DCFS_RETURN_IF_ERROR(server->start_control_services(config));
  DCFS_RETURN_IF_ERROR(server->start_data_services(config, credential.get_cluster_id()));
  DCFS_LOG_INFO("server {} of cluster {} is listening on {}", config.record.id(), credential.get_cluster_id(),
                config.listen_address);
  return server;
}

ServerRuntime::~ServerRuntime() {
  data_.loop.run_function([&] { data_services_.reset(); });
  control_.loop.run_function([&] {
    control_services_.reset();
    engine_.reset();
  });
  // The kernel does not end a thread that has a request on a hung drive. The next process needs all of these.
  data_.close();
  control_.close();
  directory_lock_ = UniqueDescriptor();
}

void ServerRuntime::set_throttles(const ServerConfig& config) {
  data_.loop.run_function([&] {
    data_services_->get_storage().set_drive_bandwidth(config.drive_bandwidth);
    data_.endpoint->set_network_bandwidth(config.network_bandwidth);
  });
}

Status ServerRuntime::start_control_services(const ServerConfig& config) {
  return control_.loop.run_task([&]() -> Task<Status> {
    DCFS_CO_ASSIGN_OR_RETURN(engine_, open_rocksdb_engine(config.directory / "raft"));
    control_services_ = std::make_unique<ControlServices>(*control_.endpoint, *engine_, config.record, config.seeds);
    co_return co_await control_services_->start();
  });
}

Status ServerRuntime::start_data_services(const ServerConfig& config, const ClusterId& cluster_id) {
  StorageOptions options{.cluster_id = cluster_id,
                         .server = config.record,
                         .drive_bandwidth = config.drive_bandwidth,
                         .commit_marks = control_services_->get_commit_marks(),
                         .list_replicas = [this] { return control_services_->list_replicas(); },
                         .get_metadata_disk_fault = [this] { return control_services_->get_metadata_disk_fault(); },
                         .get_connection_refusal_age = get_connection_refusal_age,
                         .read_processor_times = read_processor_times};
  options.server.set_version(get_server_version());
  const FileAllocation allocation = config.has_sparse_drive_files ? FileAllocation::kSparse : FileAllocation::kFull;
  for (const std::string& path : config.drives) {
    DCFS_RETURN_IF_ERROR(drive::check_file_system_type(path));
    options.drives.push_back({path, [this, path, size = config.drive_size, allocation] {
                                return devices_.open_drive(path, size, allocation);
                              }});
  }
  DCFS_ASSIGN_OR_RETURN(data_services_,
                        data_.loop.run_task([&] { return DataServices::start(*data_.endpoints, std::move(options)); }));
  return {};
}

}  // namespace dcfs
