#pragma once

#include <map>
#include <set>

#include "cluster/cluster_client.h"
#include "raft/host/raft_host.h"

namespace dcfs {

// Keeps a server from acting for a generation that a recovery has replaced, and lets it find the manager without its
// seeds. It stores the latest generation of each recovered Raft group and the addresses of some servers, exchanges them
// with other servers, has `raft` delete older replicas, and has `cluster` refuse older leaders and maps.
class GenerationService {
 public:
  using Generations = google::protobuf::RepeatedPtrField<proto::RaftGeneration>;
  using Addresses = google::protobuf::RepeatedPtrField<std::string>;

  GenerationService(ClusterClient& cluster, KeyValueEngine& engine, RaftHost& raft, proto::ServerRecord server,
                    std::vector<Address> seeds, CommitMarkTable& commit_marks);

  // Reads the stored generations, and asks other servers for theirs. Call it before `raft` starts.
  Task<Status> load_generations();
  // Call it after `raft` has started.
  void start();
  // Completes the reading and writing of the store that a disk error has prevented.
  Task<Status> synchronize_store();

  // For generations that a recovery or the map names. The server joins their lineage.
  Task<> adopt_generations(Generations generations, Addresses manager_addresses = {});
  // Returns null if the group was never recovered.
  const proto::RaftGeneration* find_generation(RaftGroupId raft_group) const;
  Generations list_generations() const;
  std::set<Address> list_known_addresses() const;
  // Returns nothing until the server has had a map, or has taken part in a recovery.
  std::optional<uint64_t> find_own_lineage_id() const;
  // Returns 0 unless the server belongs to a rehearsal.
  uint64_t get_rehearsal_lineage_id() const;
  // Like find_own_lineage_id(), but a replica keeps its lineage when the server joins another.
  std::optional<uint64_t> find_replica_lineage_id(ReplicaId replica_id) const;
  const proto::WitnessState& get_witness_state() const { return witness_state_; }
  // Takes the parts of `state` that are later than its own, or all of it for another lineage, and starts to store them.
  // They are durable once synchronize_store() has succeeded.
  void update_witness_state(const proto::WitnessState& state);
  // Takes a later fence from the data drives, which keep it if the store is rolled back or lost. In the latter case it
  // looks for one of `lineage_id`. Returns false until they have been read.
  bool restore_fence_from_drives(uint64_t lineage_id);
  // Includes a set of which only the data drives have the version.
  uint64_t find_latest_witness_set_version() const;
  uint64_t get_durable_witness_set_version() const { return durable_witness_set_version_; }
  // For a message that has its sender's `lineage_id`.
  bool is_from_other_lineage(const auto& message) const {
    return known_servers_.has_lineage_id() && message.has_lineage_id() &&
           message.lineage_id() != known_servers_.lineage_id();
  }

 private:
  struct ContactSchedule {
    TimePoint next_time = TimePoint::min();
    Duration interval{};
  };

  Task<Status> merge_with_store();
  Task<> write_store();
  Task<> query_servers_at_start(std::set<Address> addresses);
  // Returns true if the server answered, and is in contact with the manager.
  Task<bool> query_server(Address address);
  Task<> follow_map();
  Task<> poll_servers();
  Task<> store_known_servers();
  void contact_absent_servers();
  // Both take a request or a response of ListGenerations.
  void describe_generations(auto& message) const;
  Task<> learn_from_peer(auto message);
  // Joins the rehearsal of the server at `source` if all seeds belong to it.
  Task<> join_rehearsal(Address source, uint64_t lineage_id);
  Task<> learn_from_caller(proto::ListGenerations::Request request);
  Task<> learn_generations(Generations generations, Addresses manager_addresses);
  void join_lineage(uint64_t lineage_id);
  // Returns false if it is already known, or belongs to another lineage.
  bool add_generation(const proto::RaftGeneration& generation);
  // Returns nothing unless the map is current.
  Addresses list_manager_addresses() const;
  Task<Result<proto::ListGenerations::Response>> answer_peer(proto::ListGenerations::Request request);

  ClusterClient& cluster_;
  KeyValueEngine& engine_;
  RaftHost& raft_;
  CommitMarkTable& commit_marks_;
  const proto::ServerRecord server_;
  std::vector<Address> seeds_;  // Without this server.
  std::map<RaftGroupId, proto::RaftGeneration> generations_;
  proto::KnownServers known_servers_;
  proto::WitnessState witness_state_;
  uint64_t durable_witness_set_version_ = 0;
  // The replicas as of the start or the last map. A later one may belong to a lineage that the server has yet to join.
  std::vector<RaftHost::HostedReplica> settled_replicas_;
  std::set<Address> caller_addresses_;
  std::map<ServerId, ContactSchedule> contact_schedules_;  // While this server leads the manager.
  Semaphore store_mutex_{1};
  bool is_store_synchronized_ = true;
  bool has_logged_other_lineage_ = false;
  bool has_logged_rehearsal_ = false;
  bool has_logged_unlisted_caller_ = false;
  bool is_verifying_caller_ = false;
  RpcService service_;
  TaskScope scope_;
};

}  // namespace dcfs
