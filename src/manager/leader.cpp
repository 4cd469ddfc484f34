#include "manager/leader.h"

#include <algorithm>

#include "cluster/map/racks.h"
#include "cluster/recovery/generation.h"
#include "cluster/recovery/witness_set.h"
#include "cluster/routing/peer_connector.h"
#include "codec/stripe_layout.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "manager/membership/upgrade_rules.h"

namespace dcfs::manager {
namespace {

constexpr Duration kProposalRetryDelay = 50ms;
constexpr Duration kMaxWatchWait = 60s;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kInitializationWait = 1s;
// `dcfs status` answers within 5 s.
constexpr Duration kMaxReportWait = 3s;
constexpr Duration kMaxStatisticsAge = 200ms;
constexpr size_t kMaxSmallDeltaSize = 16 * kKiB;
constexpr int kMaxEventsPerCall = 16;
constexpr size_t kMaxEventLength = kKiB;

std::set<ServerId> list_missing_voters(const ClusterMap& map, const std::vector<RaftGroupId>& raft_groups) {
  std::set<ServerId> servers;
  for (const RaftGroupId raft_group : raft_groups) {
    for (const proto::RaftMember& member : map.get_raft_groups().find(raft_group)->members()) {
      const proto::ServerRecord* server = map.get_servers().find(member.server_id());
      if (!member.is_learner() && server != nullptr && server->state() != proto::UP) servers.insert(server->id());
    }
  }
  return servers;
}

// The first tasks of a rebuild go to all servers at once.
Task<> keep_workers_connected(ClusterClient& cluster) {
  const PeerConnector connector(cluster, {{TrafficClass::kControl}}, 0, std::identity());
  co_await sleep_until(TimePoint::max());
}

}  // namespace

Leader::Leader(ClusterClient& cluster, Replica& replica, ManagerState& state)
    : cluster_(cluster),
      replica_(replica),
      state_(state),
      dispatcher_(cluster.get_endpoint(), state.get_map(),
                  [this](proto::GroupTaskResult result) {
                    controller_.observe_dispatch_failure(std::move(result));
                    wake_control_loop();
                  }),
      controller_(state, dispatcher_),
      statistics_(cluster, state.get_map()),
      auditor_(cluster, state.get_map(), controller_.get_monitor(),
               [this](const GroupAudit& audit) {
                 controller_.observe_audit(audit);
                 wake_control_loop();
               }),
      empty_group_auditor_(state, controller_.get_monitor(), auditor_, std::bind_front(&Leader::commit_edit, this)),
      missing_stripe_auditor_(cluster, state, controller_.get_monitor(),
                              [this](GroupId group, int64_t missing_count) {
                                controller_.observe_missing_stripes(group, missing_count);
                                wake_control_loop();
                              }),
      surveyor_(cluster, state, auditor_,
                {.commit_edit = std::bind_front(&Leader::commit_edit, this),
                 .end_survey =
                     [this](DriveId drive) {
                       controller_.end_survey(drive);
                       wake_control_loop();
                     }}),
      replica_placer_(cluster, state.get_map(),
                      {.publish_raft_group = std::bind_front(&Leader::publish_raft_group, this),
                       .record_event = [this](std::string description) {
                         queue_edit([description](StateUpdate& update) { update.add_event(description); });
                       }}) {
  // The calls to the shards follow this server's copy of the map, which may be from a superseded manager.
  for (const auto& [id, record] : state.get_map().get_raft_groups().get_records()) {
    if (id != kManagerRaftGroup && record.has_generation()) cluster.add_generation(record.generation());
  }
  if (state.get_cluster().is_initialized()) replica_placer_.enable_shards();
  scope_.spawn(probe_previous_leader());
  scope_.spawn(run_control_loop());
  scope_.spawn(expire_credentials());
  scope_.spawn(keep_workers_connected(cluster));
}

// Planning takes at most half of the thread's time, and membership changes do not wait for it.
Task<> Leader::run_control_loop() {
  TimePoint next_planning_time = get_time();
  while (true) {
    has_work_ = false;
    ++started_round_;
    StateUpdate membership_update(state_);
    for (const Edit& edit : std::exchange(edits_, {})) edit(membership_update);
    controller_.plan_membership(membership_update);
    for (const ServerId id : controller_.get_detector().take_servers_with_extended_timeout())
      scope_.spawn(probe_late_server(id));
    co_await commit(membership_update);
    applied_round_ = started_round_;
    round_applied_.notify_all();

    if (get_time() < next_planning_time) {
      if (!has_work_) co_await work_added_.wait_until(next_planning_time);
      continue;
    }
    const TimePoint start_time = get_time();
    StateUpdate group_update(state_);
    controller_.plan_groups(group_update);
    const Duration planning_duration = get_time() - start_time;
    co_await commit(group_update);
    next_planning_time = get_time() + std::min(planning_duration, FailureDetector::kTickInterval / 2);

    const TimePoint deadline = controller_.get_next_deadline();
    if (has_work_ || deadline <= get_time()) {
      co_await yield_now();
    } else {
      planning_deadline_ = deadline;
      co_await work_added_.wait_until(deadline);
      planning_deadline_ = TimePoint::max();
    }
  }
}

// The planners assume that their update is applied. So a failed proposal is repeated until leadership ends.
Task<> Leader::commit(const StateUpdate& update) {
  if (update.is_empty()) co_return;
  const std::string command = update.serialize_command();
  while (state_.get_map().get_epoch() < update.get_epoch()) {
    if (!(co_await replica_.propose(command)).is_ok()) co_await sleep_for(kProposalRetryDelay);
  }
  for (const proto::ListEvents::Event& event : update.get_change().events()) DCFS_LOG_INFO("{}", event.description());
  epoch_advanced_.notify_all();
}

void Leader::wake_control_loop() {
  has_work_ = true;
  work_added_.notify_all();
}

void Leader::queue_edit(Edit edit) {
  edits_.push_back(std::move(edit));
  wake_control_loop();
}

Task<> Leader::wait_for_next_round() {
  const uint64_t round = started_round_ + 1;
  wake_control_loop();
  while (applied_round_ < round) co_await round_applied_.wait();
}

Task<> Leader::commit_edit(Edit edit) {
  queue_edit(std::move(edit));
  return wait_for_next_round();
}

Task<Status> Leader::publish_raft_group(proto::RaftGroupRecord record) {
  queue_edit([this, record = std::move(record)](StateUpdate& update) {
    // Otherwise a recovery or a check was recorded after `record` was derived from the map.
    const auto* current = state_.get_map().get_raft_groups().find(record.id());
    if (current == nullptr || current->epoch() == record.epoch()) update.put_raft_group(record);
  });
  co_await wait_for_next_round();
  co_return Status();
}

// Usually the previous leader's server is gone, and has been silent for an election timeout already.
Task<> Leader::probe_previous_leader() {
  const proto::RaftGroupRecord* record = state_.get_map().get_raft_groups().find(kManagerRaftGroup);
  if (record == nullptr) co_return;
  const auto member = std::ranges::find(record->members(), record->leader_address(), &proto::RaftMember::address);
  if (member == record->members().end()) co_return;
  const ServerId id = member->server_id();
  const ManagerState::Server* server = state_.find_server(id);
  if (server == nullptr || server->record->state() != proto::UP) co_return;
  controller_.get_detector().suspect_server(id);
  const auto response = co_await cluster_.get_endpoint().call<proto::DescribeServer>(member->address(), {});
  if (response.is_ok() && server->record->state() == proto::UP) controller_.get_detector().record_contact(id);
}

// A failure that takes longer may come from a saturated link.
Task<bool> Leader::is_connection_refused(ServerId id) {
  const std::optional<bool> is_listening =
      co_await run_with_deadline(cluster_.get_endpoint().probe_listener(state_.find_server(id)->record->address()),
                                 get_time() + timeouts::kStallTimeout);
  co_return is_listening == false;
}

Task<> Leader::probe_late_server(ServerId id) {
  const TimePoint start_time = get_time();
  if (co_await is_connection_refused(id)) controller_.get_detector().record_refusal(id, start_time);
}

bool Leader::may_predate_silence(const proto::Heartbeat::Request& heartbeat) {
  const ManagerState::Server* server = state_.find_server(heartbeat.server().id());
  if (server == nullptr || server->record->state() == proto::UP || server->state.is_unreachable() ||
      server->state.incarnation() != heartbeat.incarnation() || heartbeat.unanswered_count() > 0) {
    return false;
  }
  const proto::Heartbeat::Request* previous = controller_.get_membership().find_heartbeat(heartbeat.server().id());
  return previous == nullptr || previous->unanswered_count() == 0 || previous->sequence() == heartbeat.sequence();
}

Task<bool> Leader::wait_until(std::function<bool()> predicate, TimePoint deadline) {
  while (!predicate()) {
    if (get_time() >= deadline) co_return false;
    co_await sleep_for(kPollInterval);
  }
  co_return true;
}

// After a failover, each server has by then either reported or is down.
TimePoint Leader::get_report_deadline() const {
  return get_time() +
         std::min(kMaxReportWait, state_.get_settings().down_timeout + get_heartbeat_interval(state_.get_settings()));
}

void Leader::record_refusal(const proto::ServerRecord& server, const Status& cause) {
  const ManagerState::Server* registered = state_.find_server(server.id());
  if (registered == nullptr) return;
  // At the registered address, these are delayed heartbeats.
  if (cause.get_code() != ErrorCode::kInvalidArgument && registered->record->address() == server.address()) return;
  if (cause.get_code() == ErrorCode::kAlreadyExists) last_claim_times_[server.id()] = get_time();
  if (refused_processes_.size() >= state_.get_servers().size() ||
      !refused_processes_.emplace(server.id(), server.address()).second)
    return;
  queue_edit([description = fmt::format("the server at {} was refused: {}", server.address(), cause.get_message())](
                 StateUpdate& update) { update.add_event(description.substr(0, kMaxEventLength)); });
}

Leader::Answer<proto::Heartbeat> Leader::handle(proto::Heartbeat::Request request) {
  // The kernel of a dead process retransmits its last heartbeat. A live process returns with its next one.
  if (may_predate_silence(request) && co_await is_connection_refused(request.server().id()))
    request.set_unanswered_count(1);
  if (const auto incarnation = controller_.get_membership().find_other_incarnation(request)) {
    proto::Heartbeat::Response challenge;
    challenge.set_other_incarnation(*incarnation);
    co_return challenge;
  }
  const Result<bool> admission = controller_.admit_heartbeat(request);
  if (!admission.is_ok()) record_refusal(request.server(), admission.get_status());
  DCFS_CO_ASSIGN_OR_RETURN(const bool needs_commit, admission);
  if (needs_commit) co_await wait_for_next_round();
  DCFS_CO_ASSIGN_OR_RETURN(proto::Heartbeat::Response response, controller_.answer_heartbeat(request));
  replica_placer_.observe_heartbeat(request);
  // A server relies on the epoch of its first reply, and a reformat cannot be undone. Other replies only keep it from
  // looking for another leader.
  const bool must_be_current = request.report_id() == 0 || !response.reformat_format_ids().empty() ||
                               !response.reformat_unreadable_indexes().empty();
  Task<Status> confirmation = must_be_current ? replica_.confirm_leadership() : confirm_recent_leadership();
  DCFS_CO_RETURN_IF_ERROR(co_await confirmation);
  co_return response;
}

Task<Status> Leader::confirm_recent_leadership() {
  if (confirmation_time_ > get_time() - timeouts::kRaftHeartbeatInterval) co_return Status();
  if (const std::optional<Future<Status>> pending = pending_confirmation_) co_return co_await pending->wait();
  const Future<Status> outcome = pending_confirmation_.emplace();
  Status status = co_await replica_.confirm_leadership();
  if (status.is_ok()) confirmation_time_ = get_time();
  pending_confirmation_.reset();
  outcome.set(status);
  co_return status;
}

// Every server reports at once after a loss or a failover. Heartbeats and Raft's messages are served in between.
Leader::Answer<proto::ReportSlots> Leader::handle(proto::ReportSlots::Request request) {
  const Semaphore::Permit permit = co_await report_lock_.acquire();
  co_await yield_now();
  co_return controller_.observe_slots(request);
}

// The results need not be durable before the reply: the next leader repeats the tasks, and the worker its results.
Leader::Answer<proto::ReportGroupTasks> Leader::handle(proto::ReportGroupTasks::Request request) {
  for (proto::GroupTaskResult& result : *request.mutable_results()) controller_.observe_result(std::move(result));
  if (controller_.get_next_deadline() < planning_deadline_) wake_control_loop();
  co_return proto::ReportGroupTasks::Response();
}

// Applied state is committed state, so even a deposed leader's delta is right.
Leader::Answer<proto::WatchManagerMap> Leader::handle(proto::WatchManagerMap::Request request) {
  const TimePoint deadline =
      get_time() + std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kMaxWatchWait);
  while (state_.get_map().get_epoch() <= request.since_epoch() && co_await epoch_advanced_.wait_until(deadline)) {
  }
  // Every server asks for the same delta at once. Large ones take turns with the other calls.
  const Semaphore::Permit permit = co_await delta_lock_.acquire();
  proto::WatchManagerMap::Response response;
  if (get_time() > deadline + timeouts::kStallTimeout) {
    // The caller would time out before a delta arrives. After an empty page it asks again, and no work is wasted.
    const uint64_t epoch = state_.get_map().get_epoch();
    response.mutable_delta()->set_epoch(std::min(request.since_epoch(), epoch));
    response.mutable_delta()->set_latest_epoch(epoch);
    co_return response;
  }
  *response.mutable_delta() = state_.get_map().make_delta(request.since_epoch());
  if (response.delta().packed_groups().size() > kMaxSmallDeltaSize) co_await yield_now();
  co_return response;
}

