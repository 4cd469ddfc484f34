#include <gmock/gmock.h>

#include <cstring>

#include "drive/block_encoding.h"
#include "simulation/storage/storage_test.h"

namespace dcfs::storage {
namespace {

using testing::HasSubstr;

constexpr uint64_t kDriveSize = 8 * kMiB;

class DriveSetTest : public StorageTest {
 protected:
  DriveSetTest() : StorageTest({.drives_per_server = 2, .drive_size = kDriveSize}) {}

  template <typename Function>
  auto use_device(SimulatedDrive& drive, Function function) {
    return cluster.get_simulator().run_task(*cluster.get_server(11).process, [&]() -> Task<Status> {
      const std::unique_ptr<BlockDevice> device = drive.open_device();
      DCFS_CO_RETURN_IF_ERROR(co_await function(*device));
      co_return co_await device->sync();
    });
  }

  void overwrite_drive(SimulatedDrive& drive) {
    const Buffer data = Buffer::allocate(kDriveSize);
    std::memset(data.data(), 0x5a, data.size());
    ASSERT_TRUE(use_device(drive, [&](BlockDevice& device) { return device.write(0, {data}); }).is_ok());
  }

  // Takes no time, whatever the delay of `drive`.
  void overwrite_contents(SimulatedDrive& drive) {
    SimulatedDrive contents(kDriveSize);
    overwrite_drive(contents);
    drive.restore(contents);
  }

  ErrorCode read_identity(SimulatedDrive& drive) {
    const auto read = [](BlockDevice& device) -> Task<Status> {
      co_return (co_await PieceStore::read_identity(device)).get_status();
    };
    return use_device(drive, read).get_code();
  }
};

TEST_F(DriveSetTest, FormatsNothingIfALaterDriveBelongsToAnotherServer) {
  cluster.crash_server(0);
  get_drive(0, 0).restore(SimulatedDrive(kDriveSize));
  get_drive(0, 1).restore(get_drive(1, 0));
  EXPECT_THAT(cluster.start_server(0).get_message(), HasSubstr("drive-1: belongs to server 1"));
  EXPECT_EQ(read_identity(get_drive(0, 0)), ErrorCode::kNotFound);
}

TEST_F(DriveSetTest, RefusesTheDrivesOfAnotherCluster) {
  cluster.crash_server(0);
  cluster.get_server(0).cluster_id = ClusterId(32, 'b');
  EXPECT_THAT(cluster.start_server(0).get_message(), HasSubstr("belongs to cluster aaaa"));
}

TEST_F(DriveSetTest, RefusesANewDriveWithForeignData) {
  cluster.crash_server(0);
  overwrite_drive(*cluster.get_server(0).drives.emplace_back(std::make_unique<SimulatedDrive>(kDriveSize)));
  EXPECT_EQ(cluster.start_server(0).get_code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(read_identity(get_drive(0, 2)), ErrorCode::kAlreadyExists);
}

TEST_F(DriveSetTest, AnOverwrittenDriveFailsAloneAndReturnsOnTheManagersRequest) {
  const TestStripe stripe = cluster.commit_stripe(group);
  const DriveId old_id = cluster.get_drive_id(0, 1);
  cluster.crash_server(0);
  overwrite_drive(get_drive(0, 1));
  restart_server(0);
  cluster.run_for(10s);
  expect_pieces({stripe}, {0, 0});
  EXPECT_NE(cluster.get_drive_report(0, 1).failure(), "");
  EXPECT_EQ(cluster.get_drive_report(0, 1).format_id(), 0);

  control.reformat_unreadable_indexes = {0, 1};
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_drive_report(0, 1).failure(), "");
  EXPECT_NE(cluster.get_drive_id(0, 1), old_id);
  expect_pieces({stripe}, {0, 0});
}

TEST_F(DriveSetTest, ADriveThatIsEmptiedInUseIsReportedAndReformattedOnlyOnRequest) {
  commit_stripes(3);
  const uint64_t format_id = cluster.get_drive_report(0).format_id();
  get_drive(0).restore(SimulatedDrive(kDriveSize));
  cluster.run_for(1100ms);
  EXPECT_NE(cluster.get_drive_report(0).failure(), "");
  EXPECT_EQ(cluster.get_drive_report(0, 1).failure(), "");
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_drive_report(0).format_id(), format_id);
  EXPECT_EQ(cluster.write_piece(cluster.make_stripe(group), 0).get_code(), ErrorCode::kUnavailable);

