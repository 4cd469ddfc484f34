// Damage on a drive is found, reported and repaired while the redundancy to do so exists.
#include <gmock/gmock.h>

#include "admin/check/file_system_check.h"
#include "drive/superblock.h"
#include "simulation/system/support/operations_fixture.h"
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

using testing::IsEmpty;

constexpr uint64_t kDriveSize = 64 * kMiB;
constexpr uint64_t kCellSize = 128 * kKiB;

class LatentDamageTest : public testing::Test, public OperationsFixture {
 protected:
  struct BlockLocation {
    ServerId server = 0;
    uint64_t offset = 0;
  };

  LatentDamageTest() : OperationsFixture({.drive_size = kDriveSize}) {}

  SimulatedDrive& get_drive(ServerId server) { return *cluster.get_server(server).drives[0]; }

  Buffer read_drive(ServerId server) {
    SimulatedDrive snapshot = get_drive(server);
    const Buffer contents = Buffer::allocate(kDriveSize);
    cluster.run(cluster.get_administrator(), [&]() -> Task<> {
      const auto device = snapshot.open_device();
      EXPECT_TRUE((co_await device->read(0, contents)).is_ok());
    });
    return contents;
  }

  // Finds the blocks at `offsets` of the file with index 0.
  std::vector<BlockLocation> find_blocks(size_t file_size, const std::vector<uint64_t>& offsets) {
    const Buffer data = make_test_data(file_size, 0);
    std::vector<BlockLocation> locations;
    for (ServerId server = 0; server < cluster.get_server_count(); ++server) {
      const Buffer contents = read_drive(server);
      for (uint64_t position = 0; position < kDriveSize; position += kBlockSize) {
        for (const uint64_t offset : offsets) {
          if (contents.get_string_view().substr(position, 64) == data.get_string_view().substr(offset, 64)) {
            locations.push_back({server, position});
          }
        }
      }
    }
    EXPECT_EQ(locations.size(), offsets.size());
    return locations;
  }

  void damage_oldest_journal_block(ServerId server) {
    SimulatedDrive snapshot = get_drive(server);
    const auto superblock = cluster.run(cluster.get_administrator(), [&]() -> Task<Result<drive::Superblock>> {
      const auto device = snapshot.open_device();
      drive::ScheduledDevice scheduled_device(*device, 0);
      co_return co_await drive::load_superblock(scheduled_device);
    });
    const drive::JournalBounds& bounds = superblock->journal_bounds;
    ASSERT_GT(bounds.head_sequence, bounds.tail.sequence + 1);
    get_drive(server).flip_bit((1 + bounds.tail.sequence % superblock->geometry.journal_block_count) * kBlockSize + 50);
  }

  void make_pieces_unreadable(ServerId server) {
    const drive::Extent area = drive::create_superblock({"", 0, 1}, kDriveSize / kBlockSize)->geometry.get_data_area();
    get_drive(server).set_unreadable_range(area.first_block * kBlockSize, area.get_end_block() * kBlockSize);
  }

  CheckReport run_fsck() {
    SimulatedClient& client = cluster.add_unconnected_client(Role::kAdministrator);
    EXPECT_TRUE(cluster.run(client, [&] { return client.cluster->wait_for_map(1min); }).is_ok());
    return cluster.run(client, [&] { return check_file_system(*client.cluster, *client.file_system); });
  }

  void set_scrub_interval(const std::string& interval) {
    proto::SetSetting::Request request;
    request.set_key("scrub.interval");
    request.set_value(interval);
    ASSERT_TRUE(call_manager<proto::SetSetting>(request).is_ok());
  }

  void restart_cluster() {
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.start_server(id);
  }

  uint64_t get_corrupt_piece_count(ServerId server) {
    return get_status().servers(server).drives(0).corrupt_piece_count();
  }
};

TEST_F(LatentDamageTest, TheScrubAndFsckRepairJournalsWithoutFailingADrive) {
  write_files(12, 8 * kMiB);
  run_for(1min);
  for (const ServerId id : {0, 1, 2}) damage_oldest_journal_block(id);
  EXPECT_THAT(run_fsck().errors, IsEmpty());
  for (const ServerId id : {3, 4, 5}) damage_oldest_journal_block(id);
  run_for(2s);
  for (const ServerId id : {0, 1, 2}) EXPECT_EQ(get_corrupt_piece_count(id), 1);
  set_scrub_interval("10s");
  run_for(15s);
  for (const ServerId id : {3, 4, 5}) EXPECT_EQ(get_corrupt_piece_count(id), 1);
  restart_cluster();
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(get_status().rebuilt_bytes(), 0);
  EXPECT_THAT(list_unreadable_files(), IsEmpty());
}

