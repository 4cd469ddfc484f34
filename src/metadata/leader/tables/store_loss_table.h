#pragma once

#include <map>
#include <set>
#include <tuple>

#include "common/ids.h"
#include "proto/metadata.pb.h"
#include "runtime/async/synchronization.h"

namespace dcfs::metadata {

// The files whose locks are being revoked after a loss of stores, and the owners that have seen one of those locks.
//
// A program that finds another's shared lock takes its own in a second call, and then trusts the mapped file.
class StoreLossTable {
 public:
  void begin_revocation(InodeId inode_id) { revoking_inode_ids_.insert(inode_id); }
  // If `has_revoked_locks`, the recorded conflicts on the inode become outdated.
  void end_revocation(InodeId inode_id, bool has_revoked_locks);
  bool is_revoking(InodeId inode_id) const { return revoking_inode_ids_.contains(inode_id); }

  // Notes the answer to `request`. It replaces the previous answer to the same owner.
  void record_answer(const proto::SetLock::Request& request, bool is_shared_conflict);
  // True if `request` sets a shared lock, and its owner's previous answer was a shared lock that has been revoked.
  bool follows_outdated_conflict(const proto::SetLock::Request& request) const;

 private:
  using OwnerKey = std::tuple<InodeId, SessionId, uint64_t, bool>;  // The last two are the owner and is_flock.

  struct Conflict {
    TimePoint time;
    bool is_outdated = false;
  };

  static OwnerKey make_owner_key(const proto::SetLock::Request& request);

  std::set<InodeId> revoking_inode_ids_;
  std::map<OwnerKey, Conflict> conflicts_;
  TimePoint next_pruning_time_ = TimePoint::min();
};

}  // namespace dcfs::metadata
