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

}  // namespace
}  // namespace dcfs::manager
