#pragma once

#include <map>
#include <set>

#include "cluster/cluster_client.h"
#include "raft/raft_host.h"

namespace dcfs {

// Keeps the replicas that a recovery has replaced from forming a second group. It stores the latest generation of each
// recovered Raft group, learns of new ones from the map and from the seeds, and has `raft` delete older replicas.
class GenerationService {
 public:
  GenerationService(ClusterClient& cluster, KeyValueEngine& engine, RaftHost& raft, proto::ServerRecord server,
                    std::vector<Address> seeds);

  // Reads the stored generations, and asks the seeds for theirs. Call it before `raft` starts.
  Task<Status> load_generations();
  // Call it after `raft` has started.
  void start();
  // Completes the reading and writing of the store that a disk error has prevented.
  Task<Status> synchronize_store();

 private:
  using Generations = google::protobuf::RepeatedPtrField<proto::RaftGeneration>;

  Task<Status> merge_with_store();
  Task<> query_seeds_at_start();
  // Returns true if the server answered, and is in contact with the manager.
  Task<bool> query_server(Address address);
  Task<> follow_map();
  Task<> poll_seeds();
  Task<> learn_generation(proto::RaftGeneration generation);
  // Returns false if it is already known.
  bool add_generation(const proto::RaftGeneration& generation);
  uint64_t get_known_first_term(RaftGroupId raft_group) const;
  Generations list_generations() const;

  Task<Result<proto::ListGenerations::Response>> answer_peer(proto::ListGenerations::Request request);
  Task<Result<proto::SurveyServer::Response>> survey_server();
  Task<Result<proto::ActivateImport::Response>> activate_import(proto::ActivateImport::Request request);

  ClusterClient& cluster_;
  KeyValueEngine& engine_;
  RaftHost& raft_;
  const proto::ServerRecord server_;
  std::vector<Address> seeds_;  // Without this server.
  std::map<RaftGroupId, proto::RaftGeneration> generations_;
  std::set<Address> peer_addresses_;
  Semaphore store_mutex_{1};
  bool is_store_synchronized_ = true;
  RpcService service_;
  TaskScope scope_;
};

}  // namespace dcfs
