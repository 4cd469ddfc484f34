// Restores that create a copy of a cluster. See docs/operator/recovery.md.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "admin/bootstrap.h"
#include "cluster/recovery/generation.h"
#include "cluster/recovery/witness_set.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using recovery::RecoveryTarget;
using testing::HasSubstr;

// The drives move to other machines twice. The parameter is the prefix of the stores that are lost afterwards.
class MovedClusterTest : public testing::TestWithParam<std::string>, public RecoveryFixture {
 protected:
  MovedClusterTest() : RecoveryFixture(make_deployment_options(/*seed=*/1, /*server_count=*/8)) {}

  Lineage fetch_lineage() { return get_lineage(cluster.add_rpc_client().cluster->get_map()); }
};

INSTANTIATE_TEST_SUITE_P(LostStores, MovedClusterTest, testing::Values("", "0-", "1-"));

TEST_P(MovedClusterTest, ABackupFromBeforeBothMovesIsRestoredInThePresentLineage) {
  write_directories("/d", 3);
  ASSERT_TRUE(back_up().is_ok());
  const std::filesystem::path first_backup_path = directory.get_path() / "first-backup";
  std::filesystem::copy_file(backup_path, first_backup_path);
  const std::vector<ServerId> servers = list_running_servers();
  for (int move_count = 0; move_count < 2; ++move_count) {
    crash_servers(servers);
    for (const ServerId id : servers) cluster.change_address(id);
    erase_stores(servers, "");
    recovery::RecoveryOptions options = make_options(true);
    options.target = RecoveryTarget::kMove;
    ASSERT_EQ(run_recovery(options).get_message(), "");
    run_for(20s);
    // No backup replaces a file before fsck has run.
    std::filesystem::remove(backup_path);
    ASSERT_TRUE(back_up().is_ok());
  }
  const uint64_t lineage_id = fetch_lineage().id;

  erase_stores(servers, GetParam());
  recovery::RecoveryOptions options = make_options(true);
  options.backup_path = first_backup_path;
  const bool has_metadata = !GetParam().empty();
  if (!has_metadata) {
    ASSERT_THAT(run_recovery(options).get_message(), HasSubstr("--move"));
    options.target = RecoveryTarget::kMove;
  }
  ASSERT_EQ(run_recovery(options).get_message(), "");
  run_for(20s);
  EXPECT_EQ(fetch_lineage().id == lineage_id, has_metadata);
  EXPECT_TRUE(fetch_lineage().descends_from(lineage_id));
  EXPECT_THAT(list_differences(read_tree(), expected), testing::IsEmpty());
  EXPECT_TRUE(run_fsck().is_clean());
}

// The parameter is the number of racks after the move, whose numbers differ from the earlier ones. 0 stands for none.
class MovedRackTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(RackCounts, MovedRackTest, testing::Values(0, 5));

TEST_P(MovedRackTest, ACopyTakesTheRacksOfItsMachines) {
  SimulatedClusterOptions cluster_options = RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/10);
  cluster_options.rack_count = 5;
  RecoveryFixture fixture(cluster_options);
  fixture.write_directories("/d", 3);
  ASSERT_TRUE(fixture.back_up().is_ok());
  const std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  for (const ServerId id : servers) {
    fixture.cluster.change_address(id);
    proto::ServerRecord& record = fixture.cluster.get_server(id).record;
    record.clear_rack();
    // Servers of different racks now share one.
    if (GetParam() > 0) record.set_rack(100 + id * GetParam() / servers.size());
  }
  fixture.erase_stores(servers, "");
  recovery::RecoveryOptions options = fixture.make_options(true);
  options.target = RecoveryTarget::kMove;
  ASSERT_EQ(fixture.run_recovery(options).get_message(), "");
  fixture.run_for(1min);
  // The fixture's own client has the earlier addresses.
  SimulatedClient& client = fixture.cluster.add_rpc_client(Role::kAdministrator);
  ASSERT_EQ(list_up_server_ids(client.cluster->get_map()).size(), servers.size());
  const auto status = fixture.cluster.run(client, [&] { return get_cluster_status(*client.cluster, 5s); });
  ASSERT_TRUE(status.is_ok());
  EXPECT_EQ(status->health(), proto::GetClusterStatus::HEALTHY);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), testing::IsEmpty());
  EXPECT_TRUE(fixture.run_fsck().is_clean());
}

