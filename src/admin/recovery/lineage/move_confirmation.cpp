#include "admin/recovery/lineage/move_confirmation.h"

#include <algorithm>

#include "cluster/recovery/generation.h"
#include "common/timeouts.h"

namespace dcfs::recovery {
namespace {

// Returns null unless the member's server has answered at another address than `member` has.
const Address* find_new_address(const ClusterSurvey& survey, const proto::RaftMember& member) {
  const ClusterSurvey::Server* server = survey.find_server(member.server_id());
  return server == nullptr || server->server().address() == member.address() ? nullptr : &server->server().address();
}

}  // namespace

Task<Result<std::map<ServerId, Address>>> confirm_moves(RpcEndpoint& endpoint, std::vector<Address> addresses) {
  ClusterSurvey survey(endpoint, addresses);
  DCFS_CO_RETURN_IF_ERROR(co_await survey.refresh());
  DCFS_CO_RETURN_IF_ERROR(survey.get_id_conflict());
  DCFS_CO_RETURN_IF_ERROR(survey.check_running_servers_answered());
  std::map<ServerId, Address> new_addresses;
  std::set<std::pair<ReplicaId, Address>> listed_members;
  proto::ConfirmMoves::Request request;
  for (RaftGroupId raft_group = 0; raft_group < survey.get_group_count(); ++raft_group) {
    for (const ClusterSurvey::Replica& replica : survey.list_replicas(raft_group)) {
      for (const proto::RaftMember& member : replica.state->status().members()) {
        const Address* address = find_new_address(survey, member);
        if (address == nullptr || !listed_members.emplace(member.replica_id(), member.address()).second) continue;
        new_addresses[member.server_id()] = *address;
        proto::ConfirmMoves::Move& move = *request.add_moves();
        move.set_replica_id(member.replica_id());
        move.set_recorded_address(member.address());
        move.set_current_address(*address);
      }
    }
  }
  if (new_addresses.empty()) co_return new_addresses;
  std::vector<Task<Result<proto::ConfirmMoves::Response>>> calls;
  for (const ClusterSurvey::Server& server : survey.get_servers())
    calls.push_back(endpoint.call<proto::ConfirmMoves>(server.server().address(), request, {timeouts::kCallTimeout}));
  for (const auto& response : co_await when_all(std::move(calls))) DCFS_CO_RETURN_IF_ERROR(response);
  co_return new_addresses;
}

Status check_unconfirmed_moves(const ClusterSurvey& survey, RaftGroupId raft_group) {
  if (!survey.has_reachable_quorum(raft_group)) return {};
  const auto& members = survey.list_replicas(raft_group).front().state->status().members();
  const std::vector<ServerId> missing_voters = survey.list_missing_voters(raft_group);
  const auto is_counted = [&](const proto::RaftMember& member) {
    return !member.is_learner() && find_new_address(survey, member) == nullptr &&
           !std::ranges::binary_search(missing_voters, member.server_id());
  };
  if (2 * std::ranges::count_if(members, is_counted) >
      std::ranges::count(members, false, &proto::RaftMember::is_learner))
    return {};
  return make_error(
      ErrorCode::kUnavailable,
      "a quorum of {} is running, but at new addresses. Run `dcfs metadata confirm-addresses`, which loses "
      "nothing. If the group then still elects no leader, pass --force",
      describe_raft_group(raft_group));
}

}  // namespace dcfs::recovery
