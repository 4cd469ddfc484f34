#include "manager/replicas/replica_monitor.h"

#include "cluster/recovery/generation.h"
#include "manager/replicas/replica_selection.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// How long a new replica may be absent from its server's heartbeats.
constexpr Duration kCreationTimeout = 3s;
// How long a replica counts as redundant after it was last seen to have caught up.
constexpr Duration kLagTimeout = 3s;
constexpr Duration kFailureLifetime = 10min;

}  // namespace

std::string describe_divergence(RaftGroupId raft_group, ServerId server) {
  return fmt::format(
      "{} has lost committed changes, which only the store raft/diverged-{}-* of server {} still has; no piece is "
      "deleted until that directory is moved away",
      describe_raft_group(raft_group), raft_group, server);
}

ReplicaMonitor::ReplicaMonitor(const ClusterMap& map) : map_(map), start_time_(get_time()) {}

void ReplicaMonitor::observe_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  ServerReport& report = reports_[heartbeat.server().id()];
  report.time = get_time();
  report.has_metadata_disk_fault = !heartbeat.metadata_disk_fault().empty();
  report.replicas.clear();
  report.diverged_groups.clear();
  for (const proto::ReplicaReport& replica : heartbeat.replicas()) {
    if (replica.has_diverged()) {
      report.diverged_groups.insert(replica.raft_group_id());
    } else {
      report.replicas.push_back(replica);
    }
  }
  if (report.incarnation != 0 && report.incarnation != heartbeat.incarnation()) report.restart_time = report.time;
  report.incarnation = heartbeat.incarnation();
}

void ReplicaMonitor::observe_members(RaftGroupId raft_group, const RaftStatus& status, TimePoint status_request_time) {
  const auto* record = map_.get_raft_groups().find(raft_group);
  const bool is_new_group = record == nullptr || record->leader_address().empty();
  auto& observations = observations_[raft_group];
  std::erase_if(observations, [&](const auto& entry) { return !has_replica(status.members(), entry.first); });
  for (const auto& member : status.members()) {
    auto& observation = observations.try_emplace(member.replica_id(), get_time(), TimePoint::min()).first->second;
    if (is_new_group || std::ranges::count(status.current_replica_ids(), member.replica_id()) > 0) {
      observation.last_current_time = status_request_time;
    }
    const auto* server = map_.get_servers().find(member.server_id());
    const bool is_stalled = server != nullptr && server->state() == proto::UP &&
                            std::ranges::count(status.stalled_replica_ids(), member.replica_id()) > 0;
    observation.stall_time = is_stalled ? std::optional(observation.stall_time.value_or(get_time())) : std::nullopt;
    const bool has_backlog = std::ranges::count(status.backlogged_replica_ids(), member.replica_id()) > 0;
    observation.backlog_time =
        has_backlog ? std::optional(observation.backlog_time.value_or(get_time())) : std::nullopt;
  }
}

void ReplicaMonitor::record_failure(ServerId server) {
  failures_[server] = {get_failure_count(server) + 1, get_time()};
}

uint32_t ReplicaMonitor::get_failure_count(ServerId server) const {
  const auto history = failures_.find(server);
  return history != failures_.end() && get_time() < history->second.last_time + kFailureLifetime ? history->second.count
                                                                                                 : 0;
}

std::set<ServerId> ReplicaMonitor::list_diverged_servers(const proto::RaftGroupRecord& record) const {
  std::set<ServerId> servers(record.diverged_server_ids().begin(), record.diverged_server_ids().end());
  for (const auto& [id, report] : reports_) {
    if (report.diverged_groups.contains(record.id())) {
      servers.insert(id);
    } else {
      servers.erase(id);
    }
  }
  std::erase_if(servers, [&](ServerId id) {
    const auto* server = map_.get_servers().find(id);
    return server == nullptr || server->mode() == proto::REMOVED;
  });
  return servers;
}

const ReplicaMonitor::MemberObservation* ReplicaMonitor::find_observation(RaftGroupId raft_group,
                                                                          ReplicaId replica) const {
  const auto observations = observations_.find(raft_group);
  if (observations == observations_.end() || !observations->second.contains(replica)) return nullptr;
  return &observations->second.at(replica);
}

std::optional<TimePoint> ReplicaMonitor::find_stall_time(RaftGroupId raft_group, ReplicaId replica) const {
  const MemberObservation* observation = find_observation(raft_group, replica);
  return observation == nullptr ? std::nullopt : observation->stall_time;
}

