// The space on the drives follows what the storage below them has, and what is deleted.
#include <gtest/gtest-spi.h>

#include "simulation/system/support/operations_fixture.h"
#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

class DriveSpaceTest : public testing::Test, public OperationsFixture {
 protected:
  DriveSpaceTest() : OperationsFixture({.server_count = 7, .settings = {{"metadata.shards", "1"}}}) {}

  void set_out_of_space(bool is_out_of_space) {
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      cluster.get_server(id).drives[0]->set_out_of_space(is_out_of_space);
    }
  }
};

TEST_F(DriveSpaceTest, AFullFileSystemBelowTheDrivesGivesNoSpaceAndFailsNone) {
  write_files(2, 8 * kMiB);
  run_for(1min);
  set_out_of_space(true);
  remove_files({0});  // Needs new journal blocks.
  SimulatedClient& client = cluster.add_client();
  const auto write = [&] { return write_file(*client.file_system, kRootInode, "new", make_test_data(8 * kMiB, 1)); };
  EXPECT_EQ(cluster.run(client, write).get_status().to_errno(), ENOSPC);
  EXPECT_EQ(get_status().health(), ClusterStatus::HEALTHY);
  EXPECT_TRUE(get_status().is_full());

  set_out_of_space(false);
  run_for(5s);
  write_files(1, 8 * kMiB);
  EXPECT_TRUE(list_unreadable_files().empty());
}

// Writes until the status shows that the first drive of each server lacks space.
void exhaust_drives(SpaceBudgetFixture& fixture, const std::vector<ServerId>& ids) {
  for (const ServerId id : ids) fixture.cluster.get_server(id).drives[0]->set_out_of_space(true);
  for (const ServerId id : ids) {
    while (!fixture.cluster.get_status()->servers(id).drives(0).lacks_underlying_space()) {
      ASSERT_EQ(fixture.add_file().get_message(), "");
      fixture.run_for(5s);
    }
  }
}

TEST(ExhaustedDriveTest, TwoOfFiveLeaveAsMuchSpaceAsTheirLoss) {
  SpaceBudgetFixture fixture({.server_count = 5, .drive_size = 64 * kMiB});
  fixture.fill_to_fraction(0.5);
  exhaust_drives(fixture, {3, 4});
  fixture.fill_to_fraction(0.85);
  fixture.expect_contents();
}

TEST(ExhaustedDriveTest, TheirFreeBytesAreNoRebuildReserve) {
  SpaceBudgetFixture fixture({.drive_size = 64 * kMiB});
  exhaust_drives(fixture, {10, 11});
  fixture.fill_until_refused();
  EXPECT_TRUE(fixture.lose_server_and_wait_for_stripes(0, 5min)) << fixture.cluster.get_status()->DebugString();
  fixture.expect_contents();
}

// The files stay with the root directory. An eighth of the cluster's rate would take over 4 minutes.
TEST(ExhaustedDriveTest, OneShardThatHasAllFilesRestripesAtTheRateOfTheCluster) {
  SpaceBudgetFixture fixture({.drive_size = 64 * kMiB, .settings = {{"metadata.shards", "8"}}});
  exhaust_drives(fixture, {10, 11});
  while (fixture.get_capacity().available_bytes() > 16 * kMiB) {
    for (int count = 0; count < 8; ++count) {
      const std::string name = std::to_string(fixture.contents.size());
      fixture.create_file(name, kMiB);
      ASSERT_TRUE(fixture.client.close(fixture.handles.extract(name).mapped()).is_ok());
    }
  }
  EXPECT_TRUE(fixture.lose_server_and_wait_for_stripes(0, 2min));
  fixture.expect_contents();
}

