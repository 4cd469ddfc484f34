#include "manager/replicas/replica_repairer.h"

#include <tuple>

#include "cluster/routing/data_router.h"
#include "manager/replicas/replica_selection.h"

namespace dcfs::manager {
namespace {

// `voters` are ordered from best to worst. One that was replaced from its own rack may have returned since.
const proto::RaftMember& choose_surplus_voter(const ClusterMap& map, const std::vector<proto::RaftMember>& voters) {
  const std::vector<proto::RaftMember> selected = select_one_per_domain(map, voters);
  const auto duplicate =
      std::ranges::find_if(voters, [&](const auto& voter) { return !has_replica(selected, voter.replica_id()); });
  return duplicate == voters.end() ? voters.back() : *duplicate;
}

// Returns the first of `members` in the failure domain of `other`, or null.
const proto::RaftMember* find_member_in_domain(const ClusterMap& map, const std::vector<proto::RaftMember>& members,
                                               const proto::RaftMember& other) {
  const auto member = std::ranges::find_if(members, [&](const proto::RaftMember& candidate) {
    return select_one_per_domain(map, {candidate, other}).size() == 1;
  });
  return member == members.end() ? nullptr : &*member;
}

// Returns the voter that must leave as `learner` is promoted, because their failure domain or their rack cannot have
// both, or null. `voters` are ordered from best to worst, and those in `kept` need no replacement.
const proto::RaftMember* find_predecessor(const ClusterMap& map, const std::vector<proto::RaftMember>& voters,
                                          const std::vector<proto::RaftMember>& kept,
                                          const proto::RaftMember& learner) {
  const proto::RaftMember* predecessor = find_member_in_domain(map, voters, learner);
  if (predecessor != nullptr || count_excess_in_rack(map, voters, learner.server_id()) == 0) return predecessor;
  const std::vector<proto::RaftMember> rack_voters = select_members_in_rack(map, voters, learner.server_id());
  for (const proto::RaftMember& voter : voters) {
    if (has_replica(rack_voters, voter.replica_id()) && !has_replica(kept, voter.replica_id())) predecessor = &voter;
  }
  return predecessor;
}

// Returns how many of a group's voters may be down without being replaced before their grace period ends. That is one,
// or all `down_voters` if they are in one rack and the group would survive a further loss.
size_t count_tolerated_down_voters(const ClusterMap& map, const std::vector<proto::RaftMember>& down_voters) {
  const ClusterSettings& settings = map.get_settings();
  const size_t count = down_voters.size();
  const bool is_rack_outage = count > 1 && count <= settings.max_pieces_per_rack &&
                              count < settings.parity_piece_count &&
                              select_members_in_rack(map, down_voters, down_voters[0].server_id()).size() == count;
  return is_rack_outage ? count : 1;
}

}  // namespace

// Voters are replaced one at a time, so that the quorum does not shrink, and a commit made while two
// replicas are down is on all the others. A replacement is promoted before the lost voter is removed, unless they
// share a failure domain: with two voters in it, the loss of that domain and one more would cost the quorum. One
// joint change then does both.
Task<Result<bool>> ReplicaRepairer::repair_group(RaftGroupId raft_group, const RaftStatus& status) {
  std::optional<ReplicaId> leaving_id = find_ambiguous_voter(raft_group, status);
  if (!leaving_id) leaving_id = find_misplaced_voter(raft_group, status);
  const auto get_state = [&](const proto::RaftMember& member) {
    return member.replica_id() == leaving_id ? MemberState::kDraining : monitor_.get_member_state(raft_group, member);
  };
  std::vector<proto::RaftMember> voters;
  std::vector<proto::RaftMember> learners;
  for (const auto& member : status.members()) (member.is_learner() ? learners : voters).push_back(member);
  std::ranges::sort(voters, {}, [&](const proto::RaftMember& member) {
    return std::tuple(get_state(member), member.replica_id() != status.replica_id(), member.replica_id());
  });

  // A learner whose predecessor is already removed is promoted first.
  std::ranges::partition(learners, [&](const proto::RaftMember& learner) {
    return find_member_in_domain(map_, voters, learner) == nullptr;
  });

  const size_t target_count = get_raft_replica_count(map_.get_settings());
  const size_t healthy_count =
      std::ranges::count_if(voters, [&](const auto& voter) { return get_state(voter) < MemberState::kDown; });
  std::vector<proto::RaftMember> down_voters;
  std::ranges::copy_if(voters, std::back_inserter(down_voters),
                       [&](const auto& voter) { return get_state(voter) == MemberState::kDown; });
  const MemberState worst_kept = healthy_count + count_tolerated_down_voters(map_, down_voters) >= target_count
                                     ? MemberState::kDown
                                     : MemberState::kHealthy;
  std::vector<proto::RaftMember> kept;
  std::ranges::copy_if(voters, std::back_inserter(kept), [&](const auto& voter) {
    return get_state(voter) == MemberState::kHealthy || get_state(voter) == worst_kept;
  });
  // A voter may have been replaced from its own rack while another one was lost too.
  kept = select_one_per_domain(map_, std::move(kept));

  proto::ChangeMembership::Request request;
  for (const proto::RaftMember& member : status.members()) {
    const proto::ServerRecord* server = map_.get_servers().find(member.server_id());
    if (server == nullptr || server->state() != proto::UP || server->address() == member.address()) continue;
    request.mutable_change_address()->set_replica_id(member.replica_id());
    request.mutable_change_address()->set_address(server->address());
    DCFS_CO_RETURN_IF_ERROR(co_await change_membership(raft_group, status, request));
    co_return true;
  }
  const auto record_promotion = [&](const proto::RaftMember& learner) {
    record_event_(fmt::format("Raft group {}: added a replica on server {}", raft_group, learner.server_id()));
  };
  const auto remove_member = [&](const proto::RaftMember& member,
                                 const proto::RaftMember* successor = nullptr) -> Task<Result<bool>> {
    if (successor == nullptr) {
      request.set_remove_replica_id(member.replica_id());
    } else {
      request.mutable_replace_voter()->set_learner_id(successor->replica_id());
      request.mutable_replace_voter()->set_voter_id(member.replica_id());
    }
    const std::optional<std::string> fault = monitor_.describe_fault(raft_group, member);
    if (get_state(member) >= MemberState::kDamaged && is_server_up(map_, member.server_id())) {
      monitor_.record_failure(member.server_id());
    }
    DCFS_CO_RETURN_IF_ERROR(co_await change_membership(raft_group, status, request));
    if (successor != nullptr) record_promotion(*successor);
    record_event_(fmt::format("Raft group {}: removed the replica on server {}{}{}", raft_group, member.server_id(),
                              fault ? ", because " : "", fault.value_or("")));
    co_return true;
  };
  if (voters.size() > target_count) co_return co_await remove_member(choose_surplus_voter(map_, voters));
  for (const auto& learner : learners) {
    if (kept.size() >= target_count || get_state(learner) != MemberState::kHealthy ||
        find_member_in_domain(map_, kept, learner) != nullptr) {
      co_return co_await remove_member(learner);
    }
    kept.push_back(learner);
  }
  if (kept.size() < target_count) {
    if (const auto learner = choose_learner(raft_group, status, kept)) {
      // A server holds one replica of a group, so the one that it lost has to go first.
      const auto predecessor = std::ranges::find(voters, learner->server_id(), &proto::RaftMember::server_id);
      if (predecessor == voters.end()) {
        DCFS_CO_RETURN_IF_ERROR(co_await add_learner(raft_group, status, *learner));
        co_return true;
      }
      // One that still works goes only from a complete group.
      const bool is_removable =
          get_state(*predecessor) >= MemberState::kDown
              ? voters.size() == target_count || learners.empty()
              : learners.empty() && std::cmp_equal(status.current_replica_ids_size(), target_count);
      if (is_removable) co_return co_await remove_member(*predecessor);
    }
  }
  for (const auto& learner : learners) {
    if (std::ranges::count(status.current_replica_ids(), learner.replica_id()) == 0) continue;
    const proto::RaftMember* predecessor = find_predecessor(map_, voters, kept, learner);
    if (predecessor != nullptr && voters.size() == target_count) {
      if (map_.has_feature(features::kJointConsensus)) co_return co_await remove_member(*predecessor, &learner);
      // A draining voter may be needed for the quorum, and stays until after the promotion.
      if (get_state(*predecessor) >= MemberState::kDown) co_return co_await remove_member(*predecessor);
    }
    request.set_promote_replica_id(learner.replica_id());
    DCFS_CO_RETURN_IF_ERROR(co_await change_membership(raft_group, status, request));
    record_promotion(learner);
    co_return true;
  }
  if (!learners.empty()) co_return Status(ErrorCode::kUnavailable, "a learner is catching up");
  co_return false;
}

std::optional<ReplicaId> ReplicaRepairer::find_ambiguous_voter(RaftGroupId raft_group, const RaftStatus& status) const {
  constexpr ReplicaId kMaxSequentialId = 9;
  if (raft_group != kManagerRaftGroup || !map_.has_feature(features::kUniqueReplicaIds)) return std::nullopt;
  const std::vector<proto::RaftMember> voters = list_voters_if_healthy(raft_group, status);
  if (voters.empty() || voters.front().replica_id() > kMaxSequentialId) return std::nullopt;
  return voters.front().replica_id();
}

std::optional<ReplicaId> ReplicaRepairer::find_misplaced_voter(RaftGroupId raft_group, const RaftStatus& status) const {
  if (map_.get_settings().max_pieces_per_rack == 0) return std::nullopt;
  const std::vector<proto::RaftMember> voters = list_voters_if_healthy(raft_group, status);
  for (const proto::RaftMember& voter : voters) {
    // A rack above the limit has at least two voters, so the leader can stay.
    if (voter.replica_id() == status.replica_id()) continue;
    std::vector<proto::RaftMember> others = voters;
    std::erase_if(others, [&](const auto& other) { return other.replica_id() == voter.replica_id(); });
    if (count_excess_in_rack(map_, others, voter.server_id()) == 0) continue;
    // Its successor is already promoted.
    if (others.size() >= get_raft_replica_count(map_.get_settings())) return voter.replica_id();
    const std::optional<proto::RaftMember> successor = choose_member(map_, others, monitor_);
    if (successor && count_excess_in_rack(map_, others, successor->server_id()) == 0) return voter.replica_id();
  }
  return std::nullopt;
}

std::vector<proto::RaftMember> ReplicaRepairer::list_voters_if_healthy(RaftGroupId raft_group,
                                                                       const RaftStatus& status) const {
  std::vector<proto::RaftMember> voters;
  for (const proto::RaftMember& member : status.members()) {
    if (member.is_learner()) continue;
    if (monitor_.get_member_state(raft_group, member) != MemberState::kHealthy) return {};
    voters.push_back(member);
  }
  if (voters.size() < get_raft_replica_count(map_.get_settings())) return {};
  std::ranges::sort(voters, {}, &proto::RaftMember::replica_id);
  return voters;
}

// A damaged or stalled voter is replaced on its own server only if no other can take the replica.
std::optional<proto::RaftMember> ReplicaRepairer::choose_learner(RaftGroupId raft_group, const RaftStatus& status,
                                                                 const std::vector<proto::RaftMember>& kept) {
  std::set<ServerId> faulty_servers;
  // Without joint consensus, a voter that works is removed only after the promotion, when its domain would have two
  // voters.
  std::set<uint64_t> voting_domains;
  for (const proto::RaftMember& member : status.members()) {
    const proto::ServerRecord* server = map_.get_servers().find(member.server_id());
    if (server != nullptr && monitor_.get_member_state(raft_group, member) < MemberState::kDown)
      voting_domains.insert(get_failure_domain(*server));
    if (monitor_.describe_fault(raft_group, member)) faulty_servers.insert(member.server_id());
  }
  const std::optional<proto::RaftMember> learner = choose_member(map_, kept, monitor_, faulty_servers, voting_domains);
  return learner || faulty_servers.empty() ? learner : choose_member(map_, kept, monitor_);
}

Task<Status> ReplicaRepairer::add_learner(RaftGroupId raft_group, const RaftStatus& status,
                                          const proto::RaftMember& learner) {
  proto::ChangeMembership::Request change;
  *change.mutable_add_learner() = learner;
  change.mutable_add_learner()->set_is_learner(true);
  DCFS_CO_RETURN_IF_ERROR(co_await change_membership(raft_group, status, change));
  proto::CreateReplica::Request request;
  request.set_raft_group_id(raft_group);
  request.set_replica_id(learner.replica_id());
  request.set_server_id(learner.server_id());
  request.set_previous_membership_index(status.membership_index());
  *request.mutable_term_gaps() = status.term_gaps();
  const auto create_replica = [&](Address relay) {
    return call_on_route<proto::CreateReplica>(cluster_.get_endpoint(), {learner.address(), std::move(relay)}, request,
                                               kReplicaCallTimeout);
  };
  const Status direct_status = (co_await create_replica("")).get_status();
  if (!DataRouter::is_route_failure(direct_status)) co_return direct_status;
  // The learner needs a link only to the group's leader.
  co_return (co_await create_replica(map_.get_raft_groups().find(raft_group)->leader_address())).get_status();
}

Task<Status> ReplicaRepairer::change_membership(RaftGroupId raft_group, const RaftStatus& status,
                                                proto::ChangeMembership::Request request) {
  request.set_raft_group_id(raft_group);
  request.set_expected_membership_index(status.membership_index());
  co_return (co_await cluster_.call_leader<proto::ChangeMembership>(raft_group, request, kReplicaCallTimeout))
      .get_status();
}

// A replica is created only after it has become a member. So one that existed before `status` was requested, and that
// a leader of at least its term does not list, has been removed.
Task<> ReplicaRepairer::delete_removed_replicas(RaftGroupId raft_group, const RaftStatus& status,
                                                TimePoint status_request_time) {
  std::vector<Task<Result<proto::DeleteReplica::Response>>> calls;
  for (const auto& [server_id, report] : monitor_.get_reports()) {
    const auto* server = map_.get_servers().find(server_id);
    if (server == nullptr || server->state() != proto::UP || report.time >= status_request_time) continue;
    for (const auto& replica : report.replicas) {
      if (replica.raft_group_id() != raft_group || replica.term() > status.term()) continue;
      if (has_replica(status.members(), replica.replica_id())) continue;
      proto::DeleteReplica::Request request;
      request.set_raft_group_id(raft_group);
      request.set_replica_id(replica.replica_id());
      *request.mutable_term_gaps() = status.term_gaps();
      calls.push_back(
          cluster_.get_endpoint().call<proto::DeleteReplica>(server->address(), request, {kReplicaCallTimeout}));
    }
  }
  co_await when_all(std::move(calls));
}

}  // namespace dcfs::manager
