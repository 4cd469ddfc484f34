#include <gmock/gmock.h>

#include "simulation/storage/storage_test.h"

namespace dcfs::storage {
namespace {

using testing::HasSubstr;

class GroupTaskTest : public StorageTest {
 protected:
  GroupTaskTest() : StorageTest({.server_count = 13, .drive_bandwidth = 4 * kMiB}) {}

  // Returns how many pieces of 256 KiB the members have read for rebuilds.
  uint64_t count_rebuild_reads() {
    cluster.run_for(1s);
    uint64_t total_bytes = 0;
    for (ServerId server = 0; server < StorageCluster::kWidth; ++server) {
      total_bytes += cluster.get_read_bytes(server, TrafficClass::kGentleRebuild);
    }
    return total_bytes / (256 * kKiB);
  }

  // Loses server 0, and starts a task for server 10 that takes over a second.
  std::vector<TestStripe> start_long_task() {
    std::vector<TestStripe> stripes = commit_stripes(24, 256 * kKiB);
    lose_server(0);
    cluster.start_tasks({cluster.announce_task(group, {{0, 10}})});
    cluster.run_for(200ms);
    return stripes;
  }
};

TEST_F(GroupTaskTest, RebuildsLongAndShortStripes) {
  std::vector<TestStripe> stripes;
  for (int count = 0; count < 60; ++count) {
    TestStripe stripe = cluster.commit_stripe(group, 8 * kKiB, 1 + count % 8);
    if (stripe.get_piece_index(3) < stripe.pieces.size()) stripes.push_back(std::move(stripe));
  }
  cluster.run_for(1s);
  lose_server(3);
  const proto::GroupTaskResult result = cluster.run_task(cluster.announce_task(group, {{3, 10}}));
  ASSERT_EQ(result.failure(), "");
  EXPECT_EQ(result.reconstructed_bytes(), stripes.size() * 8 * kKiB);
  EXPECT_EQ(result.unavailable_stripe_count(), 0);
  EXPECT_EQ(result.destination_incarnations(0), control.last_heartbeats.at(10).incarnation());
  EXPECT_EQ(result.usage(0).SerializeAsString(), cluster.get_usage(group, {3, 3}).SerializeAsString());
  restart_server(10);
  expect_pieces(stripes, {3, 10});
}

TEST_F(GroupTaskTest, RebuildsTwoSlotsFromOneRead) {
  const std::vector<TestStripe> stripes = commit_stripes(10, 256 * kKiB);
  lose_server(0);
  lose_server(5);
  const proto::GroupTaskResult result = cluster.run_task(cluster.announce_task(group, {{0, 10}, {5, 11}}));
  ASSERT_EQ(result.failure(), "");
  EXPECT_EQ(result.destination_incarnations(1), control.last_heartbeats.at(11).incarnation());
  EXPECT_EQ(result.usage(1).classes(0).piece_count(), 10);
  EXPECT_EQ(count_rebuild_reads(), 80);
  expect_pieces(stripes, {0, 10});
  expect_pieces(stripes, {5, 11});
}

TEST_F(GroupTaskTest, RepairsClayPiecesFromHalfOfNineOthers) {
  cluster.codec = CodecId::kClay;
  const std::vector<TestStripe> stripes = commit_stripes(10, 256 * kKiB);
  lose_server(0);
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  EXPECT_THAT(count_rebuild_reads(), testing::AllOf(testing::Ge(45), testing::Le(47)));  // With the checksum blocks.
  expect_pieces(stripes, {0, 10});
}

TEST_F(GroupTaskTest, DecodesClayPiecesWhenAHelperIsCorrupt) {
  cluster.codec = CodecId::kClay;
  const std::vector<TestStripe> stripes = commit_stripes(10, 256 * kKiB);
  for (const TestStripe& stripe : stripes) cluster.corrupt_piece(stripe, {4, 4});
  lose_server(0);
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  expect_pieces(stripes, {0, 10});
}

TEST_F(GroupTaskTest, DecodesClayPiecesWhenAHelperStalls) {
  cluster.codec = CodecId::kClay;
  const std::vector<TestStripe> stripes = start_long_task();
  get_drive(4).set_extra_delay(10min);
  ASSERT_EQ(cluster.wait_for_result(group).failure(), "");
  expect_pieces(stripes, {0, 10});
}

TEST_F(GroupTaskTest, DecodesTwoLostClayPieces) {
  cluster.codec = CodecId::kClay;
  const std::vector<TestStripe> stripes = commit_stripes(10, 256 * kKiB);
  lose_server(0);
  lose_server(7);
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}, {7, 11}})).failure(), "");
  expect_pieces(stripes, {0, 10});
  expect_pieces(stripes, {7, 11});
}

