#include <gtest/gtest.h>

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs {
namespace {

using StatusMethod = proto::GetClusterStatus;

constexpr Duration kGracePeriod = 10s;

class ManagerTest : public testing::Test {
 protected:
  explicit ManagerTest(SimulatedClusterOptions options = {.server_count = 14})
      : cluster(add_grace_period(std::move(options))) {}

  static SimulatedClusterOptions add_grace_period(SimulatedClusterOptions options) {
    options.settings["rebuild.grace_period"] = "10s";
    return options;
  }

  // Writes files of short and of full stripes, and waits until heartbeats have reported them.
  void write_files(size_t large_file_size = 24 * kMiB) {
    SimulatedClient& client = cluster.add_client();
    for (const size_t size : {size_t{100}, 300 * kKiB, large_file_size, large_file_size}) {
      const size_t index = file_sizes_.size();
      file_sizes_.push_back(size);
      const auto inode = cluster.run(client, [&] {
        return write_file(*client.file_system, kRootInode, std::to_string(index), make_test_data(size, index));
      });
      ASSERT_TRUE(inode.is_ok()) << inode.get_status().to_string();
    }
    cluster.get_simulator().run_for(1s);
    ASSERT_TRUE(cluster.wait_until_healthy());
  }

  void expect_readable_files() {
    SimulatedClient& client = cluster.add_client();
    for (size_t index = 0; index < file_sizes_.size(); ++index) {
      const auto data =
          cluster.run(client, [&] { return read_file(*client.file_system, kRootInode, std::to_string(index)); });
      ASSERT_TRUE(data.is_ok()) << data.get_status().to_string();
      const Buffer expected = make_test_data(file_sizes_[index], index);
      EXPECT_TRUE(std::ranges::equal(data->get_span(), expected.get_span())) << "file " << index;
    }
  }

  StatusMethod::Response get_status() { return *cluster.get_status(); }
  TimePoint get_now() { return cluster.get_simulator().get_time(); }

  SimulatedCluster cluster;

 private:
  std::vector<size_t> file_sizes_;
};

TEST_F(ManagerTest, RebuildsAfterTheLeadersServerIsLost) {
  write_files();
  const StatusMethod::Response before = get_status();
  EXPECT_EQ(before.file_bytes(), 100 + 300 * kKiB + 48 * kMiB);
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  const TimePoint loss_time = get_now();
  cluster.get_simulator().set_host_isolated(cluster.get_server(leader).host, true);

  const StatusMethod::Response during = get_status();
  EXPECT_LT(get_now() - loss_time, 5s);
  EXPECT_EQ(during.servers(leader).record().state(), proto::DOWN);
  EXPECT_EQ(during.health(), StatusMethod::DEGRADED);
  EXPECT_EQ(during.stripe_count(), before.stripe_count());

  ASSERT_TRUE(cluster.wait_for_server_state(leader, proto::OUT));
  EXPECT_GE(get_now() - loss_time, kGracePeriod - 500ms);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_LT(get_now() - loss_time, kGracePeriod + 6s);
  EXPECT_EQ(get_status().rebuilt_bytes(), during.rebuild_remaining_bytes());
  cluster.crash_server((leader + 1) % 14);
  cluster.crash_server((leader + 2) % 14);
  expect_readable_files();
}

TEST_F(ManagerTest, PauseWithinTheGracePeriodRebuildsNothing) {
  write_files();
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  cluster.get_server(leader).process->pause();
  cluster.get_simulator().run_for(7s);
  cluster.get_server(leader).process->resume();
  ASSERT_TRUE(cluster.wait_for_server_state(leader, proto::UP, 2s));
  ASSERT_TRUE(cluster.wait_until_healthy(30s));
  EXPECT_EQ(get_status().rebuilt_bytes(), 0);
}

TEST_F(ManagerTest, TwoLossesRegainASpareWithoutAGracePeriod) {
  write_files();
  const TimePoint loss_time = get_now();
  cluster.wipe_server(12);
  cluster.wipe_server(13);
  ASSERT_TRUE(cluster.wait_for_status(
      [](const auto& status) { return status.rebuilt_bytes() > 0 && status.two_pieces_lost_count() == 0; }, 1min));
  EXPECT_LT(get_now() - loss_time, 4s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  expect_readable_files();
}

TEST_F(ManagerTest, ReconcilesAfterAPowerCut) {
  write_files();
  const uint64_t stripe_count = get_status().stripe_count();
  for (ServerId id = 0; id < 14; ++id) cluster.crash_server(id);
  const TimePoint start_time = get_now();
  for (ServerId id = 0; id < 14; ++id) cluster.start_server(id);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_LT(get_now() - start_time, 8s);
  EXPECT_EQ(get_status().stripe_count(), stripe_count);
  EXPECT_EQ(get_status().rebuilt_bytes(), 0);
  expect_readable_files();
}

TEST_F(ManagerTest, EmptyServerIsRebuiltAtOnceAndRefilled) {
  write_files();
  cluster.wipe_server(13);
  cluster.start_server(13);
  ASSERT_TRUE(cluster.wait_for_status([](const auto& status) { return status.rebuilt_bytes() > 0; }, 2s));
  ASSERT_TRUE(cluster.wait_until_healthy(5s));
  EXPECT_TRUE(cluster.wait_for_status(
      [](const auto& status) { return status.servers(13).drives(0).used_bytes() > 2 * kMiB; }, 30s));
  cluster.get_simulator().run_for(15s);
  cluster.crash_server(0);
  cluster.crash_server(1);
  expect_readable_files();
}

TEST_F(ManagerTest, ServerThatCannotHearTheOthersIsDown) {
  for (ServerId id = 0; id < 13; ++id) {
    cluster.get_simulator().set_link_blocked(cluster.get_server(id).host, cluster.get_server(13).host, true);
  }
  EXPECT_TRUE(cluster.wait_for_server_state(13, proto::DOWN, 5s));
  cluster.get_simulator().unblock_all_links();
  EXPECT_TRUE(cluster.wait_for_server_state(13, proto::UP, 5s));
}

TEST_F(ManagerTest, StoresSettingsAndEventsAcrossAFailover) {
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  const auto set_grace_period = [&](const std::string& value) {
    proto::SetSetting::Request request;
    request.set_key(" Rebuild.Grace_Period");
    request.set_value(value);
    return cluster.run(client,
                       [&] { return client.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 10s); });
  };
  EXPECT_EQ(set_grace_period("soon").get_code(), ErrorCode::kInvalidArgument);
  ASSERT_TRUE(set_grace_period("1h").is_ok());
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  cluster.crash_server(leader);
  cluster.get_simulator().run_for(30s);
  EXPECT_EQ(get_status().servers(leader).record().state(), proto::DOWN);
  const auto events =
      cluster.run(client, [&] { return client.cluster->call_leader<proto::ListEvents>(kManagerRaftGroup, {}, 10s); });
  EXPECT_EQ(std::ranges::count(events->events(), "rebuild.grace_period was set to 1h",
                               &proto::ListEvents::Event::description),
            1);
}

class TinyDriveManagerTest : public ManagerTest {
 protected:
  TinyDriveManagerTest() : ManagerTest({.server_count = 12, .drive_size = 64 * kMiB}) {}
};

TEST_F(TinyDriveManagerTest, FullClusterHoldsHalfItsRawCapacityAndStillRebuildsAndDeletes) {
  constexpr size_t kFileSize = 16 * kMiB;
  SimulatedClient& client = cluster.add_client();
  const auto write_numbered_file = [&](size_t index) {
    return cluster
        .run(client,
             [&] {
               return write_file(*client.file_system, kRootInode, std::to_string(index),
                                 make_test_data(kFileSize, index));
             })
        .get_code();
  };
  size_t file_count = 0;
  ErrorCode code = ErrorCode::kOk;
  while ((code = write_numbered_file(file_count)) == ErrorCode::kOk) ++file_count;
  EXPECT_EQ(code, ErrorCode::kNoSpace);
  EXPECT_GE(file_count * kFileSize, 12 * 64 * kMiB / 2);

  cluster.wipe_server(10);
  cluster.wipe_server(11);
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (size_t index = 0; index < file_count / 2; ++index) {
    ASSERT_TRUE(
        cluster.run(client, [&] { return client.file_system->remove(kRootInode, std::to_string(index), false); })
            .is_ok());
  }
  EXPECT_EQ(write_numbered_file(file_count + 1), ErrorCode::kOk);
}

class ThrottledManagerTest : public ManagerTest {
 protected:
  static constexpr uint64_t kDriveBandwidth = 4 * kMiB;

  ThrottledManagerTest()
      : ManagerTest({.server_count = 24,
                     .drive_size = kGiB,
                     .drive_bandwidth = kDriveBandwidth,
                     .settings = {{"layout.piece_size", "64KiB"}, {"layout.cell_size", "64KiB"}}}) {}

  struct RebuildFigures {
    double limit_ratio = 0;
    double imbalance = 0;  // The busiest survivor's device traffic over the mean.
  };

  // Crashes the last server.
  RebuildFigures measure_rebuild() {
    constexpr ServerId kSurvivorCount = 23;
    constexpr int kGentle = static_cast<int>(TrafficClass::kGentleRebuild);
    cluster.crash_server(kSurvivorCount);
    EXPECT_TRUE(cluster.wait_for_server_state(kSurvivorCount, proto::OUT));
    const TimePoint start_time = get_now();
    EXPECT_TRUE(cluster.wait_for_status([](const auto& status) { return status.one_piece_lost_count() == 0; }, 5min));
    const double seconds = to_seconds(get_now() - start_time);
    cluster.get_simulator().run_for(1s);

    const StatusMethod::Response status = get_status();
    double total_bytes = 0;
    double peak_bytes = 0;
    for (ServerId id = 0; id < kSurvivorCount; ++id) {
      const StatusMethod::Drive& drive = status.servers(id).drives(0);
      const double bytes = drive.read_bytes(kGentle) + drive.written_bytes(kGentle);
      total_bytes += bytes;
      peak_bytes = std::max(peak_bytes, bytes);
    }
    const double limit_seconds = 9.0 * status.rebuilt_bytes() / (kSurvivorCount * kDriveBandwidth);
    const RebuildFigures figures{seconds / limit_seconds, peak_bytes * kSurvivorCount / total_bytes};
    fmt::print("limit {:.2f} s, limit ratio {:.3f}, imbalance {:.3f}\n", limit_seconds, figures.limit_ratio,
               figures.imbalance);
    return figures;
  }
};

TEST_F(ThrottledManagerTest, EverySurvivorRebuildsItsShareNearTheBandwidthLimit) {
  write_files(300 * kMiB);
  const RebuildFigures figures = measure_rebuild();
  EXPECT_LE(figures.imbalance, 1.2);
  EXPECT_LE(figures.limit_ratio, 1.3);
}

TEST_F(ThrottledManagerTest, SlowSurvivorDoesNotHoldUpTheRebuild) {
  write_files(300 * kMiB);
  cluster.get_server(7).drives[0]->set_extra_delay(300ms);
  EXPECT_LE(measure_rebuild().limit_ratio, 2.5);
}

}  // namespace
}  // namespace dcfs
