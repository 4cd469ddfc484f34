#include "cluster/recovery/restore_marks.h"

#include <gtest/gtest.h>

#include "drive/piece_types.h"

namespace dcfs {
namespace {

constexpr uint64_t kMaxCounter = uint64_t{1} << 62;

// The ids from 0 to `count` - 1 are revoked, at epochs from `first_epoch`.
proto::RestoreMarks make_revocations(uint64_t count, uint64_t first_epoch) {
  proto::MapDelta delta;
  for (uint64_t id = 0; id < count; ++id) {
    proto::CredentialRecord& credential = *delta.add_credentials();
    credential.set_id(id);
    credential.set_epoch(first_epoch + id);
    credential.set_state(proto::CredentialRecord::REVOKED);
  }
  ClusterMap map;
  map.apply(delta);
  return make_credential_marks(map);
}

TEST(RestoreMarksTest, ShowEveryRevocationAndFewOthers) {
  const proto::RestoreMarks marks = make_revocations(40, 10);
  for (uint64_t id = 0; id < 40; ++id) EXPECT_TRUE(is_revoked_after(marks, id, 9));
  int false_count = 0;
  for (uint64_t id = 40; id < 10'040; ++id) false_count += is_revoked_after(marks, id, 9) ? 1 : 0;
  EXPECT_EQ(false_count, 0);
}

TEST(RestoreMarksTest, AnOutdatedUpdateDisplacesNoLaterRevocation) {
  proto::RestoreMarks marks = make_revocations(400, 1);
  merge_restore_marks(make_revocations(200, 1), marks);
  trim_revocation_history(marks, kMaxRestoreMarksSize);
  for (uint64_t id = 300; id < 400; ++id) EXPECT_TRUE(is_revoked_after(marks, id, 0)) << id;
  for (uint64_t id = 1; id < 400; ++id) EXPECT_TRUE(is_in_revocation_filter(marks, id)) << id;
}

TEST(RestoreMarksTest, AreExactForAFewRevocationsAfterManyEarlierOnes) {
  const proto::RestoreMarks marks = make_revocations(2000, 1);
  for (uint64_t id = 1994; id < 3000; ++id) EXPECT_EQ(is_revoked_after(marks, id, 1994), id < 2000) << id;
}

TEST(RestoreMarksTest, TheLargestFitIntoASuperblockAndKeepTheLatestEvictions) {
  proto::RestoreMarks update = make_revocations(20, kMaxCounter);
  update.set_init_id(1);
  for (uint64_t id = 1; id <= 100; ++id) update.add_evicted_client_ids(id);
  proto::RestoreMarks::Backup& backup = *update.mutable_backup();
  backup.set_map_epoch(kMaxCounter);
  backup.set_first_shard_id(1020);
  backup.mutable_terms()->Resize(kMaxMarkedShardCount, kMaxCounter);
  backup.mutable_indexes()->Resize(kMaxMarkedShardCount, kMaxCounter);
  proto::RestoreMarks marks;
  merge_restore_marks(update, marks);
  trim_revocation_history(marks, kMaxRestoreMarksSize);
  EXPECT_LE(marks.ByteSizeLong(), kMaxRestoreMarksSize);
  EXPECT_EQ(marks.evicted_client_ids(0), 101 - kMaxMarkedEvictionCount);
}

// A real restore on the same drives would otherwise enable a revoked client.pem.
TEST(RestoreMarksTest, OmitAnExtensionOfTheSharedClientInARehearsal) {
  proto::MapDelta delta;
  delta.add_credentials()->set_epoch(20);
  proto::RaftGroupRecord& manager = *delta.add_raft_groups();
  manager.set_epoch(20);
  manager.add_members()->set_replica_id(1);
  manager.mutable_generation()->set_first_term(uint64_t{1} << 30);
  manager.mutable_generation()->set_lineage_id(1);
  manager.mutable_generation()->set_is_rehearsal(true);
  ClusterMap map;
  map.apply(delta);
  const proto::RestoreMarks update = make_credential_marks(map);
  proto::RestoreMarks marks = make_revocations(1, 10);
  marks.set_init_id(update.init_id());
  merge_restore_marks(update, marks);
  EXPECT_TRUE(is_revoked_after(marks, 0, 9));
}

TEST(RestoreMarksTest, ThoseOfAnotherInitAreDropped) {
  proto::RestoreMarks marks = make_revocations(2, 10);
  proto::RestoreMarks update;
  update.set_init_id(1);
  merge_restore_marks(update, marks);
  EXPECT_FALSE(is_revoked_after(marks, 0, 0));
  EXPECT_FALSE(is_revoked_after(marks, 1, 0));
}

}  // namespace
}  // namespace dcfs