TEST_F(GroupTaskTest, CopiesFromALiveMemberAndDecodesWhatIsCorruptThere) {
  const std::vector<TestStripe> stripes = commit_stripes(10, 256 * kKiB);
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  EXPECT_EQ(count_rebuild_reads(), 10);
  cluster.end_task(group, false);

  cluster.corrupt_piece(stripes[2], {0, 0});
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 11}})).failure(), "");
  expect_pieces(stripes, {0, 11});
}

TEST_F(GroupTaskTest, ReplacesACorruptSourceAndHasItRepaired) {
  const std::vector<TestStripe> stripes = commit_stripes(1);
  lose_server(0);
  cluster.corrupt_piece(stripes[0], {1, 1});
  proto::GroupTask task = cluster.announce_task(group, {{0, 10}});
  task.mutable_sources(8)->set_is_spare(true);
  ASSERT_EQ(cluster.run_task(task).failure(), "");
  cluster.run_for(1s);
  expect_pieces(stripes, {0, 10});
  expect_pieces(stripes, {1, 1});
}

TEST_F(GroupTaskTest, ReconciliationRestoresOnlyWhatAnOldDiskLacks) {
  std::vector<TestStripe> stripes = commit_stripes(5);
  const SimulatedDrive snapshot = get_drive(2);
  stripes.push_back(cluster.commit_stripe(group));
  cluster.crash_server(2);
  get_drive(2).restore(snapshot);
  restart_server(2);
  EXPECT_EQ(cluster.run_task(cluster.announce_task(group, {{2, 2}})).reconstructed_bytes(), 16 * kKiB);
  expect_pieces(stripes, {2, 2});
  cluster.end_task(group, true);

  const proto::GroupTaskResult result = cluster.run_task(cluster.announce_task(group, {{2, 2}}));
  EXPECT_EQ(result.failure(), "");
  EXPECT_EQ(result.reconstructed_bytes(), 0);
}

TEST_F(GroupTaskTest, RebuildsAStripeThatOneSourceLacks) {
  const std::vector<TestStripe> stripes = commit_stripes(5);
  cluster.delete_stripe(stripes[3], 1);
  lose_server(0);
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  expect_pieces(stripes, {0, 10});
}

// Server 0 acknowledges its piece and dies. The other writes arrive before, during and after the seals.
TEST_F(GroupTaskTest, EveryStripeThatCanCommitReachesTheDestination) {
  int committable_count = 0;
  int refused_count = 0;
  for (Duration offset = 0ms; offset < 60ms; offset += 3ms) {
    const GroupId race_group = cluster.create_group();
    const TestStripe stripe = cluster.make_stripe(race_group, 256 * kKiB);
    ASSERT_TRUE(cluster.write_piece(stripe, 0).is_ok());
    std::vector<Future<Status>> outcomes(StorageCluster::kWidth - 1);
    for (uint32_t slot = 1; slot < StorageCluster::kWidth; ++slot) {
      cluster.spawn([&, slot, request = cluster.make_write_request(stripe, slot)]() -> Task<> {
        co_await sleep_for(slot * 3ms);
        outcomes[slot - 1].set(co_await cluster.send_write(slot, request, stripe.pieces[request.piece_index()].data));
      });
    }
    cluster.run_for(offset);
    proto::GroupTask task = cluster.announce_task(race_group, {{0, 10}});
    task.mutable_sources()->DeleteSubrange(0, 1);
    const proto::GroupTaskResult result = cluster.run_task(task);
    ASSERT_EQ(result.failure(), "");
    EXPECT_EQ(result.unavailable_stripe_count(), 0);
    if (std::ranges::count_if(outcomes, [&](const auto& outcome) { return !wait_for_status(outcome).is_ok(); }) == 0) {
      ++committable_count;
      expect_pieces({stripe}, {0, 10});
      EXPECT_FALSE(control.stripe_states.contains(stripe.id)) << "the range of a complete stripe stays open";
    } else {
      ++refused_count;
    }
  }
  EXPECT_GT(committable_count, 0);
  EXPECT_GT(refused_count, 0);
}