Leader::Answer<proto::AcquireSpaceCredit> Leader::handle(proto::AcquireSpaceCredit::Request request) {
  DCFS_CO_ASSIGN_OR_RETURN(proto::AcquireSpaceCredit::Response response,
                           controller_.get_space().acquire_credit(request));
  if (response.granted_bytes() >= request.needed_bytes()) co_return response;

  ReclaimableSpace reclaimable;
  if (controller_.get_space().lacks_space(request))
    reclaimable = co_await statistics_.request_reclamation(kMaxStatisticsAge);
  const Status status = controller_.check_blocked_write(request, reclaimable);
  response.set_is_full(status.get_code() == ErrorCode::kNoSpace);
  if (!response.is_full()) DCFS_CO_RETURN_IF_ERROR(status);
  co_return response;
}

Leader::Answer<proto::GetCapacity> Leader::handle(proto::GetCapacity::Request /*request*/) {
  DCFS_CO_ASSIGN_OR_RETURN(proto::GetCapacity::Response response, controller_.get_space().get_capacity());
  response.set_inode_count((co_await statistics_.fetch_totals(kMaxStatisticsAge)).inode_count());
  co_return response;
}

Leader::Answer<proto::ListBlockedGroups> Leader::handle(proto::ListBlockedGroups::Request /*request*/) {
  co_return controller_.list_blocked_groups();
}

