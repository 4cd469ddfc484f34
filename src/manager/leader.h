#pragma once

#include <functional>
#include <set>
#include <vector>

#include "cluster/cluster_client.h"
#include "manager/audit/drive_surveyor.h"
#include "manager/audit/empty_group_auditor.h"
#include "manager/audit/missing_stripe_auditor.h"
#include "manager/audit/pinned_stripe_auditor.h"
#include "manager/audit/stripe_auditor.h"
#include "manager/clients/client_registry.h"
#include "manager/controller.h"
#include "manager/membership/witness_poller.h"
#include "manager/rebuild/task_dispatcher.h"
#include "manager/replicas/replica_placer.h"
#include "manager/replicas/shard_statistics.h"
#include "proto/credentials.pb.h"
#include "proto/monitoring.pb.h"
#include "proto/recovery.pb.h"
#include "raft/host/replica.h"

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
  void record_listener_outage() { controller_.get_detector().record_listener_outage(); }

  Answer<proto::Heartbeat> handle(proto::Heartbeat::Request request);
  Answer<proto::ReportSlots> handle(proto::ReportSlots::Request request);
  Answer<proto::ReportGroupTasks> handle(proto::ReportGroupTasks::Request request);
  Answer<proto::WatchManagerMap> handle(proto::WatchManagerMap::Request request);
  Answer<proto::AcquireSpaceCredit> handle(proto::AcquireSpaceCredit::Request request);
  Answer<proto::GetCapacity> handle(proto::GetCapacity::Request request);
  Answer<proto::ListBlockedGroups> handle(proto::ListBlockedGroups::Request request);
  Answer<proto::InitializeCluster> handle(proto::InitializeCluster::Request request);
  Answer<proto::SetSetting> handle(proto::SetSetting::Request request);
  Answer<proto::SetServiceMode> handle(proto::SetServiceMode::Request request);
  Answer<proto::GetClusterStatus> handle(proto::GetClusterStatus::Request request);
  Answer<proto::ListEvents> handle(proto::ListEvents::Request request);
  Answer<proto::RecordEvents> handle(proto::RecordEvents::Request request);
  Answer<proto::ReportClientStatistics> handle(proto::ReportClientStatistics::Request request);
  Answer<proto::GetClientStatistics> handle(proto::GetClientStatistics::Request request);
  Answer<proto::ListClients> handle(proto::ListClients::Request request);
  Answer<proto::GetBusiestClients> handle(proto::GetBusiestClients::Request request);
  Answer<proto::RecordEviction> handle(proto::RecordEviction::Request request);
  Answer<proto::ReportLostWriters> handle(proto::ReportLostWriters::Request request);
  Answer<proto::RecordBackup> handle(proto::RecordBackup::Request request);
  // In credential_handlers.cpp.
  Answer<proto::CreateCredential> handle(proto::CreateCredential::Request request);
  Answer<proto::UpdateCredential> handle(proto::UpdateCredential::Request request);
  Answer<proto::ListCredentials> handle(proto::ListCredentials::Request request);
  // In upgrade_handlers.cpp.
  Answer<proto::FinalizeUpgrade> handle(proto::FinalizeUpgrade::Request request);
  // In recovery_handlers.cpp.
  Answer<proto::RecordRecovery> handle(proto::RecordRecovery::Request request);
  Answer<proto::RecordCheck> handle(proto::RecordCheck::Request request);
  Answer<proto::ConfirmDeletions> handle(proto::ConfirmDeletions::Request request);
  Answer<proto::LiftFence> handle(proto::LiftFence::Request request);

 private:
  using Edit = std::function<void(StateUpdate&)>;

  Task<> run_control_loop();
  Task<> commit(const StateUpdate& update);
  void wake_control_loop();
  void queue_edit(Edit edit);
  // Returns once the queued edits and the heartbeats so far are applied.
  Task<> wait_for_next_round();
  Task<> commit_edit(Edit edit);
  Task<> request_stripe_checks();
  Task<Status> publish_raft_group(proto::RaftGroupRecord record);
  // The caller has `change_lock_`.
  Task<> commit_credential(proto::CredentialRecord credential, std::string change);
  Task<> expire_credentials();
  Task<> probe_previous_leader();
  Task<bool> is_connection_refused(ServerId id);
  Task<> probe_late_server(ServerId id);
  // True if `heartbeat` alone would bring its process back, although it may have been sent before the silence.
  bool may_predate_silence(const proto::Heartbeat::Request& heartbeat);
  // Like Replica::confirm_leadership(), but a confirmation that has just ended counts too.
  Task<Status> confirm_recent_leadership();
  Status check_cluster_size(uint32_t server_count, const ClusterSettings& settings) const;
  // Records one event for each process that claims the id of a server and is refused.
  void record_refusal(const proto::ServerRecord& server, const Status& cause);
  Status check_no_pending_replacement(const proto::SetServiceMode::Request& request) const;
  // Returns until when a call may wait for the servers' reports.
  TimePoint get_report_deadline() const;
  // Returns false if `deadline` passes first.
  Task<bool> wait_until(std::function<bool()> predicate, TimePoint deadline);
  void add_monitoring_fields(proto::GetClusterStatus::Response& status) const;
  Task<> record_lost_writers(size_t client_count, std::string description);

  ClusterClient& cluster_;
  Replica& replica_;
  const ManagerState& state_;
  std::vector<Edit> edits_;
  uint64_t started_round_ = 0;
  uint64_t applied_round_ = 0;
  bool has_work_ = false;
  std::set<std::pair<ServerId, Address>> refused_processes_;
  std::map<ServerId, TimePoint> last_claim_times_;  // When a process at another address was last refused that id.
  proto::ClientStatistics client_statistics_;
  std::deque<uint64_t> recent_report_ids_;
  std::optional<TimePoint> last_client_error_time_;
  ClientRegistry clients_{get_time()};
  TimePoint planning_deadline_ = TimePoint::max();  // The control loop plans again by then.
  TimePoint confirmation_time_ = TimePoint::min();
  std::optional<Future<Status>> pending_confirmation_;
  Semaphore change_lock_{1};
  // Each admits one costly call per turn of the executor.
  Semaphore report_lock_{1};
  Semaphore delta_lock_{1};
  Condition work_added_;
  Condition round_applied_;
  Condition epoch_advanced_;
  TaskDispatcher dispatcher_;
  Controller controller_;
  ShardStatistics statistics_;
  StripeAuditor auditor_;
  EmptyGroupAuditor empty_group_auditor_;
  MissingStripeAuditor missing_stripe_auditor_;
  PinnedStripeAuditor pinned_stripe_auditor_{
      cluster_,
      state_,
      statistics_,
      {.list_audits = std::bind_front(&Controller::list_pinned_stripe_audits, &controller_),
       .replace_results = std::bind_front(&Controller::observe_pinned_stripes, &controller_)}};
  DriveSurveyor surveyor_;
  ReplicaPlacer replica_placer_;
  WitnessPoller witness_poller_{cluster_.get_endpoint(), state_, std::bind_front(&Leader::commit_edit, this)};
  TaskScope scope_;
};

}  // namespace dcfs::manager
