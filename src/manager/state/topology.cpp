#include "manager/state/topology.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "placement/table_shape.h"

namespace dcfs::manager {
namespace {

void find_writable_drives(const ManagerState& state, Topology& topology) {
  std::set<uint64_t> domains;
  for (const DriveId id : topology.up_drives) {
    const ManagerState::Drive& drive = state.get_drive(id);
    // The record reflects probation only from the server's next heartbeat.
    if (!drive.record->accepts_writes() || (drive.is_on_probation() && topology.is_probation_enforced())) continue;
    topology.writable_drives.push_back(id);
    domains.insert(topology.drives[id - 1].domain);
  }
  topology.writable_domain_count = domains.size();
}

bool is_awaiting_replacement(const ManagerState& state, const ManagerState::Drive& drive) {
  return drive.record->state() == proto::OUT && !drive.is_leaving() &&
         std::ranges::none_of(drive.server->drives, [&](DriveId id) {
           const proto::DriveRecord& other = *state.get_drive(id).record;
           return (other.state() != proto::OUT || id > drive.record->id()) && other.index() == drive.record->index();
         });
}

placement::SpaceBudget make_budget(const std::map<uint64_t, uint64_t>& domain_capacities,
                                   const ClusterSettings& settings) {
  const auto capacities = std::views::values(domain_capacities);
  return {std::vector(capacities.begin(), capacities.end()), static_cast<uint32_t>(settings.data_piece_count),
          static_cast<uint32_t>(settings.parity_piece_count)};
}

bool is_replacement(const ManagerState& state, const ManagerState::Drive& drive) {
  return std::ranges::any_of(drive.server->drives, [&](DriveId id) {
    return id < drive.record->id() && state.get_drive(id).record->index() == drive.record->index();
  });
}

// The budget is the largest of the present cluster's and of those from before each loss. So a loss does not lower it,
// and capacity that is added after a loss first restores the reserve.
void choose_budget(const ManagerState& state, std::vector<DriveId> lost_drives, Topology& topology) {
  const auto get_loss_epoch = [&](DriveId id) { return state.get_drive(id).record->epoch(); };
  std::ranges::sort(lost_drives, std::greater{}, get_loss_epoch);
  topology.budget = compute_budget(topology, state.get_settings());
  Topology earlier{.domain_capacities = topology.domain_capacities};
  DriveId added_id = state.get_drive_count();  // Ids are in the order of registration.
  for (size_t index = 0; index < lost_drives.size(); ++index) {
    const DriveId id = lost_drives[index];
    earlier.lost_capacities[topology.drives[id - 1].domain] += state.get_drive(id).record->capacity_bytes();
    if (index + 1 < lost_drives.size() && get_loss_epoch(lost_drives[index + 1]) == get_loss_epoch(id)) continue;
    for (; added_id > 0 && state.get_drive(added_id).state.registration_epoch() > get_loss_epoch(id); --added_id) {
      const placement::DriveProperties& added = topology.drives[added_id - 1];
      if (!is_replacement(state, state.get_drive(added_id)))
        earlier.added_capacities[added.domain] += added.capacity_bytes;
    }
    const placement::SpaceBudget budget = compute_budget(earlier, state.get_settings());
    const double gain_bytes = budget.get_total_bytes() - topology.budget.get_total_bytes();
    if (gain_bytes < 0 || (gain_bytes == 0 && !earlier.added_capacities.empty())) continue;
    topology.budget = budget;
    topology.lost_capacities = earlier.lost_capacities;
    topology.added_capacities = earlier.added_capacities;
  }
}

}  // namespace

Topology compute_topology(const ManagerState& state, std::span<const DriveId> excluded_drives) {
  Topology topology;
  std::vector<DriveId> lost_drives;
  std::set<uint64_t> up_domains;
  std::set<uint64_t> trusted_domains;
  std::set<uint64_t> unmaintained_domains;
  for (DriveId id = 1; id <= state.get_drive_count(); ++id) {
    const ManagerState::Drive& drive = state.get_drive(id);
    const uint64_t domain = get_failure_domain(*drive.server->record);
    const bool is_excluded = std::ranges::count(excluded_drives, id) > 0;
    const bool is_in_service = drive.record->state() != proto::OUT && !drive.is_leaving() && !is_excluded;
    topology.drives.push_back(
        {id, drive.record->server_id(), domain, is_in_service ? drive.record->capacity_bytes() : 0});
    if (!is_excluded && is_awaiting_replacement(state, drive)) lost_drives.push_back(id);
    if (!is_in_service) continue;
    ++topology.drive_count;
    topology.capacity_bytes += drive.record->capacity_bytes();
    topology.domain_capacities[domain] += drive.record->capacity_bytes();
    if (!drive.is_up()) continue;
    topology.up_drives.push_back(id);
    up_domains.insert(domain);
    if (drive.server->record->mode() != proto::MAINTENANCE) unmaintained_domains.insert(domain);
    if (!drive.is_on_probation() && !drive.state.is_full()) trusted_domains.insert(domain);
  }
  topology.domain_count = topology.domain_capacities.size();
  topology.up_domain_count = up_domains.size();
  topology.trusted_domain_count = trusted_domains.size();
  topology.unmaintained_domain_count = unmaintained_domains.size();

  const ClusterSettings& settings = state.get_settings();
  topology.parity_count = settings.parity_piece_count;
  topology.group_width =
      placement::get_group_width(settings.data_piece_count, settings.parity_piece_count, topology.domain_count);
  topology.target_group_count =
      placement::get_target_group_count(topology.drive_count, topology.capacity_bytes, topology.group_width);
  find_writable_drives(state, topology);
  topology.writable_width = placement::get_writable_width(settings.data_piece_count, settings.parity_piece_count,
                                                          topology.domain_count, topology.writable_domain_count);
  choose_budget(state, std::move(lost_drives), topology);
  topology.fill_limit = topology.budget.get_fill_limit();
  topology.max_domain_bytes = make_budget(topology.domain_capacities, settings).get_max_domain_raw_bytes();
  return topology;
}

placement::SpaceBudget compute_budget(const Topology& topology, const ClusterSettings& settings) {
  std::vector<std::pair<uint64_t, uint64_t>> losses(topology.lost_capacities.begin(), topology.lost_capacities.end());
  std::ranges::sort(losses, std::greater{}, &std::pair<uint64_t, uint64_t>::second);
  std::map<uint64_t, uint64_t> capacities = topology.domain_capacities;
  for (const auto& [domain, lost_bytes] : std::views::take(losses, settings.parity_piece_count))
    capacities[domain] += lost_bytes;
  for (const auto& [domain, added_bytes] : topology.added_capacities)
    capacities[domain] -= std::min(capacities[domain], added_bytes);
  std::erase_if(capacities, [](const auto& entry) { return entry.second == 0; });
  return make_budget(capacities, settings);
}

std::vector<placement::DriveProperties> list_usable_drives(const Topology& topology) {
  std::vector<placement::DriveProperties> drives = topology.drives;
  const double max_domain_bytes = topology.max_domain_bytes;
  for (placement::DriveProperties& drive : drives) {
    if (drive.capacity_bytes == 0) continue;
    drive.capacity_bytes *= std::min(1.0, max_domain_bytes / topology.domain_capacities.at(drive.domain));
  }
  return drives;
}

}  // namespace dcfs::manager
