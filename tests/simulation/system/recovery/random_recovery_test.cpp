// Random recoveries of a deployment with five seeds, whose lost servers return late, with their replicas.
// DCFS_FIRST_SEED and DCFS_SEED_COUNT select the seeds.
#include <gmock/gmock.h>

#include "admin/service_modes.h"
#include "simulation/system/support/recovery_fixture.h"
#include "simulation/system/support/seed_range.h"

namespace dcfs {
namespace {

constexpr uint32_t kInitialServerCount = 14;

class RandomRecoveryTest : public testing::TestWithParam<uint64_t> {
 protected:
  explicit RandomRecoveryTest(
      SimulatedClusterOptions options = RecoveryFixture::make_deployment_options(GetParam(), kInitialServerCount))
      : fixture(std::move(options)) {}

  std::vector<ServerId> choose_servers(std::vector<ServerId> servers, size_t count) {
    std::ranges::shuffle(servers, random);
    servers.resize(std::min(count, servers.size()));
    return servers;
  }

  std::vector<ServerId> list_all_servers() const {
    std::vector<ServerId> servers(fixture.cluster.get_server_count());
    std::iota(servers.begin(), servers.end(), 0);
    return servers;
  }

  std::vector<ServerId> list_stopped_servers() {
    std::vector<ServerId> servers = list_all_servers();
    std::erase_if(servers, [&](ServerId id) { return fixture.cluster.get_server(id).is_running(); });
    return servers;
  }

  Duration draw_duration(Duration limit) { return limit * (random() % 100) / 100; }

  // Stops three or more voters of one group. The others may lose all their stores.
  void lose_quorum() {
    const RaftGroupId raft_group = random() % 2 == 0 ? kManagerRaftGroup : random() % RecoveryFixture::kGroupCount;
    fixture.crash_servers(choose_servers(fixture.list_voters(raft_group), 3 + random() % 3));
    if (random() % 3 == 0) fixture.erase_stores(fixture.list_running_servers(), random() % 2 == 0 ? "" : "0-");
  }

  // Another administrator's command runs meanwhile, and is killed at some point.
  void restore_metadata() {
    const auto make_options = [&] { return fixture.make_options(true, choose_servers(list_all_servers(), 8)); };
    SimulatedClient& other = fixture.cluster.add_unconnected_client(Role::kAdministrator);
    if (random() % 2 == 0) {
      other.process->run_function([&] {
        other.scope->spawn([&other, options = make_options()]() -> Task<> {
          std::ignore = co_await recovery::recover_metadata(*other.cluster, options);
        });
      });
      fixture.run_for(4s + draw_duration(3s));
      if (random() % 2 == 0) fixture.cluster.crash_client(other);
    }
    const Status status = fixture.run_recovery(make_options());
    fixture.cluster.crash_client(other);
    ASSERT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kAlreadyExists)
        << status.to_string() << fixture.output;
  }

  // They start in three random batches, after a power cut or beside the others.
  void start_stopped_servers(bool erases_generations = false) {
    if (random() % 3 != 0) fixture.crash_servers(fixture.list_running_servers());
    std::array<std::vector<ServerId>, 3> batches;
    for (const ServerId id : list_stopped_servers()) batches[random() % batches.size()].push_back(id);
    for (const std::vector<ServerId>& batch : batches) {
      if (erases_generations) {
        fixture.erase_stores(batch, "generations");
      } else {
        fixture.start_servers(batch);
      }
      fixture.run_for(draw_duration(40s));
    }
  }

  // The drain may be refused, and a recovery may revert it.
  void start_drain() {
    ++drain_count;
    const ServerId id = random() % fixture.cluster.get_server_count();
    SimulatedClient& client = fixture.cluster.add_rpc_client(Role::kAdministrator);
    std::ignore = fixture.cluster.run(client, [&] { return set_service_mode(*client.cluster, {id}, proto::DRAINING); });
    fixture.cluster.crash_client(client);
  }

  // The backup is used only if a group has no replica left.
  Status recover_on(SimulatedClient& client) {
    Status status;
    for (const bool uses_backup : {false, true}) {
      const auto options = fixture.make_options(uses_backup, choose_servers(list_all_servers(), 9));
      status = fixture.cluster.run(client, [&] { return recovery::recover_metadata(*client.cluster, options); });
      if (status.get_code() != ErrorCode::kNotFound) break;
    }
    return status;
  }

  // The administrator's clock is wrong by up to a month.
  void recover_with_wrong_clock() {
    SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
    client.process->step_wall_clock(draw_duration(60 * 24h) - 30 * 24h);
    Status status = recover_on(client);
    // A drained server is no witness, so half of the servers can be a quorum. One of them then starts without its
    // replicas, because --force would exclude the partition that follows.
    if (status.get_message().find("cannot be fenced") != std::string::npos) {
      const bool is_tie = status.get_message().find("half of the failure domains") != std::string::npos;
      ASSERT_GE(2 * list_stopped_servers().size(), kInitialServerCount - drain_count + (is_tie ? 0 : 1));
      fixture.erase_stores({list_stopped_servers().back()}, "");
      status = recover_on(client);
    }
    fixture.cluster.crash_client(client);
    ASSERT_TRUE(status.is_ok()) << status.to_string() << fixture.output;
  }