  control.reformat_format_ids = {format_id, cluster.get_drive_report(1).format_id()};
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_drive_report(0).failure(), "");
  EXPECT_NE(cluster.get_drive_report(0).format_id(), format_id);
  EXPECT_EQ(cluster.get_piece_count(group, {1, 1}), 3) << "a healthy drive is never reformatted";
  cluster.commit_stripe(cluster.create_group());
}

TEST_F(DriveSetTest, AHungDriveIsReopenedAlthoughItMayBeFormatted) {
  const std::vector<TestStripe> stripes = commit_stripes(3);
  const uint64_t format_id = cluster.get_drive_report(0).format_id();
  control.reformat_format_ids = {format_id};
  get_drive(0).set_extra_delay(50s);
  cluster.run_for(40s);
  ASSERT_NE(cluster.get_drive_report(0).failure(), "");
  get_drive(0).set_extra_delay(0s);
  cluster.run_for(1min);
  EXPECT_EQ(cluster.get_drive_report(0).failure(), "");
  EXPECT_EQ(cluster.get_drive_report(0).format_id(), format_id);
  expect_pieces(stripes, {0, 0});
}

TEST(HungDrivesTest, ThreeDelayTheStartOfTheirServerNoLongerThanOne) {
  StorageCluster cluster({.drives_per_server = 4, .drive_size = kDriveSize});
  cluster.crash_server(0);
  for (const uint32_t index : {0, 1, 2}) cluster.get_server(0).drives[index]->set_extra_delay(1h);
  const TimePoint start_time = cluster.get_simulator().get_time();
  ASSERT_EQ(cluster.start_server(0).get_message(), "");
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 35s);
  cluster.run_for(1s);
  EXPECT_NE(cluster.get_drive_report(0, 2).failure(), "");
  EXPECT_EQ(cluster.get_drive_report(0, 3).failure(), "");
}

TEST(SlowDriveTest, ItsLoadingDelaysTheOtherDrivesByABoundedTime) {
  StorageCluster cluster({.drives_per_server = 4, .drive_size = 4 * kGiB});
  cluster.crash_server(0);
  cluster.get_server(0).drives[1]->set_speed({.bandwidth = 38 * kKiB});
  const TimePoint start_time = cluster.get_simulator().get_time();
  ASSERT_EQ(cluster.start_server(0).get_message(), "");
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 30s);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_drive_report(0, 0).failure(), "");
  EXPECT_NE(cluster.get_drive_report(0, 1).failure(), "");
  const uint64_t format_id = cluster.get_drive_report(0, 1).format_id();
  cluster.run_for(3min);
  EXPECT_EQ(cluster.get_drive_report(0, 1).failure(), "");
  EXPECT_EQ(cluster.get_drive_report(0, 1).format_id(), format_id);
}

TEST_F(DriveSetTest, ADriveReturnsWithItsContentsAfterAnIoError) {
  const std::vector<TestStripe> stripes = commit_stripes(3);
  get_drive(0).set_failing(true);
  cluster.run_for(10s);
  ASSERT_NE(cluster.get_drive_report(0).failure(), "");
  get_drive(0).set_failing(false);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_drive_report(0).failure(), "");
  expect_pieces(stripes, {0, 0});
}

TEST_F(DriveSetTest, ADriveThatFailsAfterEachReturnStaysOutLongerEachTime) {
  const auto has_failed = [&] { return !cluster.get_drive_report(0).failure().empty(); };
  Duration outage{};
  for (int count = 0; count < 7; ++count) {
    get_drive(0).set_failing(true);
    ASSERT_TRUE(cluster.get_simulator().run_until(has_failed, 5s));
    get_drive(0).set_failing(false);
    const TimePoint start_time = cluster.get_simulator().get_time();
    ASSERT_TRUE(cluster.get_simulator().run_until(std::not_fn(has_failed), 10min));
    outage = cluster.get_simulator().get_time() - start_time;
  }
  EXPECT_GT(outage, 2min);
}

