#include "common/inode_number.h"

#include <gtest/gtest.h>

namespace dcfs {
namespace {

constexpr ShardId kMaxShardCount = 1024;
constexpr uint64_t kMaxCounter = (uint64_t{1} << kShardShift) - 1;

uint64_t get_number(ShardId shard, uint64_t counter) { return to_inode_number(make_sharded_id(shard, counter)); }

TEST(InodeNumberTest, NumbersNeverChange) {
  EXPECT_EQ(to_inode_number(kRootInode), 1);
  EXPECT_EQ(get_number(0, 2), 129);
  EXPECT_EQ(get_number(63, 1), 127);
  EXPECT_EQ(get_number(64, 1), 2);
  EXPECT_EQ(get_number(64, 2), 514);
  EXPECT_EQ(get_number(1023, 2), 34800);
}

TEST(InodeNumberTest, EachIdHasItsOwnNumber) {
  for (ShardId shard = 0; shard < kMaxShardCount; ++shard) {
    for (uint64_t counter = kMaxCounter; counter > 0; counter /= 3) {
      ASSERT_EQ(to_inode_id(get_number(shard, counter)), make_sharded_id(shard, counter));
    }
  }
}

TEST(InodeNumberTest, ANumberOfAnotherFileSystemMatchesNoOtherInode) {
  for (const uint64_t number : {uint64_t{0}, uint64_t{32}, (uint64_t{1} << 55) + 1, UINT64_MAX}) {
    EXPECT_EQ(to_inode_id(number), 0) << number;
  }
}

TEST(InodeNumberTest, NumbersFit32BitsAndDoubles) {
  for (ShardId shard = 0; shard < kMaxShardCount; ++shard) {
    ASSERT_LE(get_number(shard, shard < 64 ? 33'000'000 : 131'000), UINT32_MAX);
  }
  EXPECT_LT(get_number(63, uint64_t{250} << 38), uint64_t{1} << 53);  // Each recovery skips 2^38 ids.
}

TEST(InodeNumberTest, MessagesOfAShardGetNumbers) {
  const Status error = make_error(ErrorCode::kNotFound, "directory {} has 2 entries, and the inode is inode {}",
                                  make_sharded_id(1, 1), make_sharded_id(0, 2));
  EXPECT_EQ(convert_inode_ids(error).to_string(), "not found: directory 3 has 2 entries, and the inode is inode 129");
}

}  // namespace
}  // namespace dcfs
