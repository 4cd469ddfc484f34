#include "fuse/coherence/pages/page_records.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace dcfs::fuse {
namespace {

TEST(PageRecordsTest, TheSupervisorSeesExactlyThePagesOfOpenFiles) {
  constexpr InodeId kClosedInode = 2;
  auto memory = *SupervisorMemory::create();
  const auto reader = *SupervisorMemory::attach(UniqueDescriptor(::dup(memory->get_descriptor())));
  PageRecords records(std::move(memory));
  for (const InodeId inode : {1, 2, 3}) records.set_open(inode, true);
  records.set_open(kClosedInode, false);
  std::set<std::pair<InodeId, uint64_t>> expected;
  std::mt19937_64 random(1);
  for (int step = 0; step < 2000; ++step) {
    const InodeId inode = 1 + random() % 3;
    const uint64_t begin = random() % 2000;
    const Range range{begin, begin + 1 + random() % 20};
    const bool is_added = random() % 2 == 0;
    if (is_added) {
      records.add_pages(inode, range, /*is_writable=*/random() % 4 == 0);
    } else {
      records.remove_pages(inode, range);
    }
    for (uint64_t offset = range.begin; offset < range.end && inode != kClosedInode; ++offset) {
      expected.erase({inode, offset});
      if (is_added) expected.emplace(inode, offset);
    }
  }
  ASSERT_TRUE(reader->update_mapping().is_ok());
  std::set<std::pair<InodeId, uint64_t>> listed;
  for (const auto& [inode, range] : list_pages_of_open_files(*reader)) {
    for (uint64_t offset = range.begin; offset < range.end; ++offset) EXPECT_TRUE(listed.emplace(inode, offset).second);
  }
  EXPECT_EQ(listed, expected);
}

TEST(PageRecordsTest, TheSupervisorRefusesMemoryOfAnotherVersion) {
  const auto memory = *SupervisorMemory::create();
  ++memory->get_header().version;
  EXPECT_EQ(SupervisorMemory::attach(UniqueDescriptor(::dup(memory->get_descriptor()))).get_code(),
            ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace dcfs::fuse
