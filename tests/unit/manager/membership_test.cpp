#include <gtest/gtest.h>

#include "projection/model_cluster.h"

namespace dcfs::manager {
namespace {

class MembershipTest : public testing::Test {
 protected:
  MembershipTest() {
    cluster.store_stripes([](GroupId) { return 2; });
    cluster.set_finishes_tasks(true);
  }

  ModelCluster cluster{{}};
};

TEST_F(MembershipTest, SilentServerIsDownAndThenOutOneGracePeriodAfterItsLastHeartbeat) {
  cluster.get_server(3).is_silent = true;
  cluster.run_for(1900ms);
  EXPECT_EQ(cluster.get_server_state(3), proto::UP);
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_server_state(3), proto::DOWN);
  cluster.run_for(7900ms);
  EXPECT_EQ(cluster.get_server_state(3), proto::DOWN);
  EXPECT_TRUE(cluster.get_tasks().empty());
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.get_server_state(3), proto::OUT);
  EXPECT_EQ(cluster.get_tasks().size(), cluster.count_memberships(3));
}

TEST_F(MembershipTest, FailoverDoesNotRestartTheGracePeriod) {
  cluster.get_server(3).is_silent = true;
  cluster.run_for(8s);
  cluster.fail_over();
  cluster.run_for(2100ms);
  EXPECT_EQ(cluster.get_server_state(3), proto::OUT);
  EXPECT_EQ(cluster.get_server_state(4), proto::UP);
}

TEST_F(MembershipTest, FailoverKeepsTheExtendedGracePeriodOfAMassFailure) {
  for (ServerId id = 0; id < 4; ++id) cluster.get_server(id).is_silent = true;
  cluster.run_for(1min);
  cluster.fail_over();
  cluster.run_for(5s);
  for (ServerId id = 0; id < 4; ++id) EXPECT_EQ(cluster.get_server_state(id), proto::DOWN) << id;
}

TEST_F(MembershipTest, StalledLeaderMarksNoServerDown) {
  const uint64_t epoch = cluster.get_state().get_map().get_epoch();
  cluster.stall_for(30s);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_state().get_map().get_epoch(), epoch);
}

TEST_F(MembershipTest, GracePeriodChangeAppliesToDownButNotToOutServers) {
  cluster.get_server(3).is_silent = true;
  cluster.run_for(4s);
  cluster.set_setting("rebuild.grace_period", "3s");
  cluster.run_for(300ms);
  EXPECT_EQ(cluster.get_server_state(3), proto::OUT);
  cluster.set_setting("rebuild.grace_period", "1h");
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_server_state(3), proto::OUT);
}

TEST_F(MembershipTest, ServerThatGetsNoRepliesIsDownUntilItDoes) {
  cluster.get_server(3).gets_replies = false;
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_server_state(3), proto::DOWN);
  cluster.fail_over();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_server_state(3), proto::DOWN);
  cluster.get_server(3).gets_replies = true;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_server_state(3), proto::UP);
}

TEST_F(MembershipTest, RefusesASecondLiveServerAndAnEarlierIncarnation) {
  const proto::Heartbeat::Request original = cluster.get_server(3).heartbeat;
  proto::Heartbeat::Request other = original;
  other.set_incarnation(99);
  other.mutable_server()->set_address("elsewhere:1");
  EXPECT_EQ(cluster.send_heartbeat(other).get_code(), ErrorCode::kAlreadyExists);

  cluster.get_server(3).is_silent = true;
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.send_heartbeat(other).is_ok());
  EXPECT_EQ(cluster.send_heartbeat(original).get_code(), ErrorCode::kAlreadyExists);
}

TEST_F(MembershipTest, ReadmitsAServerThatADelayedHeartbeatOfItsPredecessorDisplaced) {
  proto::Heartbeat::Request delayed = cluster.get_server(3).heartbeat;
  delayed.set_incarnation(99);
  ASSERT_TRUE(cluster.send_heartbeat(delayed).is_ok());
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_server_state(3), proto::UP);
}

