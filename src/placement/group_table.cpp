#include "placement/group_table.h"

#include <algorithm>
#include <iterator>

namespace dcfs::placement {
namespace {

constexpr size_t kSampleSize = 24;
constexpr size_t kMaxDrawCount = 4 * kSampleSize;
// The cost of one membership, in shared groups. See journal/layout.md.
constexpr double kFillCost = 4;

// Returns the mean of the non-zero `capacities` divided by each of them, and 1 for the others.
std::vector<double> compute_inverse_weights(std::vector<double> capacities) {
  double total = 0;
  for (const double capacity : capacities) total += capacity;
  const auto count = std::ranges::count_if(capacities, [](double capacity) { return capacity > 0; });
  for (double& value : capacities) value = value > 0 ? total / count / value : 1;
  return capacities;
}

}  // namespace

void GroupTable::set_drives(std::span<const DriveProperties> drives, uint32_t max_pieces_per_rack) {
  max_pieces_per_rack_ = max_pieces_per_rack;
  for (const DriveProperties& drive : drives) {
    if (drive.id >= drives_.size()) drives_.resize(drive.id + 1);
    drives_[drive.id].domain = drive.domain;
    drives_[drive.id].rack = drive.rack;
    drives_[drive.id].server_index = server_indexes_.try_emplace(drive.server, server_indexes_.size()).first->second;
  }
  servers_.resize(server_indexes_.size());
  for (Server& server : servers_) {
    server.drive_count = 0;
    server.shared_group_counts.resize(servers_.size());
  }

  std::vector<double> drive_capacities(drives_.size());
  std::vector<double> server_capacities(servers_.size());
  for (const DriveProperties& drive : drives) {
    drive_capacities[drive.id] = drive.capacity_bytes;
    server_capacities[get_server_index(drive.id)] += drive.capacity_bytes;
    servers_[get_server_index(drive.id)].drive_count += drive.capacity_bytes > 0;
  }
  const std::vector<double> drive_weights = compute_inverse_weights(std::move(drive_capacities));
  const std::vector<double> server_weights = compute_inverse_weights(std::move(server_capacities));
  for (size_t id = 0; id < drives_.size(); ++id) drives_[id].inverse_weight = drive_weights[id];
  for (size_t index = 0; index < servers_.size(); ++index) servers_[index].inverse_weight = server_weights[index];
}

void GroupTable::set_group(GroupId group, std::span<const DriveId> members, int64_t weight) {
  if (group >= groups_.size()) groups_.resize(group + 1);
  Group& stored = groups_[group];
  if (stored.weight == weight && std::ranges::equal(stored.members, members)) return;
  count_members(stored.members, -stored.weight);
  stored = {{members.begin(), members.end()}, weight};
  count_members(members, weight);
}

void GroupTable::count_members(std::span<const DriveId> members, int64_t increment) {
  for (const DriveId member : members) {
    drives_[member].membership_count += increment;
    std::vector<int64_t>& shared_group_counts = servers_[get_server_index(member)].shared_group_counts;
    for (const DriveId other : members) shared_group_counts[get_server_index(other)] += increment;
  }
}

std::vector<DriveId> GroupTable::choose_members(uint32_t width, std::span<const DriveId> candidates,
                                                std::mt19937_64& random) const {
  std::vector<DriveId> members;
  while (members.size() < width) {
    DriveId best_drive = 0;
    double best_cost = 0;
    for (const DriveId drive : sample_drives(candidates, members, random)) {
      const double cost = get_joining_cost(drive, members);
      if (best_drive != 0 && cost >= best_cost) continue;
      best_drive = drive;
      best_cost = cost;
    }
    if (best_drive == 0) return {};
    members.push_back(best_drive);
  }
  return members;
}

std::vector<DriveId> GroupTable::sample_drives(std::span<const DriveId> candidates, std::span<const DriveId> members,
                                               std::mt19937_64& random, RackLimit rack_limit) const {
  const auto is_eligible = [&](DriveId drive) { return can_join(drive, members, rack_limit); };
  std::vector<DriveId> sample;
  sample.reserve(kSampleSize);
  if (candidates.size() > 2 * kSampleSize) {
    for (size_t draw = 0; draw < kMaxDrawCount && sample.size() < kSampleSize; ++draw) {
      const DriveId drive = candidates[random() % candidates.size()];
      if (is_eligible(drive)) sample.push_back(drive);
    }
    if (!sample.empty()) return sample;
  }
  std::ranges::copy_if(candidates, std::back_inserter(sample), is_eligible);
  std::ranges::shuffle(sample, random);  // Breaks ties.
  return sample;
}

bool GroupTable::can_join(DriveId drive, std::span<const DriveId> members, RackLimit rack_limit) const {
  return !shares_domain(drive, members) && (rack_limit == RackLimit::kIgnored || !is_rack_at_limit(drive, members));
}

bool GroupTable::is_rack_at_limit(DriveId drive, std::span<const DriveId> members) const {
  const auto get_rack = [&](DriveId member) { return drives_[member].rack; };
  return max_pieces_per_rack_ > 0 && std::ranges::count(members, get_rack(drive), get_rack) >= max_pieces_per_rack_;
}

bool GroupTable::shares_domain(DriveId drive, std::span<const DriveId> members) const {
  const uint64_t domain = drives_[drive].domain;
  return std::ranges::any_of(members, [&](DriveId member) { return drives_[member].domain == domain; });
}

double GroupTable::get_overlap(DriveId drive, std::span<const DriveId> members) const {
  const uint32_t server_index = get_server_index(drive);
  double overlap = 0;
  for (const DriveId member : members) {
    const Server& other = servers_[get_server_index(member)];
    overlap += other.shared_group_counts[server_index] * other.inverse_weight;
  }
  return overlap * servers_[server_index].inverse_weight;
}

double GroupTable::get_joining_cost(DriveId drive, std::span<const DriveId> members) const {
  return kFillCost * get_fill(drive) + get_overlap(drive, members);
}

}  // namespace dcfs::placement
