#include "storage/drives/stored_restore_marks.h"

#include <gtest/gtest.h>

namespace dcfs::storage {
namespace {

// Release 0.5.1 keeps the fields of `restore_marks` that it does not know, and stores nothing once they are too long.
TEST(StoredRestoreMarksTest, TheHistoryTakesNoSpaceFromAnEarlierRelease) {
  proto::RestoreMarks update;
  for (uint32_t id = 1; id <= 200; ++id) update.add_revoked_key_history(id);
  GenerationMarks marks;
  ASSERT_TRUE(add_restore_marks(update, marks).is_ok());
  EXPECT_EQ(marks.restore_marks, "");
  EXPECT_LE(marks.revocation_history.size() + kRestoreMarksLengthSize, kMaxRestoreMarksSize);
  EXPECT_TRUE(is_revoked_after(parse_restore_marks(marks), /*credential_id=*/100, /*map_epoch=*/0));
}

}  // namespace
}  // namespace dcfs::storage
