#pragma once

#include "metadata/leader/background/compaction_policy.h"
#include "metadata/leader/background/copy_budget.h"
#include "proto/compaction.pb.h"

namespace dcfs::metadata {

// What the rewrites of one leader share.
struct RewriteContext {
  // Returns null unless a piece of `stripe` is in a slot that has no destination.
  const proto::ListBlockedGroups::Group* find_blocked_group(const proto::Stripe& stripe) const;

  Leadership& leadership;
  CopyBudget budget{leadership};
  std::map<GroupId, proto::ListBlockedGroups::Group> blocked_groups;
};

// Rewrites those segments of the file that overlap `range` and that the policy selects or that are in a blocked group.
// It takes no write lease, so writers go on meanwhile. A segment that fails does not stop the others, and the first
// failure is returned.
Task<Status> compact_range(RewriteContext& context, InodeId inode_id, Range range);

}  // namespace dcfs::metadata
