#pragma once

#include <functional>
#include <vector>

#include "cluster/cluster_client.h"
#include "manager/controller.h"
#include "manager/replica_placer.h"
#include "manager/shard_statistics.h"
#include "manager/stripe_auditor.h"
#include "manager/task_dispatcher.h"
#include "proto/monitoring.pb.h"
#include "proto/recovery.pb.h"
#include "raft/replica.h"

namespace dcfs::manager {

// The manager during one term of leadership. One loop makes every change of state, so each is planned from the state
// that it is applied to, and whatever accumulates during a commit shares the next one.
class Leader {
 public:
  template <typename Method>
  using Answer = Task<Result<typename Method::Response>>;

  Leader(ClusterClient& cluster, Replica& replica, ManagerState& state);

  // For the handlers below, which must not outlive this object.
  TaskScope& get_scope() { return scope_; }

  Answer<proto::Heartbeat> handle(proto::Heartbeat::Request request);
  Answer<proto::ReportGroupTasks> handle(proto::ReportGroupTasks::Request request);
  Answer<proto::WatchManagerMap> handle(proto::WatchManagerMap::Request request);
  Answer<proto::AcquireSpaceCredit> handle(proto::AcquireSpaceCredit::Request request);
  Answer<proto::GetCapacity> handle(proto::GetCapacity::Request request);
  Answer<proto::InitializeCluster> handle(proto::InitializeCluster::Request request);
  Answer<proto::SetSetting> handle(proto::SetSetting::Request request);
  Answer<proto::SetServiceMode> handle(proto::SetServiceMode::Request request);
  Answer<proto::GetClusterStatus> handle(proto::GetClusterStatus::Request request);
  Answer<proto::ListEvents> handle(proto::ListEvents::Request request);
  Answer<proto::ReportClientStatistics> handle(proto::ReportClientStatistics::Request request);
  Answer<proto::GetClientStatistics> handle(proto::GetClientStatistics::Request request);
  // In recovery_handlers.cpp.
  Answer<proto::RecordRecovery> handle(proto::RecordRecovery::Request request);
  Answer<proto::AdoptSlots> handle(proto::AdoptSlots::Request request);
  Answer<proto::RecordCheck> handle(proto::RecordCheck::Request request);

 private:
  using Edit = std::function<void(StateUpdate&)>;

  Task<> run_control_loop();
  Task<> commit(const StateUpdate& update);
  void wake_control_loop();
  void queue_edit(Edit edit);
  // Returns once the queued edits and the heartbeats so far are applied.
  Task<> wait_for_next_round();
  Task<Status> publish_raft_group(proto::RaftGroupRecord record);
  Task<> probe_previous_leader();
  Status check_cluster_size(uint32_t server_count, const ClusterSettings& settings) const;
  // Returns false if `deadline` passes first.
  Task<bool> wait_until(std::function<bool()> predicate, TimePoint deadline);

  ClusterClient& cluster_;
  Replica& replica_;
  const ManagerState& state_;
  std::vector<Edit> edits_;
  uint64_t started_round_ = 0;
  uint64_t applied_round_ = 0;
  bool has_work_ = false;
  bool is_changing_mode_ = false;
  proto::ClientStatistics client_statistics_;
  Condition work_added_;
  Condition round_applied_;
  Condition epoch_advanced_;
  TaskDispatcher dispatcher_;
  Controller controller_;
  ShardStatistics statistics_;
  StripeAuditor auditor_;
  ReplicaPlacer replica_placer_;
  TaskScope scope_;
};

}  // namespace dcfs::manager
