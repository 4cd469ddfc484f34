#pragma once

#include <algorithm>
#include <map>

#include "raft/membership.h"

namespace dcfs::raft {

// The addresses of members that have moved since the membership recorded them. A group needs them to elect the leader
// that can commit the new addresses. They are only in memory.
class MemberAddresses {
 public:
  // `address` must come from the member itself.
  void record_address(const proto::RaftMember& member, const std::string& address) {
    if (address.empty() || address == member.address()) {
      moves_.erase(member.replica_id());
    } else {
      moves_[member.replica_id()] = {member.address(), address};
    }
  }

  const std::string& get_address(const proto::RaftMember& member) const {
    const auto move = moves_.find(member.replica_id());
    const bool has_moved = move != moves_.end() && move->second.recorded_address == member.address();
    return has_moved ? move->second.current_address : member.address();
  }

  // A process at another address may be a copy of a member that still runs, so it counts toward no quorum until the
  // manager has accepted it and the membership has its address. If most voters have moved, that could never happen, and
  // all moves count until the last is recorded.
  bool is_unconfirmed(const proto::RaftMember& member) const {
    return !has_majority_moved_ && get_address(member) != member.address();
  }

  // Call it after any change of `membership` or of an address.
  void observe_membership(const Membership& membership) {
    const size_t moved_count = std::ranges::count_if(membership.members(), [&](const proto::RaftMember& member) {
      return !member.is_learner() && get_address(member) != member.address();
    });
    has_majority_moved_ = moved_count >= (has_majority_moved_ ? 1 : get_quorum_size(membership));
  }

 private:
  struct Move {
    std::string recorded_address;
    std::string current_address;
  };

  std::map<ReplicaId, Move> moves_;
  bool has_majority_moved_ = false;
};

}  // namespace dcfs::raft