TEST_F(GroupTaskTest, AnAbortedWriteIsGarbageAndALostStripeBlocksNoOther) {
  std::vector<TestStripe> stripes = commit_stripes(4);
  const TestStripe aborted = cluster.make_stripe(group);
  ASSERT_TRUE(cluster.write_piece(aborted, 4).is_ok());
  cluster.delete_stripe(stripes[3], 1);
  cluster.corrupt_piece(stripes[3], {2, 2});
  stripes.pop_back();
  lose_server(0);
  const proto::GroupTaskResult result = cluster.run_task(cluster.announce_task(group, {{0, 10}}));
  ASSERT_EQ(result.failure(), "");
  EXPECT_EQ(result.unavailable_stripe_count(), 1);
  EXPECT_EQ(control.stripe_states[aborted.id], proto::ResolveStripes::GARBAGE);
  expect_pieces(stripes, {0, 10});
}

TEST_F(GroupTaskTest, FailsIfAnIncompleteStripeCannotBeResolved) {
  ASSERT_TRUE(cluster.write_piece(cluster.make_stripe(group), 4).is_ok());
  control.answers_resolutions = false;
  lose_server(0);
  EXPECT_THAT(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), HasSubstr("did not resolve"));
}

TEST_F(GroupTaskTest, AFormerMemberCompletesAnUnavailableStripe) {
  const std::vector<TestStripe> stripes = commit_stripes(2);
  for (const ServerId server : {1, 2}) cluster.delete_stripe(stripes[0], server);
  cluster.update_group(group, [&](proto::GroupRecord& record) {
    record.add_former_members()->set_drive_id(record.drive_ids(0));
    record.set_drive_ids(0, cluster.get_drive_id(10));
  });
  proto::GroupTask task = cluster.announce_task(group, {{0, 10}, {1, 1}});
  task.add_sources()->set_drive_id(cluster.get_drive_id(0));
  const proto::GroupTaskResult result = cluster.run_task(task);
  ASSERT_EQ(result.failure(), "");
  EXPECT_EQ(result.unavailable_stripe_count(), 0);
  expect_pieces(stripes, {0, 10});
  expect_pieces(stripes, {1, 1});
}

TEST_F(GroupTaskTest, AStripeThatIsDeletedDuringTheTaskIsNotUnavailable) {
  std::vector<TestStripe> stripes = start_long_task();
  control.stripe_states[stripes.back().id] = proto::ResolveStripes::GARBAGE;
  for (ServerId server = 1; server <= 3; ++server) cluster.delete_stripe(stripes.back(), server);
  stripes.pop_back();
  const proto::GroupTaskResult result = cluster.wait_for_result(group);
  ASSERT_EQ(result.failure(), "");
  EXPECT_EQ(result.unavailable_stripe_count(), 0);
  EXPECT_EQ(result.reconstructed_bytes(), stripes.size() * 256 * kKiB);
}

TEST_F(GroupTaskTest, SwitchesSourceWhenTheMapShowsASilentServerDown) {
  const std::vector<TestStripe> stripes = start_long_task();
  const TimePoint start_time = cluster.get_simulator().get_time();
  cluster.get_server(4).process->pause();
  cluster.set_server_state(4, proto::DOWN);
  ASSERT_EQ(cluster.wait_for_result(group).failure(), "");
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 2200ms);
  expect_pieces(stripes, {0, 10});
}

