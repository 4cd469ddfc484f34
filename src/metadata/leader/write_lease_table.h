#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "metadata/leader/inode_signals.h"
#include "metadata/leader/session_table.h"
#include "proto/metadata_state.pb.h"

namespace dcfs::metadata {

// An index by inode and offset of the replicated write leases, and their recalls.
class WriteLeaseTable {
 public:
  WriteLeaseTable(SessionTable& sessions, InodeSignals& signals) : sessions_(sessions), signals_(signals) {}

  // Follows a change of the stored record. Withdraws the recalls that no longer cover a lease.
  void set_leases(SessionId session_id, InodeId inode_id, proto::WriteLeaseList list);

  bool has_other_holder(InodeId inode_id, SessionId requester_id) const;
  // True if the session's leases cover every byte of `range`.
  bool holds_range(SessionId session_id, InodeId inode_id, Range range) const;
  // True if `recall`, as a release, would free anything.
  bool covers_lease(SessionId session_id, const proto::Recall& recall) const;
  // Returns where the first lease of another session at or after `offset` begins, or kUnboundedEnd.
  uint64_t find_next_other_lease(InodeId inode_id, uint64_t offset, SessionId requester_id) const;

  // Recalls, from `range.begin` on, each lease of another session that overlaps `range`. Returns their holders.
  std::set<SessionId> recall(InodeId inode_id, Range range, SessionId requester_id);
  // Recalls all of a session's leases on the inode if they have become too many for one record.
  void recall_if_fragmented(InodeId inode_id, SessionId session_id);

 private:
  struct Lease {
    uint64_t end = 0;
    SessionId session_id = 0;
    Order order;
  };
  struct Holding {
    proto::WriteLeaseList list;
    std::vector<uint64_t> recall_sequences;
  };

  // Does nothing if a pending recall already covers `range` of a lease that was granted at `order`.
  void add_recall(SessionId session_id, InodeId inode_id, Range range, Order order);

  SessionTable& sessions_;
  InodeSignals& signals_;
  std::unordered_map<InodeId, std::map<uint64_t, Lease>> leases_by_inode_;  // Disjoint, by their first byte.
  std::map<std::pair<SessionId, InodeId>, Holding> holdings_;
};

}  // namespace dcfs::metadata