TEST_F(MembershipTest, RefusesMalformedHeartbeats) {
  proto::Heartbeat::Request heartbeat = cluster.get_server(3).heartbeat;
  *heartbeat.add_drives() = heartbeat.drives(0);
  EXPECT_EQ(cluster.send_heartbeat(heartbeat).get_code(), ErrorCode::kInvalidArgument);
  heartbeat = cluster.get_server(3).heartbeat;
  heartbeat.mutable_server()->set_rack(1);
  EXPECT_EQ(cluster.send_heartbeat(heartbeat).get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(cluster.send_heartbeat({}).get_code(), ErrorCode::kInvalidArgument);
}

TEST_F(MembershipTest, EmptyDriveReplacesTheOldOneWithoutAGracePeriod) {
  cluster.get_server(3).heartbeat.mutable_drives(0)->set_format_id(77);
  cluster.restart_server(3);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_state().get_drive(cluster.get_drive_id(3, 0)).record->state(), proto::OUT);
  EXPECT_TRUE(cluster.get_state().get_drive(cluster.get_drive_id(3, 0)).groups.empty());
  const auto status = cluster.get_status();
  ASSERT_EQ(status.servers(3).drives_size(), 1);
  EXPECT_EQ(status.servers(3).drives(0).state(), proto::UP);
  EXPECT_EQ(status.health(), proto::GetClusterStatus::HEALTHY);
}

TEST_F(MembershipTest, FailedDriveIsReformattedOnlyOnceNoGroupListsIt) {
  cluster.set_finishes_tasks(false);
  ModelCluster::Server& readable = cluster.get_server(3);
  ModelCluster::Server& unreadable = cluster.get_server(4);
  readable.heartbeat.mutable_drives(0)->set_failure("I/O error");
  unreadable.heartbeat.mutable_drives(0)->set_failure("bad superblock");
  unreadable.heartbeat.mutable_drives(0)->set_format_id(0);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_status().servers(3).drives(0).state(), proto::OUT);
  EXPECT_TRUE(readable.response.reformat_format_ids().empty());
  EXPECT_TRUE(unreadable.response.reformat_unreadable_indexes().empty());
  cluster.set_finishes_tasks(true);
  cluster.run_for(1s);
  EXPECT_EQ(readable.response.reformat_format_ids_size(), 1);
  EXPECT_EQ(unreadable.response.reformat_unreadable_indexes_size(), 1);
}

TEST_F(MembershipTest, ADriveWithPiecesOfAnEarlierClusterIsRefusedWithoutItsServer) {
  const DriveId drive_count = cluster.get_state().get_drive_count();
  proto::Heartbeat::Request& heartbeat = cluster.get_server(3).heartbeat;
  proto::DriveReport& report = *heartbeat.add_drives() = heartbeat.drives(0);
  report.set_index(1);
  report.set_format_id(UINT64_MAX);
  report.set_piece_count(1);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_state().get_drive_count(), drive_count);
  EXPECT_EQ(cluster.get_server_state(3), proto::UP);
  EXPECT_NE(cluster.get_status().servers(3).drives(1).failure().find("dcfs metadata restore"), std::string::npos);
  EXPECT_TRUE(cluster.get_server(3).response.reformat_format_ids().empty());
}

TEST_F(MembershipTest, ALostDriveTakesTheIndexThatShiftedNamesLeaveOver) {
  const DriveId lost_drive = cluster.get_drive_id(3);
  auto& drives = *cluster.get_server(3).heartbeat.mutable_drives();
  *drives.Add() = drives[0];
  drives[1].set_index(1);
  drives[1].set_format_id(UINT64_MAX);
  cluster.run_for(1s);
  drives[0].set_format_id(UINT64_MAX);
  drives[1].set_format_id(0);
  drives[1].set_failure("no such file");
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_state().get_drive(lost_drive).record->index(), 1);
  EXPECT_EQ(cluster.get_status().servers(3).drives(0).state(), proto::UP);
}

