#pragma once

#include "manager/audit/stripe_auditor.h"

namespace dcfs::manager {

// Asks the shards about the groups in which no drive reports a stripe:
// - A recovered shard can refer to stripes in groups that have retired since its source. Those are lost, and
//   counted in the cluster's `retired_stripe_count`.
// - A closed group cannot retire while an absent unlisted holder may have a stripe, unless no shard refers to one.
// It also releases the unlisted holders that have been absent since a recovery, once fsck has passed without them.
class EmptyGroupAuditor {
 public:
  // Returns once the edit has run and its update is applied.
  using EditCommitter = std::function<Task<>(std::function<void(StateUpdate&)>)>;

  EmptyGroupAuditor(const ManagerState& state, const GroupMonitor& monitor, StripeAuditor& auditor,
                    EditCommitter commit_edit);

 private:
  Task<> run_audits();
  Task<Status> count_lost_stripes();
  Task<Status> release_absent_holders();
  Task<> release_unsurveyed_holders();
  std::vector<proto::SlotAssignment> list_needed_holders(GroupId id) const;
  bool waits_only_for_absent_holders(GroupId id) const;

  const ManagerState& state_;
  const GroupMonitor& monitor_;
  StripeAuditor& auditor_;
  const EditCommitter commit_edit_;
  // The first term and `awaits_check` of each recovered Raft group, at the last audit of the retired groups.
  std::map<RaftGroupId, std::pair<uint64_t, bool>> audited_generations_;
  TaskScope scope_;
};

}  // namespace dcfs::manager
