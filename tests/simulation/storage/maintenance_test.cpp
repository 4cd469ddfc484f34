#include "simulation/storage/storage_test.h"

namespace dcfs::storage {
namespace {

using CleanupTest = StorageTest;
using GarbageTest = StorageTest;
using RepairTest = StorageTest;

TEST_F(CleanupTest, ASwappedOutDriveServesItsPiecesForAWhileAndThenDeletesThem) {
  const std::vector<TestStripe> stripes = commit_stripes(3);
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  cluster.end_task(group, true);
  cluster.run_for(5s);
  expect_pieces(stripes, {0, 0});
  cluster.run_for(10s);
  EXPECT_FALSE(has_piece(stripes[0], {0, 0}));
  EXPECT_EQ(cluster.get_drive_report(0).used_bytes(), 0);
  expect_pieces(stripes, {0, 10});
}

TEST_F(CleanupTest, AFormerMemberKeepsItsPiecesWhileItIsListed) {
  const std::vector<TestStripe> stripes = commit_stripes(3);
  cluster.update_group(group, [&](proto::GroupRecord& record) {
    record.add_former_members()->set_drive_id(record.drive_ids(0));
    record.set_drive_ids(0, cluster.get_drive_id(10));
  });
  cluster.run_for(1min);
  expect_pieces(stripes, {0, 0});
  cluster.update_group(group, [](proto::GroupRecord& record) { record.clear_former_members(); });
  cluster.run_for(15s);
  EXPECT_FALSE(has_piece(stripes[0], {0, 0}));
}

TEST_F(CleanupTest, ARetiredGroupIsDeleted) {
  const TestStripe stripe = cluster.commit_stripe(group);
  cluster.update_group(group, [](proto::GroupRecord& record) {
    record.set_is_retired(true);
    record.clear_drive_ids();
  });
  cluster.run_for(15s);
  EXPECT_FALSE(has_piece(stripe, {0, 0}));
}

// The offsets straddle the deletion, which the slow drive stretches over several of them.
TEST_F(CleanupTest, ATaskThatRacesWithTheCleanupOfItsDestinationLosesNothing) {
  const std::vector<TestStripe> stripes = commit_stripes(3);
  get_drive(10).set_extra_delay(150ms);
  std::set<uint64_t> copied_sizes;
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  for (Duration offset = 9s; offset < 15s; offset += 70ms) {
    cluster.end_task(group, false);
    cluster.run_for(offset);
    const proto::GroupTaskResult result = cluster.run_task(cluster.announce_task(group, {{0, 10}}));
    ASSERT_EQ(result.failure(), "");
    copied_sizes.insert(result.copied_bytes());
    cluster.run_for(5s);
    expect_pieces(stripes, {0, 10});
  }
  EXPECT_EQ(copied_sizes, (std::set<uint64_t>{0, 48 * kKiB}));
}

TEST_F(GarbageTest, ACommittedPieceIsCheckedOnce) {
  cluster.run_for(15s);  // Each server checks all of its pieces shortly after its start.
  const TestStripe stripe = cluster.commit_stripe(group);
  cluster.run_for(5min);
  EXPECT_EQ(control.resolution_counts[stripe.id], StorageCluster::kWidth);
  expect_pieces({stripe}, {0, 0});
}

TEST_F(GarbageTest, AnAbortedWriteIsKeptWhileUndecidedAndThenDeleted) {
  const TestStripe stripe = cluster.make_stripe(group);
  ASSERT_TRUE(cluster.write_piece(stripe, 0).is_ok());
  cluster.run_for(1min);
  control.answers_resolutions = false;
  cluster.run_for(1min);
  EXPECT_TRUE(has_piece(stripe, {0, 0}));
  control.answers_resolutions = true;
  control.stripe_states[stripe.id] = proto::ResolveStripes::GARBAGE;
  cluster.run_for(30s);
  EXPECT_FALSE(has_piece(stripe, {0, 0}));
}

TEST_F(GarbageTest, AnAbortedWriteThatOutlastsTheDelayOfItsCheckIsDeleted) {
  cluster.run_for(15s);  // Each server checks all of its pieces shortly after its start.
  const TestStripe stripe = cluster.make_stripe(group);
  control.stripe_states[stripe.id] = proto::ResolveStripes::GARBAGE;
  get_drive(0).set_extra_delay(12s);
  const TimePoint start_time = cluster.get_simulator().get_time();
  ASSERT_TRUE(cluster.write_piece(stripe, 0).is_ok());
  ASSERT_GT(cluster.get_simulator().get_time() - start_time, 28s);
  get_drive(0).set_extra_delay(0s);
  cluster.run_for(1min);
  EXPECT_FALSE(has_piece(stripe, {0, 0}));
}

TEST_F(GarbageTest, DeletionsThatWereMissedDuringAnAbsenceAreFoundWithin5Seconds) {
  const std::vector<TestStripe> stripes = commit_stripes(2);
  cluster.run_for(1min);
  control.stripe_states[stripes[0].id] = proto::ResolveStripes::GARBAGE;
  restart_server(0);
  cluster.set_server_state(1, proto::DOWN);
  cluster.set_server_state(1, proto::UP);
  cluster.run_for(5s);
  for (const uint32_t slot : {0, 1}) {
    EXPECT_FALSE(has_piece(stripes[0], {slot, slot}));
    EXPECT_TRUE(has_piece(stripes[1], {slot, slot}));
  }
}

TEST_F(GarbageTest, DeletionsThatWereMissedAreFoundAfterARestartOrAnAbsence) {
  const std::vector<TestStripe> stripes = commit_stripes(2);
  cluster.run_for(1min);
  restart_server(0);
  cluster.set_server_state(1, proto::DOWN);
  cluster.set_server_state(1, proto::UP);
  // A shard whose map still shows the servers as down skips them.
  cluster.run_for(4s);
  control.stripe_states[stripes[0].id] = proto::ResolveStripes::GARBAGE;
  cluster.run_for(8s);
  for (const uint32_t slot : {0, 1}) {
    EXPECT_FALSE(has_piece(stripes[0], {slot, slot}));
    EXPECT_TRUE(has_piece(stripes[1], {slot, slot}));
  }
}

TEST_F(GarbageTest, AStripeThatIsDeletedLateInALongTaskIsRemovedFromTheDestination) {
  const std::vector<TestStripe> stripes = commit_stripes(2);
  lose_server(0);
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  cluster.run_for(2min);
  control.stripe_states[stripes[0].id] = proto::ResolveStripes::GARBAGE;
  cluster.end_task(group, true);
  cluster.run_for(5s);
  EXPECT_FALSE(has_piece(stripes[0], {0, 10}));
  EXPECT_TRUE(has_piece(stripes[1], {0, 10}));
}

TEST_F(RepairTest, ACorruptPieceIsRepairedWithoutATask) {
  const TestStripe stripe = cluster.commit_stripe(group);
  EXPECT_EQ(*cluster.verify_piece(stripe, {4, 4}), proto::VerifyPieces::INTACT);
  cluster.corrupt_piece(stripe, {4, 4});
  EXPECT_EQ(*cluster.verify_piece(stripe, {4, 4}), proto::VerifyPieces::CORRUPT);
  cluster.run_for(1s);
  expect_pieces({stripe}, {4, 4});
  EXPECT_EQ(cluster.get_usage(group, {4, 4}).damaged_piece_count(), 0);
}

TEST_F(RepairTest, AMissingPieceIsRepairedOnlyIfItsStripeIsReferenced) {
  const std::vector<TestStripe> stripes = commit_stripes(2);
  control.stripe_states[stripes[1].id] = proto::ResolveStripes::GARBAGE;
  for (const TestStripe& stripe : stripes) {
    cluster.delete_stripe(stripe, 4);
    EXPECT_EQ(*cluster.verify_piece(stripe, {4, 4}), proto::VerifyPieces::MISSING);
  }
  cluster.run_for(1s);
  EXPECT_TRUE(has_piece(stripes[0], {4, 4}));
  EXPECT_FALSE(has_piece(stripes[1], {4, 4}));
  EXPECT_EQ(cluster.get_usage(group, {4, 4}).damaged_piece_count(), 0);
}

TEST_F(RepairTest, AReportWithTheWrongLayoutStoresNoTruncatedPiece) {
  const TestStripe stripe = cluster.commit_stripe(group);
  cluster.delete_stripe(stripe, 4);
  TestStripe truncated = stripe;
  truncated.layout.piece_size /= 2;
  EXPECT_EQ(*cluster.verify_piece(truncated, {4, 4}), proto::VerifyPieces::MISSING);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_piece_count(group, {4, 4}), 0);
}

// The checksums of a piece do not cover its cell size.
TEST_F(RepairTest, APieceWithAnotherLayoutThanItsStripeIsRepaired) {
  const TestStripe stripe = cluster.commit_stripe(group);
  cluster.delete_stripe(stripe, 4);
  TestStripe other = stripe;
  other.layout.cell_size *= 2;
  ASSERT_EQ(cluster.write_piece(other, 4).get_message(), "");
  EXPECT_EQ(*cluster.verify_piece(stripe, {4, 4}), proto::VerifyPieces::MISSING);
  cluster.run_for(1s);
  EXPECT_EQ(*cluster.verify_piece(other, {4, 4}), proto::VerifyPieces::MISSING);
  EXPECT_EQ(*cluster.verify_piece(stripe, {4, 4}), proto::VerifyPieces::INTACT);
  expect_pieces({stripe}, {4, 4});
}

TEST_F(RepairTest, AReportWithTheWrongLayoutDoesNotMakeAPieceDamaged) {
  const TestStripe stripe = cluster.commit_stripe(group);
  TestStripe other = stripe;
  other.layout.cell_size *= 2;
  ASSERT_TRUE(cluster.verify_piece(other, {4, 4}).is_ok());
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_usage(group, {4, 4}).damaged_piece_count(), 0);
  EXPECT_EQ(*cluster.verify_piece(stripe, {4, 4}), proto::VerifyPieces::INTACT);
}