TEST_F(MembershipTest, FailureTextsNeedNotBeUtf8) {
  const std::string failure = "cannot read the drive /caf\xe9";
  const auto is_parsable = [](auto message) { return message.ParseFromString(message.SerializeAsString()); };
  cluster.get_server(3).heartbeat.mutable_drives(0)->set_failure(failure);
  cluster.run_for(1s);
  EXPECT_TRUE(is_parsable(cluster.get_server(3).heartbeat));
  EXPECT_TRUE(is_parsable(cluster.get_status()));
  EXPECT_TRUE(is_parsable(cluster.get_state().get_drive(cluster.get_drive_id(3)).state));
  EXPECT_TRUE(is_parsable(cluster.get_state().get_events().back()));
  proto::GroupTaskResult result;
  result.set_failure(failure);
  EXPECT_TRUE(is_parsable(result));
  proto::InventorySlots::Inventory inventory;
  inventory.set_failure(failure);
  EXPECT_TRUE(is_parsable(inventory));
}

TEST_F(MembershipTest, MassFailureExtendsTheGracePeriodToTenMinutes) {
  for (ServerId id = 0; id < 4; ++id) cluster.get_server(id).is_silent = true;
  cluster.run_for(599s);
  EXPECT_EQ(cluster.get_server_state(0), proto::DOWN);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_server_state(0), proto::OUT);
}

class ClusterSizeTest : public testing::TestWithParam<uint32_t> {
 protected:
  void set_silence(ServerId begin, ServerId end, bool is_silent) {
    for (ServerId id = begin; id < end; ++id) cluster.get_server(id).is_silent = is_silent;
  }

  ModelCluster cluster{{.server_count = GetParam(), .settings = {{"rebuild.grace_period", "60s"}}}};
};

TEST_P(ClusterSizeTest, ALateMajorityGetsMoreTimeButASingleServerDoesNot) {
  const ServerId late_count = GetParam() * 2 / 3;
  const uint64_t epoch = cluster.get_state().get_map().get_epoch();
  set_silence(0, late_count, true);
  cluster.run_for(6s);
  set_silence(0, late_count, false);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_state().get_map().get_epoch(), epoch);

  cluster.get_server(late_count).is_silent = true;
  cluster.run_for(2500ms);
  EXPECT_EQ(cluster.get_server_state(late_count), proto::DOWN);
  set_silence(0, late_count, true);
  cluster.run_for(11s);
  EXPECT_EQ(cluster.get_server_state(0), proto::DOWN);
}

TEST_P(ClusterSizeTest, AServerGetsMoreTimeWhileTheHeartbeatsOfOthersArriveLate) {
  const uint64_t epoch = cluster.get_state().get_map().get_epoch();
  cluster.get_server(4).is_silent = true;
  for (int round = 0; round < 4; ++round) {
    set_silence(0, 4, true);
    cluster.run_for(1s);
    set_silence(0, 4, false);
    cluster.run_for(500ms);
  }
  EXPECT_EQ(cluster.get_state().get_map().get_epoch(), epoch);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_server_state(4), proto::DOWN);
}

TEST_P(ClusterSizeTest, StallsOfTheLeaderDoNotRestartAGracePeriod) {
  cluster.get_server(3).is_silent = true;
  for (int round = 0; round < 3; ++round) {
    cluster.run_for(18s);
    cluster.stall_for(1500ms);
  }
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_server_state(3), proto::DOWN);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_server_state(3), proto::OUT);
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, ClusterSizeTest, testing::Values(12, 48, 240));

TEST_F(MembershipTest, AProcessWithOtherDrivesNeverTakesOverAnIdFromAnotherAddress) {
  proto::Heartbeat::Request duplicate = cluster.get_server(3).heartbeat;
  duplicate.set_incarnation(99);
  duplicate.mutable_server()->set_address("elsewhere:1");
  duplicate.mutable_drives(0)->set_format_id(77);
  cluster.get_server(3).is_silent = true;
  for (const Duration duration : {0s, 3s, 30s}) {
    cluster.run_for(duration);
    EXPECT_EQ(cluster.send_heartbeat(duplicate).get_code(), ErrorCode::kAlreadyExists);
  }
  cluster.restart_server(3);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_server_state(3), proto::UP);
}

