#pragma once

#include <span>

#include "manager/audit/pinned_stripe_audit.h"
#include "manager/state/cluster_view.h"

namespace dcfs::manager {

// Tells from the results of the PinnedStripeAuditor which groups lack only the protection of pinned stripes.
class PinnedStripeTracker {
 public:
  explicit PinnedStripeTracker(ClusterView view) : view_(view) {}

  // `unplaceable_groups` are those of the RackLimitEnforcer, in ascending order.
  PinnedStripeAudits list_audits(std::span<const GroupId> unplaceable_groups) const;
  void replace_results(PinnedStripeAudits results) { results_ = std::move(results); }

  // Returns the groups that have unavailable stripes, all of which are pinned.
  std::vector<GroupId> list_groups_with_only_pinned_losses() const;
  // Returns the groups that no move brings within the rack limit, and all of whose stripes are pinned.
  std::vector<GroupId> list_pinned_misplaced_groups(std::span<const GroupId> unplaceable_groups) const;

 private:
  bool needs_rewrite(GroupId group, std::span<const GroupId> unplaceable_groups) const;

  const ClusterView view_;
  PinnedStripeAudits results_;
};

}  // namespace dcfs::manager
