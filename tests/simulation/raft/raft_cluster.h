#pragma once

#include <map>

#include "proto/raft.pb.h"
#include "raft/host/raft_host.h"
#include "simulation/simulated_key_value_engine.h"
#include "simulation/simulator.h"

namespace dcfs::raft {

// What all replicas have applied and all callers have seen. Violations fail the running test.
struct History {
  std::map<uint64_t, uint64_t> digests;  // Of the whole state, by the number of applied commands.
  std::map<uint64_t, ServerId> leaders;  // By term.
  uint64_t observed_command_count = 0;   // The highest that a completed write or read has returned.
  uint64_t write_count = 0;
  uint64_t read_count = 0;
  uint64_t state_machine_count = 0;
};

// One Raft group on simulated servers. It starts with a leader and five current voters on the first five servers.
class RaftCluster {
 public:
  static constexpr RaftGroupId kGroup = 7;
  static constexpr ServerId kVoterCount = 5;
  static constexpr ServerId kServerCount = 7;

  // Small enough that compaction and snapshots of several chunks are common.
  static inline const RaftOptions kDefaultOptions{.retained_entry_count = 20, .snapshot_chunk_bytes = 40};

  explicit RaftCluster(uint64_t seed, RaftOptions options = kDefaultOptions);
  ~RaftCluster();

  Simulator& get_simulator() { return simulator_; }
  SimulatedProcess& get_process(ServerId server_id) { return *servers_[server_id].process; }
  SimulatedKeyValueEngine& get_engine(ServerId server_id) { return servers_[server_id].engine; }
  const History& get_history() const { return history_; }
  // For a test in which more replicas lose committed commands than a group tolerates.
  void forget_commands() {
    history_.digests.clear();
    history_.observed_command_count = 0;
  }
  // Returns null if the server has no running replica.
  Replica* get_replica(ServerId server_id) { return servers_[server_id].replica; }
  std::vector<RaftHost::HostedReplica> list_replicas(ServerId server_id) const;

  // These do nothing if the server is already in that state.
  void start_server(ServerId server_id);
  void crash_server(ServerId server_id);
  void cut_power(ServerId server_id);
  void restart_with_disk(ServerId server_id, const SimulatedKeyValueEngine& disk);
  void set_link_blocked(ServerId from, ServerId to, bool is_blocked);
  void set_isolated(ServerId server_id, bool is_isolated);
  // Starts, resumes and reconnects every server.
  void heal();

  // Makes every leader write and read continuously.
  void set_workload_enabled(bool is_enabled) { is_workload_enabled_ = is_enabled; }
  // The processor time that the server spends on applying each command.
  void set_apply_cost(ServerId server_id, Duration cost) { servers_[server_id].apply_cost = cost; }
  // Returns the server whose state machine leads in the highest term.
  std::optional<ServerId> find_leader() const;
  // Waits for a leader of a term above `term`.
  std::optional<ServerId> wait_for_leader(Duration timeout, uint64_t term = 0);
  uint64_t get_leader_term() { return get_replica(*find_leader())->get_term(); }
  // Returns the servers of the initial members other than `leader`.
  static std::vector<ServerId> list_followers(ServerId leader);
  Status write(ServerId server_id, Duration timeout = 1s);
  Status read(ServerId server_id, Duration timeout = 1s);

  template <typename Method>
  Result<typename Method::Response> call(ServerId server_id, Method::Request request) {
    request.set_raft_group_id(kGroup);
    return simulator_.run_task(*administrator_, [&] {
      return administrator_endpoint_->call<Method>(get_address(server_id), request, {.timeout = 300ms});
    });
  }
  Result<proto::GetRaftStatus::Response> get_status(ServerId server_id);
  proto::CreateReplica::Request make_bootstrap_request(ServerId server_id) const;
  Status add_learner(ServerId leader, ServerId server_id);
  Status promote_member(ServerId leader, ReplicaId replica_id);
  Status remove_member(ServerId leader, ReplicaId replica_id);
  Status replace_voter(ServerId leader, ReplicaId learner_id, ReplicaId voter_id);
  Status transfer_leadership(ServerId leader, ReplicaId replica_id);
  // Makes one of the changes that the manager would make to reach five working voters. Returns true if none is needed
  // and all members are current.
  bool repair_membership();
  bool wait_until_repaired(Duration timeout);

 private:
  class CheckedStateMachine;

  struct Server {
    SimulatedProcess* process = nullptr;
    SimulatedKeyValueEngine engine;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<RpcEndpoint> endpoint;
    std::unique_ptr<RaftHost> host;
    std::unique_ptr<TaskScope> tasks;
    Replica* replica = nullptr;
    bool is_leading = false;
    Duration apply_cost{};
  };

  static std::string get_host(ServerId server_id) { return fmt::format("server{}", server_id); }
  static Address get_address(ServerId server_id) { return get_host(server_id) + ":1"; }
  static proto::RaftMember make_member(ServerId server_id, ReplicaId replica_id);
  Task<Status> write_command(Replica& replica);
  Task<Status> read_command_count(Replica& replica);
  Status run_operation(ServerId server_id, Task<Status> (RaftCluster::*operation)(Replica&), Duration timeout);
  Status change_membership(ServerId leader, proto::ChangeMembership::Request request);

  const RaftOptions options_;
  Simulator simulator_;
  History history_;
  bool is_workload_enabled_ = false;
  uint64_t next_command_id_ = 0;
  ReplicaId next_replica_id_ = kVoterCount + 1;
  std::vector<Server> servers_{kServerCount};
  SimulatedProcess* administrator_;
  std::unique_ptr<Transport> administrator_transport_;
  std::unique_ptr<RpcEndpoint> administrator_endpoint_;
};

inline ReplicaId get_initial_replica_id(ServerId server_id) { return server_id + 1; }

}  // namespace dcfs::raft