// The parameter says whether the drive returns only through a reformat, or by itself with its pieces.
class FlappingDriveTest : public MembershipTest, public testing::WithParamInterface<bool> {};

TEST_P(FlappingDriveTest, TwentyFailuresCostOneRebuild) {
  const uint64_t stored_bytes = cluster.count_memberships(3) * 2 * kModelPieceSize;
  ModelCluster::Server& server = cluster.get_server(3);
  proto::DriveReport& drive = *server.heartbeat.mutable_drives(0);
  const auto run_server = [&](int second_count) {
    for (; second_count > 0; --second_count) {
      cluster.run_for(1s);
      if (GetParam() && server.response.reformat_format_ids().empty()) continue;
      if (GetParam()) drive.set_format_id(drive.format_id() + 1);
      drive.clear_failure();
    }
  };
  for (int count = 0; count < 20; ++count) {
    drive.set_failure("I/O error");
    run_server(11);
  }
  EXPECT_EQ(cluster.get_status().rebuilt_bytes(), stored_bytes);
  EXPECT_TRUE(cluster.get_status().servers(3).drives(0).is_on_probation());
  EXPECT_LE(cluster.get_state().find_server(3)->drives.size(), 4);

  run_server(600);
  EXPECT_FALSE(cluster.get_status().servers(3).drives(0).is_on_probation());
  EXPECT_NEAR(cluster.count_memberships(3), cluster.count_memberships(10), 4);
}

INSTANTIATE_TEST_SUITE_P(NeedsReformat, FlappingDriveTest, testing::Bool());

TEST(ProbationTest, LapsesWhileTheOtherServersAreTooFull) {
  ModelCluster cluster{{.server_count = 7}};
  cluster.set_finishes_tasks(true);
  for (int step = 0; step < 8; ++step) {
    for (const ServerId id : {0, 1}) cluster.get_server(id).is_silent = step % 2 == 0;
    cluster.run_for(8s);
  }
  const auto accepts_writes = [&](ServerId id) {
    return cluster.get_state().get_drive(cluster.get_drive_id(id)).record->accepts_writes();
  };
  ASSERT_FALSE(accepts_writes(0) || accepts_writes(1));
  proto::DriveReport& drive = *cluster.get_server(2).heartbeat.mutable_drives(0);
  drive.set_used_bytes(drive.capacity_bytes());
  cluster.run_for(1500ms);
  EXPECT_FALSE(accepts_writes(2));
  EXPECT_TRUE(accepts_writes(0) && accepts_writes(1));
}

class FlappingTest : public MembershipTest, public testing::WithParamInterface<std::tuple<int, uint32_t>> {};

TEST_P(FlappingTest, TwentyFlapsMoveTheDataAtMostOnce) {
  const auto [outage_seconds, server_count] = GetParam();
  uint64_t stored_bytes = 0;
  for (ServerId id = 0; id < server_count; ++id) stored_bytes += cluster.count_memberships(id) * 2 * kModelPieceSize;
  for (int flap = 0; flap < 20; ++flap) {
    for (const bool is_silent : {true, false}) {
      for (ServerId id = 0; id < server_count; ++id) cluster.get_server(id).is_silent = is_silent;
      cluster.run_for(is_silent ? std::chrono::seconds(outage_seconds) : 5s);
    }
  }
  EXPECT_LE(cluster.get_status().rebuilt_bytes(), stored_bytes);
  EXPECT_TRUE(cluster.get_state().find_server(0)->state.is_on_probation());
  EXPECT_EQ(cluster.count_memberships(0), 0);

  cluster.run_for(15min);
  EXPECT_FALSE(cluster.get_state().find_server(0)->state.is_on_probation());
  EXPECT_NEAR(cluster.count_memberships(0), cluster.count_memberships(10), 4);
}

INSTANTIATE_TEST_SUITE_P(Outages, FlappingTest, testing::Combine(testing::Values(3, 8, 15), testing::Values(1, 2)));

}  // namespace
}  // namespace dcfs::manager