TEST_F(DriveSetTest, ADriveReturnsOnlyAfterTheManagerHasSeenItsFailure) {
  const SimulatedDrive snapshot = get_drive(0);
  commit_stripes(3);
  control.answers_heartbeats = false;
  get_drive(0).restore(snapshot);
  cluster.run_for(20s);
  control.answers_heartbeats = true;
  const auto has_failed = [&] { return !cluster.get_drive_report(0).failure().empty(); };
  EXPECT_TRUE(cluster.get_simulator().run_until(has_failed, 5s));
  EXPECT_TRUE(cluster.get_simulator().run_until(std::not_fn(has_failed), 10s));
}

TEST_F(DriveSetTest, ADriveThatIsPutBackIsNotFormattedInPlaceOfItsSubstitute) {
  const std::vector<TestStripe> stripes = commit_stripes(3);
  const uint64_t format_id = cluster.get_drive_report(0).format_id();
  cluster.crash_server(0);
  const SimulatedDrive original = get_drive(0);
  get_drive(0).restore(SimulatedDrive(kDriveSize));
  restart_server(0);
  control.reformat_format_ids = {cluster.get_drive_report(0).format_id()};
  get_drive(0).restore(original);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_drive_report(0).failure(), "");
  EXPECT_EQ(cluster.get_drive_report(0).format_id(), format_id);
  EXPECT_EQ(cluster.get_drive_report(0).piece_count(), stripes.size());
}

TEST_F(DriveSetTest, PermissionToFormatEndsWhenItIsNotRenewed) {
  for (const ServerId server : {0, 1}) {
    control.reformat_format_ids = {cluster.get_drive_report(server).format_id()};
    get_drive(server).set_extra_delay(50s);
    cluster.run_for(40s);
    overwrite_contents(get_drive(server));
    if (server == 0) control.reformat_format_ids.clear();
    if (server == 1) control.answers_heartbeats = false;
    cluster.run_for(3s);
    get_drive(server).set_extra_delay(0s);
    cluster.run_for(2min);
    EXPECT_EQ(read_identity(get_drive(server)), ErrorCode::kAlreadyExists) << "server " << server;
  }
}

TEST_F(DriveSetTest, ADriveThatAwaitsItsSurveyKeepsUnlistedSlotsAndIsNotFormatted) {
  const TestStripe stripe = cluster.commit_stripe(group);
  const auto set_awaits_survey = [&](bool awaits_survey) {
    proto::MapDelta delta;
    for (const ServerId server : {0, 1}) {
      *delta.add_drives() = *control.get_map().get_drives().find(cluster.get_drive_id(server));
      delta.mutable_drives()->rbegin()->set_awaits_survey(awaits_survey);
    }
    cluster.publish(std::move(delta));
  };
  set_awaits_survey(true);
  cluster.update_group(group, [&](proto::GroupRecord& record) { record.set_drive_ids(0, cluster.get_drive_id(10)); });
  control.reformat_format_ids = {cluster.get_drive_report(1).format_id()};
  overwrite_contents(get_drive(1));
  cluster.run_for(1min);
  EXPECT_TRUE(has_piece(stripe, {0, 0}));
  EXPECT_EQ(read_identity(get_drive(1)), ErrorCode::kAlreadyExists);

  set_awaits_survey(false);
  cluster.run_for(20s);
  EXPECT_FALSE(has_piece(stripe, {0, 0}));
  EXPECT_EQ(cluster.get_drive_report(1).failure(), "");
}

