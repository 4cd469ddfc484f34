#include "common/commit_marks.h"

#include <gtest/gtest.h>

namespace dcfs {
namespace {

TEST(CommitMarkTableTest, ReturnsTheLatestMarkOnceItIsLoaded) {
  CommitMarkTable table;
  table.advance_mark({1, 3, 20});
  table.advance_mark({1, 2, 10});
  EXPECT_EQ(table.find_loaded_mark(1), std::nullopt);
  table.finish_loading();
  EXPECT_EQ(table.find_loaded_mark(1), (CommitMark{1, 3, 20}));
  EXPECT_EQ(table.find_loaded_mark(2), CommitMark{2});
}

TEST(CommitMarkTableTest, DropsTheMarkThatAdvancedLeastRecently) {
  CommitMarkTable table;
  for (ReplicaId id = 1; id <= kMaxCommitMarkCount; ++id) table.advance_mark({id, 1, 1});
  table.advance_mark({1, 1, 2});
  table.advance_mark({kMaxCommitMarkCount + 1, 1, 1});
  EXPECT_EQ(table.list_marks().size(), kMaxCommitMarkCount);
  EXPECT_EQ(table.list_marks().front().replica_id, 3);
}

}  // namespace
}  // namespace dcfs
