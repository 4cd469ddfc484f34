#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

using ClusterStatus = proto::GetClusterStatus::Response;

// The reference run with a quarter of its bandwidth and of its request sizes, so that service times are the same.
constexpr uint32_t kServerCount = 24;
constexpr uint64_t kBandwidth = 50 * kMiB / 4;
constexpr uint64_t kReadSize = 256 * kKiB;
constexpr uint64_t kFileSize = 32 * kMiB;
constexpr uint32_t kFileCount = 64;
constexpr uint32_t kClientCount = 4;
constexpr ServerId kLostServer = 17;
constexpr ServerId kSlowServer = 16;

struct Scenario {
  double read_load = 0.2;
  bool is_network_the_limit = false;
  uint64_t survivor_slowdown = 1;
};

// Open-loop readers use the real client, while the real manager and workers rebuild a server.
class LoadedCluster {
 public:
  explicit LoadedCluster(const Scenario& scenario)
      : scenario_(scenario),
        cluster_({.server_count = kServerCount,
                  .drive_size = 4 * kGiB,
                  .drive_bandwidth = scenario.is_network_the_limit ? 0 : kBandwidth,
                  .network_bandwidth = scenario.is_network_the_limit ? kBandwidth : 0,
                  .settings = {{"rebuild.grace_period", "6s"},
                               {"layout.piece_size", "256KiB"},
                               {"layout.cell_size", "32KiB"},
                               {"layout.codec", "reed-solomon"}}}) {
    for (uint32_t index = 0; index < kClientCount; ++index) clients_.emplace_back(cluster_);
    for (uint32_t index = 0; index < kFileCount; ++index) {
      files_.push_back(*clients_[0].run(
          [&](FileSystem& files) { return write_file(files, kRootInode, std::to_string(index), data_); }));
    }
    if (scenario.survivor_slowdown > 1) {
      cluster_.crash_server(kSlowServer);
      cluster_.get_server(kSlowServer).drive_bandwidth /= scenario.survivor_slowdown;
      cluster_.start_server(kSlowServer);
    }
    for (TestClient& client : clients_) start_reader(client);
    get_simulator().run_for(3s);
  }

  // Each of these returns the p99 latency of the reads that end while it runs.
  double measure_readers(Duration duration) {
    return measure_p99([&] { get_simulator().run_for(duration); });
  }
  double save_checkpoint() {
    return measure_p99([&] { run_on_each_client([&](FileSystem& files) { return save_file(files); }); });
  }
  double rebuild_server() {
    cluster_.get_server(kLostServer).process->pause();
    EXPECT_TRUE(cluster_.wait_for_server_state(kLostServer, proto::OUT));
    const TimePoint start_time = get_simulator().get_time();
    const double p99 = measure_p99([&] { EXPECT_TRUE(cluster_.wait_until_healthy()); });
    const double seconds = to_seconds(get_simulator().get_time() - start_time);
    const double survivor_bandwidth = (kServerCount - 2 + 1.0 / scenario_.survivor_slowdown) * kBandwidth;
    const double traffic = (scenario_.is_network_the_limit ? 8.0 : 9.0) * cluster_.get_status()->rebuilt_bytes();
    limit_ratio_ = seconds / (traffic / (survivor_bandwidth - latencies_.size() * kReadSize / seconds));
    return p99;
  }
  double get_limit_ratio() const { return limit_ratio_; }

 private:
  Simulator& get_simulator() { return cluster_.get_simulator(); }

  double measure_p99(const auto& run_phase) {
    latencies_.clear();
    run_phase();
    std::ranges::sort(latencies_);
    return 1e3 * to_seconds(latencies_[latencies_.size() * 99 / 100]);
  }

  void run_on_each_client(auto function) {
    for (TestClient& client : clients_) {
      for (int writer = 0; writer < 2; ++writer) client.spawn(function);
    }
    const auto is_done = [](TestClient& client) { return client.get_client().scope->get_task_count() == 1; };
    EXPECT_TRUE(get_simulator().run_until([&] { return std::ranges::all_of(clients_, is_done); }, 1min));
  }

