#include "client/client_runtime.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>

#include "client/monitoring/client_reporter.h"
#include "cluster/routing/peer_connector.h"
#include "common/descriptor_limit.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "common/transient_error.h"

namespace dcfs {
namespace {

constexpr Duration kMapTimeout = 4s;

// Among many clients, a library client connects only on demand, because a host can have hundreds of them.
Task<> keep_servers_connected(ClusterClient& cluster, const bool& is_mount,
                              std::vector<PeerConnector::ConnectionType> types) {
  // Those for reads and those for writes together leave at least half of the descriptors to the application.
  const size_t max_server_count = raise_descriptor_limit() / 4 / types.size();
  const size_t server_count = std::max<size_t>(cluster.get_map().get_servers().get_records().size(), 1);
  const PeerConnector connector(cluster, types, get_random()() % server_count,
                                [&](size_t) { return is_mount || !cluster.uses_relay() ? max_server_count : 0; });
  co_await sleep_until(TimePoint::max());
}

uint32_t choose_max_transfer_thread_count() {
  constexpr int kMinCount = 3;
  constexpr int kMaxCount = 12;
  cpu_set_t cores{};
  rlimit address_space{};
  // The stack and the heap of each thread take address space that the application may need.
  if (getrlimit(RLIMIT_AS, &address_space) != 0 || address_space.rlim_cur != RLIM_INFINITY) return kMinCount;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return kMaxCount;  // The host has more cores than the set.
  return std::clamp(CPU_COUNT(&cores) / 2, kMinCount, kMaxCount);
}

}  // namespace

Result<std::unique_ptr<ClientRuntime>> ClientRuntime::create(const ClientConfig& config, Role role) {
  const std::filesystem::path& path = role == Role::kClient ? config.credential : config.administrator_credential;
  if (path.empty()) {
    return Status(ErrorCode::kPermissionDenied, "this command needs administrator_credential in the configuration");
  }
  DCFS_ASSIGN_OR_RETURN(const Credential credential, Credential::load(path));
  return std::make_unique<ClientRuntime>(config, credential, role);
}

Result<std::unique_ptr<ClientRuntime>> ClientRuntime::create(const std::filesystem::path& config_path, Role role) {
  DCFS_ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(config_path));
  return create(config, role);
}

ClientRuntime::ClientRuntime(const ClientConfig& config, const Credential& credential, Role role,
                             const std::optional<proto::MapDelta>& initial_map)
    : config_(config), credential_(credential) {
  loop_.run_function([&] {
    // Clients share one configuration, and must not all follow the map on its first server.
    std::vector<Address> seeds = config.servers;
    std::ranges::shuffle(seeds, get_random());
    transport_ = create_tcp_transport(credential, config.encrypt_piece_traffic, config.socket_options);
    endpoint_ = std::make_unique<RpcEndpoint>(*transport_);
    // An administrator's commands scan the whole group table.
    const GroupId initial_group_count = role == Role::kClient ? ClusterClient::kDefaultInitialGroupCount : 0;
    cluster_ = std::make_unique<ClusterClient>(*endpoint_, std::move(seeds), ClusterClient::MapSource::kAnyServer,
                                               initial_group_count, initial_map);
  });
}

ClientRuntime::~ClientRuntime() {
  if (const Status status = disconnect_file_system(); !status.is_ok()) DCFS_LOG_WARNING("{}", status.get_message());
  loop_.run_function([&] {
    scope_.reset();
    reporter_.reset();
    file_system_.reset();
    cluster_.reset();
    endpoint_.reset();
    transport_.reset();
  });
}

void ClientRuntime::start_transfer_threads() {
  const uint32_t max_thread_count = config_.transfer_thread_count.value_or(choose_max_transfer_thread_count());
  if (max_thread_count == 0) return;
  transfer_threads_ = std::make_unique<EndpointPool>(max_thread_count, *endpoint_, [this] {
    return create_tcp_transport(credential_, config_.encrypt_piece_traffic, config_.socket_options);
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
  return loop_.run_task([&] { return start_file_system(); });
}

Status ClientRuntime::disconnect_file_system() {
  return loop_.run_task([&] { return stop_file_system(); });
}

void ClientRuntime::set_pausing(bool is_pausing) {
  loop_.run_task([&]() -> Task<> {
    if (transfer_threads_) transfer_threads_->set_may_grow(!is_pausing);
    if (file_system_) co_await file_system_->set_pausing(is_pausing);
  });
}

Task<Status> ClientRuntime::start_file_system() {
  // A job starts worker processes at any time, so connecting outlasts an outage as other calls do.
  cluster_->set_io_timeout_extension(config_.file_system.io_timeout_extension);
  for (const TimePoint deadline = get_time() + cluster_->get_outage_timeout();;) {
    const Status status = co_await cluster_->wait_for_map(kMapTimeout);
    if (status.is_ok()) break;
    if (!is_transient_error(status.get_code()) || get_time() >= deadline) co_return status;
    DCFS_LOG_WARNING("{}; retrying until io_timeout", status.get_message());
  }
  create_file_system();
  co_return co_await file_system_->connect(timeouts::kNoProgressTimeout);
}

void ClientRuntime::create_file_system() {
  FileSystemOptions options = config_.file_system;
  while (options.client_id == 0) options.client_id = get_random()();
  client_id_ = options.client_id;
  options.transfer_threads = transfer_threads_.get();
  options.credential_id = credential_.get_credential_id();
  file_system_ = std::make_unique<FileSystem>(*cluster_, options);
  scope_ = std::make_unique<TaskScope>();
  reporter_ = std::make_unique<client::ClientReporter>(*cluster_, *file_system_,
                                                       client::describe_process(options, config_.mount_point),
                                                       [this] { open_write_connections(); });
  scope_->spawn(keep_servers_connected(
      *cluster_, is_mount_, {{TrafficClass::kClientRead}, {TrafficClass::kReadAhead, transfer_threads_.get()}}));
}

Task<Status> ClientRuntime::stop_file_system() {
  if (!file_system_ || is_disconnected_) co_return {};
  const Status status = co_await file_system_->disconnect();
  is_disconnected_ = true;
  if (transfer_threads_) transfer_threads_->set_may_grow(false);  // An exiting thread calls list_executors().
  co_await reporter_->finish();
  co_return status.add_context("cannot disconnect cleanly, and any uncommitted writes are lost");
}

void ClientRuntime::open_write_connections() {
  if (std::exchange(has_write_connections_, true)) return;
  scope_->spawn(keep_servers_connected(
      *cluster_, is_mount_, {{TrafficClass::kClientWrite, transfer_threads_.get()}, {TrafficClass::kClientWrite}}));
}

}  // namespace dcfs