TEST_F(GroupTaskTest, HedgesAroundASourceThatStallsWhileItsServerIsUp) {
  const std::vector<TestStripe> stripes = start_long_task();
  const TimePoint start_time = cluster.get_simulator().get_time();
  get_drive(4).set_extra_delay(10min);
  ASSERT_EQ(cluster.wait_for_result(group).failure(), "");
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 6s);
  expect_pieces(stripes, {0, 10});
}

TEST_F(GroupTaskTest, DoesNotWaitLongForAnInventoryThatIsNotRequired) {
  const std::vector<TestStripe> stripes = commit_stripes(2);
  lose_server(0);
  get_drive(4).set_extra_delay(10min);
  const TimePoint start_time = cluster.get_simulator().get_time();
  ASSERT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  EXPECT_LT(cluster.get_simulator().get_time() - start_time, 4s);
  expect_pieces(stripes, {0, 10});
}

// Sixty-four listings share a response, which leaves each a page of 512 pieces.
TEST_F(GroupTaskTest, InventoriesArePaged) {
  commit_stripes(600, 4 * kKiB);
  proto::InventorySlots::Request request;
  for (int count = 0; count < 64; ++count) {
    proto::InventorySlots::Query& query = *request.add_queries();
    query.set_drive_id(cluster.get_drive_id(0));
    query.set_group_id(group);
    query.set_group_version(1);
    query.set_kind(proto::InventorySlots::PIECES);
    query.set_first_stripe_id(count == 0 ? 0 : 513);
  }
  const auto response = cluster.call<proto::InventorySlots>(0, request);
  EXPECT_TRUE(response->inventories(0).has_more_pieces());
  EXPECT_EQ(response->inventories(0).pieces().rbegin()->stripe_id(), 512);
  EXPECT_FALSE(response->inventories(1).has_more_pieces());
  EXPECT_EQ(response->inventories(1).pieces_size(), 88);
}

// The same limit applies to the listings of 64 tasks that one server answers together.
TEST_F(GroupTaskTest, ATaskCoversEveryPageOfAnInventory) {
  constexpr uint64_t kStripeCount = 1200;
  commit_stripes(kStripeCount, 4 * kKiB);
  std::vector<GroupId> groups{group};
  while (groups.size() < 64) cluster.commit_stripe(groups.emplace_back(cluster.create_group()), 4 * kKiB);
  lose_server(0);
  std::vector<proto::GroupTask> tasks;
  tasks.reserve(groups.size());
  for (const GroupId id : groups) tasks.push_back(cluster.announce_task(id, {{0, 10}}));
  cluster.run_for(1s);
  cluster.start_tasks(tasks);
  EXPECT_EQ(cluster.wait_for_result(group).reconstructed_bytes(), kStripeCount * 4 * kKiB);
}

TEST_F(GroupTaskTest, UnreachableSourcesFailTheTaskInsteadOfMakingStripesUnavailable) {
  start_long_task();
  cluster.crash_server(4);
  cluster.crash_server(5);
  EXPECT_THAT(cluster.wait_for_result(group).failure(), HasSubstr("reading from drive"));
}

TEST_F(GroupTaskTest, FailsWithTooFewInventories) {
  lose_server(0);
  const proto::GroupTask task = cluster.announce_task(group, {{0, 10}});
  cluster.crash_server(1);
  cluster.crash_server(2);
  EXPECT_THAT(cluster.run_task(task).failure(), HasSubstr("7 reconciled members sent an inventory and 8 are required"));
}

TEST_F(GroupTaskTest, ANewVersionCancelsTheTaskAndARetrySkipsItsPieces) {
  const std::vector<TestStripe> stripes = start_long_task();
  cluster.run_for(700ms);
  cluster.end_task(group, false);
  cluster.run_for(5s);
  EXPECT_FALSE(control.results.contains(group));
  const uint64_t stored_count = cluster.get_piece_count(group, {0, 10});
  ASSERT_GT(stored_count, 0);
  ASSERT_LT(stored_count, stripes.size());
  const proto::GroupTaskResult result = cluster.run_task(cluster.announce_task(group, {{0, 10}}));
  EXPECT_EQ(result.reconstructed_bytes(), (stripes.size() - stored_count) * 256 * kKiB);
  expect_pieces(stripes, {0, 10});
}

