#include "manager/replicas/replica_placer.h"

#include "cluster/recovery/generation.h"
#include "common/log.h"
#include "manager/replicas/replica_selection.h"
#include "placement/table_shape.h"

namespace dcfs::manager {
namespace {

// A group that looks complete is asked for its status at this interval.
constexpr Duration kIdleQueryInterval = 1s;
constexpr Duration kLeaderTransferInterval = 10s;

}  // namespace

ReplicaPlacer::ReplicaPlacer(ClusterClient& cluster, const ClusterMap& map, Callbacks callbacks)
    : cluster_(cluster),
      map_(map),
      callbacks_(std::move(callbacks)),
      monitor_(map),
      repairer_(cluster, map, monitor_, callbacks_.record_event),
      spreader_(cluster, map, monitor_) {
  scope_.spawn(manage_groups());
}

Task<> ReplicaPlacer::manage_groups() {
  scope_.spawn(supervise_group(kManagerRaftGroup));
  for (ShardId next_shard = 0;;) {
    const RaftGroupId raft_group = get_raft_group_of_shard(next_shard);
    if (map_.get_raft_groups().find(raft_group) != nullptr) {
      scope_.spawn(supervise_group(raft_group));
      ++next_shard;
    } else if (is_manager_recovered() && !list_replica_reports(raft_group).empty()) {
      co_await adopt_shard(raft_group);
      co_await sleep_for(kReplicaCheckInterval);
    } else if (!are_shards_enabled_ || next_shard >= get_target_shard_count() || !(co_await add_shard()).is_ok()) {
      co_await sleep_for(kReplicaCheckInterval);
    }
  }
}

bool ReplicaPlacer::is_manager_recovered() const { return map_.get_latest_first_term(kManagerRaftGroup) != 0; }

std::map<ServerId, proto::ReplicaReport> ReplicaPlacer::list_replica_reports(RaftGroupId raft_group) const {
  std::map<ServerId, proto::ReplicaReport> replicas;
  for (const auto& [id, report] : monitor_.get_reports()) {
    const auto replica = std::ranges::find(report.replicas, raft_group, &proto::ReplicaReport::raft_group_id);
    const proto::ServerRecord* server = map_.get_servers().find(id);
    if (replica != report.replicas.end() && server != nullptr && server->mode() != proto::REMOVED)
      replicas[id] = *replica;
  }
  return replicas;
}

// The shard is newer than the manager's source, and its servers missed the recovery. Without a leader, it stays
// unlisted until more of them return, or a recovery bootstraps it anew.
Task<> ReplicaPlacer::adopt_shard(RaftGroupId raft_group) {
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(raft_group);
  for (const auto& [id, replica] : list_replica_reports(raft_group)) {
    if (!replica.is_leader()) continue;
    const auto status = co_await cluster_.get_endpoint().call<proto::GetRaftStatus>(
        map_.get_servers().find(id)->address(), request, {kReplicaCallTimeout});
    if (!status.is_ok() || !status->is_leader()) continue;
    if ((co_await publish_status(raft_group, *status)).is_ok())
      callbacks_.record_event(fmt::format("{} has returned with its servers", describe_raft_group(raft_group)));
    co_return;
  }
}

// The members are committed before any replica exists, so that every manager leader bootstraps the same group.
Task<Status> ReplicaPlacer::add_shard() {
  const proto::RaftGroupRecord* manager = map_.get_raft_groups().find(kManagerRaftGroup);
  for (const auto& [id, server] : map_.get_servers().get_records()) {
    if (!is_manager_recovered() || server.mode() == proto::REMOVED) continue;
    if (server.state() == proto::UP ? !monitor_.get_reports().contains(id) : manager->awaits_check())
      co_return make_error(ErrorCode::kUnavailable, "server {} may have a shard that the recovery did not find", id);
  }
  std::vector<proto::RaftMember> members;
  while (members.size() < get_raft_replica_count(map_.get_settings())) {
    auto member = choose_member(map_, members, monitor_);
    if (!member) co_return Status(ErrorCode::kUnavailable, "too few failure domains are up for a new shard");
    members.push_back(*std::move(member));
  }
  proto::RaftGroupRecord record;
  record.set_id(get_raft_group_of_shard(0));
  while (map_.get_raft_groups().find(record.id()) != nullptr) record.set_id(record.id() + 1);
  record.mutable_members()->Assign(members.begin(), members.end());
  // An earlier generation of the manager may have had a shard with this number, whose terms and ids clients still know.
  if (is_manager_recovered()) {
    *record.mutable_generation() = manager->generation();
    record.mutable_generation()->set_raft_group_id(record.id());
  }
  co_return co_await callbacks_.publish_raft_group(std::move(record));
}

Task<> ReplicaPlacer::found_group(proto::RaftGroupRecord record) {
  std::vector<Task<Result<proto::CreateReplica::Response>>> calls;
  for (const auto& member : record.members()) {
    proto::CreateReplica::Request request;
    request.set_raft_group_id(record.id());
    request.set_replica_id(member.replica_id());
    *request.mutable_initial_members() = record.members();
    request.set_first_term(record.generation().first_term());
    calls.push_back(
        cluster_.get_endpoint().call<proto::CreateReplica>(member.address(), request, {kReplicaCallTimeout}));
  }
  co_await when_all(std::move(calls));
}

Task<> ReplicaPlacer::supervise_group(RaftGroupId raft_group) {
  TimePoint next_transfer_time = get_time() + kLeaderTransferInterval;
  proto::GetRaftStatus::Request request;
  request.set_raft_group_id(raft_group);
  request.set_includes_term_gaps(true);
  while (true) {
    const auto* record = map_.get_raft_groups().find(raft_group);
    if (record != nullptr && record->leader_address().empty()) co_await found_group(*record);

    const TimePoint request_time = get_time();
    const auto status = co_await cluster_.call_leader<proto::GetRaftStatus>(raft_group, request, kReplicaCallTimeout);
    // The members of a superseded generation would replace those that the map must lead to.
    if (!status.is_ok() || !status->is_membership_committed() ||
        status->term() < map_.get_latest_first_term(raft_group)) {
      co_await sleep_for(kReplicaCheckInterval);
      continue;
    }
    monitor_.observe_members(raft_group, *status, request_time);
    const Status published = co_await publish_status(raft_group, *status);
    if (published.is_ok() && co_await spreader_.evict_leader(raft_group, *status)) continue;
    if (published.is_ok() && co_await spreader_.evict_cut_off_leader(raft_group, *status)) continue;
    const Result<bool> changed = published.is_ok() ? co_await repairer_.repair_group(raft_group, *status) : published;
    if (!changed.is_ok()) DCFS_LOG_DEBUG("Raft group {}: {}", raft_group, changed.get_status().to_string());
    if (changed.is_ok() && *changed) continue;

    co_await repairer_.delete_removed_replicas(raft_group, *status, request_time);
    if (get_time() >= next_transfer_time) {
      co_await spreader_.spread_leader(raft_group, *status);
      next_transfer_time = get_time() + kLeaderTransferInterval;
    }
    do {
      co_await sleep_for(kReplicaCheckInterval);
      record = map_.get_raft_groups().find(raft_group);
    } while (changed.is_ok() && record != nullptr &&
             monitor_.assess_group(*record) == proto::GetClusterStatus::HEALTHY &&
             get_time() < request_time + kIdleQueryInterval);
  }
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
    if (published->has_generation()) *record.mutable_generation() = published->generation();
    record.set_awaits_check(published->awaits_check());
    if (published->has_witness_set()) *record.mutable_witness_set() = published->witness_set();
    for (const ServerId id : monitor_.list_diverged_servers(*published)) {
      record.add_diverged_server_ids(id);
      if (std::ranges::count(published->diverged_server_ids(), id) == 0) {
        callbacks_.record_event(describe_divergence(raft_group, id));
      }
    }
    if (record.SerializeAsString() == published->SerializeAsString()) co_return Status();
  } else if (raft_group == kManagerRaftGroup) {
    record.mutable_generation()->set_lineage_id(get_random()() | 1);
  } else if (get_first_term(status.term()) != 0) {
    record.mutable_generation()->set_lineage_id(find_lineage_id(map_).value_or(0));
    record.mutable_generation()->set_raft_group_id(raft_group);
    record.mutable_generation()->set_first_term(get_first_term(status.term()));
  }
  co_return co_await callbacks_.publish_raft_group(std::move(record));
}

uint32_t ReplicaPlacer::get_target_shard_count() const {
  if (map_.get_settings().shard_count != 0) return map_.get_settings().shard_count;
  return placement::get_automatic_shard_count(map_.get_servers().get_records().size());
}

}  // namespace dcfs::manager
