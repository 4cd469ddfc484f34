// The drives have moved to other machines twice, so the cluster is a copy of a copy. See docs/recovery.md.
#include <gmock/gmock.h>

#include "cluster/generation.h"
#include "simulation/system/recovery_fixture.h"

namespace dcfs {
namespace {

// The parameter is the prefix of the stores that are lost afterwards.
class MovedClusterTest : public testing::TestWithParam<std::string>, public RecoveryFixture {
 protected:
  MovedClusterTest() : RecoveryFixture(make_deployment_options(/*seed=*/1, /*server_count=*/8)) {}

  std::optional<uint64_t> fetch_lineage_id() { return find_lineage_id(cluster.add_rpc_client().cluster->get_map()); }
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
    output.clear();
    ASSERT_EQ(restore().get_message(), "");
    ASSERT_THAT(output, testing::HasSubstr("founds a copy"));
    run_for(20s);
    ASSERT_TRUE(back_up().is_ok());
  }
  const std::optional<uint64_t> lineage_id = fetch_lineage_id();

  erase_stores(servers, GetParam());
  recovery::RecoveryOptions options = make_options(true);
  options.backup_path = first_backup_path;
  ASSERT_EQ(run_recovery(options).get_message(), "");
  run_for(20s);
  EXPECT_EQ(fetch_lineage_id(), lineage_id);
  EXPECT_THAT(list_differences(read_tree(), expected), testing::IsEmpty());
  EXPECT_TRUE(run_fsck().is_clean());
}

}  // namespace
}  // namespace dcfs
