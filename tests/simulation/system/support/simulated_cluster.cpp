#include "simulation/system/support/simulated_cluster.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <cstring>

#include "admin/bootstrap.h"

namespace dcfs {
namespace {

constexpr uint32_t kFirstPort = 7000;

void set_addresses(SimulatedServer& server, uint32_t port) {
  server.record.set_address(fmt::format("{}:{}", server.host, port));
  server.record.set_data_address(fmt::format("{}:{}", server.host, port + 1));
}

void require_ok(const Status& status) {
  if (!status.is_ok()) fail_check(status.to_string());
}

}  // namespace

std::string describe_limits(const MachineLimits& limits) {
  std::vector<std::string> parts;
  if (const CpuCosts& costs = limits.cpu_costs; costs.per_message > 0s) {
    parts.push_back(
        fmt::format("cpu={}+{}/MiB", format_duration(costs.per_message), format_duration(costs.per_mebibyte)));
  }
  if (limits.link.bandwidth > 0) {
    parts.push_back(
        fmt::format("link={}/s queue={}", format_size(limits.link.bandwidth), format_size(limits.link.queue_bytes)));
  }
  const auto [bandwidth, operations_per_second] = limits.drive_speed;
  if (bandwidth > 0) parts.push_back(fmt::format("disk={}/s", format_size(bandwidth)));
  if (operations_per_second > 0) parts.push_back(fmt::format("iops={}", operations_per_second));
  if (limits.store_syncs_per_second > 0) parts.push_back(fmt::format("syncs={}/s", limits.store_syncs_per_second));
  return parts.empty() ? "no limits" : fmt::format("{}", fmt::join(parts, " "));
}

SimulatedCluster::SimulatedCluster(SimulatedClusterOptions options)
    : options_(std::move(options)), simulator_(options_.seed) {
  for (uint32_t count = 0; count < options_.server_count; ++count) create_server();
  for (ServerId id = 0; id < options_.server_count; ++id) start_server(id);
  std::vector<proto::SettingRecord> settings;
  for (const auto& [key, value] : options_.settings) {
    settings.emplace_back().set_key(key);
    settings.back().set_value(value);
  }
  SimulatedClient& administrator = add_rpc_client();
  require_ok(
      run(administrator, [&] { return initialize_cluster(*administrator.cluster, list_addresses(), settings, 2min); }));
}

SimulatedCluster::~SimulatedCluster() {
  for (const auto& client : clients_) crash_client(*client);
  for (ServerId id = 0; id < servers_.size(); ++id) crash_server(id);
}

SimulatedClient& SimulatedCluster::create_client(Role role, const KeyDigest& key_digest) {
  SimulatedClient& client = *clients_.emplace_back(std::make_unique<SimulatedClient>());
  client.host = fmt::format("client-{}", clients_.size() - 1);
  client.process = &simulator_.create_process(client.host);
  set_limits(client, options_.limits);
  client.process->run_function([&] {
    client.transport = client.process->create_transport(role, key_digest);
    client.endpoint = std::make_unique<RpcEndpoint>(*client.transport);
    const std::vector<Address> seeds = role == Role::kAdministrator ? list_addresses() : list_seeds();
    client.cluster = std::make_unique<ClusterClient>(*client.endpoint, seeds, ClusterClient::MapSource::kAnyServer,
                                                     role <= Role::kClient ? options_.initial_group_count : 0);
    client.scope = std::make_unique<TaskScope>();
  });
  return client;
}

SimulatedClient& SimulatedCluster::add_unconnected_client(Role role, const KeyDigest& key_digest) {
  SimulatedClient& client = create_client(role, key_digest);
  client.process->run_function([&] {
    client.file_system = std::make_unique<FileSystem>(*client.cluster, kSimulatedClientOptions);
    client.split_io_tracker = std::make_unique<fuse::SplitIoTracker>(*client.file_system);
  });
  return client;
}

SimulatedClient& SimulatedCluster::add_rpc_client(Role role) {
  SimulatedClient& client = create_client(role);
  if (clients_.size() > 1) require_ok(run(client, [&] { return client.cluster->wait_for_map(1min); }));
  return client;
}

SimulatedClient& SimulatedCluster::add_client(FileSystemOptions options) {
  SimulatedClient& client = add_rpc_client(Role::kClient);
  client.process->run_function([&] {
    client.file_system = std::make_unique<FileSystem>(*client.cluster, options);
    client.split_io_tracker = std::make_unique<fuse::SplitIoTracker>(*client.file_system);
  });
  require_ok(run(client, [&] { return client.file_system->connect(1min); }));
  return client;
}

void SimulatedCluster::crash_client(SimulatedClient& client) {
  client.process->run_function([&] {
    client.scope.reset();
    client.split_io_tracker.reset();
    client.file_system.reset();
    client.cluster.reset();
    client.endpoint.reset();
    client.transport.reset();
  });
  client.process->resume();
}

void SimulatedCluster::set_drives_reachable(const SimulatedClient& client, bool is_reachable) {
  for (const auto& server : servers_)
    simulator_.set_address_blocked(client.host, server->record.data_address(), !is_reachable);
}

void SimulatedCluster::set_limits(SimulatedClient& client, const MachineLimits& limits) {
  client.process->set_cpu_costs(limits.cpu_costs);
  simulator_.set_link_capacity(client.host, limits.link);
}

void SimulatedCluster::set_limits(SimulatedServer& server, const MachineLimits& limits) {
  server.process->set_cpu_costs(limits.cpu_costs);
  simulator_.set_link_capacity(server.host, limits.link);
  for (const auto& drive : server.drives) drive->set_speed(limits.drive_speed);
  server.engine.set_syncs_per_second(limits.store_syncs_per_second);
}

void SimulatedCluster::create_server() {
  const ServerId id = servers_.size();
  SimulatedServer& server = *servers_.emplace_back(std::make_unique<SimulatedServer>());
  server.host = fmt::format("server-{}", id);
  server.drive_bandwidth = options_.drive_bandwidth;
  server.process = &simulator_.create_process(server.host);
  server.record.set_id(id);
  set_addresses(server, kFirstPort);
  if (options_.rack_count > 0) server.record.set_rack(id % options_.rack_count);
  if (options_.placement_rack_count > 0) server.record.set_placement_rack(id % options_.placement_rack_count);
  for (uint32_t count = 0; count < options_.drives_per_server; ++count) {
    server.drives.push_back(std::make_unique<SimulatedDrive>(get_drive_size(id)));
  }
  set_limits(server, options_.limits);
}

uint64_t SimulatedCluster::get_drive_size(ServerId id) const {
  const auto position = options_.drive_sizes_by_server.find(id);
  return position == options_.drive_sizes_by_server.end() ? options_.drive_size : position->second;
}

ServerId SimulatedCluster::add_server(std::optional<uint32_t> rack) {
  create_server();
  if (rack) servers_.back()->record.set_rack(*rack);
  start_server(servers_.size() - 1);
  return servers_.size() - 1;
}

ServerId SimulatedCluster::add_server_to_placement_rack(uint32_t rack) {
  create_server();
  servers_.back()->record.set_placement_rack(rack);
  start_server(servers_.size() - 1);
  return servers_.size() - 1;
}

void SimulatedCluster::crash_server(ServerId id) {
  SimulatedServer& server = get_server(id);
  server.process->run_function([&] {
    server.startup.cancel();
    server.data.reset();
    server.control.reset();
    server.data_endpoints.reset();
    server.data_endpoint.reset();
    server.control_endpoint.reset();
    server.transport.reset();
  });
  server.process->resume();
  server.engine.lose_power(simulator_.get_random()());
  for (const auto& drive : server.drives) drive->lose_power(simulator_.get_random()());
}

void SimulatedCluster::wipe_server(ServerId id) {
  crash_server(id);
  SimulatedServer& server = get_server(id);
  server.engine.restore(SimulatedKeyValueEngine());
  for (const auto& drive : server.drives) drive->restore(SimulatedDrive(get_drive_size(id)));
}

void SimulatedCluster::change_address(ServerId id) {
  DCFS_CHECK(!get_server(id).is_running());
  set_addresses(get_server(id), kFirstPort + 2 * ++address_change_count_);
}

void SimulatedCluster::start_server(ServerId id) {
  begin_server_start(id);
  const TaskScope& startup = get_server(id).startup;
  DCFS_CHECK(simulator_.run_until([&] { return startup.get_task_count() == 0; }, 10min));
}

void SimulatedCluster::begin_server_start(ServerId id) {
  SimulatedServer& server = get_server(id);
  DCFS_CHECK(!server.is_running());
  server.process->run_function(
      [&] { server.startup.spawn([this, &server]() -> Task<> { require_ok(co_await start_services(server)); }); });
}

Task<Status> SimulatedCluster::start_services(SimulatedServer& server) {
  server.transport = server.process->create_transport(Role::kServer);
  server.control_endpoint = std::make_unique<RpcEndpoint>(*server.transport);
  server.data_endpoint = std::make_unique<RpcEndpoint>(*server.transport, options_.network_bandwidth);
  const size_t thread_count = std::min<size_t>(options_.max_data_thread_count, server.drives.size());
  server.data_endpoints =
      std::make_unique<EndpointGroup>(*server.data_endpoint, server.process->get_other_threads(thread_count - 1));
  DCFS_CO_RETURN_IF_ERROR(server.control_endpoint->listen(server.record.address()));
  DCFS_CO_RETURN_IF_ERROR(server.data_endpoint->listen(server.record.data_address()));
  server.control = std::make_unique<ControlServices>(*server.control_endpoint, server.engine, server.record,
                                                     server.seeds.empty() ? list_seeds() : server.seeds, options_.raft);
  DCFS_CO_RETURN_IF_ERROR(co_await server.control->start());

  StorageOptions storage{.cluster_id = std::string(32, 'a'),
                         .server = server.record,
                         .drive_bandwidth = server.drive_bandwidth,
                         .commit_marks = server.control->get_commit_marks(),
                         .list_replicas = [&server] { return server.control->list_replicas(); },
                         .get_metadata_disk_fault = [&server] { return server.control->get_metadata_disk_fault(); }};
  for (const auto& drive : server.drives) {
    storage.drives.push_back({fmt::format("{}/drive-{}", server.host, storage.drives.size()),
                              [&drive]() -> Result<std::unique_ptr<BlockDevice>> { return drive->open_device(); }});
  }
  if (options_.edit_storage_options) options_.edit_storage_options(storage);
  DCFS_CO_ASSIGN_OR_RETURN(server.data, co_await DataServices::start(*server.data_endpoints, std::move(storage)));
  co_return Status();
}

Result<proto::GetClusterStatus::Response> SimulatedCluster::get_status() {
  return run(get_administrator(), [&] { return get_cluster_status(*get_administrator().cluster, 5s); });
}

bool SimulatedCluster::wait_for_status(const std::function<bool(const proto::GetClusterStatus::Response&)>& predicate,
                                       Duration timeout) {
  for (const TimePoint deadline = simulator_.get_time() + timeout; simulator_.get_time() < deadline;) {
    if (const auto status = get_status(); status.is_ok() && predicate(*status)) return true;
    simulator_.run_for(100ms);
  }
  return false;
}

bool SimulatedCluster::wait_until_healthy(Duration timeout) {
  return wait_for_status(
      [](const auto& status) {
        return status.health() == proto::GetClusterStatus::HEALTHY && !status.is_rebuild_active();
      },
      timeout);
}

bool SimulatedCluster::wait_for_server_state(ServerId id, proto::Availability state, Duration timeout) {
  return wait_for_status(
      [&](const auto& status) {
        return std::ranges::any_of(status.servers(), [&](const auto& server) {
          return server.record().id() == id && server.record().state() == state;
        });
      },
      timeout);
}

ServerId SimulatedCluster::find_leader(RaftGroupId raft_group) {
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(raft_group);
  const auto status = run(get_administrator(), [&] {
    return get_administrator().cluster->call_leader<proto::GetRaftStatus>(raft_group, request, 1min);
  });
  return std::ranges::find(status->members(), status->replica_id(), &proto::RaftMember::replica_id)->server_id();
}

std::vector<Address> SimulatedCluster::list_addresses() const {
  std::vector<Address> addresses;
  addresses.reserve(servers_.size());
  for (const auto& server : servers_) addresses.push_back(server->record.address());
  return addresses;
}

std::vector<Address> SimulatedCluster::list_seeds() const {
  std::vector<Address> addresses = list_addresses();
  if (options_.seed_server_count != 0) addresses.resize(options_.seed_server_count);
  return addresses;
}

Buffer make_test_data(size_t size, uint64_t seed) {
  const Buffer data = Buffer::allocate(align_up(size, sizeof(uint64_t)));
  std::mt19937_64 random(seed);
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = random();
    std::memcpy(data.data() + offset, &word, sizeof(word));
  }
  return data.slice(0, size);
}