// A known issue (O39): a group of ten pieces does not fit into five racks.
TEST(MovedRackKnownIssueTest, ADryRunFailsIfTheMachinesHaveTooFewRacks) {
  RecoveryFixture fixture(RecoveryFixture::make_deployment_options(/*seed=*/1, /*server_count=*/10));
  fixture.write_file("/file", 8 * kMiB);
  ASSERT_TRUE(fixture.back_up().is_ok());
  const std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  for (const ServerId id : servers) {
    fixture.cluster.change_address(id);
    fixture.cluster.get_server(id).record.set_rack(id / 2);
  }
  fixture.erase_stores(servers, "");
  recovery::RecoveryOptions options = fixture.make_options(true);
  options.target = RecoveryTarget::kMove;
  options.is_dry_run = true;
  const Status dry_run = fixture.run_recovery(options);
  options.is_dry_run = false;
  ASSERT_THAT(fixture.run_recovery(options).get_message(), testing::HasSubstr("failure domains"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(dry_run.is_ok()), "dry_run");
}

// Servers 0 to 4 are the real cluster. Each copy takes five further machines, with the same ids.
class CopyTest : public testing::Test, public RecoveryFixture {
 protected:
  CopyTest() : RecoveryFixture(make_deployment_options(/*seed=*/1, /*server_count=*/5)) {
    write_directories("/d", 1);
    EXPECT_TRUE(back_up().is_ok());
  }

  // Returns the indexes of the new machines, which list only each other.
  std::vector<ServerId> add_machines() {
    std::vector<ServerId> machines;
    for (const ServerId id : real_servers) {
      machines.push_back(cluster.add_server());
      cluster.wipe_server(machines.back());
      cluster.get_server(machines.back()).record.set_id(id);
    }
    for (const ServerId machine : machines) cluster.get_server(machine).seeds = make_options(true, machines).servers;
    start_servers(machines);
    return machines;
  }

  Status restore_on(const std::vector<ServerId>& machines, RecoveryTarget target) {
    recovery::RecoveryOptions options = make_options(true, machines);
    options.target = target;
    SimulatedClient& client = cluster.add_unconnected_client(Role::kAdministrator);
    return cluster.run(client, [&]() -> Task<Status> {
      ClusterClient copy(*client.endpoint, options.servers, ClusterClient::MapSource::kAnyServer);
      co_return co_await recovery::recover_metadata(copy, options);
    });
  }

  uint64_t fetch_lineage_id(ServerId machine) {
    SimulatedClient& client = cluster.get_administrator();
    const Address& address = cluster.get_server(machine).record.address();
    return cluster.run(client, [&] { return client.endpoint->call<proto::ListGenerations>(address, {}); })
        ->lineage_id();
  }

  const std::vector<ServerId> real_servers{0, 1, 2, 3, 4};
};

TEST_F(CopyTest, EachCopyTakesAFlagAndGetsItsOwnIdentity) {
  std::set<uint64_t> lineage_ids{fetch_lineage_id(0)};
  crash_servers(real_servers);
  for (const RecoveryTarget target : {RecoveryTarget::kMove, RecoveryTarget::kMove, RecoveryTarget::kRehearsal}) {
    const std::vector<ServerId> machines = add_machines();
    EXPECT_THAT(restore_on(machines, RecoveryTarget::kSameCluster).get_message(),
                testing::AllOf(HasSubstr("--rehearsal"), HasSubstr("--move")));
    ASSERT_EQ(restore_on(machines, target).get_message(), "");
    EXPECT_TRUE(lineage_ids.insert(fetch_lineage_id(machines.front())).second);
  }
}

TEST_F(CopyTest, NeitherFlagTakesOverServersWithMetadata) {
  crash_servers({2, 3, 4});
  EXPECT_THAT(restore_on({0, 1}, RecoveryTarget::kRehearsal).get_message(), HasSubstr("omit --rehearsal"));
  EXPECT_THAT(restore_on({0, 1}, RecoveryTarget::kMove).get_message(), HasSubstr("omit --move"));
}

TEST_F(CopyTest, RealServersThatListARehearsalDoNotJoinIt) {
  crash_servers(real_servers);
  const std::vector<ServerId> machines = add_machines();
  start_servers(real_servers);
  ASSERT_EQ(restore_on(machines, RecoveryTarget::kRehearsal).get_message(), "");
  write_directories("/after-backup-", 1);

  crash_servers(real_servers);
  for (const ServerId id : real_servers) cluster.get_server(id).seeds = make_options(true, {5, 6, 0, 1, 2}).servers;
  for (const ServerId id : real_servers) {
    cluster.start_server(id);
    run_for(10s);
  }
  crash_servers(machines);
  expect_whole_cluster();
}

}  // namespace
}  // namespace dcfs
