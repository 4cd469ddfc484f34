#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/file_system.h"
#include "fuse/coherence/calls/split_io_tracker.h"
#include "server/control_services.h"
#include "server/data_services.h"
#include "simulation/simulated_drive.h"
#include "simulation/simulated_key_value_engine.h"
#include "simulation/simulator.h"

namespace dcfs {

inline const FileSystemOptions kSimulatedClientOptions{.memory_limit = 64 * kMiB};

// The speed of a machine, of which its process is not told. The defaults are unlimited.
struct MachineLimits {
  CpuCosts cpu_costs;
  LinkCapacity link;
  DriveSpeed drive_speed;
  uint64_t store_syncs_per_second = 0;
};

std::string describe_limits(const MachineLimits& limits);

struct SimulatedClusterOptions {
  uint64_t seed = 1;
  uint32_t server_count = 12;
  uint32_t seed_server_count = 0;  // Servers and clients list only this many. Administrators, and 0, list all.
  uint32_t drives_per_server = 1;
  uint32_t max_data_thread_count = 3;  // A server has at most one for each drive.
  uint32_t rack_count = 0;
  uint32_t placement_rack_count = 0;
  uint64_t drive_size = 256 * kMiB;
  std::map<ServerId, uint64_t> drive_sizes_by_server;  // Overrides `drive_size`, also for added servers.
  uint64_t drive_bandwidth = 0;
  uint64_t network_bandwidth = 0;
  std::map<std::string, std::string> settings;
  RaftOptions raft;
  MachineLimits limits;                                                    // Of every server and client.
  GroupId initial_group_count = ClusterClient::kDefaultInitialGroupCount;  // Of the processes with the client role.
  std::function<void(StorageOptions&)> edit_storage_options;               // At each start of a server.
};

// A server's production code on a simulated process. Its drives and its key-value engine outlive crashes.
struct SimulatedServer {
  bool is_running() const { return control != nullptr; }

  proto::ServerRecord record;
  std::string host;
  SimulatedProcess* process = nullptr;
  SimulatedKeyValueEngine engine;
  std::vector<std::unique_ptr<SimulatedDrive>> drives;
  uint64_t drive_bandwidth = 0;  // Takes effect at the next start.
  std::vector<Address> seeds;    // Likewise. Empty means those of the cluster's options.

  std::unique_ptr<Transport> transport;
  std::unique_ptr<RpcEndpoint> control_endpoint;
  std::unique_ptr<RpcEndpoint> data_endpoint;
  std::unique_ptr<EndpointGroup> data_endpoints;
  std::unique_ptr<ControlServices> control;
  std::unique_ptr<DataServices> data;
  TaskScope startup;
};

// A client process. Use its objects only inside SimulatedCluster::run or process->run_function.
struct SimulatedClient {
  std::string host;
  SimulatedProcess* process = nullptr;

  std::unique_ptr<Transport> transport;
  std::unique_ptr<RpcEndpoint> endpoint;
  std::unique_ptr<ClusterClient> cluster;
  std::unique_ptr<FileSystem> file_system;                 // Null for a client from add_rpc_client.
  std::unique_ptr<fuse::SplitIoTracker> split_io_tracker;  // Likewise.
  std::unique_ptr<TaskScope> scope;                        // For a test's background tasks. A crash cancels them.
};

// A whole cluster in one thread, on simulated time. The constructor returns once it accepts writes.
// To pause a server, use get_server(id).process->pause(); for network faults, get_simulator() and the host names.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(SimulatedClusterOptions options = {});
  ~SimulatedCluster();

  Simulator& get_simulator() { return simulator_; }
  SimulatedServer& get_server(ServerId id) { return *servers_.at(id); }
  uint32_t get_server_count() const { return servers_.size(); }

  // Returns a connected file system client.
  SimulatedClient& add_client(FileSystemOptions options = kSimulatedClientOptions);
  // Returns a client that has the map but no file system, for tests that make their own calls.
  SimulatedClient& add_rpc_client(Role role = Role::kServer);
  // Returns a file system client at once, without running the simulator.
  SimulatedClient& add_unconnected_client(Role role = Role::kClient, const KeyDigest& key_digest = {});
  // Has the server role.
  SimulatedClient& get_administrator() { return *clients_.front(); }
  void crash_client(SimulatedClient& client);
  // Unblocks or blocks the data addresses of all servers for `client`.
  void set_drives_reachable(const SimulatedClient& client, bool is_reachable);

  void set_limits(SimulatedClient& client, const MachineLimits& limits);
  void set_limits(SimulatedServer& server, const MachineLimits& limits);

  // Runs the Task that `function` returns on the process of `client`, and returns its result.
  template <typename Function>
  auto run(SimulatedClient& client, Function function) {
    return simulator_.run_task(*client.process, std::move(function));
  }

  ServerId add_server(std::optional<uint32_t> rack = std::nullopt);
  ServerId add_server_to_placement_rack(uint32_t rack);
  // Ends the process, if it runs, and drops a random part of its unsynced writes.
  void crash_server(ServerId id);
  // Crashes the server and empties its drives and its key-value engine.
  void wipe_server(ServerId id);
  // Gives a stopped server new ports. Processes that start later have them in their configuration.
  void change_address(ServerId id);
  void start_server(ServerId id);
  // Like start_server, but returns without running the simulator.
  void begin_server_start(ServerId id);

  Result<proto::GetClusterStatus::Response> get_status();
  // Polls the status until `predicate` holds. Returns false after `timeout`.
  bool wait_for_status(const std::function<bool(const proto::GetClusterStatus::Response&)>& predicate,
                       Duration timeout);
  // Waits until the health is HEALTHY and no rebuild is active. That also holds until a new fault is detected.
  bool wait_until_healthy(Duration timeout = 5min);
  bool wait_for_server_state(ServerId id, proto::Availability state, Duration timeout = 5min);
  ServerId find_leader(RaftGroupId raft_group);

 private:
  SimulatedClient& create_client(Role role, const KeyDigest& key_digest = {});
  void create_server();
  uint64_t get_drive_size(ServerId id) const;
  Task<Status> start_services(SimulatedServer& server);
  std::vector<Address> list_addresses() const;
  std::vector<Address> list_seeds() const;

  const SimulatedClusterOptions options_;
  Simulator simulator_;
  std::vector<std::unique_ptr<SimulatedServer>> servers_;
  std::vector<std::unique_ptr<SimulatedClient>> clients_;
  uint32_t address_change_count_ = 0;
};

// Returns `size` pseudo-random bytes that depend only on `seed`.
Buffer make_test_data(size_t size, uint64_t seed);
// Creates the file `name` in `directory` with the contents `data`, durably.
Task<Result<InodeId>> write_file(FileSystem& file_system, InodeId directory, std::string name, Buffer data);
Task<Result<Buffer>> read_file(FileSystem& file_system, InodeId directory, std::string name);

}  // namespace dcfs
