#pragma once

#include <map>
#include <set>
#include <vector>

#include "manager/rebuild/task_rules.h"
#include "manager/state/cluster_view.h"
#include "placement/rebuild_load.h"

namespace dcfs::manager {

// Chooses the destinations and the spare sources of tasks, and accounts for the load of each unfinished one.
class DestinationChooser {
 public:
  explicit DestinationChooser(const ClusterView& view) : view_(view), load_(view.table), repair_load_(view.table) {}

  // Takes the measured bytes per second from a heartbeat, or 0 if they are unknown.
  void observe_bandwidth(DriveId drive, uint64_t bandwidth) { bandwidths_[drive] = bandwidth; }
  // Takes the servers that `server` probes in vain, from its heartbeat.
  void observe_unreachable_peers(ServerId server, std::span<const ServerId> peers);
  // Call it before each round of choices. The drives of `avoided_servers` are a last resort.
  void update_candidates(const std::set<ServerId>& avoided_servers = {});

  // Counts the reads of a group that is about to be planned, so that earlier choices allow for them.
  void forecast_task(GroupId group, const TaskGoal& goal);
  // Returns the destinations for as much of `goal` as the domains and the free space allow, the worker first. It keeps
  // those of `preferred` that are still valid, and uses `avoided` only as a last resort. A drive of `prepared` is
  // chosen if it is about as good as any other.
  Destinations choose_destinations(GroupId group, const TaskGoal& goal, const Destinations& preferred,
                                   const Destinations& avoided, const Destinations& prepared);
  // Puts any reachable slot first in `destinations`, so that a task which keeps failing also runs on other servers than
  // those that it writes to. Their links to the members may be down.
  void choose_random_worker(GroupId group, Destinations& destinations) const;
  // If the worker's server has a broken link, puts a slot first in `destinations` whose server has none.
  void avoid_partitioned_worker(GroupId group, Destinations& destinations) const;
  // Puts the worker of the running task first in `destinations`, so that the next task resumes its transfers. Returns
  // false if that worker was interrupted itself, or has no slot.
  bool keep_worker(GroupId group, Destinations& destinations) const;
  // Replaces the group's load with that of a task for `destinations`, and chooses its spares.
  void charge_task(GroupId group, const Destinations& destinations);
  void release_task(GroupId group);

  // Marks the spare and the slow sources of the charged `task`.
  void mark_sources(proto::GroupTask& task) const;
  bool is_slow(DriveId drive) const { return slow_drives_.contains(drive); }

 private:
  struct Charge {
    int64_t bytes = 0;              // For each reader and writer.
    int64_t repair_read_bytes = 0;  // For each reader and spare.
    int64_t stored_bytes = 0;
    std::vector<DriveId> readers;
    std::vector<DriveId> writers;
    std::vector<DriveId> spares;
  };

  // Releases the group's load, and returns a charge with the readers that decoding `replaced_slots` would have.
  Charge& reset_charge(GroupId group, SlotMask replaced_slots);
  // Puts a random reachable slot first in `destinations`, unless all are on `excluded_servers`.
  void choose_worker(GroupId group, const std::set<ServerId>& excluded_servers, Destinations& destinations) const;
  std::vector<DriveId> sample_stable_drives(std::span<const DriveId> other_members) const;
  std::optional<DriveId> choose_drive(GroupId group, uint32_t slot, std::span<const DriveId> other_members,
                                      const Destinations& avoided, const Destinations& prepared);

  ClusterView view_;
  placement::RebuildLoad load_;
  // The same tasks as Clay repairs, which divide their reads equally among all sources, spares included.
  placement::RebuildLoad repair_load_;
  std::map<DriveId, uint64_t> bandwidths_;
  std::set<DriveId> slow_drives_;
  std::map<ServerId, std::vector<ServerId>> unreachable_peers_;  // By prober. No list is empty.
  std::set<ServerId> partitioned_servers_;  // The ends of the broken links between servers that are up.
  std::vector<DriveId> stable_drives_;      // Without the slow ones.
  std::vector<std::vector<DriveId>> stable_drives_by_server_;
  std::map<GroupId, Charge> charges_;
  std::map<DriveId, int64_t> reserved_bytes_;  // The space that unfinished tasks will take.
};

// Returns the work of one slot of a group in bytes, including an allowance for each operation.
int64_t get_slot_cost(const GroupAssessment& assessment);

}  // namespace dcfs::manager
