#include "client/client_runtime.h"

#include <algorithm>

#include "common/log.h"
#include "proto/monitoring.pb.h"

namespace dcfs {
namespace {

constexpr Duration kMapTimeout = 4s;
constexpr Duration kRootTimeout = 20s;
constexpr Duration kStatisticsInterval = 1s;
constexpr Duration kStatisticsTimeout = 10s;

}  // namespace

Result<std::unique_ptr<ClientRuntime>> ClientRuntime::create(const ClientConfig& config, Role role) {
  const std::filesystem::path& path = role == Role::kClient ? config.credential : config.administrator_credential;
  if (path.empty()) {
    return Status(ErrorCode::kPermissionDenied, "this command needs administrator_credential in the configuration");
  }
  DCFS_ASSIGN_OR_RETURN(const Credential credential, Credential::load(path));
  return std::unique_ptr<ClientRuntime>(new ClientRuntime(config, credential));
}

Result<std::unique_ptr<ClientRuntime>> ClientRuntime::create(const std::filesystem::path& config_path, Role role) {
  DCFS_ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(config_path));
  return create(config, role);
}

ClientRuntime::ClientRuntime(const ClientConfig& config, const Credential& credential)
    : config_(config), credential_(credential) {
  loop_.run_function([&] {
    // Clients share one configuration, and must not all follow the map on its first server.
    std::vector<Address> seeds = config.servers;
    std::ranges::shuffle(seeds, get_random());
    transport_ = create_tcp_transport(credential, config.encrypt_piece_traffic);
    endpoint_ = std::make_unique<RpcEndpoint>(*transport_);
    cluster_ = std::make_unique<ClusterClient>(*endpoint_, std::move(seeds), ClusterClient::MapSource::kAnyServer);
  });
}

ClientRuntime::~ClientRuntime() {
  if (file_system_) {
    const Status status = loop_.run_task([&] { return file_system_->disconnect(); });
    if (!status.is_ok()) DCFS_LOG_WARNING("cannot disconnect cleanly: {}", status.get_message());
  }
  loop_.run_function([&] {
    scope_.reset();
    file_system_.reset();
    cluster_.reset();
    endpoint_.reset();
    transport_.reset();
  });
}

void ClientRuntime::start_transfer_threads() {
  if (config_.transfer_thread_count == 0) return;
  transfer_threads_ = std::make_unique<EndpointPool>(config_.transfer_thread_count, [this] {
    return create_tcp_transport(credential_, config_.encrypt_piece_traffic);
  });
}

std::vector<Executor*> ClientRuntime::list_executors() {
  std::vector<Executor*> executors = transfer_threads_ ? transfer_threads_->list_executors() : std::vector<Executor*>();
  executors.push_back(&loop_);
  return executors;
}

Status ClientRuntime::connect_cluster() {
  return loop_.run_task([&] { return cluster_->wait_for_map(kMapTimeout); });
}

Status ClientRuntime::connect_file_system() {
  DCFS_RETURN_IF_ERROR(connect_cluster());
  FileSystemOptions options = config_.file_system;
  options.transfer_threads = transfer_threads_.get();
  return loop_.run_task([&] {
    file_system_ = std::make_unique<FileSystem>(*cluster_, options);
    scope_ = std::make_unique<TaskScope>();
    scope_->spawn(report_statistics());
    return file_system_->connect(kRootTimeout);
  });
}

// A report that fails is dropped, and an idle client sends none.
Task<> ClientRuntime::report_statistics() {
  while (true) {
    co_await sleep_for(kStatisticsInterval);
    proto::ReportClientStatistics::Request request;
    *request.mutable_statistics() = file_system_->take_statistics();
    if (request.statistics().ByteSizeLong() == 0) continue;
    std::ignore = co_await cluster_->call_leader<proto::ReportClientStatistics>(kManagerRaftGroup, std::move(request),
                                                                                kStatisticsTimeout);
  }
}

}  // namespace dcfs