Leader::Answer<proto::InitializeCluster> Leader::handle(proto::InitializeCluster::Request request) {
  ClusterSettings settings = state_.get_settings();
  settings.feature_level = kMaxFeatureLevel.number;
  for (const proto::SettingRecord& setting : request.settings()) {
    DCFS_CO_RETURN_IF_ERROR(apply_setting(settings, setting.key(), setting.value()));
  }
  if (!state_.get_cluster().is_initialized()) {
    DCFS_CO_RETURN_IF_ERROR(check_cluster_size(request.server_count(), settings));
    DCFS_CO_RETURN_IF_ERROR(check_levels(settings));
    const FeatureLevel level{static_cast<uint32_t>(settings.feature_level)};
    DCFS_CO_RETURN_IF_ERROR(check_no_outdated_servers(controller_.describe_cluster(), level));
    // Earlier clients could not read such a cluster.
    const bool needs_new_clients = level.has_feature(features::kTripleParityClay) && settings.uses_clay_codec &&
                                   has_clay_code(settings.data_piece_count, settings.parity_piece_count) &&
                                   !is_clay_enabled(settings, settings.parity_piece_count);
    queue_edit([request, level, needs_new_clients](StateUpdate& update) {
      if (update.get_change().cluster().is_initialized()) return;
      for (const auto& setting : request.settings()) {
        const std::string key = normalize_setting_key(setting.key());
        if (key != kFeatureLevelKey) update.put_setting(key, setting.value());
      }
      update.put_feature_level(level);
      if (needs_new_clients)
        update.put_setting(std::string(kMinClientLevelKey), std::to_string(features::kTripleParityClay.level));
      update.edit_cluster().set_is_initialized(true);
      update.add_event(fmt::format("the cluster was initialized with {} servers", request.server_count()));
    });
    co_await wait_for_next_round();
    replica_placer_.enable_shards();
  }
  const auto is_ready = [this] {
    return controller_.has_group_table() && replica_placer_.get_summary().has_all_shards;
  };
  if (!co_await wait_until(is_ready, get_time() + kInitializationWait)) {
    co_return Status(ErrorCode::kUnavailable, "the group table or the metadata shards are not ready yet");
  }
  co_return proto::InitializeCluster::Response();
}

