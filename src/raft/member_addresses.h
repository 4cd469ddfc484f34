#pragma once

#include <map>

#include "raft/protocol.h"

namespace dcfs::raft {

// The addresses of members that have moved since the membership recorded them. A group needs them to elect the leader
// that can commit the new addresses. They are only in memory, and affect only where requests are sent.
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

 private:
  struct Move {
    std::string recorded_address;
    std::string current_address;
  };

  std::map<ReplicaId, Move> moves_;
};

}  // namespace dcfs::raft
