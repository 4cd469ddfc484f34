#include <gmock/gmock.h>

#include "simulation/system/support/fault_fixture.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

// Servers 3 and 4 miss a file, the Raft stores of 0 and 1 are rolled back to before it, and 2 stays down. The parameter
// is the latency of the drives of 0 and 1 during their start.
class RolledBackStoreTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Milliseconds, RolledBackStoreTest, testing::Values(0, 1000));

TEST_P(RolledBackStoreTest, CallsFailUntilTheOnlyCurrentReplicaReturns) {
  ClusterWithFiles cluster({.server_count = 5, .settings = {{"metadata.shards", "1"}}});
  TestClient client(cluster);
  for (const ServerId id : {3, 4}) cluster.crash_server(id);
  cluster.run_for(5s);
  const std::array old_disks{cluster.get_server(0).engine, cluster.get_server(1).engine};
  cluster.write_files(1, 100 * kKiB);
  cluster.run_for(1500ms);
  for (const ServerId id : {0, 1, 2}) cluster.crash_server(id);
  for (const ServerId id : {0, 1}) {
    cluster.get_server(id).engine.restore(old_disks.at(id));
    cluster.get_server(id).drives[0]->set_extra_delay(GetParam() * 1ms);
  }
  for (const ServerId id : {0, 1, 3, 4}) cluster.begin_server_start(id);
  cluster.run_for(90s);
  EXPECT_EQ(client.lookup("0").get_code(), ErrorCode::kIoError);

  for (const ServerId id : {0, 1}) cluster.get_server(id).drives[0]->set_extra_delay(0ms);
  cluster.start_server(2);
  cluster.expect_full_redundancy();
}

TEST(RolledBackClusterTest, OnlyAnExplicitRecoveryAcceptsTheOldMetadata) {
  RecoveryFixture fixture;
  SimulatedCluster& cluster = fixture.cluster;
  fixture.write_directories("/old", 3);
  const auto old_tree = fixture.expected;
  std::map<ServerId, SimulatedKeyValueEngine> old_disks;
  for (const ServerId id : fixture.list_running_servers()) old_disks[id] = cluster.get_server(id).engine;
  fixture.write_directories("/new", 3);
  fixture.run_for(1500ms);
  for (const auto& [id, old_disk] : old_disks) {
    cluster.crash_server(id);
    cluster.get_server(id).engine.restore(old_disk);
  }
  for (const auto& [id, old_disk] : old_disks) cluster.start_server(id);
  fixture.run_for(30s);
  const auto status = cluster.get_status();
  EXPECT_TRUE(!status.is_ok() || status->health() == proto::GetClusterStatus::UNAVAILABLE);

  ASSERT_EQ(fixture.recover_quorum().get_message(), "");
  EXPECT_THAT(list_differences(fixture.read_tree(), old_tree), testing::IsEmpty());
}

}  // namespace
}  // namespace dcfs