Task<Result<InodeId>> write_file(FileSystem& file_system, InodeId directory, std::string name, Buffer data) {
  DCFS_CO_ASSIGN_OR_RETURN(const CreatedFile file,
                           co_await file_system.create_file(directory, name, {S_IFREG | 0644}, {.is_writable = true}));
  Status status;
  for (size_t offset = 0; offset < data.size() && status.is_ok(); offset += kMiB) {
    status = (co_await file_system.write(file.handle, offset, data.slice(offset, std::min(kMiB, data.size() - offset))))
                 .get_status();
  }
  DCFS_CO_RETURN_IF_ERROR(co_await file_system.close(file.handle));
  DCFS_CO_RETURN_IF_ERROR(status);
  co_return file.attributes.inode_id();
}

Task<Result<Buffer>> read_file(FileSystem& file_system, InodeId directory, std::string name) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto attributes, co_await file_system.lookup(directory, name));
  DCFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await file_system.open(attributes.inode_id(), {}));
  BufferChain contents;
  Status status;
  for (uint64_t offset = 0; status.is_ok() && offset % kMiB == 0;) {
    const auto chunk = co_await file_system.read(handle, offset, kMiB);
    status = chunk.get_status();
    if (!chunk.is_ok() || get_total_size(*chunk) == 0) break;
    offset += get_total_size(*chunk);
    contents.insert(contents.end(), chunk->begin(), chunk->end());
  }
  DCFS_CO_RETURN_IF_ERROR(co_await file_system.close(handle));
  DCFS_CO_RETURN_IF_ERROR(status);
  co_return flatten_chain(contents);
}

}  // namespace dcfs