TEST_F(RepairTest, ACorruptPieceStaysAndIsReportedUntilATaskCanRepairIt) {
  const TestStripe stripe = cluster.commit_stripe(group);
  cluster.crash_server(0);
  cluster.crash_server(1);
  cluster.corrupt_piece(stripe, {4, 4});
  EXPECT_EQ(*cluster.verify_piece(stripe, {4, 4}), proto::VerifyPieces::CORRUPT);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_usage(group, {4, 4}).damaged_piece_count(), 1);
  EXPECT_EQ(cluster.get_piece_count(group, {4, 4}), 1);

  restart_server(0);
  const proto::GroupTaskResult result = cluster.run_task(cluster.announce_task(group, {{4, 4}}));
  ASSERT_EQ(result.failure(), "");
  EXPECT_EQ(result.usage(0).damaged_piece_count(), 0);
  expect_pieces({stripe}, {4, 4});
}

// Each piece gets its turn, whether the server runs for many pieces at a time or for less than one.
TEST_F(RepairTest, TheScrubContinuesAcrossRestarts) {
  const std::vector<TestStripe> stripes = commit_stripes(20);
  cluster.set_setting("scrub.interval", "200s");
  for (const Duration uptime : {Duration(50s), Duration(5s)}) {
    for (const TestStripe& stripe : {stripes.front(), stripes.back()}) {
      cluster.corrupt_piece(stripe, {4, 4});
      for (Duration elapsed = 0s; elapsed < 250s; elapsed += uptime) {
        restart_server(4);
        cluster.run_for(uptime - 2s);
      }
      expect_pieces({stripe}, {4, 4});
    }
  }
}

TEST_F(RepairTest, TheScrubIsPacedAndFindsCorruptionAndGarbage) {
  const std::vector<TestStripe> stripes = commit_stripes(20);
  cluster.run_for(1min);
  EXPECT_EQ(cluster.get_read_bytes(5, TrafficClass::kMaintenance), 0);
  cluster.corrupt_piece(stripes[7], {4, 4});
  control.stripe_states[stripes[8].id] = proto::ResolveStripes::GARBAGE;
  cluster.set_setting("scrub.interval", "100s");
  cluster.run_for(50s);
  EXPECT_GT(cluster.get_read_bytes(5, TrafficClass::kMaintenance), 7 * 16 * kKiB);
  EXPECT_LT(cluster.get_read_bytes(5, TrafficClass::kMaintenance), 15 * 16 * kKiB);
  cluster.run_for(85s);
  expect_pieces({stripes[7]}, {4, 4});
  EXPECT_FALSE(has_piece(stripes[8], {4, 4}));
}

}  // namespace
}  // namespace dcfs::storage
