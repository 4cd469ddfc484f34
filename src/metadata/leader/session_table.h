#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "common/ids.h"
#include "metadata/range.h"
#include "proto/metadata_state.pb.h"
#include "runtime/synchronization.h"

namespace dcfs::metadata {

inline constexpr Duration kSessionTerm = 3s;

struct PendingRecall {
  proto::Recall recall;
  TimePoint time;
};

struct Session {
  bool is_expired() const { return get_time() >= expiry; }
  // True if the client has left a recall unanswered for so long that it must lose its session.
  bool has_overdue_recall() const;

  TimePoint expiry;
  bool is_closing = false;  // The leader has decided to fence it.
  // While either is set, the next leader may not wait for this session, so it must not be renewed.
  bool is_dormant = false;
  bool is_becoming_dormant = false;
  uint64_t revocation_count = 0;
  uint64_t orphan_mark = 0;
  std::vector<InodeId> open_inode_ids;
  std::map<uint64_t, PendingRecall> recalls;  // By the sequence of their order.
  Condition changed;                          // A recall was added, or the session closed.
};

// The leader's view of the replicated sessions, and the source of lease orders.
class SessionTable {
 public:
  explicit SessionTable(uint64_t term);

  // Adds or updates a session. An inherited one may hold read leases from an earlier leader, unless it is dormant.
  void mirror(SessionId session_id, const proto::SessionRecord& record, bool is_inherited);
  void remove(SessionId session_id);
  // True if a session has missed a renewal, and is not dormant yet.
  bool has_expiring_session() const;
  // Returns null if the session is closed.
  std::shared_ptr<Session> find(SessionId session_id) const;
  Session& get(SessionId session_id) const { return *sessions_.at(session_id); }
  const std::map<SessionId, std::shared_ptr<Session>>& get_sessions() const { return sessions_; }

  void acknowledge_term(SessionId session_id);
  // Waits until no read lease of an earlier term can be in use.
  Task<> wait_for_inherited_leases();

  proto::LeaseOrder make_order();
  uint64_t get_last_sequence() const { return last_sequence_; }
  // Returns the sequence of the new recall.
  uint64_t add_recall(SessionId session_id, InodeId inode_id, std::optional<Range> write_range);
  // Adds a recall that keeps the leases, and returns its order.
  Order add_commit_request(SessionId session_id, InodeId inode_id);

 private:
  uint64_t term_;
  uint64_t last_sequence_ = 0;
  std::map<SessionId, std::shared_ptr<Session>> sessions_;
  std::set<SessionId> unacknowledged_ids_;
  TimePoint inherited_lease_expiry_;
  Condition all_acknowledged_;
};

}  // namespace dcfs::metadata
