#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "metadata/leader/tables/inode_signals.h"
#include "metadata/leader/tables/session_table.h"

namespace dcfs::metadata {

// The read leases of one term. The caller excludes conflicts with mutations and with write leases.
class ReadLeaseTable {
 public:
  ReadLeaseTable(SessionTable& sessions, InodeSignals& signals) : sessions_(sessions), signals_(signals) {}

  // Refuses if the session has expired, the inode is contended or the table is full. A contended directory
  // still grants leases to its frequent readers.
  std::optional<proto::LeaseOrder> grant(InodeId inode_id, SessionId session_id, bool ignores_contention = false,
                                         bool is_directory = false);
  // Recalls the leases of all other sessions. Call it once for each mutation: it also measures contention.
  void recall(InodeId inode_id, SessionId requester_id);
  // Returns 0 if no other session holds a lease.
  SessionId find_other_holder(InodeId inode_id, SessionId requester_id) const;
  // Sessions that are absent do not count.
  bool has_silent_holder(InodeId inode_id) const;
  std::set<SessionId> list_holders(InodeId inode_id) const;
  std::vector<InodeId> list_leased_inodes(SessionId session_id) const;

  void release(InodeId inode_id, SessionId session_id, Order order);
  // Drops every lease of an expired or closing session, without its answer.
  void revoke_all(SessionId session_id);

  // Forgets past contention, and recalls the oldest leases of the largest holders if the table is nearly full.
  void trim();

 private:
  struct Lease {
    Order order;
    uint64_t recall_sequence = 0;  // 0 unless it is being recalled.
  };
  struct Contention {
    TimePoint expiry;
    bool suppresses_grants = false;
    SessionId last_session_id = 0;  // The last to mutate the inode or to be refused a lease.
    std::unordered_map<SessionId, uint32_t> refusal_counts = {};  // Since the last mutation.
  };

  bool recall_lease(InodeId inode_id, SessionId session_id, Lease& lease);
  void record_mutation(InodeId inode_id, SessionId requester_id, size_t recall_count);
  void remove(InodeId inode_id, SessionId session_id);

  SessionTable& sessions_;
  InodeSignals& signals_;
  std::unordered_map<InodeId, std::map<SessionId, Lease>> leases_by_inode_;
  std::map<SessionId, std::map<Order, InodeId>> inodes_by_session_;
  std::unordered_map<InodeId, Contention> contention_;
  size_t lease_count_ = 0;
};

}  // namespace dcfs::metadata
