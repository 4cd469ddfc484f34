#pragma once

#include <map>
#include <vector>

#include "manager/state/group_monitor.h"

namespace dcfs::manager {

// Which of a group's stripes files refer to, and which are pinned: only the latest backup refers to those.
struct PinnedStripeAudit {
  // The group's state at the start of the audit. The results hold only in it.
  std::vector<DriveId> members;
  SlotMask unreachable_slots = 0;
  int64_t unavailable_count = 0;

  bool has_file_stripes = false;
  bool may_have_unavailable_file_stripes = false;
  int64_t unavailable_pinned_count = 0;
};

using PinnedStripeAudits = std::map<GroupId, PinnedStripeAudit>;

}  // namespace dcfs::manager
