#include "simulation/system/support/operations_fixture.h"

namespace dcfs {
namespace {

// Every piece on one drive is corrupt. Readers find only those that hold data.
class CorruptDriveTest : public testing::Test, public OperationsFixture {
 protected:
  static constexpr ServerId kServer = 9;
  static constexpr uint64_t kDriveSize = 256 * kMiB;

  CorruptDriveTest() : OperationsFixture({.server_count = 14, .drive_size = kDriveSize, .drive_bandwidth = 8 * kMiB}) {}

  void SetUp() override {
    write_files(30, 8 * kMiB);
    piece_count = get_drive().used_bytes() / kMiB;
    // The superblocks and the journal lie in the first 8 MiB and the last block.
    for (uint64_t offset = 8 * kMiB; offset < kDriveSize - kMiB; offset += 256 * kKiB) {
      cluster.get_server(kServer).drives[0]->flip_bit(offset);
    }
    SimulatedClient& reader = cluster.add_client();
    for (int index = 0; !get_drive().needs_scrub(); ++index) {
      const auto read = [&] { return read_file(*reader.file_system, kRootInode, std::to_string(index)); };
      ASSERT_TRUE(cluster.run(reader, read).is_ok());
    }
    ASSERT_EQ(get_status().health(), ClusterStatus::DEGRADED);
  }

  ClusterStatus::Drive get_drive() { return get_status().servers(kServer).drives(0); }

  void expect_full_redundancy() {
    for (const ServerId id : {7, 8}) cluster.wipe_server(id);
    EXPECT_TRUE(list_unreadable_files().empty());
  }

  uint64_t piece_count = 0;
};

TEST_F(CorruptDriveTest, IsReportedAndDegradedUntilAScrubHasRepairedEveryPiece) {
  ASSERT_TRUE(cluster.wait_until_healthy());
  const uint64_t corrupt_count = get_drive().corrupt_piece_count();
  EXPECT_GE(corrupt_count + 8, piece_count);
  EXPECT_LE(corrupt_count, piece_count);
  EXPECT_GE(get_status().rebuilt_bytes(), corrupt_count * kMiB);
  const auto response = call_manager<proto::ListEvents>({});
  const std::string expected_event = describe_drive(kServer, 0, get_drive().path()) + " has corrupt pieces";
  EXPECT_EQ(std::ranges::count_if(response->events(),
                                  [&](const auto& event) { return event.description().starts_with(expected_event); }),
            1);
  expect_full_redundancy();
}

TEST_F(CorruptDriveTest, TheScrubSurvivesARestartOfTheWholeCluster) {
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.start_server(id);
  ASSERT_TRUE(cluster.wait_until_healthy());
  EXPECT_GE(get_drive().corrupt_piece_count() + 8, piece_count);
  expect_full_redundancy();
}

}  // namespace
}  // namespace dcfs
