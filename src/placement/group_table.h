#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <span>
#include <vector>

#include "common/ids.h"

namespace dcfs::placement {

struct DriveProperties {
  DriveId id = 0;
  ServerId server = 0;
  uint64_t domain = 0;
  uint64_t capacity_bytes = 0;  // 0 for a drive that is out of service.
  uint64_t rack = 0;
};

enum class RackLimit : uint8_t { kEnforced, kIgnored };

// The members of every group, and the two measures that keep the table balanced: each drive's memberships, and the
// groups that each pair of servers shares. Both are relative to capacity. Even overlap is what spreads the rebuild of
// any server evenly over all others.
class GroupTable {
 public:
  // Lists every drive that is or was a member. A drive's server never changes. A limit of 0 means none.
  void set_drives(std::span<const DriveProperties> drives, uint32_t max_pieces_per_rack = 0);
  // Adds or replaces a group. No members removes it. Both measures count it `weight` times.
  void set_group(GroupId group, std::span<const DriveId> members, int64_t weight = 1);
  int64_t get_weight(GroupId group) const { return group < groups_.size() ? groups_[group].weight : 0; }

  // Returns `width` of the `candidates` in distinct domains and within the rack limit, or nothing if they span too few.
  // Each new group takes the drives with the fewest memberships, so consecutive groups share few drives.
  std::vector<DriveId> choose_members(uint32_t width, std::span<const DriveId> candidates,
                                      std::mt19937_64& random) const;
  // Returns a random sample of the `candidates` that can join `members`. It is empty only if there are none.
  std::vector<DriveId> sample_drives(std::span<const DriveId> candidates, std::span<const DriveId> members,
                                     std::mt19937_64& random, RackLimit rack_limit = RackLimit::kEnforced) const;
  // True if `drive` is outside the domains of `members`, and its rack can take another piece.
  bool can_join(DriveId drive, std::span<const DriveId> members, RackLimit rack_limit = RackLimit::kEnforced) const;
  bool shares_domain(DriveId drive, std::span<const DriveId> members) const;
  // True if `members` already has as many drives in the rack of `drive` as the limit permits.
  bool is_rack_at_limit(DriveId drive, std::span<const DriveId> members) const;

  // Returns the drive's memberships, scaled to a drive of mean capacity.
  double get_fill(DriveId drive) const { return drives_[drive].membership_count * drives_[drive].inverse_weight; }
  // Returns how much one more membership adds to get_fill().
  double get_fill_step(DriveId drive) const { return drives_[drive].inverse_weight; }
  // Returns the groups that the drive's server shares with those of `members`, scaled to servers of mean capacity.
  double get_overlap(DriveId drive, std::span<const DriveId> members) const;
  // Returns how undesirable it is for the balance of the table that `drive` joins `members`.
  double get_joining_cost(DriveId drive, std::span<const DriveId> members) const;

  // Servers are numbered densely, in the order of their first appearance.
  uint32_t get_server_index(DriveId drive) const { return drives_[drive].server_index; }
  uint32_t get_server_drive_count(DriveId drive) const { return servers_[get_server_index(drive)].drive_count; }

 private:
  struct Drive {
    uint64_t domain = 0;
    uint64_t rack = 0;
    uint32_t server_index = 0;
    int64_t membership_count = 0;
    double inverse_weight = 1;
  };
  struct Server {
    uint32_t drive_count = 0;  // In service.
    double inverse_weight = 1;
    std::vector<int64_t> shared_group_counts;  // By server index.
  };
  struct Group {
    std::vector<DriveId> members;
    int64_t weight = 0;
  };

  void count_members(std::span<const DriveId> members, int64_t increment);

  uint32_t max_pieces_per_rack_ = 0;
  std::vector<Drive> drives_;  // By id.
  std::vector<Server> servers_;
  std::map<ServerId, uint32_t> server_indexes_;
  std::vector<Group> groups_;  // By id.
};

}  // namespace dcfs::placement
