#include "manager/rebuild/destination_chooser.h"

#include <algorithm>
#include <iterator>

#include "manager/membership/membership.h"
#include "runtime/async/executor.h"

namespace dcfs::manager {
namespace {

// The seals and inventories of tasks are batched, so a task without pieces adds little load.
constexpr int64_t kTaskCostBytes = kKiB;
constexpr int64_t kPieceCostBytes = 16 * kKiB;
// Pieces that are rebuilt onto a server that was recently out may soon have to be rebuilt again.
constexpr double kMaxDestinationDowntimeScore = 0.6;
// A drive with this many times less bandwidth than the median would be the tail of the rebuild.
constexpr uint64_t kSlowBandwidthFactor = 4;

std::set<DriveId> select_slow_drives(std::span<const DriveId> drives, const std::map<DriveId, uint64_t>& bandwidths) {
  std::vector<std::pair<uint64_t, DriveId>> ranking;
  for (const DriveId drive : drives) {
    const auto position = bandwidths.find(drive);
    if (position != bandwidths.end() && position->second > 0) ranking.emplace_back(position->second, drive);
  }
  const auto median = ranking.begin() + std::ssize(ranking) / 2;
  std::ranges::nth_element(ranking, median);
  std::set<DriveId> slow_drives;
  for (const auto& [bandwidth, drive] : std::span(ranking.begin(), median)) {
    if (bandwidth < median->first / kSlowBandwidthFactor) slow_drives.insert(drive);
  }
  return slow_drives;
}

// Short stripes fill the slots unevenly. A slot has at most one piece of each stripe, as many bytes as one parity
// piece.
int64_t get_max_replaced_slot_bytes(const GroupAssessment& assessment) {
  const int64_t parity_bytes = assessment.slot_bytes * assessment.width - assessment.data_bytes;
  return std::max(assessment.slot_bytes,
                  std::min(parity_bytes / assessment.parity_count, assessment.lost_bytes + assessment.leaving_bytes));
}

void set_worker(const proto::SlotAssignment& worker, Destinations& destinations) {
  std::erase_if(destinations, [&](const auto& destination) { return destination.slot() == worker.slot(); });
  destinations.insert(destinations.begin(), worker);
}

}  // namespace

int64_t get_slot_cost(const GroupAssessment& assessment) {
  return kTaskCostBytes + assessment.slot_bytes + kPieceCostBytes * assessment.slot_piece_count;
}

void DestinationChooser::observe_unreachable_peers(ServerId server, std::span<const ServerId> peers) {
  if (peers.empty()) {
    unreachable_peers_.erase(server);
  } else {
    unreachable_peers_[server].assign(peers.begin(), peers.end());
  }
}

void DestinationChooser::update_candidates(const std::set<ServerId>& avoided_servers) {
  const auto is_up = [&](ServerId id) {
    const ManagerState::Server* server = view_.state.find_server(id);
    return server != nullptr && server->record->state() == proto::UP;
  };
  partitioned_servers_.clear();
  for (const auto& [prober, peers] : unreachable_peers_) {
    for (const ServerId peer : peers) {
      if (is_up(prober) && is_up(peer)) partitioned_servers_.insert({prober, peer});
    }
  }
  stable_drives_ = select_stable_drives(view_.state, view_.topology.up_drives, kMaxDestinationDowntimeScore);
  slow_drives_ = select_slow_drives(view_.topology.up_drives, bandwidths_);
  std::erase_if(stable_drives_, [&](DriveId drive) {
    return slow_drives_.contains(drive) || avoided_servers.contains(view_.state.get_drive(drive).record->server_id());
  });
  stable_drives_by_server_.assign(view_.state.get_servers().size(), {});
  for (const DriveId drive : stable_drives_)
    stable_drives_by_server_[view_.table.get_server_index(drive)].push_back(drive);
}

// A random sample misses the last servers that are below their share, so the one with the fewest writes is added.
std::vector<DriveId> DestinationChooser::sample_stable_drives(std::span<const DriveId> other_members) const {
  std::span<const DriveId> least_loaded;
  for (const std::vector<DriveId>& drives : stable_drives_by_server_) {
    if (drives.empty()) continue;
    const bool has_less_load =
        least_loaded.empty() || load_.get_server_write_bytes(drives[0]) < load_.get_server_write_bytes(least_loaded[0]);
    if (has_less_load && view_.table.can_join(drives[0], other_members)) least_loaded = drives;
  }
  std::vector<DriveId> sample = view_.table.sample_drives(stable_drives_, other_members, get_random());
  std::ranges::copy(view_.table.sample_drives(least_loaded, other_members, get_random()), std::back_inserter(sample));
  return sample;
}

void DestinationChooser::forecast_task(GroupId group, const TaskGoal& goal) {
  reset_charge(group, goal.replaced_slots);
}

Destinations DestinationChooser::choose_destinations(GroupId group, const TaskGoal& goal, const Destinations& preferred,
                                                     const Destinations& avoided, const Destinations& prepared) {
  const proto::GroupRecord& record = *view_.state.get_group(group).record;
  const GroupAssessment& assessment = view_.monitor.get_assessment(group);
  Destinations destinations;
  SlotMask assigned_slots = 0;
  const auto assign_slots = [&](SlotMask slots, const auto& choose) {
    for (uint32_t slot = 0; slot < assessment.width; ++slot) {
      if ((slots & ~assigned_slots & get_slot_bit(slot)) == 0) continue;
      std::vector<DriveId> other_members = list_future_members(record, destinations);
      other_members.erase(other_members.begin() + slot);
      const std::optional<DriveId> drive = choose(slot, other_members);
      if (!drive) continue;
      destinations.push_back(make_assignment(slot, *drive));
      assigned_slots |= get_slot_bit(slot);
    }
  };
  const auto keep_preferred = [&](uint32_t slot, std::span<const DriveId> other_members) -> std::optional<DriveId> {
    const auto position = std::ranges::find(preferred, slot, &proto::SlotAssignment::slot);
    if (position == preferred.end()) return std::nullopt;
    const DriveId drive = position->drive_id();
    const bool is_valid = drive != record.drive_ids(slot) && view_.state.get_drive(drive).is_up() &&
                          view_.table.can_join(drive, other_members);
    return is_valid ? std::optional(drive) : std::nullopt;
  };
  const auto choose_new = [&](uint32_t slot, std::span<const DriveId> other_members) {
    return choose_drive(group, slot, other_members, avoided, prepared);
  };
  // If there is space for only some slots, those that will not return come first.
  assign_slots(goal.replaced_slots, keep_preferred);
  assign_slots(goal.replaced_slots & assessment.out_slots, choose_new);
  assign_slots(goal.replaced_slots & ~assessment.out_slots, choose_new);

  const bool has_replacement = !destinations.empty();
  assign_slots(goal.in_place_slots,
               [&](uint32_t slot, std::span<const DriveId>) { return std::optional(record.drive_ids(slot)); });
  if (!has_replacement && !destinations.empty()) {
    std::swap(destinations.front(), destinations[get_random()() % destinations.size()]);
  }
  return destinations;
}

void DestinationChooser::choose_random_worker(GroupId group, Destinations& destinations) const {
  choose_worker(group, /*excluded_servers=*/{}, destinations);
}

void DestinationChooser::avoid_partitioned_worker(GroupId group, Destinations& destinations) const {
  if (partitioned_servers_.contains(view_.state.get_drive(destinations.front().drive_id()).record->server_id()))
    choose_worker(group, partitioned_servers_, destinations);
}

void DestinationChooser::choose_worker(GroupId group, const std::set<ServerId>& excluded_servers,
                                       Destinations& destinations) const {
  const std::vector<DriveId> members = list_future_members(*view_.state.get_group(group).record, destinations);
  std::vector<uint32_t> slots;
  for (uint32_t slot = 0; slot < members.size(); ++slot) {
    const ManagerState::Drive& drive = view_.state.get_drive(members[slot]);
    if (drive.is_up() && !excluded_servers.contains(drive.record->server_id())) slots.push_back(slot);
  }
  if (slots.empty()) return;
  const uint32_t worker_slot = slots.at(get_random()() % slots.size());
  set_worker(make_assignment(worker_slot, members[worker_slot]), destinations);
}

bool DestinationChooser::keep_worker(GroupId group, Destinations& destinations) const {
  const ManagerState::Group& entry = view_.state.get_group(group);
  if (!entry.has_task()) return false;
  const proto::SlotAssignment& worker = entry.record->task_destinations(0);
  if (list_future_members(*entry.record, destinations)[worker.slot()] != worker.drive_id() ||
      !view_.state.get_drive(worker.drive_id()).is_up() ||
      has_restarted_since_task(view_.state, entry, worker.drive_id())) {
    return false;
  }
  set_worker(worker, destinations);
  return true;
}

std::optional<DriveId> DestinationChooser::choose_drive(GroupId group, uint32_t slot,
                                                        std::span<const DriveId> other_members,
                                                        const Destinations& avoided, const Destinations& prepared) {
  const GroupAssessment& assessment = view_.monitor.get_assessment(group);
  const auto& members = view_.state.get_group(group).record->drive_ids();
  const auto is_unfit = [&](DriveId drive) {
    // A slot that moves only because of probation must not move to a server on probation.
    if ((assessment.unreachable_slots | assessment.leaving_slots) == 0 &&
        view_.state.get_drive(drive).is_on_probation())
      return true;
    if (std::ranges::count(members, drive) > 0) return true;
    return std::cmp_greater(reserved_bytes_[drive] + get_max_replaced_slot_bytes(assessment),
                            view_.space.get_rebuild_capacity(drive));
  };
  const auto is_avoided = [&](DriveId drive) {
    return std::ranges::find(avoided, drive, &proto::SlotAssignment::drive_id) != avoided.end();
  };
  std::vector<DriveId> sample = sample_stable_drives(other_members);
  // Accepted writes need free space in several domains, so a drive fills up only if no other can take the slot.
  const auto takes_reserved_space = [&](DriveId drive) {
    return assessment.slot_bytes > 0 &&
           std::cmp_greater(reserved_bytes_[drive] + assessment.slot_bytes, view_.space.get_unreserved_bytes(drive));
  };
  std::erase_if(sample, [&](DriveId drive) { return is_unfit(drive) || is_avoided(drive); });
  if (sample.empty()) {
    sample = view_.table.sample_drives(view_.topology.up_drives, other_members, get_random());
    std::erase_if(sample, is_unfit);
  }
  // A piece above the rack limit is safer than a lost one. RackLimitEnforcer moves it once that is possible.
  if (sample.empty() && view_.state.get_settings().max_pieces_per_rack > 0 &&
      (assessment.unreachable_slots & get_slot_bit(slot)) != 0) {
    sample = view_.table.sample_drives(view_.topology.up_drives, other_members, get_random(),
                                       placement::RackLimit::kIgnored);
    std::erase_if(sample, is_unfit);
  }
  if (!std::ranges::all_of(sample, takes_reserved_space)) std::erase_if(sample, takes_reserved_space);
  const placement::RebuildLoad& load = view_.state.get_settings().uses_clay_codec ? repair_load_ : load_;
  // Empty groups would otherwise all go to the least loaded drive, and unbalance the table.
  const int64_t cost = assessment.slot_bytes == 0 ? 0 : get_slot_cost(assessment);
  const std::optional<DriveId> best_drive = load.choose_destination(sample, other_members, cost);

  // The sizes of the groups and the states of the drives may have changed since the preparation.
  const auto assignment = std::ranges::find(prepared, slot, &proto::SlotAssignment::slot);
  if (!best_drive || assignment == prepared.end()) return best_drive;
  const DriveId drive = assignment->drive_id();
  const bool is_suitable = std::ranges::count(stable_drives_, drive) > 0 &&
                           view_.table.can_join(drive, other_members) && !is_unfit(drive) && !is_avoided(drive) &&
                           !takes_reserved_space(drive);
  return is_suitable &&
                 (cost == 0 || load.get_server_write_bytes(drive) < load.get_server_write_bytes(*best_drive) + cost)
             ? drive
             : best_drive;
}

void DestinationChooser::charge_task(GroupId group, const Destinations& destinations) {
  const proto::GroupRecord& record = *view_.state.get_group(group).record;
  const SlotMask replaced_slots = get_replaced_slots(record, destinations);
  Charge& charge = reset_charge(group, replaced_slots);
  for (const proto::SlotAssignment& destination : destinations) {
    if ((replaced_slots & get_slot_bit(destination.slot())) == 0) continue;
    charge.writers.push_back(destination.drive_id());
    load_.add_writes(destination.drive_id(), charge.bytes);
    repair_load_.add_writes(destination.drive_id(), charge.bytes);
    reserved_bytes_[destination.drive_id()] += charge.stored_bytes;
  }
  charge.spares = load_.choose_spares(charge.readers, record.drive_ids_size() - record.parity_count());
  for (const DriveId spare : charge.spares) {
    std::erase(charge.readers, spare);
    load_.add_reads(spare, -charge.bytes);
  }
}

void DestinationChooser::mark_sources(proto::GroupTask& task) const {
  const std::vector<DriveId>& spares = charges_.at(task.group_id()).spares;
  for (proto::GroupTask::Source& source : *task.mutable_sources()) {
    source.set_is_spare(std::ranges::count(spares, source.drive_id()) > 0);
    source.set_is_slow(slow_drives_.contains(source.drive_id()));
  }
}

DestinationChooser::Charge& DestinationChooser::reset_charge(GroupId group, SlotMask replaced_slots) {
  release_task(group);
  const GroupAssessment& assessment = view_.monitor.get_assessment(group);
  Charge& charge = charges_[group];
  charge.bytes = get_slot_cost(assessment);
  charge.stored_bytes = assessment.slot_bytes;
  if ((replaced_slots & assessment.unreachable_slots) == 0) return charge;
  charge.repair_read_bytes = charge.bytes * (assessment.width - assessment.parity_count) / (assessment.width - 1);
  for (const DriveId member : view_.state.get_group(group).record->drive_ids()) {
    if (!view_.state.get_drive(member).is_up() || slow_drives_.contains(member)) continue;
    charge.readers.push_back(member);
    load_.add_reads(member, charge.bytes);
    repair_load_.add_reads(member, charge.repair_read_bytes);
  }
  return charge;
}

void DestinationChooser::release_task(GroupId group) {
  const auto node = charges_.extract(group);
  if (node.empty()) return;
  const Charge& charge = node.mapped();
  for (const DriveId reader : charge.readers) {
    load_.add_reads(reader, -charge.bytes);
    repair_load_.add_reads(reader, -charge.repair_read_bytes);
  }
  for (const DriveId spare : charge.spares) repair_load_.add_reads(spare, -charge.repair_read_bytes);
  for (const DriveId writer : charge.writers) {
    load_.add_writes(writer, -charge.bytes);
    repair_load_.add_writes(writer, -charge.bytes);
    reserved_bytes_[writer] -= charge.stored_bytes;
  }
}

}  // namespace dcfs::manager