  // They may form the old groups again, and are stopped afterwards unless the partition heals.
  void run_lost_servers_behind_partition() {
    const std::vector<ServerId> lost_servers = list_stopped_servers();
    Simulator& simulator = fixture.cluster.get_simulator();
    fixture.set_partition(lost_servers, fixture.list_running_servers());
    fixture.start_servers(lost_servers);
    fixture.run_for(draw_duration(60s));
    if (random() % 2 == 0) fixture.crash_servers(lost_servers);
    simulator.unblock_all_links();
    fixture.run_for(draw_duration(20s));
  }

  RecoveryFixture fixture;
  std::mt19937_64 random{GetParam()};
  uint32_t drain_count = 0;
};

TEST_P(RandomRecoveryTest, NoFileThatIsUnchangedSinceTheBackupOrNewerThanTheRecoveryIsLost) {
  for (int round = 0; round < 2; ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    fixture.write_directories(fmt::format("/before-{}-", round), 3);
    ASSERT_TRUE(fixture.back_up().is_ok());
    for (size_t count = random() % 4; count > 0; --count) fixture.cluster.add_server();
    fixture.run_for(draw_duration(40s));

    lose_quorum();
    ASSERT_NO_FATAL_FAILURE(restore_metadata());
    fixture.run_for(5s + draw_duration(30s));
    if (random() % 2 == 0) fixture.run_fsck();
    fixture.write_directories(fmt::format("/after-{}-", round), 3);
    fixture.run_for(draw_duration(30s));

    start_stopped_servers();
    ASSERT_NO_FATAL_FAILURE(fixture.expect_whole_cluster());
  }
}

TEST_P(RandomRecoveryTest, NoFileIsLostWithDrainsPartitionsWrongClocksAndLostStores) {
  for (int round = 0; round < 2; ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    fixture.write_directories(fmt::format("/before-{}-", round), 3);
    ASSERT_TRUE(fixture.back_up().is_ok());
    for (size_t count = random() % 3; count > 0; --count) fixture.cluster.add_server();
    if (random() % 2 == 0) start_drain();
    fixture.run_for(draw_duration(20s));

    lose_quorum();
    fixture.crash_servers(choose_servers(fixture.list_running_servers(), random() % 3));
    ASSERT_NO_FATAL_FAILURE(recover_with_wrong_clock());
    fixture.run_for(5s + draw_duration(30s));
    if (random() % 2 == 0) fixture.run_fsck();
    fixture.write_directories(fmt::format("/after-{}-", round), 3);
    if (random() % 2 == 0) run_lost_servers_behind_partition();

    // One of them may have a new address, or a blank drive and directory.
    for (const ServerId id : choose_servers(list_stopped_servers(), random() % 2)) {
      if (id >= 5 && random() % 2 == 0) {
        fixture.cluster.change_address(id);
      } else {
        fixture.cluster.wipe_server(id);
      }
    }
    start_stopped_servers(/*erases_generations=*/random() % 2 == 0);
    ASSERT_NO_FATAL_FAILURE(fixture.expect_whole_cluster());
  }
}

// It has seven placement racks of two servers.
class RandomRecoveryTestWithRacks : public RandomRecoveryTest {
 protected:
  RandomRecoveryTestWithRacks() : RandomRecoveryTest(make_rack_options()) {}

  static SimulatedClusterOptions make_rack_options() {
    SimulatedClusterOptions options = RecoveryFixture::make_deployment_options(GetParam(), kInitialServerCount);
    options.placement_rack_count = 7;
    options.settings["layout.max_pieces_per_rack"] = std::to_string(1 + GetParam() % 2);
    return options;
  }
};

// Either an election waits for one paused voter after a power cut, or three voters are paused and one of them resumes.
TEST_P(RandomRecoveryTestWithRacks, NoConfirmedFileIsLostIfAGroupElectsALeaderDuringTheCommand) {
  for (int round = 0; round < 2; ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    fixture.write_directories(fmt::format("/before-{}-", round), 3);
    const bool has_power_cut = random() % 2 == 0;
    const std::vector<ServerId> voters =
        fixture.list_voters(random() % 2 == 0 ? kManagerRaftGroup : get_raft_group_of_shard(0));
    const std::vector<ServerId> paused_servers = choose_servers(voters, has_power_cut ? 1 : 3);
    for (const ServerId id : paused_servers) fixture.cluster.get_server(id).process->pause();
    if (has_power_cut) {
      std::vector<ServerId> servers = list_all_servers();
      std::erase(servers, paused_servers[0]);
      fixture.crash_servers(servers);
      fixture.start_servers(servers);
    }
    fixture.run_for(draw_duration(10s));
    std::optional<Status> status;
    SimulatedClient& client = fixture.start_recovery(status);
    if (!has_power_cut) {
      fixture.run_for(8s + draw_duration(12s));
      fixture.cluster.get_server(paused_servers[0]).process->resume();
    }
    ASSERT_NO_FATAL_FAILURE(fixture.create_files_until(status));
    fixture.cluster.crash_client(client);
    EXPECT_TRUE(!has_power_cut || status->get_code() == ErrorCode::kAlreadyExists) << status->to_string();

    fixture.crash_servers(paused_servers);
    fixture.start_servers(paused_servers);
    fixture.run_for(30s);
    // It lifts the fence of a command that was refused.
    std::ignore = fixture.recover_quorum();
    ASSERT_NO_FATAL_FAILURE(fixture.expect_whole_cluster());
    EXPECT_TRUE(fixture.get_status().loss_tolerance().has_server_count_with_rack());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRecoveryTest, make_seed_range(12), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seeds, RandomRecoveryTestWithRacks, make_seed_range(12), testing::PrintToStringParamName());

}  // namespace
}  // namespace dcfs