TEST_F(LatentDamageTest, ADriveThatCannotReadBackItsRepairsIsEmptiedBeforeTheClusterIsHealthy) {
  write_files(12, 8 * kMiB);
  make_pieces_unreadable(11);
  EXPECT_GT(run_fsck().corrupt_piece_count, 0);
  run_for(2s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_TRUE(get_status().servers(11).drives(0).is_on_probation());
  EXPECT_TRUE(run_fsck().is_clean());
  const auto is_degraded = [](const ClusterStatus::Response& status) {
    return status.health() != ClusterStatus::HEALTHY;
  };
  EXPECT_FALSE(cluster.wait_for_status(is_degraded, 6min));
  EXPECT_EQ(get_status().servers(11).drives(0).used_bytes(), 0);
  // A restart ends the probation, and slots move back.
  cluster.crash_server(11);
  cluster.start_server(11);
  run_for(4min);
  write_files(4, 8 * kMiB);
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (const ServerId id : {0, 1}) cluster.crash_server(id);
  EXPECT_THAT(list_unreadable_files(), IsEmpty());
}

TEST_F(LatentDamageTest, AnUnreadableDriveIsNotRefilledAfterARestartDuringItsProbation) {
  write_files(12, 8 * kMiB);
  make_pieces_unreadable(11);
  EXPECT_GT(run_fsck().corrupt_piece_count, 0);
  run_for(2s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  ASSERT_TRUE(get_status().servers(11).drives(0).is_on_probation());
  ASSERT_GT(get_status().servers(11).drives(0).used_bytes(), 0);
  cluster.crash_server(11);
  cluster.start_server(11);
  run_for(10min);
  write_files(4, 8 * kMiB);
  ASSERT_TRUE(cluster.wait_until_healthy());
  for (const ServerId id : {0, 1}) cluster.crash_server(id);
  EXPECT_THAT(list_unreadable_files(), IsEmpty());
}

TEST_F(LatentDamageTest, AWriteThatCannotBeReadBackIsNotAcknowledged) {
  run_for(10s);
  cluster.crash_server(11);
  cluster.start_server(11);
  run_for(2s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  make_pieces_unreadable(11);
  TestClient client(cluster);
  const Buffer data = make_test_data(24 * kMiB, 0);
  ASSERT_TRUE(client.run([&](FileSystem& files) { return write_file(files, kRootInode, "file", data); }).is_ok());
  for (const ServerId id : {0, 1}) cluster.wipe_server(id);
  const auto contents = TestClient(cluster).run([](FileSystem& files) { return read_file(files, kRootInode, "file"); });
  ASSERT_EQ(contents.get_status().get_message(), "");
  EXPECT_TRUE(contents->get_string_view() == data.get_string_view());
}

TEST_F(LatentDamageTest, ASlotDoesNotMoveToADriveThatCannotReadItBack) {
  write_files(12, 8 * kMiB);
  cluster.crash_server(11);
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::OUT));
  ASSERT_TRUE(cluster.wait_until_healthy());
  make_pieces_unreadable(11);
  cluster.start_server(11);
  run_for(5s);
  const auto has_lost_piece = [](const ClusterStatus::Response& status) { return status.one_piece_lost_count() > 0; };
  EXPECT_FALSE(cluster.wait_for_status(has_lost_piece, 6min));
  EXPECT_TRUE(get_status().servers(11).drives(0).is_on_probation());
}

TEST_F(LatentDamageTest, ABadRangeThatIsNotRemappedLeavesNoNewPieceCorrupt) {
  write_files(12, 8 * kMiB);
  const drive::Extent area = drive::create_superblock({"", 0, 1}, kDriveSize / kBlockSize)->geometry.get_data_area();
  get_drive(11).set_unreadable_range(area.first_block * kBlockSize, (area.first_block + 1) * kBlockSize);
  EXPECT_EQ(run_fsck().corrupt_piece_count, 1);
  run_for(10s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  write_files(4, 8 * kMiB);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(run_fsck().corrupt_piece_count, 0);
}

TEST_F(LatentDamageTest, ABadRangeLeavesNoNewPieceCorruptAfterARestart) {
  write_files(12, 8 * kMiB);
  const drive::Extent area = drive::create_superblock({"", 0, 1}, kDriveSize / kBlockSize)->geometry.get_data_area();
  const uint64_t offset = area.first_block * kBlockSize + 2 * kMiB;
  get_drive(11).set_unreadable_range(offset, offset + kBlockSize);
  ASSERT_EQ(run_fsck().corrupt_piece_count, 1);
  run_for(10s);
  TestClient client(cluster);
  for (int index = 0; index < 12; ++index) ASSERT_TRUE(client.remove(std::to_string(index)).is_ok());
  run_for(10s);
  cluster.crash_server(11);
  cluster.start_server(11);
  run_for(5s);
  ASSERT_TRUE(cluster.wait_until_healthy());
  write_files(12, 8 * kMiB);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(run_fsck().corrupt_piece_count, 0);
}

TEST_F(LatentDamageTest, JournalsThatAreDamagedWhileAllServersAreOffLoseNothing) {
  write_files(12, 8 * kMiB);
  run_for(1min);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    cluster.crash_server(id);
    damage_oldest_journal_block(id);
  }
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.start_server(id);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_EQ(get_status().rebuilt_bytes(), 0);
  EXPECT_THAT(list_unreadable_files(), IsEmpty());
  EXPECT_TRUE(run_fsck().is_clean());
  EXPECT_EQ(get_corrupt_piece_count(0), 1);
}

TEST_F(LatentDamageTest, APieceThatAClientCannotReadIsReportedAndRepaired) {
  write_files(1, 8 * kMiB);
  run_for(1min);
  const BlockLocation block = find_blocks(8 * kMiB, {0}).at(0);
  get_drive(block.server).make_block_unreadable(block.offset);
  EXPECT_THAT(list_unreadable_files(), IsEmpty());
  run_for(10s);
  EXPECT_EQ(get_corrupt_piece_count(block.server), 1);
  EXPECT_TRUE(run_fsck().is_clean());
}

TEST_F(LatentDamageTest, DamageInDifferentRowsOfFourPiecesIsRepaired) {
  write_files(1, 8 * kMiB);
  run_for(1min);
  const auto blocks = find_blocks(8 * kMiB, {0, 9 * kCellSize, 18 * kCellSize, 27 * kCellSize});
  get_drive(blocks.at(0).server).make_block_unreadable(blocks.at(0).offset);
  // Whole cells, because a Clay repair reads only half of the blocks.
  for (const auto& [server, offset] : blocks) {
    for (uint64_t position = 0; position < kCellSize; position += kBlockSize) {
      get_drive(server).flip_bit(offset + position);
    }
  }
  const CheckReport report = run_fsck();
  EXPECT_EQ(report.corrupt_piece_count, 4);
  EXPECT_EQ(report.unavailable_stripe_count, 0);
  run_for(10s);
  EXPECT_TRUE(run_fsck().is_clean());
}

TEST_F(LatentDamageTest, AClientReadsAStripeWithDamageInDifferentRowsOfFourPieces) {
  write_files(1, 8 * kMiB);
  run_for(1min);
  for (const auto& [server, offset] : find_blocks(8 * kMiB, {0, 9 * kCellSize, 18 * kCellSize, 27 * kCellSize})) {
    get_drive(server).flip_bit(offset);
    // The repair cannot end before the read does.
    get_drive(server).set_out_of_space(true);
  }
  TestClient reader(cluster);
  const FileHandle handle = reader.open(reader.lookup("0")->inode_id(), {.is_direct = true});
  const auto data = reader.run([&](FileSystem& files) { return files.read(handle, 0, 8 * kMiB); });
  ASSERT_EQ(data.get_status().get_message(), "");
  EXPECT_TRUE(flatten_chain(*data).get_string_view() == make_test_data(8 * kMiB, 0).get_string_view());
}

TEST_F(LatentDamageTest, ARebuildUsesTheIntactBlocksOfDamagedSources) {
  write_files(1, 8 * kMiB);
  run_for(1min);
  const ServerId lost_server = find_blocks(8 * kMiB, {0}).at(0).server;
  for (const auto& [server, offset] : find_blocks(8 * kMiB, {9 * kCellSize, 18 * kCellSize})) {
    get_drive(server).flip_bit(offset);
  }
  cluster.wipe_server(lost_server);
  ASSERT_TRUE(cluster.wait_for_server_state(lost_server, proto::OUT));
  EXPECT_TRUE(cluster.wait_until_healthy());
  EXPECT_TRUE(run_fsck().is_clean());
}

TEST_F(LatentDamageTest, ARestartDoesNotHideAnUnavailableStripe) {
  write_files(1, 128 * kKiB);
  run_for(1min);
  for (const auto& [server, offset] : find_blocks(128 * kKiB, {0, 16 * kKiB, 32 * kKiB}))
    get_drive(server).flip_bit(offset);
  EXPECT_EQ(run_fsck().unavailable_stripe_count, 1);
  run_for(30s);
  ASSERT_EQ(get_status().health(), ClusterStatus::UNAVAILABLE);
  restart_cluster();
  EXPECT_FALSE(cluster.wait_until_healthy(2min));
  EXPECT_EQ(get_status().health(), ClusterStatus::UNAVAILABLE);
}

}  // namespace
}  // namespace dcfs
