// Each ordering rule exists because of one race. A test's parameter is the moment at which the second event happens,
// and its steps cover the whole of the first.
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr ServerId kVictim = 7;
constexpr int kStepCount = 8;

SimulatedClusterOptions make_seeded_options(uint64_t seed) {
  SimulatedClusterOptions options = make_small_stripe_options(seed);
  options.server_count = 8;
  options.drive_bandwidth = 4 * kMiB;
  options.settings["metadata.shards"] = "1";
  options.settings["rebuild.grace_period"] = "0s";
  return options;
}

class OrderingRuleTest : public testing::TestWithParam<int> {
 protected:
  // Returns at the parameter's moment of the victim's rebuild.
  void run_into_rebuild() {
    cluster.write_files(4, 2 * kMiB);
    for (ServerId id = 0; id < cluster.get_server_count(); ++id)
      old_drives.push_back(*cluster.get_server(id).drives[0]);
    cluster.set_isolated(kVictim, true);
    ASSERT_TRUE(cluster.wait_for_server_state(kVictim, proto::OUT));
    cluster.run_for(GetParam() * 40ms);
  }

  // Holds the client's messages from the parameter's moment of a write until the victim has been swapped out.
  void write_across_a_swap(const std::vector<std::string>& unreachable_hosts) {
    TestClient client(cluster);
    const FileHandle handle = client.create("0").handle;
    ASSERT_TRUE(client.write(handle, 0, cluster.declare_file(kMiB).get_string_view()).is_ok());
    std::optional<Status> outcome;
    client.spawn([&](FileSystem& files) -> Task<> { outcome = co_await files.close(handle); });
    cluster.run_for(GetParam() * GetParam() * 1ms);
    const std::string& host = client.get_client().host;
    for (const std::string& other : unreachable_hosts) cluster.get_simulator().set_link_blocked(host, other, true);
    cluster.run_for(100ms);
    cluster.get_simulator().set_host_isolated(host, true);
    cluster.wipe_server(kVictim);
    ASSERT_TRUE(cluster.wait_for_server_state(kVictim, proto::OUT));
    ASSERT_TRUE(cluster.wait_until_healthy());
    cluster.get_simulator().unblock_all_links();
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return outcome.has_value(); }, 5s));
    EXPECT_TRUE(outcome->is_ok()) << outcome->to_string();
  }

  std::vector<std::string> list_hosts(ServerId count) {
    std::vector<std::string> hosts;
    hosts.reserve(count);
    for (ServerId id = 0; id < count; ++id) hosts.push_back(cluster.get_server(id).host);
    return hosts;
  }

  ClusterWithFiles cluster{make_seeded_options(GetParam())};
  std::vector<SimulatedDrive> old_drives;
};

INSTANTIATE_TEST_SUITE_P(AtEveryMoment, OrderingRuleTest, testing::Range(0, kStepCount));

// The rebuild must include stripes that no file refers to yet.
TEST_P(OrderingRuleTest, SealCoversAStripeThatCommitsAfterTheSwap) {
  write_across_a_swap(list_hosts(cluster.get_server_count()));
  cluster.expect_full_redundancy();
}

// The rebuild finds stripes that it cannot complete. It closes their id range, and the client writes them again.
TEST_P(OrderingRuleTest, RangeClosureRejectsAStripeWhosePiecesArriveAfterTheSwap) {
  write_across_a_swap(list_hosts(4));
  cluster.expect_full_redundancy();
}

TEST_P(OrderingRuleTest, SwapIsRefusedForADestinationThatRestartsWithoutItsNewPieces) {
  run_into_rebuild();
  const ServerId destination = (cluster.find_leader(kManagerRaftGroup) + 1) % kVictim;
  cluster.crash_server(destination);
  cluster.get_server(destination).drives[0]->restore(old_drives[destination]);
  cluster.start_server(destination);
  cluster.expect_full_redundancy();
}

TEST_P(OrderingRuleTest, SwapSurvivesTheLossOfTheManagersLeader) {
  run_into_rebuild();
  const ServerId leader = cluster.find_leader(kManagerRaftGroup);
  cluster.crash_server(leader);
  cluster.start_server(leader);
  cluster.expect_full_redundancy();
}

// The cancelled tasks have sealed their groups and left pieces on their destinations.
TEST_P(OrderingRuleTest, CancellationReopensTheGroupsAndLeavesNoPieces) {
  run_into_rebuild();
  cluster.set_isolated(kVictim, false);
  cluster.write_files(2, kMiB);
  cluster.expect_full_redundancy();
  const uint64_t stored_bytes = cluster.check_pieces().verified_bytes;
  EXPECT_TRUE(
      cluster.wait_for_status([&](const auto& status) { return status.used_raw_bytes() <= stored_bytes * 1.3; }, 1min));
}

TEST_P(OrderingRuleTest, RestartOfEveryServerDuringARebuildLosesNoPiece) {
  run_into_rebuild();
  for (ServerId id = 0; id < kVictim; ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < kVictim; ++id) cluster.start_server(id);
  cluster.expect_full_redundancy();
}

// A new leader of the manager knows nothing yet about the replicas, which must not count as healthy.
TEST_P(OrderingRuleTest, RestartedServersCountOnlyOnceTheirReplicasAreBack) {
  cluster.write_files(4, 64 * kKiB);
  for (int round = 0; round < 4; ++round) {
    const ServerId first = cluster.find_leader(kManagerRaftGroup);
    cluster.wipe_server(first);
    cluster.start_server(first);
    const ServerId second = cluster.find_leader(kManagerRaftGroup);
    cluster.run_for(GetParam() * 20ms);
    cluster.wipe_server(second);
    cluster.start_server(second);
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
  cluster.expect_readable_files();
}

}  // namespace
}  // namespace dcfs
