// The network holds an administrator's request until after a later change.
#include "admin/settings_change.h"
#include "simulation/system/support/volume_fixture.h"

namespace dcfs {
namespace {

class DelayedChangeTest : public testing::Test, public VolumeFixture {
 protected:
  // Cuts a client off from the leader before each message of its change in turn. Another server forwards its retry.
  void expect_later_change_to_stay(RaftGroupId raft_group,
                                   const std::function<Task<Status>(ClusterClient&, uint64_t)>& set_value,
                                   const std::function<uint64_t()>& get_value) {
    Simulator& simulator = cluster.get_simulator();
    run_for(15s);
    simulator.set_network_delay(1ms, 1ms);
    for (Duration delay = 0ms; delay < 30ms; delay += 2ms) {
      SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
      // A cancellation that arrived together with the request would drop it.
      simulator.set_link_capacity(client.host, {.bandwidth = 64 * kKiB});
      const auto run_change = [&](uint64_t value) {
        return cluster.run(client, [&] { return set_value(*client.cluster, value); }).get_message();
      };
      ASSERT_EQ(run_change(100), "");
      run_for(1s);
      const std::string& leader_host = cluster.get_server(cluster.find_leader(raft_group)).host;
      simulator.schedule_event(simulator.get_time() + delay,
                               [&] { simulator.set_link_blocked(client.host, leader_host, true); });
      ASSERT_EQ(run_change(200), "");
      ASSERT_EQ(administer(set_value, 300).get_message(), "");
      run_for(100ms);
      simulator.unblock_all_links();
      run_for(2s);
      EXPECT_EQ(get_value(), 300) << format_duration(delay);
      cluster.crash_client(client);
    }
  }
};

TEST_F(DelayedChangeTest, OfAVolumeUndoesNoLaterOne) {
  add_volume("team");
  expect_later_change_to_stay(
      get_raft_group_of_shard(kRootShard),
      [](ClusterClient& client, uint64_t value) { return change_volume(client, "team", make_limits(value)); },
      [&] { return administer(list_volumes, 5s)->volumes(0).record().settings().byte_limit(); });
}

TEST_F(DelayedChangeTest, OfASettingUndoesNoLaterOne) {
  expect_later_change_to_stay(
      kManagerRaftGroup,
      [](ClusterClient& client, uint64_t value) {
        return change_setting(client, "rebuild.grace_period", fmt::format("{}s", value));
      },
      [&] { return cluster.get_administrator().cluster->get_map().get_settings().grace_period / 1s; });
}

}  // namespace
}  // namespace dcfs