std::string_view ReplicaMonitor::find_damage(const proto::RaftMember& member) const {
  const auto report = reports_.find(member.server_id());
  if (report == reports_.end()) return {};
  const auto& replicas = report->second.replicas;
  const auto replica = std::ranges::find(replicas, member.replica_id(), &proto::ReplicaReport::replica_id);
  return replica == replicas.end() ? std::string_view() : replica->damage();
}

std::optional<std::string> ReplicaMonitor::describe_fault(RaftGroupId raft_group,
                                                          const proto::RaftMember& member) const {
  const std::string_view damage = find_damage(member);
  if (damage.empty() && !find_stall_time(raft_group, member.replica_id())) return std::nullopt;
  return fmt::format("the replica of {} on server {} {}{}", describe_raft_group(raft_group), member.server_id(),
                     damage.empty() ? "makes no progress" : "is damaged: ", damage);
}

std::optional<std::string> ReplicaMonitor::describe_backlog(RaftGroupId raft_group,
                                                            const proto::RaftMember& member) const {
  const MemberObservation* observation = find_observation(raft_group, member.replica_id());
  if (observation == nullptr || !observation->backlog_time || !is_redundant(raft_group, member)) return std::nullopt;
  const Duration duration = get_time() - *observation->backlog_time;
  if (duration < kLagTimeout) return std::nullopt;
  return fmt::format(
      "the replica of {} on server {} has had unapplied log entries for {}, so it would be slow to take over; "
      "if that lasts, check the server's load and its metadata disk",
      describe_raft_group(raft_group), member.server_id(), format_duration(duration));
}

ReplicaMonitor::MemberState ReplicaMonitor::get_member_state(RaftGroupId raft_group,
                                                             const proto::RaftMember& member) const {
  const auto* server = map_.get_servers().find(member.server_id());
  if (server == nullptr) {
    // An initial member has yet to register, but a recovered manager may never hear of a server that it has forgotten.
    const Duration silence = get_time() - start_time_;
    if (map_.get_latest_first_term(kManagerRaftGroup) == 0 || silence < map_.get_settings().down_timeout)
      return MemberState::kHealthy;
    return silence < map_.get_settings().grace_period ? MemberState::kDown : MemberState::kLost;
  }
  if (server->state() == proto::OUT) return MemberState::kLost;
  if (server->state() == proto::DOWN)
    return server->mode() == proto::DRAINING ? MemberState::kLost : MemberState::kDown;
  if (const auto stall_time = find_stall_time(raft_group, member.replica_id())) {
    const bool is_lost =
        server->mode() == proto::DRAINING || get_time() >= *stall_time + map_.get_settings().grace_period;
    return is_lost ? MemberState::kLost : MemberState::kDown;
  }
  if (server->mode() == proto::DRAINING) return MemberState::kDraining;
  if (!find_damage(member).empty()) return MemberState::kDamaged;

  const auto report = reports_.find(member.server_id());
  const auto observations = observations_.find(raft_group);
  if (report == reports_.end() || observations == observations_.end()) return MemberState::kHealthy;
  const auto observation = observations->second.find(member.replica_id());
  const bool is_absent = observation != observations->second.end() &&
                         report->second.time > observation->second.first_seen_time + kCreationTimeout &&
                         !has_replica(report->second.replicas, member.replica_id());
  return is_absent ? MemberState::kLost : MemberState::kHealthy;
}

bool ReplicaMonitor::is_reported_absent(RaftGroupId raft_group, const proto::RaftMember& member) const {
  const auto report = reports_.find(member.server_id());
  if (report == reports_.end() || has_replica(report->second.replicas, member.replica_id())) return false;
  const MemberObservation* observation = find_observation(raft_group, member.replica_id());
  return observation == nullptr ||
         report->second.time >= observation->first_seen_time + get_max_report_delay(map_.get_settings());
}

// An operator takes the next server down once the status is healthy, so this needs evidence, not the absence of
// reports.
bool ReplicaMonitor::is_redundant(RaftGroupId raft_group, const proto::RaftMember& member) const {
  const MemberObservation* observation = find_observation(raft_group, member.replica_id());
  if (observation == nullptr || get_member_state(raft_group, member) >= MemberState::kDown ||
      observation->last_current_time < get_time() - kLagTimeout || is_reported_absent(raft_group, member)) {
    return false;
  }
  // A Raft leader's status can lag behind a replica's loss.
  const auto report = reports_.find(member.server_id());
  return report == reports_.end() ||
         report->second.restart_time < observation->last_current_time - get_max_report_delay(map_.get_settings());
}

