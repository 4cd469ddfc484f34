#include "placement/rebuild_load.h"

#include <algorithm>
#include <functional>

namespace dcfs::placement {

void RebuildLoad::add_reads(DriveId drive, int64_t bytes) { add_load(drive, {.read_bytes = bytes}); }

void RebuildLoad::add_writes(DriveId drive, int64_t bytes) { add_load(drive, {.write_bytes = bytes}); }

void RebuildLoad::add_load(DriveId drive, Load load) {
  const auto add = [&](std::vector<Load>& loads, size_t index) {
    if (index >= loads.size()) loads.resize(index + 1);
    loads[index].read_bytes += load.read_bytes;
    loads[index].write_bytes += load.write_bytes;
  };
  add(drive_loads_, drive);
  add(server_loads_, table_.get_server_index(drive));
}

int64_t RebuildLoad::get_server_write_bytes(DriveId drive) const {
  return get_load(server_loads_, table_.get_server_index(drive)).write_bytes;
}

// The writes are left out: they will be even, but only some of them are planned yet.
double RebuildLoad::get_source_cost(DriveId drive) const {
  const double server_bytes = get_load(server_loads_, table_.get_server_index(drive)).read_bytes;
  return get_load(drive_loads_, drive).read_bytes + server_bytes / std::max(1U, table_.get_server_drive_count(drive));
}

// Either the drives or the links may be the bottleneck, so the larger load counts. At the end of an even plan, the two
// are equal. Their sum would give a server with few reads more than its share of the inbound traffic.
double RebuildLoad::get_destination_cost(DriveId drive, size_t member_count, int64_t bytes) const {
  const double inbound_bytes = static_cast<double>(member_count) * (get_server_write_bytes(drive) + bytes);
  return std::max<double>(get_load(drive_loads_, drive).get_total_bytes() + bytes,
                          inbound_bytes / std::max(1U, table_.get_server_drive_count(drive)));
}

std::optional<DriveId> RebuildLoad::choose_destination(std::span<const DriveId> candidates,
                                                       std::span<const DriveId> members, int64_t bytes) const {
  if (candidates.empty()) return std::nullopt;
  std::vector<DriveId> drives(candidates.begin(), candidates.end());
  if (bytes > 0) {
    // A drive is out if another could take two such slots at no higher cost, or has a whole slot less load.
    const auto get_cost_of_two = [&](DriveId drive) { return get_destination_cost(drive, members.size(), 2 * bytes); };
    const double max_cost = get_cost_of_two(std::ranges::min(drives, {}, get_cost_of_two));
    std::erase_if(drives,
                  [&](DriveId drive) { return get_destination_cost(drive, members.size(), bytes) >= max_cost; });
    const auto get_drive_bytes = [&](DriveId drive) { return get_load(drive_loads_, drive).get_total_bytes(); };
    const int64_t max_bytes = get_drive_bytes(std::ranges::min(drives, {}, get_drive_bytes)) + bytes;
    std::erase_if(drives, [&](DriveId drive) { return get_drive_bytes(drive) >= max_bytes; });
  }
  return std::ranges::min(drives, {}, [&](DriveId drive) { return table_.get_joining_cost(drive, members); });
}

std::vector<DriveId> RebuildLoad::choose_spares(std::span<const DriveId> sources, size_t needed_count) const {
  if (sources.size() <= needed_count) return {};
  std::vector<DriveId> spares(sources.begin(), sources.end());
  std::ranges::sort(spares, std::greater{}, [&](DriveId drive) { return get_source_cost(drive); });
  spares.resize(sources.size() - needed_count);
  return spares;
}

}  // namespace dcfs::placement