TEST_F(DriveSetTest, ACorruptDriveThatAwaitsItsSurveyIsUsedOnceItIsErased) {
  proto::MapDelta delta;
  (*delta.add_drives() = *control.get_map().get_drives().find(cluster.get_drive_id(0))).set_awaits_survey(true);
  cluster.publish(std::move(delta));
  commit_stripes(3);
  cluster.run_for(1s);
  cluster.crash_server(0);
  // A journal block that is intact but does not continue the superblock is beyond repair.
  ASSERT_TRUE(use_device(get_drive(0), [](BlockDevice& device) -> Task<Status> {
                const Buffer block = Buffer::allocate(kBlockSize);
                DCFS_CO_RETURN_IF_ERROR(co_await device.read(kBlockSize, block));
                block.data()[drive::kBlockChecksumSize] ^= 1;
                drive::store_block_checksum(block.get_span());
                co_return co_await device.write(kBlockSize, {block});
              }).is_ok());
  control.reformat_format_ids = {cluster.get_drive_report(0).format_id()};
  restart_server(0);
  cluster.run_for(20s);
  ASSERT_NE(cluster.get_drive_report(0).failure(), "");
  get_drive(0).restore(SimulatedDrive(kDriveSize));
  cluster.run_for(20s);
  EXPECT_EQ(cluster.get_drive_report(0).failure(), "");
}

TEST_F(DriveSetTest, StartsAfterTheNamesHaveShiftedOverALostDrive) {
  cluster.crash_server(0);
  proto::MapDelta delta;
  (*delta.add_drives() = *control.get_map().get_drives().find(cluster.get_drive_id(0, 1))).set_index(0);
  cluster.publish(std::move(delta));
  get_drive(0, 0).restore(get_drive(0, 1));
  overwrite_drive(get_drive(0, 1));
  restart_server(0);
  EXPECT_EQ(cluster.get_drive_report(0, 0).failure(), "");
}

TEST_F(DriveSetTest, UsageIsReportedWithinASecondAndRepeatedIfItWasLost) {
  const std::vector<TestStripe> stripes = commit_stripes(4);
  cluster.run_for(600ms);
  ASSERT_EQ(cluster.get_usage(group, {2, 2}).classes_size(), 1);
  EXPECT_EQ(cluster.get_usage(group, {2, 2}).classes(0).slot_mask(), 0x3ff);
  EXPECT_EQ(cluster.get_usage(group, {2, 2}).classes(0).piece_bytes(), 64 * kKiB);

  control.answers_heartbeats = false;
  cluster.delete_stripe(stripes[0], 2);
  cluster.run_for(5s);
  control.answers_heartbeats = true;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_piece_count(group, {2, 2}), 3);
  const uint64_t sequence = control.last_reports.at(2).sequence();
  cluster.run_for(1s);
  EXPECT_EQ(control.last_reports.at(2).sequence(), sequence);
}

TEST_F(DriveSetTest, RoutineReportsKeepTheManagersPaceUntilTheGroupLosesAMember) {
  control.routine_report_delay = 20s;
  const std::vector<TestStripe> stripes = commit_stripes(1);
  cluster.run_for(1s);
  commit_stripes(3);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_piece_count(group, {2, 2}), 1);

  proto::MapDelta delta;
  (*delta.add_drives() = *control.get_map().get_drives().find(cluster.get_drive_id(0))).set_state(proto::DOWN);
  cluster.publish(std::move(delta));
  const uint64_t loss_epoch = control.get_map().get_epoch();
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_piece_count(group, {2, 2}), 4);
  EXPECT_EQ(control.last_reports.at(2).exact_epoch(), loss_epoch);
  cluster.delete_stripe(stripes[0], 2);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_piece_count(group, {2, 2}), 3);
}

TEST_F(DriveSetTest, ANewReportIdBringsAFullReport) {
  commit_stripes(4);
  cluster.run_for(2s);
  control.slot_usage.clear();
  control.report_id = 2;
  cluster.run_for(600ms);
  EXPECT_EQ(control.last_reports.at(2).report_id(), 2);
  EXPECT_TRUE(control.last_reports.at(2).is_complete());
  EXPECT_EQ(cluster.get_piece_count(group, {2, 2}), 4);
}

}  // namespace
}  // namespace dcfs::storage