Status Leader::check_cluster_size(uint32_t server_count, const ClusterSettings& settings) const {
  if (state_.get_servers().size() < server_count) {
    return make_error(ErrorCode::kUnavailable, "only {} of {} servers have registered", state_.get_servers().size(),
                      server_count);
  }
  const uint64_t min_domain_count = get_raft_replica_count(settings);
  if (controller_.get_topology().domain_count < min_domain_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster has working drives in {} failure domains, but {} parity pieces need at least {}",
                      controller_.get_topology().domain_count, settings.parity_piece_count, min_domain_count);
  }
  return {};
}

// Each change of a setting or of a mode is checked against a state that includes the previous one.
Leader::Answer<proto::SetSetting> Leader::handle(proto::SetSetting::Request request) {
  DCFS_CO_RETURN_IF_ERROR(check_setting_is_adjustable(request.key()));
  const Semaphore::Permit lock = co_await change_lock_.acquire();
  if (const auto* record = state_.get_map().get_setting_records().find(normalize_setting_key(request.key()));
      record != nullptr && request.known_epoch() != 0 && record->epoch() > request.known_epoch()) {
    co_return make_error(ErrorCode::kStaleVersion, "{} has changed after known_epoch", request.key());
  }
  ClusterSettings settings = state_.get_settings();
  DCFS_CO_RETURN_IF_ERROR(apply_setting(settings, request.key(), request.value()));
  if (settings.parity_piece_count > state_.get_settings().parity_piece_count) {
    DCFS_CO_RETURN_IF_ERROR(check_cluster_size(0, settings).add_context(request.key()));
  }
  const auto get_rack_settings = [](const ClusterSettings& values) {
    return std::tuple(values.max_pieces_per_rack, values.parity_piece_count, values.rack_grace_period);
  };
  if (get_rack_settings(settings) != get_rack_settings(state_.get_settings()))
    DCFS_CO_RETURN_IF_ERROR(check_rack_settings(settings, state_.get_map().get_servers().get_records()));
  DCFS_CO_RETURN_IF_ERROR(controller_.check_code(settings));
  // Otherwise a superseded manager could take the servers that a recovery has fenced for a tolerated loss.
  if (get_witness_set(state_.get_map()).version() != 0 && may_shrink_deletion_quorum(state_.get_settings(), settings) &&
      !(co_await witness_poller_.confirm_deletions(get_time() + 2 * timeouts::kPeerCallTimeout)).is_ok()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{} cannot tolerate more losses while deletions are suspended: see `dcfs status`",
                         request.key());
  }
  queue_edit([key = normalize_setting_key(request.key()), value = request.value()](StateUpdate& update) {
    update.put_setting(key, value);
    update.add_event(fmt::format("{} was set to {}", key, value));
  });
  co_await wait_for_next_round();
  co_return proto::SetSetting::Response();
}

