#include <numeric>
#include <random>

#include "admin/recovery/backup/backup.h"
#include "simulation/system/support/space_budget_fixture.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs {
namespace {

constexpr uint64_t kRestripingDriveSize = 64 * kMiB;

void back_up_metadata(SimulatedCluster& cluster) {
  const raft::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "backup";
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  ASSERT_TRUE(cluster.run(client, [&] { return recovery::back_up_metadata(*client.cluster, "", path); }).is_ok());
}

TEST(RestripingTest, StripesWithoutASpareOrADestinationGetNoGracePeriod) {
  SpaceBudgetFixture fixture({.drive_size = kRestripingDriveSize});
  fixture.fill_to_fraction(0.2);
  ASSERT_TRUE(fixture.lose_servers({10, 11}));
  ASSERT_TRUE(fixture.set_setting("rebuild.grace_period", "10m").is_ok());
  for (const ServerId id : {8, 9}) fixture.cluster.wipe_server(id);
  fixture.run_for(15s);
  const auto status = fixture.cluster.get_status();
  EXPECT_EQ(status->two_pieces_lost_count(), 0);
  EXPECT_EQ(status->unavailable_count(), 0);
  fixture.expect_contents();
}

TEST(RestripingTest, StripesWithASpareWaitForADestinationThatIsOnlyDown) {
  SpaceBudgetFixture fixture({.drive_size = kRestripingDriveSize});
  fixture.fill_to_fraction(0.4);
  ASSERT_TRUE(fixture.lose_servers({11}));
  ASSERT_TRUE(fixture.set_setting("rebuild.grace_period", "10m").is_ok());
  fixture.cluster.crash_server(10);
  fixture.cluster.get_server(9).drives[0]->set_failing(true);
  fixture.run_for(4s);
  const uint64_t waiting_count = fixture.cluster.get_status()->one_piece_lost_count();
  ASSERT_GT(waiting_count, 0);
  fixture.run_for(1min);
  EXPECT_EQ(fixture.cluster.get_status()->one_piece_lost_count(), waiting_count);
}

TEST(RestripingTest, RedundancyReturnsWhileReadersKeepSlowDrivesBusy) {
  SpaceBudgetFixture fixture({.drive_size = kRestripingDriveSize, .drive_bandwidth = 2 * kMiB});
  for (int index = 0; index < 6; ++index) fixture.create_file(std::to_string(index), 8 * kMiB);
  ASSERT_TRUE(fixture.lose_servers({10, 11}));
  for (int index = 0; index < 24; ++index) {
    TestClient reader(fixture.cluster);
    const InodeId inode = reader.lookup(std::to_string(index % 6))->inode_id();
    reader.spawn([handle = reader.open(inode, {.is_direct = true})](FileSystem& files) -> Task<> {
      while (true) EXPECT_TRUE((co_await files.read(handle, get_random()() % 16 * 512 * kKiB, 512 * kKiB)).is_ok());
    });
  }
  EXPECT_TRUE(fixture.lose_servers({9}, 4min));
}

TEST(RestripingTest, StripesWithMoreParityAreRewritten) {
  SpaceBudgetFixture fixture(
      {.drive_size = kRestripingDriveSize, .settings = {{"layout.data_pieces", "4"}, {"layout.parity_pieces", "4"}}});
  fixture.fill_to_fraction(0.2);
  ASSERT_TRUE(fixture.set_setting("layout.parity_pieces", "2").is_ok());
  ASSERT_TRUE(fixture.set_setting("layout.data_pieces", "8").is_ok());
  fixture.run_for(1min);
  const auto status = fixture.cluster.get_status();
  ASSERT_EQ(status->stored_codes_size(), 1);
  EXPECT_EQ(status->stored_codes(0).data_count(), 8);
  EXPECT_EQ(status->stored_codes(0).parity_count(), 2);
  fixture.expect_contents();
}

// A client packs the records into shared stripes.
TEST(RestripingTest, WideningDoesNotEnlargeASparseFile) {
  SpaceBudgetFixture fixture({.drive_size = kRestripingDriveSize, .settings = {{"layout.data_pieces", "4"}}});
  const FileHandle handle = fixture.client.create("sparse").handle;
  for (uint64_t index = 0; index < 200; ++index) {
    ASSERT_TRUE(fixture.client.write(handle, index * 8 * kMiB, make_test_string(64, index)).is_ok());
  }
  ASSERT_TRUE(fixture.client.close(handle).is_ok());
  fixture.run_for(30s);
  const uint64_t initial_bytes = fixture.cluster.get_status()->used_raw_bytes();
  ASSERT_GT(initial_bytes, 0);
  ASSERT_TRUE(fixture.set_setting("layout.data_pieces", "8").is_ok());
  fixture.run_for(1min);
  const uint64_t widened_bytes = fixture.cluster.get_status()->used_raw_bytes();
  EXPECT_LE(widened_bytes, initial_bytes);
  EXPECT_EQ(fixture.cluster.get_status()->stored_codes(0).data_count(), 8);
}

// Each stripe spans the whole file, so the rewrites of several stripes compete for the same segments.
TEST(RestripingTest, SparseRecordsInRandomOrderStayPackedAndKeepConcurrentOverwrites) {
  constexpr uint64_t kRecordSize = 64;
  constexpr uint64_t kRecordSpacing = 8 * kMiB;
  SpaceBudgetFixture fixture({.drive_size = kRestripingDriveSize, .settings = {{"layout.data_pieces", "4"}}});
  const FileHandle handle = fixture.client.create("sparse").handle;
  std::vector<uint64_t> indexes(3000);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::mt19937_64 random(1);
  std::map<uint64_t, std::string> records;
  const auto write_records = [&](size_t record_count) {
    std::ranges::shuffle(indexes, random);
    for (const uint64_t index : std::span(indexes).first(record_count)) {
      records[index] = make_test_string(kRecordSize, random());
      ASSERT_TRUE(fixture.client.write(handle, index * kRecordSpacing, records[index]).is_ok());
    }
    ASSERT_TRUE(fixture.client.sync(handle).is_ok());
  };
  write_records(indexes.size());
  const uint64_t initial_bytes = fixture.get_used_bytes();
  ASSERT_TRUE(fixture.set_setting("layout.data_pieces", "6").is_ok());
  fixture.run_for(30s);
  EXPECT_LE(fixture.get_used_bytes(), 1.25 * initial_bytes);

  ASSERT_TRUE(fixture.set_setting("layout.data_pieces", "8").is_ok());
  for (const TimePoint end_time = fixture.get_time() + 12s; fixture.get_time() < end_time; fixture.run_for(20ms))
    write_records(4);
  fixture.run_for(30s);
  const auto status = fixture.cluster.get_status();
  ASSERT_EQ(status->stored_codes_size(), 1);
  EXPECT_EQ(status->stored_codes(0).data_count(), 8);
  TestClient reader(fixture.cluster);
  const FileHandle read_handle = reader.open(reader.lookup("sparse")->inode_id(), {.is_direct = true});
  for (const auto& [index, expected] : records)
    ASSERT_EQ(reader.read(read_handle, index * kRecordSpacing, kRecordSize), expected) << index;
}

TEST(WidestCodeTest, AServerThatReturnsLateFromAPowerCutIsMerged) {
  constexpr ServerId kLateServer = 35;
  SpaceBudgetFixture fixture(
      {.server_count = 36,
       .drive_size = kRestripingDriveSize,
       .settings = {{"layout.data_pieces", "28"}, {"layout.parity_pieces", "4"}, {"metadata.shards", "1"}}});
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(fixture.add_file().is_ok());
  for (ServerId id = 0; id <= kLateServer; ++id) fixture.cluster.crash_server(id);
  for (ServerId id = 0; id < kLateServer; ++id) fixture.cluster.begin_server_start(id);
  ASSERT_TRUE(fixture.cluster.wait_for_server_state(kLateServer, proto::OUT));
  ASSERT_TRUE(fixture.cluster.wait_until_healthy(1min));
  fixture.cluster.start_server(kLateServer);
  fixture.run_for(5s);
  EXPECT_TRUE(fixture.cluster.wait_until_healthy(1min));
  fixture.expect_contents();
}

TEST(BackupSpaceTest, CompactionOfProtectedStripesLeavesSpaceForWritesAndRebuilds) {
  SpaceBudgetFixture fixture({.drive_size = kRestripingDriveSize, .settings = {{"metadata.shards", "1"}}});
  fixture.fill_to_fraction(0.85);
  back_up_metadata(fixture.cluster);
  for (const auto& [name, data] : fixture.contents) fixture.truncate_file(name, data.size() * 2 / 3);
  fixture.run_for(1min);
  EXPECT_GT(fixture.cluster.get_status()->pinned_raw_bytes(), 0);
  EXPECT_EQ(fixture.add_file().get_message(), "");
  EXPECT_TRUE(fixture.lose_servers({10, 11}));
  fixture.expect_contents();
}

TEST(BackupSpaceTest, ACodeChangeLeavesSpaceForWritesAndRebuilds) {
  SpaceBudgetFixture fixture({.drive_size = kRestripingDriveSize});
  fixture.fill_to_fraction(0.5);
  back_up_metadata(fixture.cluster);
  ASSERT_EQ(fixture.set_setting("layout.parity_pieces", "3").get_message(), "");
  fixture.run_for(2min);
  EXPECT_GT(fixture.cluster.get_status()->pinned_raw_bytes(), 0);
  EXPECT_EQ(fixture.add_file().get_message(), "");
  EXPECT_TRUE(fixture.lose_servers({10, 11}));
}

TEST(BackupSpaceTest, PinsGiveWayToTheRedundancyOfLiveFiles) {
  SpaceBudgetFixture fixture({.drive_size = kRestripingDriveSize});
  fixture.fill_to_fraction(0.5);
  back_up_metadata(fixture.cluster);
  for (const ServerId id : {9, 10, 11}) ASSERT_TRUE(fixture.lose_servers({id})) << id;
  EXPECT_EQ(fixture.cluster.get_status()->pinned_raw_bytes(), 0);
  EXPECT_FALSE(fixture.cluster.get_status()->has_backup_age_ms());
  EXPECT_EQ(fixture.add_file().get_message(), "");
  fixture.expect_contents();
}

}  // namespace
}  // namespace dcfs
