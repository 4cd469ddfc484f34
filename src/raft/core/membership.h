#pragma once

#include <functional>

#include "raft/core/protocol.h"

namespace dcfs::raft {

// Returns null if `replica_id` is not a member.
const proto::RaftMember* find_member(const Membership& membership, ReplicaId replica_id);
bool is_voter(const Membership& membership, ReplicaId replica_id);
size_t count_voters(const Membership& membership);
std::vector<ReplicaId> list_other_voters(const Membership& membership, ReplicaId own_id);
bool is_joint(const Membership& membership);
// Returns the highest value that a quorum of the voters has reached.
uint64_t get_quorum_value(const Membership& membership, const std::function<uint64_t(ReplicaId)>& get_value);
// Whether the voters for which `is_included` returns true form a quorum.
bool has_quorum(const Membership& membership, const std::function<bool(ReplicaId)>& is_included);

// Requires a voter, an address for every member, and distinct replica and server ids.
Status validate_membership(const Membership& membership);
// Returns `membership` with the change of `request` made.
Result<Membership> apply_membership_change(Membership membership, const proto::ChangeMembership::Request& request);
// Returns the membership that follows the joint `membership`.
Membership finish_joint_membership(const Membership& membership);

}  // namespace dcfs::raft
