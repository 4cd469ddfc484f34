#include <gtest/gtest.h>

#include "proto/recovery.pb.h"
#include "simulation/system/support/simulated_cluster.h"

namespace dcfs {
namespace {

using ClusterStatus = proto::GetClusterStatus::Response;

// The storage service under the real manager, shards and client.
class StorageSystemTest : public testing::Test {
 protected:
  static constexpr uint64_t kFileSize = 3 * kMiB + 100;

  static SimulatedClusterOptions make_options() {
    return {.server_count = 14,
            .drive_bandwidth = 8 * kMiB,
            .settings = {{"rebuild.grace_period", "5s"}, {"scrub.interval", "60s"}}};
  }

  void write_files(int count) {
    for (const int end = file_count + count; file_count < end; ++file_count) {
      const auto inode = cluster.run(client, [&] {
        return write_file(*client.file_system, kRootInode, std::to_string(file_count),
                          make_test_data(kFileSize, file_count));
      });
      ASSERT_EQ(inode.get_status().get_message(), "");
    }
  }

  // Only a cluster with full redundancy survives this, whichever two servers it loses.
  void expect_files_after_losing(ServerId first, ServerId second) {
    cluster.crash_server(first);
    cluster.crash_server(second);
    SimulatedClient& reader = cluster.add_client();
    for (int index = 0; index < file_count; ++index) {
      const auto data =
          cluster.run(reader, [&] { return read_file(*reader.file_system, kRootInode, std::to_string(index)); });
      ASSERT_EQ(data.get_status().get_message(), "");
      EXPECT_TRUE(data->get_string_view() == make_test_data(kFileSize, index).get_string_view()) << index;
    }
  }

  uint64_t get_used_bytes() {
    cluster.get_simulator().run_for(1s);
    return cluster.get_status()->used_raw_bytes();
  }

  void wait_until_recovered() {
    cluster.get_simulator().run_for(10s);
    ASSERT_TRUE(cluster.wait_until_healthy());
  }

