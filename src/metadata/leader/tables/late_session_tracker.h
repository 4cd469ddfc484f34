#pragma once

#include <map>
#include <memory>

#include "common/ids.h"
#include "common/units.h"
#include "proto/metadata_state.pb.h"

namespace dcfs::metadata {

// For how long an earlier leader has waited for sessions already.
struct LateSessions {
  // A session that has missed a renewal, and has not been renewed since.
  struct Unrenewed {
    TimePoint expiry;  // An upper bound, on this replica's clock.
    Duration silence{};
    // From the `exposed_inodes` of a command, which belong to the first sessions of its `record_late_sessions`. They
    // hold until the session is resumed.
    std::shared_ptr<const proto::ExposedInodes> exposed_inodes;
  };

  std::map<SessionId, Unrenewed> unrenewed;
  std::map<SessionId, Duration> recall_stalls;  // The longest time without progress of any recall of a write lease.
};

// Follows the applied commands on every replica, so that a new leader continues its predecessor's waits. A replica
// applies a command after its proposal, so the remaining time that it states is an upper bound then too. Nothing is
// stored: a replica that has missed a command only waits longer.
class LateSessionTracker {
 public:
  void observe_command(const proto::ShardCommand& command);
  // Returns nothing unless the leader of `preceding_term` recorded the sessions. Any other may have renewed them
  // without a log entry.
  LateSessions get_late_sessions(uint64_t preceding_term) const;

 private:
  uint64_t term_ = 0;
  LateSessions sessions_;
};

}  // namespace dcfs::metadata