  Task<> save_file(FileSystem& files) {
    const auto inode = co_await write_file(files, kRootInode, fmt::format("checkpoint-{}", checkpoint_count_++), data_);
    EXPECT_EQ(inode.get_status().get_message(), "");
  }

  void start_reader(TestClient& client) {
    std::vector<FileHandle> handles;
    handles.reserve(files_.size());
    for (const InodeId inode : files_) handles.push_back(client.open(inode, {.is_direct = true}));
    client.spawn([this, handles](FileSystem& files) { return issue_reads(files, handles); });
  }

  Task<> issue_reads(FileSystem& files, std::vector<FileHandle> handles) {
    std::exponential_distribution<double> gap(scenario_.read_load * kServerCount * kBandwidth / kReadSize /
                                              kClientCount);
    TaskScope reads;
    while (true) {
      co_await sleep_for(std::chrono::ceil<Duration>(std::chrono::duration<double>(gap(get_random()))));
      reads.spawn(read_range(files, handles[get_random()() % handles.size()]));
    }
  }

  Task<> read_range(FileSystem& files, FileHandle handle) {
    const TimePoint start_time = get_time();
    const uint64_t offset = get_random()() % (kFileSize / kReadSize) * kReadSize;
    const Result<BufferChain> data = co_await files.read(handle, offset, kReadSize);
    EXPECT_TRUE(data.is_ok() &&
                flatten_chain(*data).get_string_view() == data_.get_string_view().substr(offset, kReadSize));
    latencies_.push_back(get_time() - start_time);
  }

  const Scenario scenario_;
  const Buffer data_ = make_test_data(kFileSize, 1);
  std::vector<Duration> latencies_;
  SimulatedCluster cluster_;
  std::vector<TestClient> clients_;
  std::vector<InodeId> files_;
  int checkpoint_count_ = 0;
  double limit_ratio_ = 0;
};

struct Figures {
  double limit_ratio = 0;
  double rebuild_p99_ratio = 0;
  double checkpoint_p99_ratio = 0;
};

Figures measure_scenario(const Scenario& scenario) {
  LoadedCluster cluster(scenario);
  const double healthy_p99 = cluster.measure_readers(5s);
  const double checkpoint_p99 = cluster.save_checkpoint();
  const double rebuild_p99 = cluster.rebuild_server();
  fmt::print("limit ratio {:.3f}; p99 {:.1f} ms healthy, {:.1f} ms in the checkpoint, {:.1f} ms in the rebuild\n",
             cluster.get_limit_ratio(), healthy_p99, checkpoint_p99, rebuild_p99);
  return {cluster.get_limit_ratio(), rebuild_p99 / healthy_p99, checkpoint_p99 / healthy_p99};
}

void expect_goals(const Scenario& scenario) {
  const Figures figures = measure_scenario(scenario);
  EXPECT_LE(figures.limit_ratio, scenario.is_network_the_limit ? 1.25 : 1.2);
  EXPECT_LE(figures.rebuild_p99_ratio, 1.5);
  EXPECT_LE(figures.checkpoint_p99_ratio, 2);
}

TEST(RebuildUnderLoadTest, MeetsItsGoalsWithLightReaders) { expect_goals({}); }
TEST(RebuildUnderLoadTest, MeetsItsGoalsWithReadersAtHalfTheBandwidth) { expect_goals({.read_load = 0.5}); }
TEST(RebuildUnderLoadTest, MeetsItsGoalsOnAHalfLoadedNetwork) {
  expect_goals({.read_load = 0.5, .is_network_the_limit = true});
}
TEST(RebuildUnderLoadTest, IsNearTheLimitWithASlowSurvivor) {
  EXPECT_LE(measure_scenario({.survivor_slowdown = 10}).limit_ratio, 1.2);
}

}  // namespace
}  // namespace dcfs
