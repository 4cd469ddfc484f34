#include "manager/leader_spreader.h"

#include "manager/replica_selection.h"

namespace dcfs::manager {

Task<bool> LeaderSpreader::evict_leader(RaftGroupId raft_group, const RaftStatus& status) {
  const auto leader = std::ranges::find(status.members(), status.replica_id(), &proto::RaftMember::replica_id);
  if (is_in_service(map_, leader->server_id())) co_return false;
  std::vector<ReplicaId> successors;
  for (const auto& member : status.members()) {
    if (!member.is_learner() && is_in_service(map_, member.server_id()) && monitor_.is_redundant(raft_group, member)) {
      successors.push_back(member.replica_id());
    }
  }
  if (successors.empty()) co_return false;
  const Status transfer = co_await transfer_leadership(raft_group, successors[get_random()() % successors.size()]);
  co_await sleep_for(kReplicaCheckInterval);
  co_return transfer.is_ok();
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
    // The leader refuses a successor that is slow.
    if ((co_await transfer_leadership(raft_group, member.replica_id())).get_code() != ErrorCode::kUnavailable)
      co_return;
  }
}

Task<Status> LeaderSpreader::transfer_leadership(RaftGroupId raft_group, ReplicaId successor) {
  proto::TransferLeadership::Request request;
  request.set_raft_group_id(raft_group);
  request.set_replica_id(successor);
  const Address address = map_.get_raft_groups().find(raft_group)->leader_address();
  co_return (co_await cluster_.get_endpoint().call<proto::TransferLeadership>(address, request, {kReplicaCallTimeout}))
      .get_status();
}

}  // namespace dcfs::manager
