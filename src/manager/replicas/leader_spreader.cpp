#include "manager/replicas/leader_spreader.h"

#include "cluster/routing/route.h"
#include "common/timeouts.h"
#include "manager/replicas/replica_selection.h"
#include "proto/rpc.pb.h"

namespace dcfs::manager {

Task<bool> LeaderSpreader::evict_leader(RaftGroupId raft_group, const RaftStatus& status) {
  const auto leader = std::ranges::find(status.members(), status.replica_id(), &proto::RaftMember::replica_id);
  if (is_in_service(map_, leader->server_id())) co_return false;
  const std::vector<proto::RaftMember> successors = list_successors(raft_group, status);
  if (successors.empty()) co_return false;
  const ReplicaId successor = successors[get_random()() % successors.size()].replica_id();
  const Status transfer = co_await transfer_leadership(raft_group, successor);
  co_await sleep_for(kReplicaCheckInterval);
  co_return transfer.is_ok();
}

// Raft's messages have no relays, and the learner's server may be the only one that can take the replica.
Task<bool> LeaderSpreader::evict_cut_off_leader(RaftGroupId raft_group, const RaftStatus& status) {
  const auto learner = std::ranges::find_if(status.members(), [&](const proto::RaftMember& member) {
    return member.is_learner() && monitor_.get_member_state(raft_group, member) >= ReplicaMonitor::MemberState::kDown &&
           is_server_up(map_, member.server_id());
  });
  const Address leader_address = map_.get_raft_groups().find(raft_group)->leader_address();
  if (learner == status.members().end() || co_await can_reach(leader_address, learner->address())) co_return false;
  for (const proto::RaftMember& successor : list_successors(raft_group, status)) {
    if (successor.replica_id() == status.replica_id() || !co_await can_reach(successor.address(), learner->address()))
      continue;
    if (!(co_await transfer_leadership(raft_group, successor.replica_id())).is_ok()) continue;
    co_await sleep_for(kReplicaCheckInterval);
    co_return true;
  }
  co_return false;
}

Task<> LeaderSpreader::spread_leader(RaftGroupId raft_group, const RaftStatus& status) {
  // Of the groups that one server leads, the lowest stays, so that they do not all move at once.
  std::map<Address, RaftGroupId> lowest_led_groups;
  for (const auto& [id, record] : map_.get_raft_groups().get_records()) {
    lowest_led_groups.emplace(record.leader_address(), id);
  }
  const auto* record = map_.get_raft_groups().find(raft_group);
  if (record == nullptr || lowest_led_groups[record->leader_address()] == raft_group) co_return;
  if (monitor_.assess_group(*record) != proto::GetClusterStatus::HEALTHY) co_return;
  for (const auto& member : status.members()) {
    if (member.is_learner() || !is_in_service(map_, member.server_id()) || lowest_led_groups.contains(member.address()))
      continue;
    if (!co_await can_reach_all_members(member.address(), status)) continue;
    // The leader refuses a successor that is slow.
    if ((co_await transfer_leadership(raft_group, member.replica_id())).get_code() != ErrorCode::kUnavailable)
      co_return;
  }
}

std::vector<proto::RaftMember> LeaderSpreader::list_successors(RaftGroupId raft_group, const RaftStatus& status) const {
  std::vector<proto::RaftMember> successors;
  std::ranges::copy_if(status.members(), std::back_inserter(successors), [&](const proto::RaftMember& member) {
    return !member.is_learner() && is_in_service(map_, member.server_id()) && monitor_.is_redundant(raft_group, member);
  });
  return successors;
}

Task<bool> LeaderSpreader::can_reach(Address source, Address destination) {
  const Route route{std::move(destination), std::move(source)};
  co_return (co_await call_on_route<proto::Ping>(cluster_.get_endpoint(), route, {}, timeouts::kStallTimeout)).is_ok();
}

Task<bool> LeaderSpreader::can_reach_all_members(Address source, const RaftStatus& status) {
  std::vector<Task<bool>> probes;
  for (const proto::RaftMember& member : status.members()) {
    if (member.address() != source) probes.push_back(can_reach(source, member.address()));
  }
  co_return std::ranges::count(co_await when_all(std::move(probes)), false) == 0;
}

Task<Status> LeaderSpreader::transfer_leadership(RaftGroupId raft_group, ReplicaId successor) {
  proto::TransferLeadership::Request request;
  request.set_raft_group_id(raft_group);
  request.set_replica_id(successor);
  Route route{map_.get_raft_groups().find(raft_group)->leader_address(), ""};
  if (const Route known = cluster_.get_leader_route(raft_group); known.destination == route.destination) route = known;
  co_return (
      co_await call_on_route<proto::TransferLeadership>(cluster_.get_endpoint(), route, request, kReplicaCallTimeout))
      .get_status();
}

}  // namespace dcfs::manager
