#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "cluster/access/team_credentials.h"
#include "cluster/cluster_client.h"
#include "manager/manager_service.h"
#include "metadata/metadata_service.h"
#include "proto/manager.pb.h"
#include "raft/host/raft_host.h"
#include "server/generation_service.h"
#include "server/metadata_disk_monitor.h"
#include "server/recovery_service.h"
#include "server/relay_service.h"
#include "server/replica_directory.h"
#include "server/witness_service.h"

namespace dcfs {

// The services behind a server's control address: Raft replicas, the manager, metadata shards and the map.
class ControlServices {
 public:
  // `endpoint` listens on `server.address()`.
  ControlServices(RpcEndpoint& endpoint, KeyValueEngine& engine, proto::ServerRecord server, std::vector<Address> seeds,
                  RaftOptions raft_options = {});

  Task<Status> start();
  // Thread-safe. Lags by a fraction of a heartbeat interval.
  std::vector<proto::ReplicaReport> list_replicas() const;
  // Thread-safe. Empty if the disk can take new replicas.
  std::string get_metadata_disk_fault() const { return disk_monitor_.get_fault(); }
  const std::shared_ptr<CommitMarkTable>& get_commit_marks() const { return commit_marks_; }

 private:
  RaftOptions complete_raft_options(RaftOptions options) const;
  void update_replica_reports();
  Task<Result<proto::WatchMap::Response>> watch_map(proto::WatchMap::Request request, const CallContext& context);

  const proto::ServerRecord server_;
  const std::shared_ptr<CommitMarkTable> commit_marks_ = std::make_shared<CommitMarkTable>();
  ClusterClient cluster_;
  PeerAuthorizer peer_authorizer_{cluster_};
  ManagerService manager_;
  MetadataService metadata_;
  RaftHost raft_;
  GenerationService generations_;
  ReplicaDirectory directory_;
  MetadataDiskMonitor disk_monitor_;
  RecoveryService recovery_;
  WitnessService witness_{cluster_.get_endpoint(), raft_, generations_, server_.id()};
  RelayService relay_{cluster_, server_.id()};
  mutable std::mutex replica_reports_mutex_;
  std::vector<proto::ReplicaReport> replica_reports_;
  RpcService service_;
  TaskScope scope_;
};

}  // namespace dcfs
