#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "simulation/storage/storage_cluster.h"

namespace dcfs::storage {
namespace {

// The defaults are a small model of a server loss. Simulated time makes the ratio a function of the parameters.
struct Scenario {
  uint64_t seed = 1;
  uint32_t server_count = 24;
  uint64_t drive_bandwidth = 8 * kMiB;
  uint32_t piece_size = 128 * kKiB;
  uint32_t group_count = 460;
  uint32_t stripes_per_group = 2;
  double reader_share = 0;  // Of each survivor's bandwidth.
  uint64_t slow_drive_factor =
      1;  // Server 1 is this many times slower. It is neither a destination nor read by clients.
};

constexpr ServerId kLostServer = 0;
constexpr ServerId kSlowServer = 1;

class RebuildBenchmark {
 public:
  explicit RebuildBenchmark(const Scenario& scenario)
      : scenario_(scenario),
        cluster_({scenario.seed, scenario.server_count, 1, 4 * kGiB, scenario.drive_bandwidth}),
        planned_loads_(scenario.server_count),
        sample_stripes_(scenario.server_count) {}

  // Returns the rebuild time over 9 x the lost bytes / the survivors' bandwidth that readers leave.
  double measure_limit_ratio() {
    fill_groups();
    cluster_.crash_server(kSlowServer);
    cluster_.get_server(kSlowServer).drive_bandwidth /= scenario_.slow_drive_factor;
    DCFS_CHECK(cluster_.start_server(kSlowServer).is_ok());
    cluster_.crash_server(kLostServer);
    cluster_.set_server_state(kLostServer, proto::OUT);
    double spare_bandwidth = 0;
    for (ServerId server = 1; server < scenario_.server_count; ++server) {
      const double reader_share = is_slow(server) ? 0 : scenario_.reader_share;
      if (reader_share > 0) cluster_.spawn([this, server] { return run_reader(server); });
      spare_bandwidth += static_cast<double>(cluster_.get_server(server).drive_bandwidth) * (1 - reader_share);
    }
    cluster_.run_for(5s);

    Simulator& simulator = cluster_.get_simulator();
    const TimePoint start_time = simulator.get_time();
    for (const auto& [worker, tasks] : plan_tasks()) cluster_.start_tasks(tasks);
    const auto& results = cluster_.get_control().results;
    EXPECT_TRUE(simulator.run_until([&] { return results.size() == scenario_.group_count; }, 10min));
    const uint64_t group_bytes = uint64_t{scenario_.piece_size} * scenario_.stripes_per_group;
    for (const auto& [group, result] : results)
      EXPECT_EQ(result.reconstructed_bytes(), group_bytes) << result.failure();
    const double limit_seconds = 9.0 * static_cast<double>(group_bytes * scenario_.group_count) / spare_bandwidth;
    return to_seconds(simulator.get_time() - start_time) / limit_seconds;
  }

 private:
  bool is_slow(ServerId server) const { return server == kSlowServer && scenario_.slow_drive_factor > 1; }

  // Every group has the lost server in slot 0, and each survivor shares equally many with it.
  void fill_groups() {
    std::vector<uint32_t> group_counts(scenario_.server_count);
    std::vector<ServerId> servers(scenario_.server_count);
    std::iota(servers.begin(), servers.end(), 0);
    for (uint32_t count = 0; count < scenario_.group_count; ++count) {
      std::vector<uint64_t> ranks;
      ranks.reserve(servers.size());
      for (const uint64_t group_count : group_counts) {
        ranks.push_back(group_count << 32 | cluster_.get_simulator().get_random()() >> 31);
      }
      std::ranges::sort(servers.begin() + 1, servers.end(), {}, [&](ServerId server) { return ranks[server]; });
      const GroupId group = cluster_.create_group(servers);
      for (uint32_t index = 0; index < scenario_.stripes_per_group; ++index) {
        const auto stripe = std::make_shared<TestStripe>(cluster_.commit_stripe(group, scenario_.piece_size));
        for (uint32_t slot = 0; slot < StorageCluster::kWidth; ++slot) sample_stripes_[servers[slot]] = {stripe, slot};
      }
      for (uint32_t slot = 0; slot < StorageCluster::kWidth; ++slot) ++group_counts[servers[slot]];
    }
  }

