#include "simulation/storage/storage_test.h"

namespace dcfs::storage {
namespace {

// Server 10 rebuilds the Clay pieces of server 0. The tests count what it receives.
class StripeFetchTest : public StorageTest {
 protected:
  static constexpr uint64_t kPieceSize = 256 * kKiB;
  static constexpr uint64_t kStripeCount = 30;
  static constexpr uint64_t kLostBytes = kStripeCount * kPieceSize;
  static constexpr uint64_t kBandwidth = 4 * kMiB;
  static constexpr ServerId kWorker = 10;

  StripeFetchTest() {
    cluster.codec = CodecId::kClay;
    stripes = commit_stripes(kStripeCount, kPieceSize);
    lose_server(0);
  }

  const std::string& get_host(ServerId id) { return cluster.get_server(id).process->get_host(); }
  void limit_link(ServerId id, uint64_t bandwidth) {
    cluster.get_simulator().set_link_capacity(get_host(id), {bandwidth, 128 * kKiB});
  }
  void start_task() { cluster.start_tasks({cluster.announce_task(group, {{0, kWorker}})}); }

  proto::RebuildTraffic finish_task() {
    EXPECT_EQ(cluster.wait_for_result(group).failure(), "");
    cluster.run_for(3s);
    const proto::RebuildTraffic traffic = control.last_heartbeats.at(kWorker).rebuild_traffic();
    EXPECT_EQ(traffic.produced_bytes(), kLostBytes);
    EXPECT_EQ(traffic.minimum_bytes(), kLostBytes * 9 / 2);
    EXPECT_EQ(traffic.abandoned_bytes(), 0);
    EXPECT_EQ(traffic.received_bytes(),
              traffic.minimum_bytes() + traffic.omission_bytes() + traffic.failure_bytes() + traffic.late_bytes());
    expect_pieces(stripes, {0, kWorker});
    return traffic;
  }

  proto::RebuildTraffic run_task() {
    start_task();
    return finish_task();
  }

  // Another worker runs the task first, so that the sources have measured their new limits.
  proto::RebuildTraffic run_task_on_measured_sources() {
    EXPECT_EQ(cluster.run_task(cluster.announce_task(group, {{0, kWorker + 1}})).failure(), "");
    cluster.end_task(group, /*should_swap=*/false);
    control.results.clear();
    cluster.run_for(3s);
    return run_task();
  }

  // Each stripe has cost 4.5 or 8 pieces, and the slow source has taken part in some. It accepts the reads of the first
  // window, which arrive together, and those halves may come too late.
  static void expect_partial_omission(const proto::RebuildTraffic& traffic) {
    constexpr uint64_t kOmissionCost = kPieceSize * 7 / 2;
    EXPECT_GT(traffic.declined_read_count(), 0);
    EXPECT_GT(traffic.omission_bytes(), kOmissionCost * kStripeCount / 3);
    EXPECT_LT(traffic.omission_bytes(), kOmissionCost * kStripeCount);
    EXPECT_EQ(traffic.failure_bytes(), 0);
    EXPECT_LE(traffic.omission_bytes() % kOmissionCost + traffic.late_bytes(), kLostBytes / 10);
  }

  std::vector<TestStripe> stripes;
};

TEST_F(StripeFetchTest, EqualLinksCarryLittleMoreThanTheHalves) {
  for (ServerId id = 1; id <= kWorker; ++id) limit_link(id, kBandwidth);
  const uint64_t start_bytes = cluster.get_simulator().get_received_bytes(get_host(kWorker));
  const proto::RebuildTraffic traffic = run_task();
  EXPECT_EQ(traffic.received_bytes(), kLostBytes * 9 / 2);
  const uint64_t link_bytes = cluster.get_simulator().get_received_bytes(get_host(kWorker)) - start_bytes;
  EXPECT_GT(link_bytes, traffic.received_bytes() + traffic.checksum_bytes());
  EXPECT_LT(link_bytes, 4.8 * kLostBytes);
}

TEST_F(StripeFetchTest, OmitsASourceWithASlowLink) {
  for (ServerId id = 1; id < kWorker; ++id) limit_link(id, id == 4 ? kBandwidth / 10 : kBandwidth);
  expect_partial_omission(run_task_on_measured_sources());
  const proto::ResourceLoad& load = control.last_heartbeats.at(4).link().outbound();
  EXPECT_LT(load.bandwidth(), kBandwidth / 4);
}

TEST_F(StripeFetchTest, OmitsASourceWithASlowDrive) {
  for (ServerId id = 1; id < kWorker; ++id) get_drive(id).set_speed({id == 4 ? kBandwidth / 10 : kBandwidth});
  expect_partial_omission(run_task_on_measured_sources());
}

// To omit one would double the load of the other.
TEST_F(StripeFetchTest, OmitsNeitherOfTwoSlowSources) {
  for (ServerId id = 1; id < kWorker; ++id) get_drive(id).set_speed({id <= 2 ? kBandwidth / 4 : kBandwidth});
  EXPECT_LT(run_task().received_bytes(), 4.8 * kLostBytes);
}

TEST_F(StripeFetchTest, KeepsASlowSourceIfTheWorkersLinkIsTheBottleneck) {
  for (ServerId id = 1; id <= kWorker; ++id) limit_link(id, id == 4 ? kBandwidth / 4 : kBandwidth);
  EXPECT_EQ(run_task().received_bytes(), kLostBytes * 9 / 2);
}

TEST_F(StripeFetchTest, KeepsItsHalvesWhenASourceStalls) {
  limit_link(kWorker, 4 * kBandwidth);
  start_task();
  cluster.run_for(300ms);
  get_drive(4).set_extra_delay(10min);
  const proto::RebuildTraffic traffic = finish_task();
  EXPECT_GT(traffic.received_bytes(), 7 * kLostBytes);
  EXPECT_LE(traffic.received_bytes(), 8 * kLostBytes);
}

TEST_F(StripeFetchTest, KeepsItsHalvesWhenASourceDies) {
  limit_link(kWorker, 4 * kBandwidth);
  start_task();
  cluster.run_for(300ms);
  cluster.crash_server(4);
  const proto::RebuildTraffic traffic = finish_task();
  EXPECT_GT(traffic.failure_bytes(), 2 * kLostBytes);
  EXPECT_LE(traffic.received_bytes(), 8 * kLostBytes);
}

}  // namespace
}  // namespace dcfs::storage
