#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "common/sparse_space_limits.h"
#include "projection/model_cluster.h"

namespace dcfs::manager {
namespace {

// All drives share a file system that is full, and their files have been deleted.
uint64_t get_available_bytes(bool can_discard) {
  constexpr ServerId kServerCount = 12;
  ModelCluster cluster({.server_count = kServerCount});
  for (ServerId id = 0; id < kServerCount; ++id) {
    auto& space = *cluster.get_server(id).heartbeat.mutable_drives(0)->mutable_sparse_space();
    space.set_file_system_id(1);
    space.set_available_bytes(kFileSystemMarginBytes);
    space.set_reusable_bytes(10 * kMiB);
    space.set_can_discard(can_discard);
  }
  cluster.run_for(2s);
  return cluster.get_status().available_bytes();
}

TEST(SparseSpaceTest, TheFreeExtentsOfDrivesThatPunchNoHolesAreAvailable) {
  const uint64_t available_bytes = get_available_bytes(/*can_discard=*/false);
  EXPECT_GT(available_bytes, 60 * kMiB);
  EXPECT_LT(available_bytes, 96 * kMiB);
}

TEST(SparseSpaceTest, ThoseOfOtherDrivesAreAvailableOnlyOnceTheyAreHoles) {
  EXPECT_EQ(get_available_bytes(/*can_discard=*/true), 0);
}

TEST(SparseSpaceTest, AFailoverBesideAbsentServersKeepsTheAvailableSpace) {
  for (const bool shares_file_system : {false, true}) {
    ModelCluster cluster({.server_count = 7, .drive_capacity = kGiB, .settings = {{"rebuild.grace_period", "1h"}}});
    for (ServerId id = 0; id < 7; ++id) {
      proto::DriveReport& report = *cluster.get_server(id).heartbeat.mutable_drives(0);
      report.mutable_sparse_space()->set_file_system_id(shares_file_system ? 0 : id);
      report.mutable_sparse_space()->set_available_bytes(kFileSystemMarginBytes +
                                                         (shares_file_system ? 7 : 1) * 40 * kMiB);
    }
    cluster.run_for(2s);
    for (const ServerId id : {5, 6}) cluster.get_server(id).is_silent = true;
    cluster.run_for(5s);
    const double available_bytes = cluster.get_status().available_bytes();
    ASSERT_GT(available_bytes, 10 * kMiB);
    cluster.fail_over();
    cluster.run_for(5s);
    EXPECT_GT(cluster.get_status().available_bytes(), 0.95 * available_bytes) << shares_file_system;
    // Expected to fail (E165): the new leader does not know that the absent drives share that file system.
    const bool keeps_reserve = cluster.get_status().available_bytes() < 1.05 * available_bytes;
    if (shares_file_system) EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_reserve), "keeps_reserve");
  }
}

}  // namespace
}  // namespace dcfs::manager