  // Like the manager, it takes the destination and the 8 sources of least planned load. It is unaware of slow sources.
  std::map<ServerId, std::vector<proto::GroupTask>> plan_tasks() {
    std::map<ServerId, std::vector<proto::GroupTask>> tasks;
    for (GroupId group = 1; group <= scenario_.group_count; ++group) {
      std::vector<ServerId> sources;
      for (uint32_t slot = 1; slot < StorageCluster::kWidth; ++slot)
        sources.push_back(cluster_.get_member(group, slot));
      std::vector<ServerId> candidates;
      for (ServerId server = 1; server < scenario_.server_count; ++server) {
        if (std::ranges::count(sources, server) == 0 && !is_slow(server)) candidates.push_back(server);
      }
      const ServerId destination = std::ranges::min(candidates, {}, [&](ServerId id) { return tasks[id].size(); });
      const auto spare = std::ranges::max_element(sources, {}, [&](ServerId id) { return planned_loads_[id]; });
      for (const ServerId server : sources) planned_loads_[server] += server == *spare ? 0 : 1;
      ++planned_loads_[destination];
      tasks[destination].push_back(cluster_.announce_task(group, {{0, destination}}));
      tasks[destination].back().mutable_sources(static_cast<int>(spare - sources.begin()))->set_is_spare(true);
    }
    return tasks;
  }

  // Reads in an open loop, with exponential intervals.
  Task<> run_reader(ServerId server) {
    const double reads_per_second =
        scenario_.reader_share * static_cast<double>(scenario_.drive_bandwidth) / scenario_.piece_size;
    std::exponential_distribution<double> interval_seconds(reads_per_second);
    TaskScope reads;
    while (true) {
      co_await sleep_for(std::chrono::ceil<Duration>(std::chrono::duration<double>(interval_seconds(get_random()))));
      reads.spawn([this, server]() -> Task<> {
        const auto& [stripe, slot] = sample_stripes_[server];
        const Status status = co_await cluster_.read_and_compare(*stripe, {slot, server});
        EXPECT_EQ(status.get_message(), "");
      });
    }
  }

  const Scenario scenario_;
  StorageCluster cluster_;
  std::vector<uint64_t> planned_loads_;
  std::vector<std::pair<std::shared_ptr<TestStripe>, uint32_t>> sample_stripes_;  // By server, with its slot.
};

void expect_limit_ratio(const Scenario& scenario) {
  const double ratio = RebuildBenchmark(scenario).measure_limit_ratio();
  fmt::print("limit ratio: {:.3f}\n", ratio);
  EXPECT_LE(ratio, 1.2);
}

TEST(RebuildSpeedTest, IsNearTheLimitWithoutReaders) { expect_limit_ratio({}); }
TEST(RebuildSpeedTest, IsNearTheLimitWithReadersAtHalfTheBandwidth) { expect_limit_ratio({.reader_share = 0.5}); }
TEST(RebuildSpeedTest, IsNearTheLimitWithOneSlowSurvivor) {
  expect_limit_ratio({.reader_share = 0.2, .slow_drive_factor = 10});
}

TEST(RebuildSpeedKnownIssueTest, IsNearTheLimitWithOneSlowSurvivorOfEleven) {
  // The ratio varies around the goal with the order of events, and every seed must meet it.
  Scenario scenario{.server_count = 12, .group_count = 110, .reader_share = 0.2, .slow_drive_factor = 10};
  double ratio = 0;
  for (; scenario.seed <= 4 && ratio <= 1.2; ++scenario.seed) {
    ratio = RebuildBenchmark(scenario).measure_limit_ratio();
    fmt::print("limit ratio {:.3f}\n", ratio);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(ratio, 1.2), "ratio");
}

// The full-size run needs about 25 GiB of memory.
TEST(RebuildSpeedTest, DISABLED_IsNearTheLimitAtFullSize) {
  expect_limit_ratio({.drive_bandwidth = 50 * kMiB, .piece_size = kMiB, .group_count = 1024, .reader_share = 0.2});
}

}  // namespace
}  // namespace dcfs::storage
