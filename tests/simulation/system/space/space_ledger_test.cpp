// A write waits only while reclaimable bytes cover it, and copies take their space from the same ledger.
#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

constexpr uint64_t kLedgerDriveSize = 32 * kMiB;

Duration measure_refusal(SpaceBudgetFixture& fixture) {
  const TimePoint start_time = fixture.get_time();
  EXPECT_EQ(fixture.add_file().get_code(), ErrorCode::kNoSpace);
  return fixture.get_time() - start_time;
}

TEST(SpaceLedgerTest, AServerThatReturnsWithoutGarbageDelaysNoRefusal) {
  SpaceBudgetFixture fixture({.drive_size = kLedgerDriveSize, .settings = {{"rebuild.grace_period", "1m"}}});
  fixture.fill_until_refused();
  fixture.cluster.crash_server(11);
  ASSERT_TRUE(fixture.cluster.wait_for_server_state(11, proto::DOWN));
  fixture.cluster.start_server(11);
  ASSERT_TRUE(fixture.cluster.wait_for_server_state(11, proto::UP));
  EXPECT_LT(measure_refusal(fixture), 5s);
}

TEST(SpaceLedgerTest, CompactionThatFreesTooLittleDelaysNoRefusal) {
  SpaceBudgetFixture fixture({.drive_size = kLedgerDriveSize});
  fixture.fill_until_refused();
  TestClient truncator(fixture.cluster);
  truncator.spawn([inode = truncator.lookup("0")->inode_id()](FileSystem& files) -> Task<> {
    proto::SetAttributes::Request request;
    request.set_inode_id(inode);
    for (request.set_size(SpaceBudgetFixture::kFileSize);; co_await sleep_for(10ms)) {
      request.set_size(request.size() - 1);
      EXPECT_TRUE((co_await files.set_attributes(request)).is_ok());
    }
  });
  EXPECT_LT(measure_refusal(fixture), 5s);
}

TEST(SpaceLedgerTest, NoWriteWaitsForTheObsoleteSlotsOfAServerThatWasOut) {
  SpaceBudgetFixture fixture({.drive_size = kLedgerDriveSize});
  fixture.fill_to_fraction(0.96);
  fixture.cluster.crash_server(11);
  ASSERT_TRUE(fixture.cluster.wait_for_server_state(11, proto::OUT));
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  const uint64_t available_bytes = fixture.get_capacity().available_bytes();
  fixture.cluster.start_server(11);
  EXPECT_NEAR(fixture.get_capacity().available_bytes(), available_bytes, kMiB);
  const TimePoint start_time = fixture.get_time();
  EXPECT_EQ(fixture.add_file().get_message(), "");
  EXPECT_LT(fixture.get_time() - start_time, 5s);
}

TEST(SpaceLedgerTest, AHolderOfAllCreditCannotTakeBackWhatABlockedWriteNeeds) {
  SpaceBudgetFixture fixture({.drive_size = kLedgerDriveSize});
  SimulatedClient& caller = fixture.cluster.add_rpc_client(Role::kClient);
  const auto acquire_credit = [&](uint64_t client_id, uint64_t held_bytes, uint64_t needed_bytes, uint64_t blocked_ms) {
    proto::AcquireSpaceCredit::Request request;
    request.set_client_id(client_id);
    request.set_held_bytes(held_bytes);
    request.set_requested_bytes(blocked_ms > 0 ? needed_bytes : kGiB);
    request.set_needed_bytes(needed_bytes);
    request.set_reserved_bytes(held_bytes + needed_bytes);
    request.set_blocked_ms(blocked_ms);
    return fixture.cluster
        .run(caller,
             [&] { return caller.cluster->call_leader<proto::AcquireSpaceCredit>(kManagerRaftGroup, request, 10s); })
        ->granted_bytes();
  };
  fixture.run_for(5s);
  const uint64_t free_bytes = acquire_credit(1, 0, kMiB, 0);
  ASSERT_EQ(acquire_credit(2, 0, 4 * kMiB, 1000), 0);
  EXPECT_EQ(acquire_credit(1, free_bytes - 4 * kMiB, kMiB, 0), 0);
  EXPECT_EQ(acquire_credit(2, 0, 4 * kMiB, 1100), 4 * kMiB);
}

