#pragma once

#include <memory>
#include <set>
#include <vector>

#include "proto/recovery.pb.h"
#include "raft/core/log_position.h"
#include "raft/core/raft_options.h"
#include "raft/host/replica.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

// Runs the Raft replicas of one server and serves the methods of proto/raft.proto.
class RaftHost {
 public:
  struct HostedReplica {
    RaftGroupId raft_group_id = 0;
    ReplicaId replica_id = 0;
    uint64_t term = 0;
    bool is_leader = false;
    std::string damage;                  // Not empty if it runs, but could not be opened again.
    proto::LogPosition commit_position;  // Set only for a replica that has stopped in this process.
  };

  RaftHost(ServerId server_id, RpcEndpoint& endpoint, KeyValueEngine& engine, StateMachineFactory factory,
           RaftOptions options = {});
  ~RaftHost();

  // Opens the stored replicas. A damaged one is logged and left out, so that the manager replaces it.
  Task<Status> start();
  std::vector<HostedReplica> list_replicas() const;
  // The groups for which this server keeps a store with committed entries that the group has lost.
  std::set<RaftGroupId> list_diverged_groups();

  // Closes the replicas that a full disk or an I/O error has stopped, and returns all such replicas.
  std::vector<HostedReplica> collect_stopped_replicas();
  // Does nothing if the last attempt was too recent: the interval doubles with each one.
  Task<> reopen_replica(HostedReplica replica);
  // Keeps the store as diverged if one of `leader_term_gaps` has passed over its commit position.
  Task<> delete_stopped_replica(HostedReplica replica, const TermGaps& leader_term_gaps);

  // Whether this server's replica of the group has another address for the member on that server.
  bool has_other_address(const proto::ReplicaLocation& location) const;
  // Tells this server's replica of the group that the member `replica_id` has answered at `address`.
  void record_address(RaftGroupId raft_group_id, ReplicaId replica_id, const Address& address);

  std::vector<proto::SurveyServer::Replica> survey_replicas() const;
  // The replica neither votes nor appends until each call has been matched by one of resume_replica().
  void suspend_replica(RaftGroupId raft_group_id, ReplicaId replica_id);
  void resume_replica(RaftGroupId raft_group_id, ReplicaId replica_id);
  // Stops the group's replica if its term is below `first_term`, and does not open such a replica any more.
  void retire_generations(RaftGroupId raft_group_id, uint64_t first_term);
  // Starts the replica that ImportState has filled, and deletes the group's other stores.
  Task<Status> activate_import(proto::ActivateImport::Request request);

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace dcfs
