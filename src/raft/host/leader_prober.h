#pragma once

#include "common/ids.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::raft {

// Checks, for a follower, that its leader can be called. Raft's own requests and responses all use connections that the
// leader has opened, so they do not show that.
class LeaderProber {
 public:
  explicit LeaderProber(RpcEndpoint& endpoint) : endpoint_(endpoint) {}

  // Call it for each request from the leader at `address`. It starts a probe if one is due.
  void observe_leader(uint64_t term, const Address& address);
  bool is_leader_unreachable() const;

 private:
  Task<> run_probe();

  RpcEndpoint& endpoint_;
  uint64_t term_ = 0;
  Address address_;
  TimePoint next_probe_time_ = TimePoint::min();
  std::optional<TimePoint> first_unanswered_time_;  // When the first probe since the last answer was sent.
  TaskScope scope_;
};

}  // namespace dcfs::raft
