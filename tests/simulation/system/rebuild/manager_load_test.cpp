#include "simulation/system/support/operations_fixture.h"
#include "support/modelled_server.h"

namespace dcfs {
namespace {

// Five real servers run the manager, and pay processor time for their traffic. Modelled servers change their slots far
// faster than the manager takes reports.
class ManagerLoadTest : public testing::Test, public OperationsFixture {
 protected:
  static constexpr ServerId kRealServerCount = 5;
  static constexpr uint32_t kModelledServerCount = 64;
  static constexpr uint64_t kChangesPerSecond = 100'000;

  ManagerLoadTest()
      : OperationsFixture(
            {.server_count = kRealServerCount, .drive_size = 64 * kMiB, .settings = {{"metadata.shards", "1"}}}) {}

  void SetUp() override {
    for (ServerId id = kRealServerCount; servers.size() < kModelledServerCount; ++id) {
      SimulatedProcess& process = cluster.get_simulator().create_process(fmt::format("modelled-{}", id));
      const ModelledServer::Options options{.id = id,
                                            .address = process.get_host() + ":7000",
                                            .seeds = {cluster.get_server(0).record.address()},
                                            .drive_count = 3,
                                            .task_duration = 100ms};
      process.run_function([&] {
        servers[id] = {&process, std::make_unique<ModelledServer>(process.create_transport(Role::kServer), options)};
      });
    }
    SimulatedClient& administrator = cluster.add_rpc_client(Role::kAdministrator);
    cluster.run(administrator, [&] { return drain_real_drives(*administrator.cluster, kRealServerCount); });
    run_for(8s);
    for (auto& [id, entry] : servers) entry.process->run_function([&] { entry.server->fill_slots(); });
    for (ServerId id = 0; id < kRealServerCount; ++id) {
      cluster.get_server(id).process->set_cpu_costs({.per_message = 25us});
    }
    cluster.get_server(cluster.find_leader(kManagerRaftGroup))
        .process->set_cpu_costs({.per_message = 25us, .per_mebibyte = 20ms});
    set_changes_per_second(kChangesPerSecond);
    term = call_manager<proto::GetRaftStatus>({})->term();
    run_for(3s);
  }

  void TearDown() override {
    while (!servers.empty()) stop_server(servers.begin()->first);
  }

  void set_changes_per_second(uint64_t count) {
    for (auto& [id, entry] : servers) entry.server->set_changes_per_second(count / kModelledServerCount);
  }

  void stop_server(ServerId id) {
    servers.at(id).process->run_function([&] { servers.erase(id); });
  }

  // Counts the stripes in the groups of a stopped server, from the slots of the others.
  uint64_t count_degraded_stripes(ServerId lost_server) {
    const ClusterMap& map = servers.begin()->second.server->get_map();
    const auto get_server_id = [&](DriveId drive) { return map.find_server_of_drive(drive)->id(); };
    uint64_t stripe_count = 0;
    map.get_groups().visit_changes(0, [&](const proto::GroupRecord& group) {
      if (std::ranges::count(group.drive_ids(), lost_server, get_server_id) == 0) return true;
      uint64_t piece_count = 0;
      for (uint32_t slot = 0; std::cmp_less(slot, group.drive_ids_size()); ++slot) {
        const auto member = servers.find(get_server_id(group.drive_ids(slot)));
        if (member == servers.end()) continue;
        piece_count =
            std::max(piece_count, member->second.server->count_pieces(group.drive_ids(slot), {group.id(), slot}));
      }
      stripe_count += piece_count;
      return true;
    });
    return stripe_count;
  }

  int64_t count_down_events() {
    return std::ranges::count_if(call_manager<proto::ListEvents>({})->events(), [](const auto& event) {
      return event.description().find(" is down") != std::string::npos;
    });
  }

  struct Entry {
    SimulatedProcess* process = nullptr;
    std::unique_ptr<ModelledServer> server;
  };
  std::map<ServerId, Entry> servers;
  uint64_t term = 0;
};

TEST_F(ManagerLoadTest, TheLeadersLoadDoesNotFollowTheRateOfChanges) {
  SimulatedProcess& leader = *cluster.get_server(cluster.find_leader(kManagerRaftGroup)).process;
  const auto measure_cpu_time = [&](uint64_t changes_per_second) {
    set_changes_per_second(changes_per_second);
    const Duration start_time = leader.get_cpu_time();
    run_for(3s);
    return to_seconds(leader.get_cpu_time() - start_time);
  };
  const double cpu_seconds = measure_cpu_time(kChangesPerSecond / 2);
  EXPECT_LE(measure_cpu_time(5 * kChangesPerSecond), 1.1 * cpu_seconds);
  fmt::print("{:.3f} cores\n", cpu_seconds / 3);
}

TEST_F(ManagerLoadTest, TheFirstStatusThatShowsALossCountsItExactly) {
  set_changes_per_second(0);
  stop_server(50);
  ClusterStatus::Response status;
  const auto is_down = [&](const ClusterStatus::Response& current) {
    status = current;
    return status.servers(50).record().state() == proto::DOWN;
  };
  ASSERT_TRUE(cluster.wait_for_status(is_down, 4s));
  EXPECT_FALSE(status.is_counting_stripes());
  EXPECT_EQ(status.one_piece_lost_count(), count_degraded_stripes(50));
}

TEST_F(ManagerLoadTest, ARebuildKeepsTheLeaderAndSharesEpochs) {
  stop_server(50);
  ASSERT_TRUE(cluster.wait_for_server_state(50, proto::OUT));
  const uint64_t epoch = get_status().map_epoch();
  ASSERT_TRUE(cluster.wait_until_healthy(15s));
  // For 3,000 tasks.
  EXPECT_LE(get_status().map_epoch() - epoch, 100);
  EXPECT_EQ(call_manager<proto::GetRaftStatus>({})->term(), term);
  EXPECT_EQ(count_down_events(), 1);
}

TEST_F(ManagerLoadTest, ANewLeaderIsNeverHealthyForLackOfReports) {
  for (const ServerId id : {50, 51}) stop_server(id);
  ASSERT_TRUE(cluster.wait_for_server_state(51, proto::DOWN));
  cluster.crash_server(cluster.find_leader(kManagerRaftGroup));
  const auto has_spares = [](const ClusterStatus::Response& status) {
    EXPECT_NE(status.health(), ClusterStatus::HEALTHY);
    return status.health() == ClusterStatus::DEGRADED && !status.is_counting_stripes();
  };
  ASSERT_TRUE(cluster.wait_for_status(has_spares, 7s));
  EXPECT_EQ(get_status().two_pieces_lost_count(), 0);
  EXPECT_EQ(count_down_events(), 3);
}

}  // namespace
}  // namespace dcfs
