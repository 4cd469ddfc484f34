#include "manager/state/group_coverage.h"

#include <algorithm>
#include <bit>

namespace dcfs::manager {
namespace {

// With more domains than this, a table that lacks such a group is too unlikely to be worth the search.
constexpr uint32_t kMaxDomainCount = 9;

using DomainMask = uint32_t;

bool can_avoid_domains(const std::vector<DomainMask>& members, DomainMask avoided, uint32_t piece_count) {
  uint32_t run_length = 0;
  for (size_t position = 0; position < 2 * members.size() && run_length < piece_count; ++position) {
    run_length = (members[position % members.size()] & avoided) == 0 ? run_length + 1 : 0;
  }
  return run_length >= piece_count;
}

}  // namespace

GroupCoverage check_group_coverage(const ClusterView& view, uint32_t width) {
  const Topology& topology = view.topology;
  const uint32_t parity_count = topology.parity_count;
  if (topology.writable_domain_count > kMaxDomainCount || width <= parity_count) return {};
  const uint32_t avoided_count = std::min(parity_count, topology.writable_domain_count - width);

  std::map<uint64_t, DomainMask> masks;
  for (const DriveId drive : topology.writable_drives)
    masks.emplace(topology.drives[drive - 1].domain, 1U << masks.size());
  const auto get_mask = [&](DriveId drive) { return masks[topology.drives[drive - 1].domain]; };
  const auto can_obey_rack_limit = [&](DomainMask avoided) {
    const uint32_t limit = view.state.get_settings().max_pieces_per_rack;
    if (limit == 0) return true;
    placement::RackSet racks(limit);
    for (const auto& [domain, mask] : masks) {
      if ((mask & avoided) == 0) racks.add_capacity(topology.domain_racks.at(domain), domain, /*bytes=*/0);
    }
    return racks.get_max_width() >= width;
  };
  std::vector<DomainMask> uncovered;
  for (DomainMask avoided = 1; avoided < 1U << masks.size(); ++avoided) {
    if (std::cmp_equal(std::popcount(avoided), avoided_count) && can_obey_rack_limit(avoided))
      uncovered.push_back(avoided);
  }

  GroupCoverage coverage;
  std::vector<DomainMask> members;
  for (GroupId id = 1; id <= view.state.get_group_count() && !uncovered.empty(); ++id) {
    const GroupAssessment& assessment = view.monitor.get_assessment(id);
    if (!assessment.is_open || !assessment.is_writable || assessment.parity_count != parity_count) continue;
    members.clear();
    std::ranges::transform(view.state.get_group(id).record->drive_ids(), std::back_inserter(members), get_mask);
    const auto is_covered = [&](DomainMask avoided) { return can_avoid_domains(members, avoided, parity_count + 1); };
    if (std::erase_if(uncovered, is_covered) > 0) coverage.needed_groups.insert(id);
  }
  if (uncovered.empty()) return coverage;
  std::ranges::copy_if(topology.writable_drives, std::back_inserter(coverage.missing_group_drives),
                       [&](DriveId drive) { return (get_mask(drive) & uncovered.front()) == 0; });
  return coverage;
}

}  // namespace dcfs::manager
