// Servers that answer late are alive.
#include <deque>

#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

class CongestedNetworkTest : public testing::TestWithParam<int> {
 protected:
  // Delays each packet of the servers from `first_id` on. The delay grows for 5 s, as that of a filling queue does.
  void raise_delay(ServerId first_id, Duration delay) {
    constexpr int kStepCount = 10;
    for (int step = 1; step <= kStepCount; ++step) {
      set_delay(first_id, delay * step / kStepCount);
      cluster_.run_for(500ms);
    }
  }
  void set_delay(ServerId first_id, Duration delay) {
    for (ServerId id = first_id; id < cluster_.get_server_count(); ++id)
      cluster_.get_simulator().set_host_conditions(cluster_.get_server(id).host, {.extra_delay = delay});
  }
  uint64_t fetch_map_epoch(ServerId id) {
    SimulatedClient& client = cluster_.get_administrator();
    const Address address = cluster_.get_server(id).record.address();
    return cluster_.run(client, [&] { return client.endpoint->call<proto::GetGroups>(address, {}, {1min}); })->epoch();
  }
  // A server's record changes whenever it becomes DOWN or UP.
  std::vector<ServerId> list_changed_servers() {
    cluster_.run_for(10s);
    std::vector<ServerId> ids;
    for (const auto& [id, server] : map_.get_servers().get_records()) {
      if (server.epoch() > initial_epoch_) ids.push_back(id);
    }
    return ids;
  }

  ClusterWithFiles cluster_{make_small_stripe_options(1)};
  const ClusterMap& map_ = cluster_.get_administrator().cluster->get_map();
  const uint64_t initial_epoch_ = map_.get_epoch();
};

TEST_P(CongestedNetworkTest, NoServerGoesDownAndNoCallFails) {
  TestClient client(cluster_);
  bool is_stopped = false;
  client.spawn([&](FileSystem& files) -> Task<> {
    while (!is_stopped) {
      const std::string name = std::to_string(cluster_.get_file_count());
      const auto inode = co_await write_file(files, kRootInode, name, cluster_.declare_file(64 * kKiB));
      EXPECT_TRUE(inode.is_ok()) << inode.get_status().to_string();
      co_await sleep_for(500ms);
    }
  });
  raise_delay(0, GetParam() * 1ms / 4);  // Both hosts delay both packets of a round trip.
  cluster_.run_for(40s);
  set_delay(0, 0s);
  is_stopped = true;
  EXPECT_EQ(list_changed_servers(), std::vector<ServerId>());
  ASSERT_TRUE(client.is_idle());
  cluster_.expect_readable_files();
}

TEST_P(CongestedNetworkTest, CongestedServersStayUpUnderAFastManagerAndLearnOfACrash) {
  constexpr ServerId kFirstIdWithoutManagerReplica = 5;
  raise_delay(kFirstIdWithoutManagerReplica, GetParam() * 1ms / 2);
  cluster_.run_for(15s);
  cluster_.crash_server(11);
  ASSERT_TRUE(cluster_.wait_for_server_state(11, proto::DOWN, 15s));
  const uint64_t epoch = cluster_.get_status()->map_epoch();
  cluster_.run_for(15s);
  EXPECT_GE(fetch_map_epoch(10), epoch);
  set_delay(0, 0s);
  EXPECT_EQ(list_changed_servers(), std::vector<ServerId>{11});
}

using CongestedElectionTest = CongestedNetworkTest;

TEST_P(CongestedElectionTest, AShardReplacesItsLeaderBeforeACallFails) {
  TestClient client(cluster_);
  raise_delay(0, GetParam() * 1ms / 4);
  cluster_.crash_server(cluster_.find_leader(get_raft_group_of_shard(0)));
  EXPECT_EQ(client.lookup("absent").get_code(), ErrorCode::kNotFound);
}

INSTANTIATE_TEST_SUITE_P(RoundTripMs, CongestedElectionTest, testing::Values(900, 1200, 1800),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(RoundTripMs, CongestedNetworkTest, testing::Values(600, 1200, 2000, 4000),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace dcfs
