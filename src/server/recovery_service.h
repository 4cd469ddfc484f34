#pragma once

#include "server/generation_service.h"
#include "server/metadata_disk_monitor.h"
#include "server/replica_suspender.h"

namespace dcfs {

// Serves the recovery commands. Its lock lets only one of them found Raft groups at a time (docs/design/recovery.md).
class RecoveryService {
 public:
  RecoveryService(ClusterClient& cluster, RaftHost& raft, GenerationService& generations,
                  const MetadataDiskMonitor& disk_monitor, proto::ServerRecord server);

  // Call it after `raft` has started.
  void start();
  bool is_move_confirmed(ReplicaId replica_id, const Address& recorded_address, const Address& current_address) const;

 private:
  template <typename Method>
  using Answer = Task<Result<typename Method::Response>>;

  Answer<proto::SurveyServer> handle(proto::SurveyServer::Request request);
  Answer<proto::SurveyPeers> handle(proto::SurveyPeers::Request request);
  Answer<proto::ConfirmMoves> handle(proto::ConfirmMoves::Request request);
  Answer<proto::LockRecovery> handle(proto::LockRecovery::Request request);
  Answer<proto::CancelRecovery> handle(proto::CancelRecovery::Request request);
  Answer<proto::FenceDeletions> handle(proto::FenceDeletions::Request request);
  Answer<proto::ActivateImport> handle(proto::ActivateImport::Request request);
  Answer<proto::AnnounceGenerations> handle(proto::AnnounceGenerations::Request request);
  template <typename... Methods>
  void add_methods(Role minimum_role);
  Status check_lock(uint64_t recovery_id) const;
  Status check_lock_has_expired() const;

  ClusterClient& cluster_;
  RaftHost& raft_;
  GenerationService& generations_;
  const MetadataDiskMonitor& disk_monitor_;
  const proto::ServerRecord server_;
  uint64_t recovery_id_ = 0;  // Of the lock's last holder. It keeps the lock after the expiry, until another takes it.
  uint64_t first_term_ = 0;
  uint64_t previous_first_term_ = 0;
  TimePoint lock_expiry_ = TimePoint::min();
  size_t activation_count_ = 0;  // In progress. The lock does not expire meanwhile.
  std::set<uint64_t> cancelled_recovery_ids_;
  ReplicaSuspender suspender_{cluster_.get_endpoint(), raft_};
  proto::ConfirmMoves::Request confirmed_moves_;
  RpcService service_;
  TaskScope scope_;
};

}  // namespace dcfs
