// How the manager tells the successive processes of one server apart.
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

TEST(ServerRestartTest, ADelayedHeartbeatOfAnEarlierProcessDoesNotDisplaceTheRunningOne) {
  ClusterWithFiles cluster({.server_count = 7, .settings = {{"metadata.shards", "1"}}});
  cluster.write_files(2, 100 * kKiB);
  cluster.run_for(15s);
  const ServerId id = (cluster.find_leader(kManagerRaftGroup) + 1) % cluster.get_server_count();
  const std::string& host = cluster.get_server(id).host;
  cluster.get_simulator().set_host_conditions(host, {.extra_delay = 8s});
  cluster.run_for(600ms);  // Longer than the interval between heartbeats.
  cluster.get_simulator().set_host_conditions(host, {});
  for (int count = 0; count < 2; ++count) {
    cluster.crash_server(id);
    cluster.start_server(id);
    cluster.run_for(2s);
  }
  ASSERT_TRUE(cluster.wait_for_server_state(id, proto::UP, 2s));
  EXPECT_FALSE(cluster.wait_for_server_state(id, proto::DOWN, 15s));

  SimulatedClient& administrator = cluster.get_administrator();
  const auto events = cluster.run(
      administrator, [&] { return administrator.cluster->call_leader<proto::ListEvents>(kManagerRaftGroup, {}, 10s); });
  const auto is_restart = [](const auto& event) { return event.description().find("restarted") != std::string::npos; };
  EXPECT_EQ(std::ranges::count_if(events->events(), is_restart), 2);
}

}  // namespace
}  // namespace dcfs
