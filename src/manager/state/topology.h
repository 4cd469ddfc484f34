#pragma once

#include <map>
#include <vector>

#include "manager/state/manager_state.h"
#include "placement/group_table.h"
#include "placement/space.h"

namespace dcfs::features {
// Drives have an `outage_epoch`.
inline constexpr Feature kDriveOutageEpochs{4};
}  // namespace dcfs::features

namespace dcfs::manager {

// What follows from the drive records and the settings. A drive is in service unless it is OUT or leaving.
struct Topology {
  // Probation is a preference: it lapses when the other servers cannot hold a group, or when a fault that only a client
  // notices would leave that client too few of them.
  bool is_probation_enforced() const {
    return trusted_domain_count >= group_width &&
           trusted_domain_count + domain_count - up_domain_count > 2 * parity_count && !needs_untrusted_domains;
  }
  // A server in maintenance that is running takes writes when faults have left few others.
  bool is_maintenance_enforced() const {
    return unmaintained_domain_count >= 2 * parity_count && !needs_maintained_domains;
  }

  std::vector<placement::DriveProperties> drives;  // All of them.
  std::vector<DriveId> up_drives;                  // In service.
  std::vector<DriveId> writable_drives;            // UP and accepting writes.
  uint64_t drive_count = 0;                        // In service.
  uint64_t capacity_bytes = 0;                     // In service.
  uint32_t domain_count = 0;                       // With a drive in service.
  uint32_t up_domain_count = 0;
  uint32_t writable_domain_count = 0;
  uint32_t trusted_domain_count = 0;       // With a drive that is UP, not full and not on probation.
  uint32_t unmaintained_domain_count = 0;  // With a drive that is UP and not in maintenance.
  // The other domains that are UP, if a stripe could otherwise not obey the rack limit after further faults.
  bool needs_untrusted_domains = false;
  bool needs_maintained_domains = false;
  uint32_t writable_width = 0;
  uint32_t group_width = 0;          // Of new groups, if enough domains are writable.
  uint32_t max_writable_width = 0;   // That the writable drives permit, whatever the code.
  uint32_t max_placeable_width = 0;  // That the drives in service permit.
  uint32_t max_group_width = 0;      // Wider groups are closed, and their stripes rewritten.
  uint32_t parity_count = 0;
  uint64_t target_group_count = 0;
  std::map<uint64_t, uint64_t> domain_capacities;  // In service.
  std::map<uint64_t, uint64_t> domain_racks;
  // By domain, how the cluster differs from the one whose budget applies: the drives that have since become OUT, and
  // are neither leaving nor replaced, and those that were added.
  std::map<uint64_t, uint64_t> lost_capacities;
  std::map<uint64_t, uint64_t> added_capacities;
  // By domain, what was added after the last drain or removal. Empty if the other drives could not hold a cluster.
  std::map<uint64_t, uint64_t> capacities_added_since_shrink;
  placement::SpaceBudget budget;
  double fill_limit = 0;                 // That of the budget.
  uint64_t max_domain_bytes = 0;         // The capacity that stripes can use in one domain, however large it is.
  uint64_t max_rack_bytes = UINT64_MAX;  // The same for one rack.
};

// Treats `excluded_drives` as removed.
Topology compute_topology(const ManagerState& state, std::span<const DriveId> excluded_drives = {});
// Returns the budget that `topology` would have with the code of `settings`. The lost capacity of as many domains as
// the code has parity pieces, or of one rack, is taken from the reserve, and so does not lower the budget.
placement::SpaceBudget compute_budget(const Topology& topology, const ClusterSettings& settings);
// Returns what compute_budget() needs of `topology`, without its `capacities_added_since_shrink`. A cluster that has
// shrunk may lack a reserve, and a small addition must not lower its budget by starting one.
Topology exclude_additions_since_shrink(const Topology& topology);
// Returns the drives of `topology`, without the capacity that stripes cannot use in a domain or rack that is too large.
std::vector<placement::DriveProperties> list_usable_drives(const Topology& topology);

}  // namespace dcfs::manager
