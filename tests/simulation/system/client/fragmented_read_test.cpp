// Reads of files with very many short extents.
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

// The parameter is the number of interleaved columns. The extents of one column are adjacent in their stripe.
class FragmentedReadTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FragmentedReadTest, ReturnsEveryByteAndKeepsNoBlockForEachExtent) {
  constexpr uint64_t kRowCount = 3000;
  constexpr uint64_t kCellSize = 8;
  SimulatedCluster cluster(make_small_stripe_options(1));
  TestClient writer(cluster);
  const CreatedFile file = writer.create("matrix");
  const uint64_t row_size = GetParam() * kCellSize;
  std::string expected(kRowCount * row_size - kCellSize / 2, '\0');
  for (uint64_t column = 0; column < GetParam(); ++column) {
    for (uint64_t offset = column * kCellSize; offset < expected.size(); offset += row_size) {
      const std::string value = make_test_string(kCellSize / 2, offset);
      ASSERT_TRUE(writer.write(file.handle, offset, value).is_ok());
      expected.replace(offset, value.size(), value);
    }
    ASSERT_TRUE(writer.sync(file.handle).is_ok());
  }
  ASSERT_TRUE(writer.close(file.handle).is_ok());

  for (const bool is_direct : {false, true}) {
    TestClient reader(cluster);
    const FileHandle handle = reader.open(file.attributes.inode_id(), {.is_direct = is_direct});
    EXPECT_EQ(reader.read(handle, 1, 5000), expected.substr(1, 5000));
    const BufferChain data = *reader.run([&](FileSystem& files) { return files.read(handle, 0, kMiB); });
    EXPECT_TRUE(flatten_chain(data).get_string_view() == expected);
    EXPECT_LE(data.size(), 2 * expected.size() / kBlockSize + 2);
  }
}

INSTANTIATE_TEST_SUITE_P(ColumnCounts, FragmentedReadTest, testing::Values(1, 3));

}  // namespace
}  // namespace dcfs
