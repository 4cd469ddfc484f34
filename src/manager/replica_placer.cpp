#include "manager/replica_placer.h"

#include <algorithm>
#include <tuple>

#include "common/log.h"

namespace dcfs {
namespace {

constexpr Duration kCheckInterval = 100ms;
// A group that looks complete is asked for its status at this interval.
constexpr Duration kIdleQueryInterval = 1s;
constexpr Duration kCallTimeout = 2s;
// How long a new replica may be absent from its server's heartbeats.
constexpr Duration kCreationTimeout = 3s;
// How long a replica counts as redundant after it was last seen to have caught up.
constexpr Duration kLagTimeout = 3s;
// How long a heartbeat or a Raft leader's status can lag behind a replica's creation or loss.
constexpr Duration kReportDelay = 1s;
constexpr Duration kLeaderTransferInterval = 10s;
constexpr uint32_t kServersPerShard = 6;
constexpr uint32_t kMaxAutomaticShardCount = 64;

bool has_replica(const auto& members, ReplicaId replica) {
  return std::ranges::any_of(members, [&](const auto& member) { return member.replica_id() == replica; });
}

// Returns `members` without those whose failure domain has an earlier one.
std::vector<proto::RaftMember> select_one_per_domain(const ClusterMap& map, std::vector<proto::RaftMember> members) {
  std::set<uint64_t> domains;
  std::vector<proto::RaftMember> selected;
  for (proto::RaftMember& member : members) {
    const auto* server = map.get_servers().find(member.server_id());
    if (server == nullptr || domains.insert(get_failure_domain(*server)).second) selected.push_back(std::move(member));
  }
  return selected;
}

// `voters` are ordered from best to worst. One that was replaced from its own rack may have returned since.
const proto::RaftMember& choose_surplus_voter(const ClusterMap& map, const std::vector<proto::RaftMember>& voters) {
  const std::vector<proto::RaftMember> selected = select_one_per_domain(map, voters);
  const auto duplicate =
      std::ranges::find_if(voters, [&](const auto& voter) { return !has_replica(selected, voter.replica_id()); });
  return duplicate == voters.end() ? voters.back() : *duplicate;
}

}  // namespace

ReplicaPlacer::ReplicaPlacer(ClusterClient& cluster, const ClusterMap& map, Callbacks callbacks)
    : cluster_(cluster), map_(map), callbacks_(std::move(callbacks)) {
  scope_.spawn(manage_groups());
}

void ReplicaPlacer::observe_heartbeat(const proto::Heartbeat::Request& heartbeat) {
  ServerReport& report = reports_[heartbeat.server().id()];
  report.time = get_time();
  report.replicas.assign(heartbeat.replicas().begin(), heartbeat.replicas().end());
  if (report.incarnation != 0 && report.incarnation != heartbeat.incarnation()) report.restart_time = report.time;
  report.incarnation = heartbeat.incarnation();
}

void ReplicaPlacer::enable_shards() { are_shards_enabled_ = true; }

ReplicaPlacer::Summary ReplicaPlacer::get_summary() const {
  Summary summary;
  const auto& records = map_.get_raft_groups().get_records();
  summary.has_all_shards = records.contains(kManagerRaftGroup) && map_.get_shard_count() > 0;
  for (const auto& [raft_group, record] : records) {
    if (record.leader_address().empty()) continue;
    summary.health = std::max(summary.health, assess_group(record));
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

Task<> ReplicaPlacer::manage_groups() {
  scope_.spawn(supervise_group(kManagerRaftGroup));
  for (ShardId next_shard = 0;;) {
    const RaftGroupId raft_group = get_raft_group_of_shard(next_shard);
    if (map_.get_raft_groups().find(raft_group) != nullptr) {
      scope_.spawn(supervise_group(raft_group));
      ++next_shard;
    } else if (!are_shards_enabled_ || next_shard >= get_target_shard_count() || !(co_await add_shard()).is_ok()) {
      co_await sleep_for(kCheckInterval);
    }
  }
}

// The members are committed before any replica exists, so that every manager leader founds the same group.
Task<Status> ReplicaPlacer::add_shard() {
  std::vector<proto::RaftMember> members;
  while (members.size() < get_target_replica_count()) {
    auto member = choose_member(members);
    if (!member) co_return Status(ErrorCode::kUnavailable, "too few failure domains are up for a new shard");
    members.push_back(*std::move(member));
  }
  proto::RaftGroupRecord record;
  record.set_id(get_raft_group_of_shard(0));
  while (map_.get_raft_groups().find(record.id()) != nullptr) record.set_id(record.id() + 1);
  record.mutable_members()->Assign(members.begin(), members.end());
  co_return co_await callbacks_.publish_raft_group(std::move(record));
}

Task<> ReplicaPlacer::found_group(proto::RaftGroupRecord record) {
  std::vector<Task<Result<proto::CreateReplica::Response>>> calls;
  for (const auto& member : record.members()) {
    proto::CreateReplica::Request request;
    request.set_raft_group_id(record.id());
    request.set_replica_id(member.replica_id());
    *request.mutable_founding_members() = record.members();
    calls.push_back(cluster_.get_endpoint().call<proto::CreateReplica>(member.address(), request, {kCallTimeout}));
  }
  co_await when_all(std::move(calls));
}

Task<> ReplicaPlacer::supervise_group(RaftGroupId raft_group) {
  TimePoint next_transfer_time = get_time() + kLeaderTransferInterval;
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(raft_group);
  while (true) {
    const auto* record = map_.get_raft_groups().find(raft_group);
    if (record != nullptr && record->leader_address().empty()) co_await found_group(*record);

    const TimePoint request_time = get_time();
    const auto status = co_await cluster_.call_leader<proto::GetRaftStatus>(raft_group, request, kCallTimeout);
    if (!status.is_ok() || !status->is_membership_committed()) {
      co_await sleep_for(kCheckInterval);
      continue;
    }
    observe_members(raft_group, *status, request_time);
    const Status published = co_await publish_status(raft_group, *status);
    if (published.is_ok() && co_await evict_leader(raft_group, *status)) continue;
    const Result<bool> changed = published.is_ok() ? co_await repair_group(raft_group, *status) : published;
    if (!changed.is_ok()) DCFS_LOG_DEBUG("Raft group {}: {}", raft_group, changed.get_status().to_string());
    if (changed.is_ok() && *changed) continue;

    co_await delete_removed_replicas(raft_group, *status, request_time);
    if (get_time() >= next_transfer_time) {
      co_await spread_leader(raft_group, *status);
      next_transfer_time = get_time() + kLeaderTransferInterval;
    }
    do {
      co_await sleep_for(kCheckInterval);
      record = map_.get_raft_groups().find(raft_group);
    } while (changed.is_ok() && record != nullptr && assess_group(*record) == proto::GetClusterStatus::HEALTHY &&
             get_time() < request_time + kIdleQueryInterval);
  }
}

// A replacement is promoted before the lost voter is removed. The quorum therefore never shrinks, and a commit made
// while two replicas are down is on all the others.
Task<Result<bool>> ReplicaPlacer::repair_group(RaftGroupId raft_group, const RaftStatus& status) {
  const auto get_state = [&](const proto::RaftMember& member) { return get_member_state(raft_group, member); };
  std::vector<proto::RaftMember> voters;
  std::vector<proto::RaftMember> learners;
  for (const auto& member : status.members()) (member.is_learner() ? learners : voters).push_back(member);
  std::ranges::sort(voters, {}, [&](const proto::RaftMember& member) {
    return std::tuple(get_state(member), member.replica_id() != status.replica_id(), member.replica_id());
  });

  const size_t target_count = get_target_replica_count();
  const size_t healthy_count =
      std::ranges::count_if(voters, [&](const auto& voter) { return get_state(voter) < MemberState::kDown; });
  // One replica that is down gets the grace period. Two do not.
  const MemberState worst_kept = healthy_count + 1 >= target_count ? MemberState::kDown : MemberState::kHealthy;
  std::vector<proto::RaftMember> kept;
  std::ranges::copy_if(voters, std::back_inserter(kept), [&](const auto& voter) {
    return get_state(voter) <= worst_kept && get_state(voter) != MemberState::kDraining;
  });
  // A voter may have been replaced from its own rack while another one was lost too.
  kept = select_one_per_domain(map_, std::move(kept));

  proto::ChangeMembership::Request request;
  const auto remove_member = [&](const proto::RaftMember& member) -> Task<Result<bool>> {
    request.set_remove_replica_id(member.replica_id());
    DCFS_CO_RETURN_IF_ERROR(co_await change_membership(raft_group, status, request));
    callbacks_.record_event(
        fmt::format("Raft group {}: removed the replica on server {}", raft_group, member.server_id()));
    co_return true;
  };
  if (voters.size() > target_count) co_return co_await remove_member(choose_surplus_voter(map_, voters));
  for (const auto& learner : learners) {
    if (kept.size() >= target_count || get_state(learner) != MemberState::kHealthy) {
      co_return co_await remove_member(learner);
    }
    kept.push_back(learner);
  }
  if (kept.size() < target_count) {
    if (const auto learner = choose_member(kept)) {
      // A server holds one replica of a group, so the one that it lost has to go first.
      const auto predecessor = std::ranges::find(voters, learner->server_id(), &proto::RaftMember::server_id);
      if (predecessor != voters.end()) co_return co_await remove_member(*predecessor);
      DCFS_CO_RETURN_IF_ERROR(co_await add_learner(raft_group, status, *learner));
      co_return true;
    }
  }
  for (const auto& learner : learners) {
    if (std::ranges::count(status.current_replica_ids(), learner.replica_id()) == 0) continue;
    request.set_promote_replica_id(learner.replica_id());
    DCFS_CO_RETURN_IF_ERROR(co_await change_membership(raft_group, status, request));
    callbacks_.record_event(
        fmt::format("Raft group {}: added a replica on server {}", raft_group, learner.server_id()));
    co_return true;
  }
  if (!learners.empty()) co_return Status(ErrorCode::kUnavailable, "a learner is catching up");
  co_return false;
}

Task<Status> ReplicaPlacer::add_learner(RaftGroupId raft_group, const RaftStatus& status,
                                        const proto::RaftMember& learner) {
  proto::ChangeMembership::Request change;
  *change.mutable_add_learner() = learner;
  change.mutable_add_learner()->set_is_learner(true);
  DCFS_CO_RETURN_IF_ERROR(co_await change_membership(raft_group, status, change));
  proto::CreateReplica::Request request;
  request.set_raft_group_id(raft_group);
  request.set_replica_id(learner.replica_id());
  request.set_previous_membership_index(status.membership_index());
  co_return (co_await cluster_.get_endpoint().call<proto::CreateReplica>(learner.address(), request, {kCallTimeout}))
      .get_status();
}

Task<Status> ReplicaPlacer::change_membership(RaftGroupId raft_group, const RaftStatus& status,
                                              proto::ChangeMembership::Request request) {
  request.set_raft_group_id(raft_group);
  request.set_expected_membership_index(status.membership_index());
  co_return (co_await cluster_.call_leader<proto::ChangeMembership>(raft_group, request, kCallTimeout)).get_status();
}

Task<Status> ReplicaPlacer::publish_status(RaftGroupId raft_group, const RaftStatus& status) {
  proto::RaftGroupRecord record;
  record.set_id(raft_group);
  *record.mutable_members() = status.members();
  for (const auto& member : status.members()) {
    if (member.replica_id() == status.replica_id()) record.set_leader_address(member.address());
  }
  if (record.leader_address().empty()) co_return Status(ErrorCode::kUnavailable, "the leader is leaving the group");
  if (const auto* published = map_.get_raft_groups().find(raft_group)) {
    record.set_epoch(published->epoch());
    if (record.SerializeAsString() == published->SerializeAsString()) co_return Status();
  }
  co_return co_await callbacks_.publish_raft_group(std::move(record));
}

// A replica is created only after it has become a member. So one that existed before `status` was requested, and that
// a leader of at least its term does not list, has been removed.
Task<> ReplicaPlacer::delete_removed_replicas(RaftGroupId raft_group, const RaftStatus& status,
                                              TimePoint status_request_time) {
  std::vector<Task<Result<proto::DeleteReplica::Response>>> calls;
  for (const auto& [server_id, report] : reports_) {
    const auto* server = map_.get_servers().find(server_id);
    if (server == nullptr || server->state() != proto::UP || report.time >= status_request_time) continue;
    for (const auto& replica : report.replicas) {
      if (replica.raft_group_id() != raft_group || replica.term() > status.term()) continue;
      if (has_replica(status.members(), replica.replica_id())) continue;
      proto::DeleteReplica::Request request;
      request.set_raft_group_id(raft_group);
      request.set_replica_id(replica.replica_id());
      calls.push_back(cluster_.get_endpoint().call<proto::DeleteReplica>(server->address(), request, {kCallTimeout}));
    }
  }
  co_await when_all(std::move(calls));
}

Task<bool> ReplicaPlacer::evict_leader(RaftGroupId raft_group, const RaftStatus& status) {
  const auto leader = std::ranges::find(status.members(), status.replica_id(), &proto::RaftMember::replica_id);
  if (is_in_service(leader->server_id())) co_return false;
  std::vector<ReplicaId> successors;
  for (const auto& member : status.members()) {
    if (!member.is_learner() && is_in_service(member.server_id()) && is_redundant(raft_group, member)) {
      successors.push_back(member.replica_id());
    }
  }
  if (successors.empty()) co_return false;
  const Status transfer = co_await transfer_leadership(raft_group, successors[get_random()() % successors.size()]);
  co_await sleep_for(kCheckInterval);
  co_return transfer.is_ok();
}

Task<Status> ReplicaPlacer::transfer_leadership(RaftGroupId raft_group, ReplicaId successor) {
  proto::TransferLeadership::Request request;
  request.set_raft_group_id(raft_group);
  request.set_replica_id(successor);
  const Address address = map_.get_raft_groups().find(raft_group)->leader_address();
  co_return (co_await cluster_.get_endpoint().call<proto::TransferLeadership>(address, request, {kCallTimeout}))
      .get_status();
}

Task<> ReplicaPlacer::spread_leader(RaftGroupId raft_group, const RaftStatus& status) {
  // Of the groups that one server leads, the lowest stays, so that they do not all move at once.
  std::map<Address, RaftGroupId> lowest_led_groups;
  for (const auto& [id, record] : map_.get_raft_groups().get_records()) {
    lowest_led_groups.emplace(record.leader_address(), id);
  }
  const auto* record = map_.get_raft_groups().find(raft_group);
  if (record == nullptr || lowest_led_groups[record->leader_address()] == raft_group) co_return;
  if (assess_group(*record) != proto::GetClusterStatus::HEALTHY) co_return;
  for (const auto& member : status.members()) {
    if (member.is_learner() || !is_in_service(member.server_id()) || lowest_led_groups.contains(member.address()))
      continue;
    std::ignore = co_await transfer_leadership(raft_group, member.replica_id());
    co_return;
  }
}

void ReplicaPlacer::observe_members(RaftGroupId raft_group, const RaftStatus& status, TimePoint status_request_time) {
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

ReplicaPlacer::MemberState ReplicaPlacer::get_member_state(RaftGroupId raft_group,
                                                           const proto::RaftMember& member) const {
  const auto* server = map_.get_servers().find(member.server_id());
  if (server == nullptr) return MemberState::kHealthy;  // A founding member that has yet to register.
  if (server->state() == proto::OUT || server->address() != member.address()) return MemberState::kLost;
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
bool ReplicaPlacer::is_redundant(RaftGroupId raft_group, const proto::RaftMember& member) const {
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
  return report.restart_time < observation.last_current_time - kReportDelay &&
         (has_replica(report.replicas, member.replica_id()) ||
          report.time < observation.first_seen_time + kReportDelay);
}

bool ReplicaPlacer::is_in_service(ServerId server) const {
  const auto* record = map_.get_servers().find(server);
  return record == nullptr || record->mode() == proto::IN_SERVICE;
}

proto::GetClusterStatus::Health ReplicaPlacer::assess_group(const proto::RaftGroupRecord& record) const {
  uint32_t voter_count = 0;
  std::vector<proto::RaftMember> redundant_voters;
  for (const auto& member : record.members()) {
    if (member.is_learner()) continue;
    ++voter_count;
    if (is_redundant(record.id(), member)) redundant_voters.push_back(member);
  }
  const size_t redundant_count = select_one_per_domain(map_, std::move(redundant_voters)).size();
  // A lost voter that is not yet removed still raises the quorum.
  if (redundant_count >= std::max(voter_count, get_target_replica_count())) return proto::GetClusterStatus::HEALTHY;
  const uint32_t quorum_size = voter_count / 2 + 1;
  if (redundant_count > quorum_size) return proto::GetClusterStatus::DEGRADED;
  return redundant_count == quorum_size ? proto::GetClusterStatus::CRITICAL : proto::GetClusterStatus::UNAVAILABLE;
}

std::optional<proto::RaftMember> ReplicaPlacer::choose_member(const std::vector<proto::RaftMember>& members) const {
  std::set<uint64_t> used_domains;
  for (const auto& member : members) {
    if (const auto* server = map_.get_servers().find(member.server_id()))
      used_domains.insert(get_failure_domain(*server));
  }
  std::map<ServerId, uint32_t> replica_counts;
  for (const auto& [raft_group, record] : map_.get_raft_groups().get_records()) {
    for (const auto& member : record.members()) ++replica_counts[member.server_id()];
  }
  const proto::ServerRecord* best = nullptr;
  std::pair<uint32_t, uint64_t> best_rank;
  for (const auto& [id, server] : map_.get_servers().get_records()) {
    if (server.state() != proto::UP || !is_in_service(id) || !reports_.contains(id) ||
        used_domains.contains(get_failure_domain(server)))
      continue;
    const std::pair<uint32_t, uint64_t> rank(replica_counts[id], get_random()());
    if (best == nullptr || rank < best_rank) std::tie(best, best_rank) = std::pair(&server, rank);
  }
  if (best == nullptr) return std::nullopt;
  proto::RaftMember member;
  member.set_replica_id(get_random()() | 1);
  member.set_server_id(best->id());
  member.set_address(best->address());
  return member;
}

uint32_t ReplicaPlacer::get_target_replica_count() const { return get_raft_replica_count(map_.get_settings()); }

uint32_t ReplicaPlacer::get_target_shard_count() const {
  if (map_.get_settings().shard_count != 0) return map_.get_settings().shard_count;
  const uint32_t server_count = map_.get_servers().get_records().size();
  return std::clamp(server_count / kServersPerShard, 1U, kMaxAutomaticShardCount);
}

}  // namespace dcfs
