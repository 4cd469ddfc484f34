#include "manager/replica_monitor.h"

#include "manager/replica_selection.h"
#include "runtime/executor.h"

namespace dcfs::manager {
namespace {

// How long a new replica may be absent from its server's heartbeats.
constexpr Duration kCreationTimeout = 3s;
// How long a replica counts as redundant after it was last seen to have caught up.
constexpr Duration kLagTimeout = 3s;

}  // namespace

void ReplicaMonitor::observe_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  ServerReport& report = reports_[heartbeat.server().id()];
  report.time = get_time();
  report.has_metadata_disk_fault = !heartbeat.metadata_disk_fault().empty();
  report.replicas.assign(heartbeat.replicas().begin(), heartbeat.replicas().end());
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
  }
}

ReplicaMonitor::MemberState ReplicaMonitor::get_member_state(RaftGroupId raft_group,
                                                             const proto::RaftMember& member) const {
  const auto* server = map_.get_servers().find(member.server_id());
  if (server == nullptr) return MemberState::kHealthy;  // A founding member that has yet to register.
  if (server->state() == proto::OUT) return MemberState::kLost;
  if (server->state() == proto::DOWN)
    return server->mode() == proto::DRAINING ? MemberState::kLost : MemberState::kDown;
  if (server->mode() == proto::DRAINING) return MemberState::kDraining;

  const auto report = reports_.find(member.server_id());
  const auto observations = observations_.find(raft_group);
  if (report == reports_.end() || observations == observations_.end()) return MemberState::kHealthy;
  const auto observation = observations->second.find(member.replica_id());
  const bool is_absent = observation != observations->second.end() &&
                         report->second.time > observation->second.first_seen_time + kCreationTimeout &&
                         !has_replica(report->second.replicas, member.replica_id());
  return is_absent ? MemberState::kLost : MemberState::kHealthy;
}

// An operator takes the next server down once the status is healthy, so this needs evidence, not the absence of news.
bool ReplicaMonitor::is_redundant(RaftGroupId raft_group, const proto::RaftMember& member) const {
  const auto observations = observations_.find(raft_group);
  if (observations == observations_.end() || !observations->second.contains(member.replica_id())) return false;
  const MemberObservation& observation = observations->second.at(member.replica_id());
  if (get_member_state(raft_group, member) >= MemberState::kDown ||
      observation.last_current_time < get_time() - kLagTimeout) {
    return false;
  }
  const auto position = reports_.find(member.server_id());
  if (position == reports_.end()) return true;
  const ServerReport& report = position->second;
  // A heartbeat or a Raft leader's status can lag behind a replica's creation or loss.
  const Duration report_delay = get_max_report_delay(map_.get_settings());
  return report.restart_time < observation.last_current_time - report_delay &&
         (has_replica(report.replicas, member.replica_id()) ||
          report.time < observation.first_seen_time + report_delay);
}

proto::GetClusterStatus::Health ReplicaMonitor::assess_group(const proto::RaftGroupRecord& record) const {
  uint32_t voter_count = 0;
  std::vector<proto::RaftMember> redundant_voters;
  for (const auto& member : record.members()) {
    if (member.is_learner()) continue;
    ++voter_count;
    if (is_redundant(record.id(), member)) redundant_voters.push_back(member);
  }
  const size_t redundant_count = select_one_per_domain(map_, std::move(redundant_voters)).size();
  // A lost voter that is not yet removed still raises the quorum.
  if (redundant_count >= std::max(voter_count, get_raft_replica_count(map_.get_settings())))
    return proto::GetClusterStatus::HEALTHY;
  const uint32_t quorum_size = voter_count / 2 + 1;
  if (redundant_count > quorum_size) return proto::GetClusterStatus::DEGRADED;
  return redundant_count == quorum_size ? proto::GetClusterStatus::CRITICAL : proto::GetClusterStatus::UNAVAILABLE;
}

// Unlike assess_group(), this needs evidence of a loss.
bool ReplicaMonitor::has_quorum(const proto::RaftGroupRecord& record) const {
  int margin = 0;
  for (const auto& member : record.members()) {
    if (member.is_learner()) continue;
    const auto report = reports_.find(member.server_id());
    const bool is_absent = report != reports_.end() && !has_replica(report->second.replicas, member.replica_id());
    margin += is_absent || get_member_state(record.id(), member) >= MemberState::kDown ? -1 : 1;
  }
  return margin > 0;
}

ReplicaMonitor::Summary ReplicaMonitor::get_summary() const {
  Summary summary;
  const auto& records = map_.get_raft_groups().get_records();
  summary.has_all_shards = records.contains(kManagerRaftGroup) && map_.get_shard_count() > 0;
  for (const auto& [raft_group, record] : records) {
    if (record.leader_address().empty()) continue;
    summary.health = std::max(summary.health, assess_group(record));
    if (!has_quorum(record)) summary.groups_without_quorum.push_back(raft_group);
    for (const auto& member : record.members()) {
      if (member.is_learner()) continue;
      summary.replica_servers.insert(member.server_id());
      if (member.address() == record.leader_address() && get_member_state(raft_group, member) < MemberState::kDown) {
        summary.leader_servers.insert(member.server_id());
      }
    }
  }
  return summary;
}

}  // namespace dcfs::manager
