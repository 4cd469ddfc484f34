#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "manager/state/manager_state.h"

namespace dcfs::manager {

using Health = proto::GetClusterStatus::Health;
using SlotMask = uint32_t;  // Bit i stands for slot i.

constexpr SlotMask get_slot_bit(uint32_t slot) { return SlotMask{1} << slot; }
constexpr SlotMask get_all_slots(uint32_t width) { return static_cast<SlotMask>((uint64_t{1} << width) - 1); }

// Returns the health of data that lacks `lost_count` pieces or replicas and tolerates the loss of `tolerated_count`.
Health get_health(uint32_t lost_count, uint32_t tolerated_count);

struct StripeCounts {
  int64_t total = 0;
  int64_t released = 0;  // Their deletion is suspended. They are in none of the counts below.
  int64_t one_piece_lost = 0;
  int64_t two_pieces_lost = 0;  // Or more, if they are still readable.
  int64_t unavailable = 0;
  int64_t without_spare = 0;  // Still readable. They are also in one of the counts above.
};

// What follows from a group's record, the states of its members and their reports.
struct GroupAssessment {
  SlotMask unreachable_slots = 0;  // DOWN or OUT.
  SlotMask out_slots = 0;
  SlotMask unreconciled_slots = 0;  // Reachable, but restarted since they were last complete.
  SlotMask damaged_slots = 0;       // Reachable, with corrupt or missing pieces.
  SlotMask probation_slots = 0;     // Reachable or not, like `leaving_slots`.
  SlotMask leaving_slots = 0;
  // Slots that can hold whole stripes which no reachable drive reports. Only an audit of the shards counts those.
  SlotMask hidden_slots = 0;
  bool is_audited = false;            // `stripes` includes an audit of `hidden_slots`.
  bool awaits_stripe_count = false;   // It has a `stripe_check_epoch`, and this leader has not counted its stripes yet.
  bool has_reachable_holder = false;  // One of the group's unlisted holders is up, so a task can list its stripes.
  bool has_failed_holder = false;     // One has failed outside the unlisted slots, so a task can release it.
  uint8_t width = 0;
  uint8_t parity_count = 0;
  uint8_t max_members_per_rack = 0;
  bool is_misplaced = false;  // `max_members_per_rack` exceeds layout.max_pieces_per_rack.
  bool is_open = false;
  bool is_writable = false;
  Health health = proto::GetClusterStatus::HEALTHY;
  Health full_group_health = proto::GetClusterStatus::HEALTHY;  // If it has a stripe in all of its slots.
  Health readable_health = proto::GetClusterStatus::HEALTHY;    // Without its unavailable stripes.
  StripeCounts stripes;
  int64_t slot_bytes = 0;  // The mean over its slots, like `slot_piece_count`.
  int64_t slot_piece_count = 0;
  int64_t data_bytes = 0;         // In the data pieces of all slots.
  int64_t lost_bytes = 0;         // In unreachable slots.
  int64_t rebuildable_bytes = 0;  // The part of `lost_bytes` in stripes that have enough other pieces.
  int64_t leaving_bytes = 0;      // In the other leaving slots.
  uint64_t client_read_bytes = 0;
};

// The number of referenced stripes of a group that lie entirely in `slots`.
struct GroupAudit {
  GroupId group = 0;
  SlotMask slots = 0;
  int64_t stripe_count = 0;
};

// Keeps an assessment of every group and the totals over them, at a cost proportional to what changes.
class GroupMonitor {
 public:
  struct Shape {
    uint32_t width = 0;
    uint32_t parity_count = 0;
    auto operator<=>(const Shape&) const = default;
  };
  struct ShapeCounts {
    int64_t group_count = 0;
    int64_t stripe_count = 0;
    int64_t misplaced_stripe_count = 0;  // In groups with GroupAssessment::is_misplaced.
    int64_t open_count = 0;
    int64_t writable_count = 0;
    int64_t raw_bytes = 0;
    int64_t data_bytes = 0;
    std::map<uint8_t, int64_t> group_counts_by_members_per_rack;  // By GroupAssessment::max_members_per_rack.
  };
  struct Totals {
    StripeCounts stripes;
    int64_t lost_bytes = 0;
    int64_t rebuildable_bytes = 0;
    int64_t leaving_bytes = 0;
    // Readable stripes without a spare piece, in groups that have lost more members than they have parity pieces.
    int64_t deferred_stripe_count = 0;
    int64_t unaudited_group_count = 0;
    int64_t uncounted_group_count = 0;  // With `awaits_stripe_count`.
    std::array<int64_t, proto::GetClusterStatus::Health_ARRAYSIZE> group_counts_by_health{};
    std::array<int64_t, proto::GetClusterStatus::Health_ARRAYSIZE> group_counts_by_full_group_health{};
    std::map<Shape, ShapeCounts> shapes;
  };
  using Listener = std::function<void(GroupId)>;