  SimulatedCluster cluster{make_options()};
  SimulatedClient& client = cluster.add_client();
  int file_count = 0;
};

TEST_F(StorageSystemTest, WritesThatRaceWithARebuildKeepFullRedundancy) {
  write_files(8);
  cluster.crash_server(7);
  for (const TimePoint end = cluster.get_simulator().get_time() + 10s; cluster.get_simulator().get_time() < end;) {
    write_files(1);
    cluster.get_simulator().run_for(300ms);
  }
  wait_until_recovered();
  expect_files_after_losing(8, 9);
}

TEST_F(StorageSystemTest, AnEmptiedDriveIsRebuiltAndReturns) {
  write_files(8);
  cluster.get_server(7).drives[0]->restore(SimulatedDrive(make_options().drive_size));
  wait_until_recovered();
  EXPECT_TRUE(cluster.wait_for_status(
      [](const ClusterStatus& status) { return status.servers(7).drives(0).state() == proto::UP; }, 1min));
  expect_files_after_losing(8, 9);
}

TEST_F(StorageSystemTest, ADriveThatHangsIsRebuilt) {
  write_files(8);
  cluster.get_server(7).drives[0]->set_extra_delay(24h);
  write_files(4);
  ASSERT_TRUE(cluster.wait_for_status(
      [](const ClusterStatus& status) { return status.servers(7).drives(0).state() == proto::OUT; }, 35s));
  wait_until_recovered();
  expect_files_after_losing(8, 9);
}

TEST_F(StorageSystemTest, DrivesThatHangTogetherReturnWithTheirPieces) {
  write_files(8);
  for (const Duration delay : {Duration(45s), Duration(0s)}) {
    for (ServerId id = 0; id < cluster.get_server_count(); ++id)
      cluster.get_server(id).drives[0]->set_extra_delay(delay);
    cluster.get_simulator().run_for(40s);
  }
  wait_until_recovered();
  write_files(4);
  expect_files_after_losing(8, 9);
}

TEST_F(StorageSystemTest, AnOldDiskRegainsItsPiecesAndLosesItsGarbage) {
  write_files(4);
  const uint64_t four_file_bytes = get_used_bytes();
  const auto inode = cluster.run(
      client, [&] { return write_file(*client.file_system, kRootInode, "deleted", make_test_data(24 * kMiB, 99)); });
  ASSERT_TRUE(inode.is_ok());
  const SimulatedDrive snapshot = *cluster.get_server(7).drives[0];
  ASSERT_TRUE(cluster.run(client, [&] { return client.file_system->remove(kRootInode, "deleted", false); }).is_ok());
  write_files(4);
  cluster.get_simulator().run_for(10s);
  cluster.crash_server(7);
  cluster.get_server(7).drives[0]->restore(snapshot);
  cluster.start_server(7);
  wait_until_recovered();
  // The deleted stripes are undecided until their id range is closed, and are checked again after that.
  EXPECT_TRUE(cluster.wait_for_status(
      [&](const ClusterStatus& status) { return status.used_raw_bytes() == 2 * four_file_bytes; }, 1min));
  expect_files_after_losing(8, 9);
}

TEST_F(StorageSystemTest, TheScrubRepairsCorruptionBeforeItMatters) {
  write_files(8);
  for (uint64_t seed = 0; seed < 10; ++seed) cluster.get_server(7).drives[0]->corrupt_random_block(seed);
  cluster.get_simulator().run_for(90s);
  wait_until_recovered();
  expect_files_after_losing(8, 9);
}

TEST_F(StorageSystemTest, ThePiecesOfACrashedWriterAreCollected) {
  client.process->run_function([&] {
    client.scope->spawn([&]() -> Task<> {
      std::ignore = co_await write_file(*client.file_system, kRootInode, "aborted", make_test_data(32 * kMiB, 1));
    });
  });
  // The first pieces are stored and the others are still queued.
  SimulatedClient& administrator = cluster.get_administrator();
  const auto has_piece = [&](ServerId id) {
    const Address& address = cluster.get_server(id).record.data_address();
    const auto survey = [&] {
      return administrator.endpoint->call<proto::SurveyDrives>(address, make_request_with_level<proto::SurveyDrives>());
    };
    return !cluster.run(administrator, survey)->last_stripe_ids().empty();
  };
  for (ServerId id = 0; !has_piece(id);) id = (id + 1) % cluster.get_server_count();
  ASSERT_EQ(client.scope->get_task_count(), 1);
  cluster.crash_client(client);
  // Committed stripes take 1.25 times their bytes, and a little for checksums.
  const uint64_t used_bytes = get_used_bytes();
  ASSERT_GT(used_bytes, cluster.get_status()->file_bytes() * 13 / 10) << "no piece is uncommitted";
  SimulatedClient& other = cluster.add_client();
  // An unlinked file would be kept for 5 minutes, in case its writer is only paused.
  const auto file = cluster.run(other, [&] { return other.file_system->lookup(kRootInode, "aborted"); });
  ASSERT_TRUE(
      cluster.run(other, [&] { return other.file_system->open(file->inode_id(), {.truncate = true}); }).is_ok());
  EXPECT_TRUE(cluster.wait_for_status([](const ClusterStatus& status) { return status.used_raw_bytes() == 0; }, 2min));
}

// Loses one of 24 servers, and returns the time from its OUT state to full redundancy over the limit, for which each
// lost byte costs `traffic_factor` bytes of `server_bandwidth`. That includes the manager's planning and its swaps.
double measure_limit_ratio(SimulatedClusterOptions options, double traffic_factor, double server_bandwidth,
                           uint32_t file_count = 16, uint32_t survivor_slowdown = 1) {
  constexpr ServerId kLostServer = 17;
  options.server_count = 24;
  options.drive_size = kGiB;
  options.settings.insert(
      {{"rebuild.grace_period", "5s"}, {"layout.piece_size", "128KiB"}, {"layout.codec", "reed-solomon"}});
  SimulatedCluster cluster(options);
  SimulatedClient& client = cluster.add_client();
  const Buffer data = make_test_data(64 * kMiB, 1);
  for (uint32_t index = 0; index < file_count; ++index) {
    const auto inode =
        cluster.run(client, [&] { return write_file(*client.file_system, kRootInode, std::to_string(index), data); });
    EXPECT_EQ(inode.get_status().get_message(), "");
  }
  if (survivor_slowdown > 1) {
    cluster.crash_server(kLostServer - 1);
    cluster.get_server(kLostServer - 1).drive_bandwidth /= survivor_slowdown;
    cluster.start_server(kLostServer - 1);
  }
  cluster.get_simulator().run_for(5s);
  cluster.crash_server(kLostServer);
  EXPECT_TRUE(cluster.wait_for_server_state(kLostServer, proto::OUT));
  const TimePoint start_time = cluster.get_simulator().get_time();
  EXPECT_TRUE(cluster.wait_until_healthy());
  const double seconds = to_seconds(cluster.get_simulator().get_time() - start_time);
  const auto lost_bytes = static_cast<double>(cluster.get_status()->rebuilt_bytes());
  const double ratio = seconds / (traffic_factor * lost_bytes / ((options.server_count - 1) * server_bandwidth));
  fmt::print("{:.0f} bytes in {:.2f} s, limit ratio: {:.3f}\n", lost_bytes, seconds, ratio);
  return ratio;
}

TEST(RebuildLimitTest, IsNearTheLimitOfOneDrivePerServer) {
  EXPECT_LE(measure_limit_ratio({.drive_bandwidth = 4 * kMiB}, 9, 4 * kMiB), 1.2);
}

TEST(RebuildLimitTest, IsNearTheLimitOfThreeDrivesPerServer) {
  EXPECT_LE(measure_limit_ratio({.drives_per_server = 3, .drive_bandwidth = 4 * kMiB}, 9, 12 * kMiB, 48), 1.2);
}

TEST(RebuildLimitTest, IsNearTheLimitWithFewPiecesPerDrive) {
  EXPECT_LE(measure_limit_ratio({.drives_per_server = 3, .drive_bandwidth = kMiB}, 9, 3 * kMiB), 1.2);
}

// The whole rebuild is shorter than the delays after which a fetch is hedged or a task is moved.
TEST(RebuildLimitTest, IsNearTheLimitWithASurvivorThatWasSlowBeforeTheLoss) {
  constexpr uint64_t kBandwidth = 8 * kMiB;
  EXPECT_LE(measure_limit_ratio({.drive_bandwidth = kBandwidth, .settings = {{"layout.codec", "clay"}}}, 9, kBandwidth,
                                10, /*survivor_slowdown=*/10),
            1.2);
}

TEST(RebuildLimitTest, ClayBeatsTheDriveLimitOfReedSolomon) {
  EXPECT_LE(measure_limit_ratio({.drive_bandwidth = 2 * kMiB, .settings = {{"layout.codec", "clay"}}}, 9, 2 * kMiB),
            0.75);
}

TEST(RebuildLimitTest, ClayBeatsTheNetworkLimitOfReedSolomon) {
  EXPECT_LE(measure_limit_ratio({.network_bandwidth = 2 * kMiB, .settings = {{"layout.codec", "clay"}}}, 8, 2 * kMiB),
            0.75);
}

TEST(RebuildLimitTest, IsNearTheLimitOfTheNetwork) {
  EXPECT_LE(measure_limit_ratio({.network_bandwidth = 4 * kMiB}, 8, 4 * kMiB), 1.25);
}

}  // namespace
}  // namespace dcfs
