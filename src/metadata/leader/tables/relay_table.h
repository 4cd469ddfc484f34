#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/ids.h"
#include "runtime/async/synchronization.h"

namespace dcfs::metadata {

// For each relay, the sessions with recalls of which it has not been told.
class RelayTable {
 public:
  void add_recalled_session(ServerId relay_id, SessionId session_id);
  void remove_session(ServerId relay_id, SessionId session_id) { relays_[relay_id].session_ids.erase(session_id); }
  // Removes and returns some of them, once there are any or `deadline` has passed.
  Task<std::vector<SessionId>> take_recalled_sessions(ServerId relay_id, TimePoint deadline);

 private:
  struct Relay {
    std::set<SessionId> session_ids;
    uint64_t poll_count = 0;
    Condition changed;
  };

  std::map<ServerId, Relay> relays_;
};

}  // namespace dcfs::metadata