  // `listener` is called for each group whose record or members have changed, once it is assessed again, and for those
  // whose reports may call for a task.
  GroupMonitor(const ManagerState& state, Listener listener);

  void observe_change(const proto::StateChange& change);
  // Ignores a slot that is not assigned to `drive`.
  void observe_usage(DriveId drive, const proto::SlotUsage& usage);
  void forget_usage(DriveId drive);
  // Returns up to `max_count` groups that have hidden slots, with their last counts. The unaudited come first.
  std::vector<GroupAudit> list_audits(size_t max_count) const;
  // Ignores an audit of other slots than are hidden now.
  void observe_audit(const GroupAudit& audit);
  // By group with a `stripe_check_epoch`: the stripes outside its hidden slots of which no reachable member has a
  // piece, once they are counted.
  const std::map<GroupId, std::optional<int64_t>>& get_missing_stripe_counts() const { return missing_stripe_counts_; }
  void observe_missing_stripes(GroupId group, int64_t stripe_count);

  // Assesses a bounded number of changed groups, first those that the listener awaits.
  void assess_changed_groups();
  // While it is set, groups without a loss whose usage alone has changed are not assessed, because more reports are
  // due.
  void set_defers_reports(bool defers_reports) { defers_reports_ = defers_reports; }
  // True if the results below reflect the replicated state. They may still lag behind the reports.
  bool is_current() const { return awaited_groups_.empty(); }
  // True if some report of a group with an unreachable member is not assessed yet.
  bool has_loss_backlog() const { return !degraded_groups_.empty(); }
  bool has_backlog() const {
    return !awaited_groups_.empty() || has_loss_backlog() || (!defers_reports_ && !reported_groups_.empty());
  }

  const GroupAssessment& get_assessment(GroupId group) const { return groups_[group - 1].assessment; }
  // Returns what `drive` has reported for the group. Short stripes can leave that far from the mean of its slots.
  int64_t sum_reported_bytes(GroupId group, DriveId drive) const;
  // The groups that have stripes in Totals::deferred_stripe_count.
  const std::set<GroupId>& get_deferred_groups() const { return deferred_groups_; }
  const std::set<GroupId>& get_open_misplaced_groups() const { return open_misplaced_groups_; }
  const Totals& get_totals() const { return totals_; }
  // With `assumes_full_groups`, a group counts as holding stripes whatever the reports say. Otherwise the unavailable
  // stripes of `groups_with_ignored_losses` do not count.
  Health get_worst_health(bool assumes_full_groups = false,
                          std::span<const GroupId> groups_with_ignored_losses = {}) const;

 private:
  struct StripeClass {
    SlotMask slot_mask = 0;
    int64_t piece_count = 0;
    int64_t piece_bytes = 0;
    int64_t live_piece_count = 0;  // Without the stripes whose deletion is suspended, which need no redundancy.
  };
  // One class of one drive's report of a slot. There are millions, so it is flat and small.
  struct SlotReport {
    DriveId drive = 0;
    uint32_t slot = 0;
    SlotMask slot_mask = 0;
    uint32_t piece_count = 0;
    uint32_t released_piece_count = 0;
    int64_t piece_bytes = 0;
    // Of the whole slot, in its first class.
    uint32_t damaged_piece_count = 0;
    float client_read_bytes = 0;
  };
  struct Group {
    std::vector<SlotReport> reports;
    GroupAssessment assessment;
    bool is_awaited = false;
    bool is_reported = false;
    bool is_degraded = false;  // It is in `degraded_groups_`.
  };

  void mark_changed(GroupId group, bool is_awaited);
  void assess_group(GroupId group);
  GroupAssessment assess_members(const ManagerState::Group& group) const;
  static std::vector<StripeClass> merge_classes(const proto::GroupRecord& record,
                                                const std::vector<SlotReport>& reports,
                                                const GroupAssessment& assessment);
  static void assess_stripes(const ManagerState::Group& group, const std::vector<SlotReport>& reports,
                             int64_t hidden_count, GroupAssessment& assessment);
  void add_to_totals(const GroupAssessment& assessment, int sign);

  const ManagerState& state_;
  Listener listener_;
  std::deque<Group> groups_;  // By id, from 1.
  std::vector<GroupId> awaited_groups_;
  std::vector<GroupId> reported_groups_;  // Only their usage has changed.
  std::vector<GroupId>
      degraded_groups_;  // Only their usage has changed, but they have an unreachable member or damage.
  std::map<GroupId, std::optional<int64_t>> hidden_stripe_counts_;  // Of the groups with hidden slots.
  std::map<GroupId, std::optional<int64_t>> missing_stripe_counts_;
  std::set<GroupId> deferred_groups_;
  std::set<GroupId> open_misplaced_groups_;
  uint64_t max_pieces_per_rack_ = state_.get_settings().max_pieces_per_rack;
  bool defers_reports_ = false;
  Totals totals_;
};

}  // namespace dcfs::manager
