#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "manager/state/group_monitor.h"
#include "manager/state/space_ledger.h"
#include "manager/state/topology.h"

namespace dcfs::manager {

// Derives the free and the reclaimable space from the servers' reports, and keeps the SpaceLedger current with them.
class SpaceAllocator {
 public:
  SpaceAllocator(const ManagerState& state, const Topology& topology, const GroupMonitor& monitor);

  // Call it when the topology changes, which can lower the budget.
  void observe_topology() { next_refresh_time_ = TimePoint::min(); }
  void observe_drive(DriveId drive, const proto::DriveReport& report);
  // Notes the progress of a server's group tasks. Until a task ends, the pieces that it has written count twice.
  void observe_tasks(const proto::Heartbeat::Request& heartbeat);
  // Notes that slots are moving between drives in service, and that `moved_bytes` have just arrived. Their sources keep
  // them for some time.
  void observe_moves(uint64_t moved_bytes);
  // True until the heartbeats show that the sources have deleted them.
  bool has_recent_moves() const;
  // Returns nothing until the drive has reported to this leader.
  std::optional<uint64_t> get_used_bytes(DriveId drive) const;
  // Returns the mean used fraction of the drives that are up, or if that is higher, the fraction that enough failure
  // domains for one stripe within the rack limit do not exceed. Drives must accept writes up to it, or buffered writes
  // would have nowhere to go.
  double get_reference_fill();
  // Returns the raw bytes that a rebuild may still write to `drive`, which includes its reserve.
  uint64_t get_rebuild_capacity(DriveId drive) const;
  // Returns the part of that which is below the fill that the budget assumes, and beside the drive's share of the
  // credit.
  uint64_t get_unreserved_bytes(DriveId drive) const;
  // True if the drives are filled so unevenly that most of the budget's free bytes cannot be granted.
  bool is_fill_uneven() const { return stranded_bytes_ > 0; }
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

  // As in SpaceLedger. `reclaimable` is that of the shards. With `may_rebalance`, moves may yet even out the drives.
  bool lacks_space(const proto::AcquireSpaceCredit::Request& request) const { return ledger_.lacks_space(request); }
  Status check_blocked_request(const proto::AcquireSpaceCredit::Request& request, ReclaimableSpace reclaimable,
                               bool may_rebalance);
  // True if a write of one stripe would fail, or one has failed and no space has been freed since.
  bool is_full() const;

 private:
  struct DriveUsage {
    std::optional<uint64_t> used_bytes;
    uint64_t reclaimable_bytes = 0;
    uint64_t obsolete_bytes = 0;  // The part of `used_bytes` in slots that have moved to other drives.
    uint64_t reported_obsolete_bytes = 0;
    std::optional<proto::DriveReport::SparseSpace> sparse_space;
    TimePoint report_time = TimePoint::min();
    // A server sends one heartbeat at a time, so it measured this report after the previous one arrived.
    TimePoint previous_report_time = TimePoint::min();
  };
  struct DomainSpace {
    uint64_t rack = 0;
    uint64_t domain = 0;
    double capacity_bytes = 0;
    double used_bytes = 0;
    uint64_t free_bytes = 0;
  };
  struct RecentMove {
    uint64_t bytes = 0;
    TimePoint expiry;
  };

  // Updates the ledger's free space, at a bounded rate.
  Status refresh();
  // Returns the domains that can take writes. Each drive's bytes count as free up to `max_fill`.
  std::vector<DomainSpace> list_domains(double max_fill) const;
  // Returns the same domains, with their free bytes as capacities.
  placement::RackSet collect_free_space(double max_fill) const;
  // Returns the raw bytes that can be written to `free_space`.
  double compute_writable_bytes(const placement::RackSet& free_space) const;
  // Returns the raw bytes that can be written after the worst further losses that the cluster must survive.
  double compute_survivor_bytes() const;
  // Returns the domains that already have a drive that cannot take writes.
  std::set<uint64_t> list_impaired_domains() const;
  // Counts at most layout.max_pieces_per_rack in one rack.
  uint32_t count_down_domains() const;
  double compute_reference_fill() const;
  bool is_excluded_by_maintenance(DriveId drive) const;
  uint64_t sum_recently_moved_bytes() const;
  // Returns an upper bound on the stored bytes that are garbage on their drive, or that count twice.
  uint64_t sum_reclaimable_bytes() const;
  // Returns the mean used fraction of the drives that are up and have reported.
  double compute_mean_fill() const;
  // Includes the bytes that a rebuild or a drain has yet to move to the drives in service, and not the old copies of
  // slots that have moved.
  double sum_stored_bytes() const;
  // Returns the free bytes of those `exhausted_drives_` that are in service in `topology`.
  double sum_unusable_bytes(const Topology& topology) const;
  uint64_t get_nominal_free_bytes(DriveId drive) const;
  // Returns, for each drive whose file system cannot take the free bytes of all its drives, its share of what that can
  // take. It is negative within the margin.
  std::map<DriveId, double> compute_file_system_shares() const;
  // Returns the raw bytes that the storage below the drives can still take, or infinity if it limits no drive. It is
  // negative within the margin of a file system.
  double sum_underlying_free_bytes() const;
  // Returns the part of them that new stripes may take beside the rebuild of `loss_count` further domains. The file of
  // a lost drive keeps its space.
  double compute_underlying_budget(uint32_t loss_count) const;
  // Returns the same for the losses that remain to be tolerated, and leaves the reserve for a return of the others.
  double compute_underlying_budget_for_writes() const;
  // Returns what the return of the drives that are not up would add to the underlying free bytes: their last reported
  // ones, unless they share a file system with others, and their pieces that have been rebuilt.
  double sum_absent_free_bytes() const;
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

  const ManagerState& state_;
  const Topology& topology_;
  const GroupMonitor& monitor_;
  SpaceLedger ledger_;
  std::vector<DriveUsage> drives_;           // By drive id.
  std::set<DriveId> exhausted_drives_;       // The storage below them is full, so their free bytes are unusable.
  std::map<ServerId, uint64_t> task_bytes_;  // By worker, what its running tasks have written.
  std::deque<RecentMove> recent_moves_;      // Until their sources may delete them.
  uint64_t unmoved_bytes_ = 0;               // Lost or leaving, at the last refresh.
  double reference_fill_ = 0;
  bool needs_wider_stripes_ = false;
  double data_fraction_ = 1;            // Of the shape that clients write.
  uint64_t free_bytes_ = 0;             // For `df`. Raw, in stripes of `data_fraction_`.
  uint64_t free_bytes_at_refusal_ = 0;  // 0 once more are free.
  uint64_t reclaimable_bytes_ = 0;
  uint64_t stranded_bytes_ = 0;  // Free in the budget, but creditable only after rebalancing.
  TimePoint next_refresh_time_ = TimePoint::min();
  TimePoint last_change_time_ = TimePoint::min();  // Of any drive's used bytes.
  TimePoint last_move_time_ = TimePoint::min();
};

}  // namespace dcfs::manager
