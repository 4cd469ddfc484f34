#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "common/units.h"
#include "placement/group_table.h"
#include "placement/rebuild_load.h"

namespace dcfs::placement {
namespace {

constexpr uint32_t kWidth = 10;
constexpr uint32_t kDataCount = 8;

double get_peak_over_mean(const std::map<uint32_t, double>& loads) {
  double total = 0;
  double peak = 0;
  for (const auto& [id, load] : loads) {
    total += load;
    peak = std::max(peak, load);
  }
  return peak * loads.size() / total;
}

struct Imbalance {
  double server = 0;
  double drive = 0;
  double received = 0;  // By a server, as the worker.
};

class TestTable {
 public:
  TestTable(uint32_t server_count, uint32_t drives_per_server, uint32_t rack_count = 0) {
    for (ServerId server = 0; server < server_count; ++server) {
      for (uint32_t index = 0; index < drives_per_server; ++index) {
        ids.push_back(ids.size() + 1);
        drives.push_back({ids.back(), server, rack_count == 0 ? server : server % rack_count, kGiB});
      }
    }
  }

  void build(uint32_t memberships_per_drive) {
    table.set_drives(drives);
    while (groups.size() < drives.size() * memberships_per_drive / kWidth) {
      groups.push_back(table.choose_members(kWidth, ids, random_));
      table.set_group(groups.size(), groups.back());
    }
  }

  ServerId get_server(DriveId drive) const { return drives[drive - 1].server; }

  // Plans the rebuild of equally full groups, without changing the table.
  Imbalance plan_loss(ServerId lost_server) {
    constexpr int64_t kBytes = kMiB;
    const auto is_lost = [&](DriveId drive) { return get_server(drive) == lost_server; };
    std::vector<DriveId> survivors = ids;
    std::erase_if(survivors, is_lost);
    RebuildLoad load(table);
    std::map<uint32_t, double> drive_loads;
    std::map<uint32_t, double> received_loads;
    for (const DriveId drive : survivors) drive_loads[drive] = received_loads[get_server(drive)] = 0;
    std::vector<std::vector<DriveId>> degraded_groups;
    for (std::vector<DriveId> members : groups) {
      if (std::erase_if(members, is_lost) == 0) continue;
      for (const DriveId drive : members) {
        load.add_reads(drive, kBytes);
        ++drive_loads[drive];
      }
      degraded_groups.push_back(std::move(members));
    }
    for (const std::vector<DriveId>& members : degraded_groups) {
      const DriveId destination =
          *load.choose_destination(table.sample_drives(survivors, members, random_), members, kBytes);
      EXPECT_FALSE(table.shares_domain(destination, members));
      load.add_writes(destination, kBytes);
      ++drive_loads[destination];
      ++received_loads[get_server(destination)];
      for (const DriveId spare : load.choose_spares(members, kDataCount)) {
        load.add_reads(spare, -kBytes);
        --drive_loads[spare];
      }
    }
    std::map<uint32_t, double> server_loads;
    for (const auto& [drive, drive_load] : drive_loads) server_loads[get_server(drive)] += drive_load;
    return {get_peak_over_mean(server_loads), get_peak_over_mean(drive_loads), get_peak_over_mean(received_loads)};
  }

  Imbalance find_worst_loss() {
    Imbalance worst;
    for (ServerId server = 0; server < 12; ++server) {
      const Imbalance loss = plan_loss(server);
      worst = {std::max(worst.server, loss.server), std::max(worst.drive, loss.drive),
               std::max(worst.received, loss.received)};
    }
    return worst;
  }

  // Returns the worst excess over the mean of one drive's pieces, among walks over `length` consecutive groups.
  double find_worst_walk_excess(size_t length) const {
    uint32_t peak = 0;
    for (size_t start = 0; start + length <= groups.size(); start += length) {
      std::map<DriveId, uint32_t> counts;
      for (size_t index = start; index < start + length; ++index) {
        for (const DriveId drive : groups[index]) peak = std::max(peak, ++counts[drive]);
      }
    }
    return peak - static_cast<double>(length) * kWidth / drives.size();
  }

  std::vector<DriveProperties> drives;
  std::vector<DriveId> ids;
  GroupTable table;
  std::vector<std::vector<DriveId>> groups;

 private:
  std::mt19937_64 random_{1};
};

struct Shape {
  uint32_t server_count;
  uint32_t drives_per_server;
  uint32_t memberships_per_drive;
  double max_imbalance;
};

class RebuildBalanceTest : public testing::TestWithParam<Shape> {};

TEST_P(RebuildBalanceTest, SpreadsTheLossOfAnyServerEvenly) {
  const Shape shape = GetParam();
  TestTable table(shape.server_count, shape.drives_per_server);
  table.build(shape.memberships_per_drive);
  const Imbalance worst = table.find_worst_loss();
  const double walk_excess = table.find_worst_walk_excess(table.drives.size());
  fmt::print("{} x {}, {} memberships: server {:.3f}, drive {:.3f}, received {:.3f}, walk excess {:.1f}\n",
             shape.server_count, shape.drives_per_server, shape.memberships_per_drive, worst.server, worst.drive,
             worst.received, walk_excess);
  EXPECT_LE(worst.server, shape.max_imbalance);
  EXPECT_LE(worst.drive, shape.max_imbalance);
  EXPECT_LE(walk_excess, 5);
}

INSTANTIATE_TEST_SUITE_P(Shapes, RebuildBalanceTest,
                         testing::Values(Shape{12, 1, 64, 1.05}, Shape{24, 1, 64, 1.1}, Shape{24, 1, 1000, 1.02},
                                         Shape{24, 4, 1000, 1.02}, Shape{128, 1, 1000, 1.05}, Shape{1000, 1, 1000, 1.2},
                                         Shape{240, 24, 1000, 1.1}));

TEST(GroupTableTest, PutsMembersInDistinctRacks) {
  TestTable table(36, 2, 12);
  table.build(200);
  for (const std::vector<DriveId>& members : table.groups) {
    std::set<uint64_t> racks;
    for (const DriveId drive : members) racks.insert(table.drives[drive - 1].domain);
    ASSERT_EQ(racks.size(), kWidth);
  }
  for (const DriveId drive : table.ids) EXPECT_NEAR(table.table.get_fill(drive), 200, 3);
}

TEST(GroupTableTest, WeightsMembershipsByCapacity) {
  TestTable table(40, 2);
  for (DriveProperties& drive : table.drives) drive.capacity_bytes = (drive.id % 3 + 1) * kGiB;
  table.build(500);
  for (const DriveId drive : table.ids) EXPECT_NEAR(table.table.get_fill(drive), 500, 10) << "drive " << drive;
}

TEST(GroupTableTest, ReturnsNoMembersIfDomainsAreTooFew) {
  TestTable table(90, 1, 9);
  table.table.set_drives(table.drives);
  std::mt19937_64 random(1);
  EXPECT_TRUE(table.table.choose_members(kWidth, table.ids, random).empty());
  EXPECT_EQ(table.table.choose_members(9, table.ids, random).size(), 9);
}

}  // namespace
}  // namespace dcfs::placement
