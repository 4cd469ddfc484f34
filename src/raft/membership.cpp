#include "raft/membership.h"

#include <algorithm>
#include <set>

namespace dcfs::raft {

const proto::RaftMember* find_member(const Membership& membership, ReplicaId replica_id) {
  for (const auto& member : membership.members()) {
    if (member.replica_id() == replica_id) return &member;
  }
  return nullptr;
}

bool is_voter(const Membership& membership, ReplicaId replica_id) {
  const auto* member = find_member(membership, replica_id);
  return member != nullptr && !member->is_learner();
}

size_t count_voters(const Membership& membership) {
  return std::ranges::count(membership.members(), false, &proto::RaftMember::is_learner);
}

std::vector<ReplicaId> list_other_voters(const Membership& membership, ReplicaId own_id) {
  std::vector<ReplicaId> voter_ids;
  for (const auto& member : membership.members()) {
    if (!member.is_learner() && member.replica_id() != own_id) voter_ids.push_back(member.replica_id());
  }
  return voter_ids;
}

bool has_quorum(const Membership& membership, const std::function<bool(ReplicaId)>& is_included) {
  const size_t included_count = std::ranges::count_if(membership.members(), [&](const proto::RaftMember& member) {
    return !member.is_learner() && is_included(member.replica_id());
  });
  return included_count >= get_quorum_size(membership);
}

Status validate_membership(const Membership& membership) {
  std::set<ReplicaId> replica_ids;
  std::set<ServerId> server_ids;
  for (const auto& member : membership.members()) {
    if (member.replica_id() == 0 || member.address().empty()) {
      return make_error(ErrorCode::kInvalidArgument, "member has replica_id {} and address \"{}\": both are required",
                        member.replica_id(), member.address());
    }
    if (!replica_ids.insert(member.replica_id()).second || !server_ids.insert(member.server_id()).second) {
      return make_error(ErrorCode::kAlreadyExists, "replica_id {} or server_id {} already belongs to a member",
                        member.replica_id(), member.server_id());
    }
  }
  if (count_voters(membership) == 0) return make_error(ErrorCode::kInvalidArgument, "membership would have no voter");
  return {};
}

Result<Membership> apply_membership_change(Membership membership, const proto::ChangeMembership::Request& request) {
  auto& members = *membership.mutable_members();
  if (request.has_add_learner()) {
    *members.Add() = request.add_learner();
    members.rbegin()->set_is_learner(true);
  } else if (request.has_promote_replica_id() || request.has_remove_replica_id()) {
    const bool is_promotion = request.has_promote_replica_id();
    const ReplicaId replica_id = is_promotion ? request.promote_replica_id() : request.remove_replica_id();
    const auto member = std::ranges::find(members, replica_id, &proto::RaftMember::replica_id);
    if (member == members.end()) return make_error(ErrorCode::kNotFound, "replica {} is not a member", replica_id);
    if (is_promotion) {
      member->set_is_learner(false);
    } else {
      members.erase(member);
    }
  } else if (request.has_change_address()) {
    const ReplicaId replica_id = request.change_address().replica_id();
    const auto member = std::ranges::find(members, replica_id, &proto::RaftMember::replica_id);
    if (member == members.end()) return make_error(ErrorCode::kNotFound, "replica {} is not a member", replica_id);
    member->set_address(request.change_address().address());
  } else {
    return make_error(ErrorCode::kInvalidArgument, "ChangeMembership request has no change");
  }
  DCFS_RETURN_IF_ERROR(validate_membership(membership));
  return membership;
}

}  // namespace dcfs::raft