bool ReplicaMonitor::awaits_observation(RaftGroupId raft_group, const proto::RaftMember& member) const {
  const MemberObservation* observation = find_observation(raft_group, member.replica_id());
  return get_time() < start_time_ + kLagTimeout &&
         (observation == nullptr || observation->last_current_time == TimePoint::min()) &&
         get_member_state(raft_group, member) < MemberState::kDamaged && !is_reported_absent(raft_group, member);
}

proto::GetClusterStatus::Health ReplicaMonitor::assess_group(const proto::RaftGroupRecord& record,
                                                             std::optional<uint64_t> ignored_domain) const {
  const auto is_ignored = [&](const proto::RaftMember& member) {
    const proto::ServerRecord* server = map_.get_servers().find(member.server_id());
    return server != nullptr && get_failure_domain(*server) == ignored_domain;
  };
  uint32_t voter_count = 0;
  bool is_confirmed = record.diverged_server_ids().empty();
  std::vector<proto::RaftMember> redundant_voters;
  for (const auto& member : record.members()) {
    if (member.is_learner()) continue;
    ++voter_count;
    if (is_ignored(member) || is_redundant(record.id(), member)) {
      redundant_voters.push_back(member);
    } else if (awaits_observation(record.id(), member)) {
      redundant_voters.push_back(member);
      is_confirmed = false;
    }
  }
  const size_t working_count = select_one_per_domain(map_, redundant_voters).size();
  std::erase_if(redundant_voters, [&](const auto& voter) { return !find_damage(voter).empty() && !is_ignored(voter); });
  const size_t redundant_count = select_one_per_domain(map_, std::move(redundant_voters)).size();
  // A lost voter that is not yet removed still raises the quorum.
  if (redundant_count >= std::max(voter_count, get_raft_replica_count(map_.get_settings())))
    return is_confirmed ? proto::GetClusterStatus::HEALTHY : proto::GetClusterStatus::DEGRADED;
  const uint32_t quorum_size = voter_count / 2 + 1;
  if (redundant_count > quorum_size) return proto::GetClusterStatus::DEGRADED;
  return working_count >= quorum_size ? proto::GetClusterStatus::CRITICAL : proto::GetClusterStatus::UNAVAILABLE;
}

// Unlike assess_group(), this needs evidence of a loss.
bool ReplicaMonitor::has_quorum(const proto::RaftGroupRecord& record) const {
  int margin = 0;
  bool has_lost_learner = false;
  for (const auto& member : record.members()) {
    const bool is_lost =
        is_reported_absent(record.id(), member) || get_member_state(record.id(), member) >= MemberState::kDown;
    has_lost_learner |= member.is_learner() && is_lost;
    if (!member.is_learner()) margin += is_lost ? -1 : 1;
  }
  // Only a leader's status updates `record`, so a group that has lost its leader may have promoted that learner.
  if (has_lost_learner && assess_group(record) == proto::GetClusterStatus::UNAVAILABLE) --margin;
  return margin > 0;
}

ReplicaMonitor::Summary ReplicaMonitor::get_summary(std::optional<uint64_t> ignored_domain) const {
  Summary summary;
  const auto& records = map_.get_raft_groups().get_records();
  summary.has_all_shards = records.contains(kManagerRaftGroup) && map_.get_shard_count() > 0;
  for (const auto& [raft_group, record] : records) {
    if (record.leader_address().empty()) continue;
    summary.health = std::max(summary.health, assess_group(record, ignored_domain));
    if (!has_quorum(record)) summary.groups_without_quorum.push_back(raft_group);
    for (const ServerId id : record.diverged_server_ids())
      summary.faults.push_back(describe_divergence(raft_group, id));
    for (const auto& member : record.members()) {
      if (auto fault = describe_fault(raft_group, member)) summary.faults.push_back(*std::move(fault));
      if (member.is_learner()) continue;
      if (auto warning = describe_backlog(raft_group, member)) summary.warnings.push_back(*std::move(warning));
      summary.is_provisional |= awaits_observation(raft_group, member);
      summary.replica_servers.insert(member.server_id());
      if (member.address() == record.leader_address() && get_member_state(raft_group, member) < MemberState::kDown) {
        summary.leader_servers.insert(member.server_id());
      }
    }
  }
  return summary;
}

}  // namespace dcfs::manager