TEST(ExhaustedDriveTest, DrainingOneChargesNoneOfItsFreeBytes) {
  SpaceBudgetFixture fixture({.server_count = 7, .drive_size = 64 * kMiB});
  exhaust_drives(fixture, {6});
  while (fixture.get_live_bytes() < 120 * kMiB) ASSERT_EQ(fixture.add_file().get_message(), "");
  fixture.run_for(30s);
  ASSERT_EQ(fixture.start_drain(6).get_message(), "");
  const auto is_drained = [](const auto& status) { return status.servers(6).drives(0).used_bytes() == 0; };
  EXPECT_TRUE(fixture.cluster.wait_for_status(is_drained, 5min));
  fixture.expect_contents();
}

// Another program can take the space of granted credit, but only below a sparse file or a thin device.
TEST_F(DriveSpaceTest, AWriteThatSparseDrivesCannotStoreFailsItsSync) {
  TestClient client(cluster);
  const FileHandle handle = client.create("file").handle;
  set_out_of_space(true);
  ASSERT_TRUE(client.write(handle, 0, make_test_string(kMiB, 1)).is_ok());
  EXPECT_EQ(client.sync(handle).to_errno(), ENOSPC);
}

TEST_F(DriveSpaceTest, AWriteThatSparseDrivesCannotStoreIsKeptUntilTheyHaveSpace) {
  TestClient client(cluster);
  const FileHandle handle = client.create("file").handle;
  set_out_of_space(true);
  const std::string data = make_test_string(kMiB, 1);
  ASSERT_TRUE(client.write(handle, 0, data).is_ok());
  ASSERT_EQ(client.sync(handle).to_errno(), ENOSPC);
  ASSERT_EQ(client.close(handle).to_errno(), ENOSPC);
  run_for(10min);
  set_out_of_space(false);
  run_for(30s);
  const auto contents = TestClient(cluster).run([](FileSystem& files) { return read_file(files, kRootInode, "file"); });
  ASSERT_EQ(contents.get_status().get_message(), "");
  EXPECT_TRUE(contents->get_string_view() == data);
}

// Expected to fail: the simulated drives are sparse, as with `sparse_drive_files`. test_drive_files.py has the default.
TEST_F(DriveSpaceTest, AWriteThatAFullFileSystemCannotStoreIsRefusedBeforeItsSync) {
  TestClient client(cluster);
  const FileHandle handle = client.create("file").handle;
  set_out_of_space(true);
  const bool is_accepted = client.write(handle, 0, make_test_string(kMiB, 1)).is_ok();
  const bool has_sync_failed = is_accepted && client.sync(handle).to_errno() == ENOSPC;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_sync_failed), "has_sync_failed");
}

TEST_F(DriveSpaceTest, AServerThatWasCutOffAcrossAShardFailoverDropsItsGarbage) {
  proto::SetSetting::Request request;
  request.set_key("rebuild.grace_period");
  request.set_value("1h");
  ASSERT_TRUE(call_manager<proto::SetSetting>(request).is_ok());
  write_files(4, 8 * kMiB);
  run_for(1min);
  const ServerId leader = cluster.find_leader(get_raft_group_of_shard(0));
  ServerId absent_server = 0;
  while (absent_server == leader || absent_server == cluster.find_leader(kManagerRaftGroup)) ++absent_server;
  const auto set_blocked = [&](bool is_blocked) {
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      if (id == absent_server) continue;
      const std::string& host = cluster.get_server(id).host;
      cluster.get_simulator().set_link_blocked(host, cluster.get_server(absent_server).host, is_blocked);
      cluster.get_simulator().set_link_blocked(cluster.get_server(absent_server).host, host, is_blocked);
    }
  };
  set_blocked(true);
  ASSERT_TRUE(cluster.wait_for_server_state(absent_server, proto::DOWN));
  remove_files({0, 1, 2, 3});
  run_for(10s);
  cluster.crash_server(leader);
  cluster.start_server(leader);
  run_for(2min);
  set_blocked(false);
  ASSERT_TRUE(cluster.wait_for_server_state(absent_server, proto::UP));
  run_for(5s);
  EXPECT_TRUE(cluster.wait_for_status([](const auto& status) { return status.used_raw_bytes() == 0; }, 1min));
}

}  // namespace
}  // namespace dcfs
