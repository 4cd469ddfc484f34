#pragma once

#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "metadata/leader/tables/inode_signals.h"
#include "metadata/leader/tables/session_table.h"
#include "proto/metadata_state.pb.h"

namespace dcfs::metadata {

// An index by inode and offset of the replicated write leases, and their recalls.
class WriteLeaseTable {
 public:
  WriteLeaseTable(SessionTable& sessions, InodeSignals& signals) : sessions_(sessions), signals_(signals) {}

  // Follows a change of the stored record. Withdraws the recalls that no longer cover a lease.
  void set_leases(SessionId session_id, InodeId inode_id, proto::WriteLeaseList list);

  bool has_other_holder(InodeId inode_id, SessionId requester_id) const;
  // True if a session that is silent, but not yet absent, has a lease. It probably has the file open.
  bool has_silent_holder(InodeId inode_id) const;
  std::set<SessionId> list_holders(InodeId inode_id) const;
  std::set<InodeId> list_inodes() const;
  // True if the session's leases cover every byte of `range`.
  bool has_range_locked(SessionId session_id, InodeId inode_id, Range range) const;
  // True if a lease of the session that overlaps `range` has a mapping order.
  bool has_mapping_lease(SessionId session_id, InodeId inode_id, Range range = kWholeFile) const;
  // True if `recall`, as a release, would free anything.
  bool covers_lease(SessionId session_id, const proto::Recall& recall) const;
  // Returns where the first lease of another session at or after `offset` begins, or kUnboundedEnd.
  uint64_t find_next_other_lease(InodeId inode_id, uint64_t offset, SessionId requester_id) const;

  // Recalls the parts in `range` of other sessions' leases. Returns their holders.
  std::set<SessionId> recall(InodeId inode_id, Range range, SessionId requester_id);
  // Recalls all of a session's leases on the inode if they have become too many for one record.
  void recall_if_fragmented(InodeId inode_id, SessionId session_id);
  // Recalls all leases on the inode. A holder that does not answer keeps them, and so its buffered writes.
  void request_release(InodeId inode_id);

  // Asks each holder that may still buffer writes from before the order `sequence` to commit them. Returns those.
  std::set<SessionId> request_commits(InodeId inode_id, uint64_t sequence);
  // Notes the answer to such a request, if `release` is one.
  void record_answer(SessionId session_id, const proto::Recall& release);
  // Counts a commit as progress of the session's recalls and its request for commits on the inode.
  void record_commit(SessionId session_id, InodeId inode_id);

 private:
  struct Lease {
    uint64_t end = 0;
    SessionId session_id = 0;
    Order order;
  };
  struct Holding {
    proto::WriteLeaseList list;
    std::vector<uint64_t> recall_sequences;
    uint64_t committed_sequence = 0;      // The writes that were buffered before this order are committed.
    std::optional<Order> commit_request;  // The one that is unanswered.
  };
  struct File {
    std::map<uint64_t, Lease> leases;  // Disjoint, by their first byte.
    std::map<SessionId, Holding> holdings;
  };

  const Holding* find_holding(SessionId session_id, InodeId inode_id) const;
  // Does nothing if a pending recall already covers `range` of a lease that was granted at `order`.
  void add_recall(SessionId session_id, InodeId inode_id, Range range, Order order, bool is_optional);

  SessionTable& sessions_;
  InodeSignals& signals_;
  std::unordered_map<InodeId, File> files_;
};

}  // namespace dcfs::metadata
