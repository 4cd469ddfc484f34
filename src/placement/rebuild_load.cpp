#include "placement/rebuild_load.h"

#include <algorithm>
#include <functional>
#include <limits>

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

double RebuildLoad::get_cost(DriveId drive, size_t write_weight) const {
  const Load drive_load = get_load(drive_loads_, drive);
  const Load server_load = get_load(server_loads_, table_.get_server_index(drive));
  const double server_bytes = server_load.read_bytes + static_cast<double>(write_weight) * server_load.write_bytes;
  return drive_load.read_bytes + drive_load.write_bytes +
         server_bytes / std::max(1U, table_.get_server_drive_count(drive));
}

std::optional<DriveId> RebuildLoad::choose_destination(std::span<const DriveId> candidates,
                                                       std::span<const DriveId> members,
                                                       int64_t tolerance_bytes) const {
  // The destination's server receives about one piece from each member for each piece that it writes.
  const size_t write_weight = members.size();
  double least_load = std::numeric_limits<double>::max();
  for (const DriveId drive : candidates) least_load = std::min(least_load, get_cost(drive, write_weight));

  std::optional<DriveId> best_drive;
  double best_cost = 0;
  for (const DriveId drive : candidates) {
    if (get_cost(drive, write_weight) > least_load + tolerance_bytes) continue;
    const double cost = table_.get_joining_cost(drive, members);
    if (best_drive && cost >= best_cost) continue;
    best_drive = drive;
    best_cost = cost;
  }
  return best_drive;
}

std::vector<DriveId> RebuildLoad::choose_spares(std::span<const DriveId> sources, size_t needed_count) const {
  if (sources.size() <= needed_count) return {};
  std::vector<DriveId> spares(sources.begin(), sources.end());
  std::ranges::sort(spares, std::greater{}, [&](DriveId drive) { return get_cost(drive, 1); });
  spares.resize(sources.size() - needed_count);
  return spares;
}

}  // namespace dcfs::placement