// Each request replaces what the same writer declared before.
TEST(SpaceLedgerTest, CopiesAndClientsCannotReserveTheSameSpace) {
  SpaceBudgetFixture fixture({.drive_size = kLedgerDriveSize});
  fixture.fill_to_fraction(0.3);
  SimulatedClient& holder = fixture.cluster.add_rpc_client(Role::kClient);
  const auto call_ledger = [&](const proto::AcquireSpaceCredit::Request& request) {
    return *fixture.cluster.run(holder, [&] {
      return holder.cluster->call_leader<proto::AcquireSpaceCredit>(kManagerRaftGroup, request, 10s);
    });
  };
  const auto request_copy = [&](uint64_t growth_bytes, proto::AcquireSpaceCredit::Copy::Limit limit) {
    proto::AcquireSpaceCredit::Request request;
    request.set_client_id(1);
    request.mutable_copy()->set_raw_bytes(std::max(growth_bytes, kMiB));
    request.mutable_copy()->set_growth_bytes(growth_bytes);
    request.mutable_copy()->set_limit(limit);
    return call_ledger(request).copy_decision();
  };
  using Credit = proto::AcquireSpaceCredit;
  fixture.run_for(5s);
  EXPECT_EQ(request_copy(7 * kLedgerDriveSize, Credit::Copy::BUDGET), Credit::REFUSED);
  EXPECT_EQ(request_copy(7 * kLedgerDriveSize, Credit::Copy::DRIVES), Credit::GRANTED);
  EXPECT_EQ(request_copy(4 * kLedgerDriveSize, Credit::Copy::BUDGET), Credit::GRANTED);

  Credit::Request write;
  write.set_client_id(2);
  write.set_requested_bytes(12 * kLedgerDriveSize);
  EXPECT_LT(call_ledger(write).granted_bytes(), 3 * kLedgerDriveSize);
  EXPECT_EQ(request_copy(0, Credit::Copy::BUDGET), Credit::GRANTED);
  EXPECT_GT(call_ledger(write).granted_bytes(), 5 * kLedgerDriveSize);
  EXPECT_EQ(request_copy(kMiB, Credit::Copy::BUDGET), Credit::DELAYED);
  EXPECT_EQ(request_copy(7 * kLedgerDriveSize, Credit::Copy::DRIVES), Credit::DELAYED);
  EXPECT_EQ(request_copy(0, Credit::Copy::BUDGET), Credit::GRANTED);
}

TEST(SlowShardTest, AWriteWaitsForTheDeletionsOfAShardThatAnswersLate) {
  SpaceBudgetFixture fixture({.drive_size = 16 * kMiB, .settings = {{"metadata.shards", "1"}}});
  SimulatedCluster& cluster = fixture.cluster;
  fixture.fill_until_refused();
  const FileHandle handle = fixture.client.create("new").handle;
  const std::string data = make_test_string(4 * kMiB, 1);
  fixture.run_for(10s);
  ASSERT_EQ(fixture.client.write(handle, 0, data).get_code(), ErrorCode::kNoSpace);
  const ClusterMap& map = cluster.get_administrator().cluster->get_map();
  for (const proto::RaftMember& member : map.get_raft_groups().find(get_raft_group_of_shard(0))->members())
    cluster.get_simulator().set_host_conditions(cluster.get_server(member.server_id()).host, {.extra_delay = 150ms});
  for (const char* name : {"0", "1"})
    fixture.client.spawn(
        [name](FileSystem& files) -> Task<> { EXPECT_TRUE((co_await files.remove(kRootInode, name, false)).is_ok()); });
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return fixture.client.is_idle(); }, 1min));
  EXPECT_EQ(fixture.client.write(handle, 0, data).get_status().get_message(), "");
}

}  // namespace
}  // namespace dcfs
