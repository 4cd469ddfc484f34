#include "manager/state/topology.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/map/racks.h"
#include "placement/table_shape.h"

namespace dcfs::manager {
namespace {

void find_writable_drives(const ManagerState& state, Topology& topology) {
  std::set<uint64_t> domains;
  placement::RackSet racks(state.get_settings().max_pieces_per_rack);
  for (const DriveId id : topology.up_drives) {
    const ManagerState::Drive& drive = state.get_drive(id);
    // The record reflects probation only from the server's next heartbeat.
    if (!drive.record->accepts_writes() || (drive.is_on_probation() && topology.is_probation_enforced())) continue;
    topology.writable_drives.push_back(id);
    domains.insert(topology.drives[id - 1].domain);
    racks.add_capacity(topology.drives[id - 1].rack, topology.drives[id - 1].domain, drive.record->capacity_bytes());
  }
  topology.writable_domain_count = domains.size();
  topology.max_writable_width = racks.get_max_width();
  topology.writable_width = std::min(topology.group_width, topology.max_writable_width);
}

// True if after at most `max_loss_count` losses, `all_domains` hold a stripe and `preferred_domains` may not.
bool needs_other_domains(const placement::RackSet& preferred_domains, const placement::RackSet& all_domains,
                         uint32_t parity_count, uint32_t max_loss_count) {
  return std::ranges::any_of(std::views::iota(0U, max_loss_count + 1), [&](uint32_t loss_count) {
    return preferred_domains.get_max_width_after_losses(loss_count) <= parity_count &&
           all_domains.get_max_width_after_losses(loss_count) > parity_count;
  });
}

void count_up_domains(const ManagerState& state, Topology& topology) {
  placement::RackSet up_domains(state.get_settings().max_pieces_per_rack);
  placement::RackSet trusted_domains = up_domains;
  placement::RackSet unmaintained_domains = up_domains;
  for (const DriveId id : topology.up_drives) {
    const ManagerState::Drive& drive = state.get_drive(id);
    const auto add_drive = [&](placement::RackSet& domains) {
      domains.add_capacity(topology.drives[id - 1].rack, topology.drives[id - 1].domain, /*bytes=*/0);
    };
    add_drive(up_domains);
    if (drive.server->record->mode() != proto::MAINTENANCE) add_drive(unmaintained_domains);
    if (!drive.is_on_probation() && !drive.state.is_full()) add_drive(trusted_domains);
  }
  topology.up_domain_count = up_domains.count_domains();
  topology.trusted_domain_count = trusted_domains.count_domains();
  topology.unmaintained_domain_count = unmaintained_domains.count_domains();
  const uint32_t parity_count = topology.parity_count;
  const uint32_t down_count = std::min(parity_count, topology.domain_count - topology.up_domain_count);
  topology.needs_untrusted_domains =
      needs_other_domains(trusted_domains, up_domains, parity_count, parity_count - down_count);
  topology.needs_maintained_domains =
      needs_other_domains(unmaintained_domains, up_domains, parity_count, parity_count - 1);
}

bool is_awaiting_replacement(const ManagerState& state, const ManagerState::Drive& drive) {
  return drive.record->state() == proto::OUT && !drive.is_leaving() &&
         std::ranges::none_of(drive.server->drives, [&](DriveId id) {
           const proto::DriveRecord& other = *state.get_drive(id).record;
           return (other.state() != proto::OUT || id > drive.record->id()) && other.index() == drive.record->index();
         });
}

placement::SpaceBudget make_budget(const std::map<uint64_t, uint64_t>& domain_capacities,
                                   const std::map<uint64_t, uint64_t>& domain_racks, const ClusterSettings& settings) {
  placement::RackSet racks(settings.max_pieces_per_rack);
  if (settings.max_pieces_per_rack > 0) {
    for (const auto& [domain, bytes] : domain_capacities) racks.add_capacity(domain_racks.at(domain), domain, bytes);
  }
  const auto capacities = std::views::values(domain_capacities);
  return {std::vector(capacities.begin(), capacities.end()), static_cast<uint32_t>(settings.data_piece_count),
          static_cast<uint32_t>(settings.parity_piece_count), racks};
}

using DomainLoss = std::pair<uint64_t, uint64_t>;  // The domain, and its lost bytes.

// Returns the budget of `topology` as it was before `losses`.
placement::SpaceBudget make_budget_before(const Topology& topology, std::span<const DomainLoss> losses,
                                          const ClusterSettings& settings) {
  std::map<uint64_t, uint64_t> capacities = topology.domain_capacities;
  for (const auto& [domain, lost_bytes] : losses) capacities[domain] += lost_bytes;
  for (const auto& [domain, added_bytes] : topology.added_capacities)
    capacities[domain] -= std::min(capacities[domain], added_bytes);
  std::erase_if(capacities, [](const auto& entry) { return entry.second == 0; });
  return make_budget(capacities, topology.domain_racks, settings);
}

bool is_replacement(const ManagerState& state, const ManagerState::Drive& drive) {
  return std::ranges::any_of(drive.server->drives, [&](DriveId id) {
    return id < drive.record->id() && state.get_drive(id).record->index() == drive.record->index();
  });
}

// Returns, by domain, the capacity that was added while drives were DOWN, up to the capacity of those that still are.
// It may be their replacement, so the budget must not count both.
std::map<uint64_t, uint64_t> find_possible_replacements(const ManagerState& state, const Topology& topology) {
  std::map<uint64_t, uint64_t> down_bytes_by_epoch;
  for (const placement::DriveProperties& drive : topology.drives) {
    if (const uint64_t epoch = state.get_drive(drive.id).state.outage_epoch(); epoch != 0)
      down_bytes_by_epoch[epoch] += drive.capacity_bytes;
  }
  std::map<uint64_t, uint64_t> added_capacities;
  uint64_t unreplaced_bytes = 0;
  auto outage = down_bytes_by_epoch.begin();
  for (const placement::DriveProperties& drive : topology.drives) {
    const ManagerState::Drive& entry = state.get_drive(drive.id);
    for (; outage != down_bytes_by_epoch.end() && outage->first < entry.state.registration_epoch(); ++outage)
      unreplaced_bytes += outage->second;
    const uint64_t replaced_bytes = std::min(unreplaced_bytes, drive.capacity_bytes);
    if (replaced_bytes == 0 || is_replacement(state, entry)) continue;
    added_capacities[drive.domain] += replaced_bytes;
    unreplaced_bytes -= replaced_bytes;
  }
  return added_capacities;
}

// The budget is the largest of the present cluster's and of those from before each loss. So a loss does not lower it,
// and capacity that is added after a loss first restores the reserve. A loss dates from the start of its outage.
void choose_budget(const ManagerState& state, std::vector<DriveId> lost_drives, Topology& topology) {
  const auto get_loss_epoch = [&](DriveId id) {
    const ManagerState::Drive& drive = state.get_drive(id);
    return drive.state.outage_epoch() != 0 ? drive.state.outage_epoch() : drive.record->epoch();
  };
  std::ranges::sort(lost_drives, std::greater{}, get_loss_epoch);
  const std::map<uint64_t, uint64_t> replacements = find_possible_replacements(state, topology);
  topology.added_capacities = replacements;
  topology.budget = compute_budget(topology, state.get_settings());
  Topology earlier{.domain_capacities = topology.domain_capacities,
                   .domain_racks = topology.domain_racks,
                   .added_capacities = replacements};
  std::map<uint64_t, uint64_t> added_since_loss;  // By domain. It may include some of `replacements`.
  DriveId added_id = state.get_drive_count();     // Ids are in the order of registration.
  for (size_t index = 0; index < lost_drives.size(); ++index) {
    const DriveId id = lost_drives[index];
    earlier.lost_capacities[topology.drives[id - 1].domain] += state.get_drive(id).record->capacity_bytes();
    if (index + 1 < lost_drives.size() && get_loss_epoch(lost_drives[index + 1]) == get_loss_epoch(id)) continue;
    for (; added_id > 0 && state.get_drive(added_id).state.registration_epoch() > get_loss_epoch(id); --added_id) {
      const placement::DriveProperties& added = topology.drives[added_id - 1];
      if (is_replacement(state, state.get_drive(added_id))) continue;
      uint64_t& added_bytes = earlier.added_capacities[added.domain];
      added_bytes = std::max(added_bytes, added_since_loss[added.domain] += added.capacity_bytes);
    }
    const placement::SpaceBudget budget = compute_budget(earlier, state.get_settings());
    const double gain_bytes = budget.get_total_bytes() - topology.budget.get_total_bytes();
    const bool is_worse = gain_bytes < 0 || (gain_bytes == 0 && earlier.added_capacities != replacements);
    // Racks that can spare none may hold more, but not after the lost one has returned.
    if (is_worse && (topology.budget.reserves_rack() || !budget.reserves_rack())) continue;
    topology.budget = budget;
    topology.lost_capacities = earlier.lost_capacities;
    topology.added_capacities = earlier.added_capacities;
  }
}

std::map<uint64_t, uint64_t> find_additions_since_shrink(const ManagerState& state, const Topology& topology) {
  uint64_t shrink_epoch = 0;
  for (DriveId id = 1; id <= state.get_drive_count(); ++id) {
    if (state.get_drive(id).is_leaving()) shrink_epoch = std::max(shrink_epoch, state.get_drive(id).record->epoch());
  }
  if (shrink_epoch == 0) return {};
  std::map<uint64_t, uint64_t> added_capacities;
  placement::RackSet older_domains(state.get_settings().max_pieces_per_rack);
  for (const placement::DriveProperties& drive : topology.drives) {
    if (drive.capacity_bytes == 0) continue;
    if (state.get_drive(drive.id).state.registration_epoch() > shrink_epoch) {
      added_capacities[drive.domain] += drive.capacity_bytes;
    } else {
      older_domains.add_capacity(drive.rack, drive.domain, drive.capacity_bytes);
    }
  }
  if (older_domains.count_domains() <= 2 * topology.parity_count ||
      older_domains.get_max_width() <= topology.parity_count)
    return {};
  return added_capacities;
}

void keep_budget_of_shrunken_cluster(const ManagerState& state, Topology& topology) {
  topology.capacities_added_since_shrink = find_additions_since_shrink(state, topology);
  if (topology.capacities_added_since_shrink.empty()) return;
  const Topology shrunken = exclude_additions_since_shrink(topology);
  const placement::SpaceBudget budget = compute_budget(shrunken, state.get_settings());
  if (budget.get_total_bytes() <= topology.budget.get_total_bytes()) return;
  topology.budget = budget;
  topology.added_capacities = shrunken.added_capacities;
}

}  // namespace

Topology exclude_additions_since_shrink(const Topology& topology) {
  Topology shrunken{.domain_capacities = topology.domain_capacities,
                    .domain_racks = topology.domain_racks,
                    .lost_capacities = topology.lost_capacities,
                    .added_capacities = topology.added_capacities};
  for (const auto& [domain, bytes] : topology.capacities_added_since_shrink)
    shrunken.added_capacities[domain] = std::max(shrunken.added_capacities[domain], bytes);
  return shrunken;
}

Topology compute_topology(const ManagerState& state, std::span<const DriveId> excluded_drives) {
  const ClusterSettings& settings = state.get_settings();
  Topology topology;
  placement::RackSet racks(settings.max_pieces_per_rack);
  std::vector<DriveId> lost_drives;
  for (DriveId id = 1; id <= state.get_drive_count(); ++id) {
    const ManagerState::Drive& drive = state.get_drive(id);
    const uint64_t domain = get_failure_domain(*drive.server->record);
    const uint64_t rack = topology.domain_racks[domain] = get_rack(*drive.server->record);
    const bool is_excluded = std::ranges::count(excluded_drives, id) > 0;
    const bool is_in_service = drive.record->state() != proto::OUT && !drive.is_leaving() && !is_excluded;
    topology.drives.push_back(
        {id, drive.record->server_id(), domain, is_in_service ? drive.record->capacity_bytes() : 0, rack});
    if (!is_excluded && is_awaiting_replacement(state, drive)) lost_drives.push_back(id);
    if (!is_in_service) continue;
    ++topology.drive_count;
    topology.capacity_bytes += drive.record->capacity_bytes();
    topology.domain_capacities[domain] += drive.record->capacity_bytes();
    racks.add_capacity(rack, domain, drive.record->capacity_bytes());
    if (drive.is_up()) topology.up_drives.push_back(id);
  }
  topology.domain_count = topology.domain_capacities.size();
  topology.parity_count = settings.parity_piece_count;
  count_up_domains(state, topology);

  const placement::SpaceBudget present_budget(racks, settings.data_piece_count, settings.parity_piece_count);
  topology.group_width = std::min(present_budget.get_new_group_width(), get_group_width_before_losses(state.get_map()));
  topology.max_placeable_width = racks.get_max_width();
  topology.max_group_width = std::min(topology.domain_count, get_max_stripe_width(state.get_map()));
  topology.target_group_count =
      placement::get_target_group_count(topology.drive_count, topology.capacity_bytes, topology.group_width);
  find_writable_drives(state, topology);
  choose_budget(state, std::move(lost_drives), topology);
  if (excluded_drives.empty()) keep_budget_of_shrunken_cluster(state, topology);
  topology.fill_limit = topology.budget.get_fill_limit();
  topology.max_domain_bytes = present_budget.get_max_domain_raw_bytes();
  if (racks.can_spare_rack(topology.group_width))
    topology.max_rack_bytes = settings.max_pieces_per_rack * topology.max_domain_bytes;
  return topology;
}

placement::SpaceBudget compute_budget(const Topology& topology, const ClusterSettings& settings) {
  std::vector<DomainLoss> losses(topology.lost_capacities.begin(), topology.lost_capacities.end());
  std::ranges::sort(losses, std::greater{}, &DomainLoss::second);
  placement::SpaceBudget budget = make_budget_before(
      topology, std::span(losses).first(std::min(losses.size(), settings.parity_piece_count)), settings);
  if (settings.max_pieces_per_rack == 0 || losses.size() <= settings.parity_piece_count) return budget;

  std::map<uint64_t, uint64_t> lost_bytes_by_rack;
  for (const auto& [domain, lost_bytes] : losses) lost_bytes_by_rack[topology.domain_racks.at(domain)] += lost_bytes;
  const uint64_t lost_rack =
      std::ranges::max_element(lost_bytes_by_rack, {}, [](const auto& entry) { return entry.second; })->first;
  std::erase_if(losses, [&](const DomainLoss& loss) { return topology.domain_racks.at(loss.first) != lost_rack; });
  return std::ranges::max(budget, make_budget_before(topology, losses, settings), {},
                          &placement::SpaceBudget::get_total_bytes);
}

std::vector<placement::DriveProperties> list_usable_drives(const Topology& topology) {
  std::vector<placement::DriveProperties> drives = topology.drives;
  const double max_domain_bytes = topology.max_domain_bytes;
  std::map<uint64_t, uint64_t> rack_capacities;
  for (placement::DriveProperties& drive : drives) {
    if (drive.capacity_bytes == 0) continue;
    drive.capacity_bytes *= std::min(1.0, max_domain_bytes / topology.domain_capacities.at(drive.domain));
    rack_capacities[drive.rack] += drive.capacity_bytes;
  }
  for (placement::DriveProperties& drive : drives) {
    if (rack_capacities[drive.rack] > topology.max_rack_bytes)
      drive.capacity_bytes *= static_cast<double>(topology.max_rack_bytes) / rack_capacities[drive.rack];
  }
  return drives;
}

}  // namespace dcfs::manager
