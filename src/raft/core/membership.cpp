#include "raft/core/membership.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <set>

namespace dcfs::raft {
namespace {

Status start_replacement(Membership& membership, const proto::ChangeMembership::Replacement& replacement) {
  const proto::RaftMember* learner = find_member(membership, replacement.learner_id());
  if (learner == nullptr || !learner->is_learner() || !is_voter(membership, replacement.voter_id())) {
    return make_error(ErrorCode::kInvalidArgument, "learner_id {} must be a learner, and voter_id {} a voter",
                      replacement.learner_id(), replacement.voter_id());
  }
  for (proto::RaftMember& member : *membership.mutable_members()) {
    if (member.replica_id() == replacement.voter_id()) member.set_joint_role(proto::RaftMember::OLD_ONLY);
    if (member.replica_id() != replacement.learner_id()) continue;
    member.set_is_learner(false);
    member.set_joint_role(proto::RaftMember::NEW_ONLY);
  }
  return {};
}

}  // namespace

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

bool is_joint(const Membership& membership) {
  return std::ranges::any_of(membership.members(), [](const proto::RaftMember& member) {
    return member.joint_role() != proto::RaftMember::OLD_AND_NEW;
  });
}

uint64_t get_quorum_value(const Membership& membership, const std::function<uint64_t(ReplicaId)>& get_value) {
  const auto get_majority_value = [&](proto::RaftMember::JointRole excluded_role) -> uint64_t {
    boost::container::small_vector<uint64_t, 8> values;
    for (const auto& member : membership.members()) {
      if (!member.is_learner() && member.joint_role() != excluded_role)
        values.push_back(get_value(member.replica_id()));
    }
    std::ranges::sort(values, std::greater());
    return values.empty() ? 0 : values[values.size() / 2];
  };
  const uint64_t new_value = get_majority_value(proto::RaftMember::OLD_ONLY);
  return is_joint(membership) ? std::min(new_value, get_majority_value(proto::RaftMember::NEW_ONLY)) : new_value;
}

bool has_quorum(const Membership& membership, const std::function<bool(ReplicaId)>& is_included) {
  return get_quorum_value(membership, [&](ReplicaId id) -> uint64_t { return is_included(id) ? 1 : 0; }) == 1;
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
  } else if (request.has_replace_voter()) {
    DCFS_RETURN_IF_ERROR(start_replacement(membership, request.replace_voter()));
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

Membership finish_joint_membership(const Membership& membership) {
  Membership next_membership;
  for (const proto::RaftMember& member : membership.members()) {
    if (member.joint_role() == proto::RaftMember::OLD_ONLY) continue;
    proto::RaftMember& next_member = *next_membership.add_members() = member;
    next_member.clear_joint_role();
  }
  return next_membership;
}

}  // namespace dcfs::raft
