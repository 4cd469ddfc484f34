#pragma once

#include <map>

#include "raft/core/membership.h"
#include "raft/core/raft_options.h"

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
  // manager has accepted it and the membership has its address. If most voters have moved, that takes the operator's
  // confirmation.
  bool is_unconfirmed(const proto::RaftMember& member, const RaftOptions& options) const {
    const std::string& address = get_address(member);
    return address != member.address() &&
           !(options.is_move_confirmed && options.is_move_confirmed(member.replica_id(), member.address(), address));
  }

 private:
  struct Move {
    std::string recorded_address;
    std::string current_address;
  };

  std::map<ReplicaId, Move> moves_;
};

}  // namespace dcfs::raft
