#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "manager/group_monitor.h"
#include "manager/topology.h"

namespace dcfs::manager {

// What the shards are doing that may free space.
enum class Reclamation { kNone, kDeletion, kCompaction };

// Tracks the space on drives, and the credit that clients hold for data that they have not stored yet. Credit is not
// replicated: clients declare it with each call, and drives accept a margin beyond what is granted. Credit can delay a
// write, but only stored bytes make the cluster full.
class SpaceAllocator {
 public:
  SpaceAllocator(const ManagerState& state, const Topology& topology, const GroupMonitor& monitor);

  // Call it when the topology changes, which can lower the budget.
  void observe_topology() { next_refresh_time_ = TimePoint::min(); }
  void observe_drive(DriveId drive, const proto::DriveReport& report);
  // Notes that a server has returned or restarted. It soon deletes the pieces whose deletion it missed.
  void observe_server_return();
  // Notes that slots are moving between drives in service, and that `moved_bytes` have just arrived. Their sources keep
  // them for some time.
  void observe_moves(uint64_t moved_bytes);
  // True until the heartbeats show that the sources have deleted them.
  bool has_recent_moves() const;
  // Returns nothing until the drive has reported to this leader.
  std::optional<uint64_t> get_used_bytes(DriveId drive) const;
  // Returns the mean used fraction of the drives that are up, or if that is higher, the fraction that enough failure
  // domains for one stripe do not exceed. Drives must accept writes up to it, or buffered writes would have nowhere to
  // go.
  double get_reference_fill();
  // Returns the raw bytes that a rebuild may still write to `drive`, which includes its reserve.
  uint64_t get_rebuild_room(DriveId drive) const;
  // Returns how many more failure domains, up to the parity count, can be lost and have all their pieces rebuilt.
  uint32_t count_rebuildable_losses() const;
  // True if the stored bytes would not fit on the drives that are up in stripes as narrow as new groups.
  bool needs_wider_stripes();

  // Returns kNoSpace if what is stored or has credit would not fit in the budget of `topology` and `settings`, and
  // fits better in the present one.
  Status check_budget(const Topology& topology, const ClusterSettings& settings) const;

  // These return kUnavailable while too few drives have reported.
  Result<proto::AcquireSpaceCredit::Response> acquire_credit(const proto::AcquireSpaceCredit::Request& request);
  Result<proto::GetCapacity::Response> get_capacity();

  // True if so little space is free that `request`, which got no grant, may have to fail.
  bool lacks_space(const proto::AcquireSpaceCredit::Request& request) const;
  // Decides on a request that got no grant: OK if its write should go on waiting, and otherwise kNoSpace or kIoError.
  Status check_blocked_request(const proto::AcquireSpaceCredit::Request& request, Reclamation reclamation);
  // True if a write of one stripe would fail, or one has failed and no space has been freed since.
  bool is_full() const;

 private:
  struct Credit {
    uint64_t held_bytes = 0;
    uint64_t reserved_bytes = 0;  // The part that buffered writes need.
    TimePoint renewal_time;
    bool is_silent = false;  // Its spare part has lapsed, and `silent_credit_bytes_` has the rest.
  };
  struct RecentStore {
    uint64_t bytes = 0;
    TimePoint expiry;
  };

  // Updates `free_bytes_` and drops what has expired, at a bounded rate.
  Status refresh();
  void expire_credit();
  void record_recent_store(uint64_t bytes);
  // Returns the mean used fraction of the drives that are up and have reported.
  double compute_mean_fill() const;
  // Includes the bytes that a rebuild or a drain has yet to move to the drives in service, and not the old copies of
  // `recent_moves_`.
  double sum_stored_bytes() const;
  // Returns the free bytes of those `exhausted_drives_` that are in service in `topology`.
  double sum_unusable_bytes(const Topology& topology) const;
  // Returns the file bytes that may be added to the raw `stored_bytes` beside the rebuild reserve.
  double compute_budgeted_free_bytes(const Topology& topology, const ClusterSettings& settings, double stored_bytes,
                                     double max_data_fraction = 1) const;
  // Applies placement::SpaceBudget::can_store() to the stored bytes and the drives that are up.
  bool can_store_on_up_drives(uint32_t data_count, uint32_t loss_count, double max_fill) const;
  // Slot reports lag behind the heartbeats. The part of `raw_bytes` that they lack counts as just written.
  std::vector<placement::ShapeUsage> list_shapes(double raw_bytes) const;
  // Returns the shape with the least overhead that clients may write. After a change, groups of the old one stay open
  // for some time.
  GroupMonitor::Shape get_write_shape() const;
  uint64_t& get_credit_total(const Credit& credit) { return credit.is_silent ? silent_credit_bytes_ : credit_bytes_; }
  uint64_t get_nearly_full_bytes() const;

  const ManagerState& state_;
  const Topology& topology_;
  const GroupMonitor& monitor_;
  const TimePoint declaration_deadline_;  // By then the clients have declared what an earlier leader granted.
  std::vector<std::optional<uint64_t>> used_bytes_;  // By drive id.
  std::vector<TimePoint> report_times_;              // Likewise.
  std::set<DriveId> exhausted_drives_;     // The storage below them is full, so their free bytes are unusable.
  std::map<uint64_t, Credit> credits_;     // By client id.
  std::deque<RecentStore> recent_stores_;  // Until heartbeats are sure to include them.
  std::deque<RecentStore> recent_moves_;   // Until their sources may delete them.
  uint64_t credit_bytes_ = 0;
  uint64_t silent_credit_bytes_ = 0;
  uint64_t recently_stored_bytes_ = 0;
  uint64_t unmoved_bytes_ = 0;        // Lost or leaving, at the last refresh.
  uint64_t early_granted_bytes_ = 0;  // Before `declaration_deadline_`.
  double reference_fill_ = 0;
  bool needs_wider_stripes_ = false;
  double data_fraction_ = 1;                         // Of the shape that clients write.
  uint64_t free_bytes_ = 0;                          // Raw, in stripes of `data_fraction_`.
  uint64_t free_bytes_at_refusal_ = 0;               // 0 once more are free.
  TimePoint oldest_report_time_ = TimePoint::min();  // Of those that `free_bytes_` rests on.
  TimePoint next_refresh_time_ = TimePoint::min();
  TimePoint last_change_time_ = TimePoint::min();      // Of any drive's used bytes.
  TimePoint last_compaction_time_ = TimePoint::min();  // When one was last seen to be pending, like a deletion below.
  TimePoint last_deletion_time_ = TimePoint::min();
  TimePoint last_late_report_time_ = TimePoint::min();  // When one was last seen to be overdue.
  TimePoint last_move_time_ = TimePoint::min();
  TimePoint last_return_time_ = TimePoint::min();
};

}  // namespace dcfs::manager