// Only a drained server's id can pass to other drives, and only once its old process counts as down.
Status Leader::check_no_pending_replacement(const proto::SetServiceMode::Request& request) const {
  const auto claim = last_claim_times_.find(request.server_id());
  if (request.mode() != proto::IN_SERVICE || request.has_drive_index() || claim == last_claim_times_.end() ||
      get_time() > claim->second + state_.get_settings().down_timeout ||
      !is_drained(state_, *state_.find_server(request.server_id()))) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "another process waits to replace server {}: stop the old one first",
                    request.server_id());
}

Leader::Answer<proto::SetServiceMode> Leader::handle(proto::SetServiceMode::Request request) {
  DCFS_CO_RETURN_IF_ERROR(check_no_pending_replacement(request));
  const auto is_metadata_redundant = [&] {
    return replica_placer_.get_summary(find_maintenance_domain(state_, request.server_id())).is_fully_replicated();
  };
  // A new leader has yet to see the replicas.
  if (request.mode() == proto::MAINTENANCE) co_await wait_until(is_metadata_redundant, get_report_deadline());
  const Semaphore::Permit lock = co_await change_lock_.acquire();
  const bool removes_witness = request.mode() == proto::REMOVED && request.force() && !request.has_drive_index() &&
                               list_witness_ids(get_witness_set(state_.get_map())).contains(request.server_id());
  // A recovered manager can inherit a witness that it has no record of.
  if (!removes_witness || state_.find_server(request.server_id()) != nullptr) {
    DCFS_CO_RETURN_IF_ERROR(controller_.request_mode(request, is_metadata_redundant()));
    co_await wait_for_next_round();
  }
  if (removes_witness) co_await witness_poller_.remove_witness(request.server_id());
  co_return proto::SetServiceMode::Response();
}