TEST_F(GroupTaskTest, FailsIfTheSecondDestinationRestartsWithAnOldDisk) {
  commit_stripes(4);
  lose_server(0);
  lose_server(1);
  const SimulatedDrive snapshot = get_drive(11);
  const proto::GroupTask task = cluster.announce_task(group, {{0, 10}, {1, 11}});
  // The worker's own drive is the last to finish, so the restart comes after the last piece for server 11.
  get_drive(10).set_extra_delay(2s);
  cluster.start_tasks({task});
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return cluster.get_piece_count(group, {1, 11}) == 4; }, 1min));
  cluster.crash_server(11);
  get_drive(11).restore(snapshot);
  restart_server(11);
  EXPECT_THAT(cluster.wait_for_result(group).failure(), HasSubstr("restarted"));
}

TEST_F(GroupTaskTest, ARepeatedTaskIsReportedAgainAndNotRunAgain) {
  commit_stripes(4);
  lose_server(0);
  const proto::GroupTask task = cluster.announce_task(group, {{0, 10}});
  const proto::GroupTaskResult result = cluster.run_task(task);
  control.results.clear();
  EXPECT_EQ(cluster.run_task(task).SerializeAsString(), result.SerializeAsString());
}

TEST_F(GroupTaskTest, SuspensionHoldsGentleTasksUntilTheyBecomeUrgentOrItLapses) {
  commit_stripes(4);
  const GroupId other_group = cluster.create_group();
  cluster.commit_stripe(other_group);
  lose_server(0);
  proto::GroupTask task = cluster.announce_task(group, {{0, 10}});
  cluster.start_tasks({task, cluster.announce_task(other_group, {{0, 10}})}, true);
  cluster.run_for(2s);
  EXPECT_TRUE(control.results.empty());
  task.set_traffic_class(static_cast<uint32_t>(TrafficClass::kUrgentRebuild));
  cluster.start_tasks({task}, true);
  cluster.run_for(4s);
  EXPECT_TRUE(control.results.contains(group));
  EXPECT_FALSE(control.results.contains(other_group));
  cluster.run_for(2s);
  EXPECT_TRUE(control.results.contains(other_group));
}

TEST_F(GroupTaskTest, SuspensionPreemptsRunningFetchesWhichLaterStartAgain) {
  const std::vector<TestStripe> stripes = commit_stripes(4, 256 * kKiB);
  lose_server(0);
  const proto::GroupTask task = cluster.announce_task(group, {{0, 10}});
  cluster.start_tasks({task});
  cluster.run_for(50ms);
  cluster.start_tasks({task}, true);
  EXPECT_LE(count_rebuild_reads(), 8);
  EXPECT_FALSE(control.results.contains(group));
  EXPECT_EQ(cluster.wait_for_result(group).failure(), "");
  for (const TestStripe& stripe : stripes) EXPECT_TRUE(cluster.check_piece(stripe, {0, 10}).is_ok());
}

TEST_F(GroupTaskTest, RefusesInvalidTasks) {
  const proto::GroupTask valid_task = cluster.announce_task(group, {{0, 10}});
  const std::function<void(proto::GroupTask&)> changes[] = {
      [](auto& task) { task.set_traffic_class(kTrafficClassCount); },
      [](auto& task) { task.clear_destinations(); },
      [](auto& task) { task.add_destinations()->set_slot(0); },
      [](auto& task) { task.add_sources()->set_slot(32); },
  };
  for (const auto& change : changes) {
    proto::StartGroupTasks::Request request;
    change(*request.add_tasks() = valid_task);
    EXPECT_EQ(cluster.call<proto::StartGroupTasks>(10, request).get_code(), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace dcfs::storage