Leader::Answer<proto::GetClusterStatus> Leader::handle(proto::GetClusterStatus::Request /*request*/) {
  const TimePoint deadline = get_report_deadline();
  // Only the control loop assesses a change of state. Otherwise the calls that wait for it would each add to its cost.
  const auto is_assessed = [this] { return controller_.get_monitor().is_current(); };
  const auto are_counts_exact = [&] {
    return is_assessed() && controller_.assess_groups() && controller_.are_counts_exact();
  };
  co_await wait_until(are_counts_exact, deadline);
  const proto::GetShardStatistics::Response statistics = co_await statistics_.fetch_totals(kMaxStatisticsAge);
  DCFS_CO_RETURN_IF_ERROR(co_await replica_.confirm_leadership());
  co_await wait_until([&] { return are_counts_exact() && !replica_placer_.get_summary().is_provisional; }, deadline);
  co_await wait_until(is_assessed, TimePoint::max());

  // Nothing suspends from here on, so every part of the reply reflects the same epoch.
  proto::GetClusterStatus::Response status = controller_.describe_cluster();
  if (const uint64_t lost_count = state_.get_cluster().retired_stripe_count(); lost_count > 0) {
    status.set_stripe_count(status.stripe_count() + lost_count);
    status.set_unavailable_count(status.unavailable_count() + lost_count);
    status.set_health(proto::GetClusterStatus::UNAVAILABLE);
  }
  if (status.is_counting_stripes() || controller_.get_reports().has_backlog() ||
      !has_deletion_quorum_up(state_.get_map())) {
    // The reports of the groups without a loss lag, like those of deletions that wait. The shards know the total.
    status.set_stripe_count(
        std::max(statistics.stripe_count(),
                 status.one_piece_lost_count() + status.two_pieces_lost_count() + status.unavailable_count()));
  }
  const ReplicaPlacer::Summary metadata = replica_placer_.get_summary();
  status.set_health(
      std::max({status.health(), metadata.health,
                metadata.has_all_shards ? proto::GetClusterStatus::HEALTHY : proto::GetClusterStatus::DEGRADED}));
  status.set_accepts_writes(status.accepts_writes() && metadata.has_all_shards);
  for (const ShardId shard : statistics_.list_shards_awaiting_repair()) {
    status.add_shards_awaiting_repair(shard);
    status.set_health(proto::GetClusterStatus::UNAVAILABLE);
  }
  status.set_file_bytes(statistics.file_bytes());
  status.set_pinned_raw_bytes(statistics.pinned_raw_bytes());
  status.mutable_raft_groups_without_quorum()->Assign(metadata.groups_without_quorum.begin(),
                                                      metadata.groups_without_quorum.end());
  const std::set<ServerId> missing_voters = list_missing_voters(state_.get_map(), metadata.groups_without_quorum);
  status.mutable_missing_voter_servers()->Assign(missing_voters.begin(), missing_voters.end());
  add_monitoring_fields(status);
  status.set_is_garbage_collection_off(is_garbage_collection_off(state_.get_map()));
  status.set_deletion_suspension(witness_poller_.describe_suspension());
  status.set_is_metadata_fully_replicated(metadata.is_fully_replicated());
  status.mutable_replica_faults()->Assign(metadata.faults.begin(), metadata.faults.end());
  status.mutable_replica_warnings()->Assign(metadata.warnings.begin(), metadata.warnings.end());
  status.mutable_leader_servers()->Assign(metadata.leader_servers.begin(), metadata.leader_servers.end());
  status.mutable_replica_servers()->Assign(metadata.replica_servers.begin(), metadata.replica_servers.end());
  co_return status;
}

Leader::Answer<proto::ListEvents> Leader::handle(proto::ListEvents::Request request) {
  DCFS_CO_RETURN_IF_ERROR(co_await replica_.confirm_leadership());
  proto::ListEvents::Response response;
  for (const proto::ListEvents::Event& event : state_.get_events()) {
    if (event.sequence() > request.after_sequence()) *response.add_events() = event;
  }
  co_return response;
}

Leader::Answer<proto::RecordEvents> Leader::handle(proto::RecordEvents::Request request) {
  if (request.descriptions_size() > kMaxEventsPerCall) {
    co_return make_error(ErrorCode::kInvalidArgument, "the request has {} descriptions, expected at most {}",
                         request.descriptions_size(), kMaxEventsPerCall);
  }
  queue_edit([request = std::move(request)](StateUpdate& update) {
    for (const std::string& description : request.descriptions())
      update.add_event(description.substr(0, kMaxEventLength));
  });
  co_await wait_for_next_round();
  co_return proto::RecordEvents::Response();
}

}  // namespace dcfs::manager
