// Data that is stored again, because its stripes were deleted before their commit, keeps its space.
#include <deque>

#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

// The parameter is the seed.
class UncommittedCreditTest : public testing::TestWithParam<uint64_t> {
 protected:
  // Writes until the cluster refuses.
  static Task<> fill_file(FileSystem& files, FileHandle handle) {
    const Buffer data = make_test_data(kMiB, 1);
    for (uint64_t offset = 0; (co_await files.write(handle, offset, data)).is_ok();) offset += kMiB;
  }

  void set_drives_blocked(bool is_blocked) {
    for (TestClient& writer : writers) {
      for (const ServerId id : {0, 1}) {
        fixture.cluster.get_simulator().set_address_blocked(
            writer.get_client().host, fixture.cluster.get_server(id).record.data_address(), is_blocked);
      }
    }
  }

  SpaceBudgetFixture fixture{{.seed = GetParam(),
                              .server_count = 7,
                              .drive_size = 32 * kMiB,
                              .settings = {{"layout.piece_size", "64KiB"}, {"metadata.shards", "1"}}}};
  std::deque<TestClient> writers;
};

INSTANTIATE_TEST_SUITE_P(Seeds, UncommittedCreditTest, testing::Values(5, 7));

TEST_P(UncommittedCreditTest, OtherWritersDoNotGetTheSpaceOfStripesThatAreStoredAgain) {
  ASSERT_TRUE(fixture.lose_servers({5, 6}));
  std::vector<FileHandle> handles;
  handles.reserve(4);
  for (int index = 0; index < 4; ++index)
    handles.push_back(writers.emplace_back(fixture.cluster).create(std::to_string(index)).handle);
  set_drives_blocked(true);
  for (int index = 0; index < 4; ++index)
    writers[index].spawn([handle = handles[index]](FileSystem& files) { return fill_file(files, handle); });
  // Three drives fill, so stripes that are stored wait for earlier ones. The tasks after the restart close their
  // ranges.
  fixture.run_for(10s);
  fixture.cluster.crash_server(4);
  fixture.cluster.start_server(4);
  fixture.run_for(5s);
  set_drives_blocked(false);
  TestClient other(fixture.cluster);
  const FileHandle other_handle = other.create("other").handle;
  uint64_t offset = 0;
  for (int attempt = 0; attempt < 60; ++attempt) {
    while (other.write(other_handle, offset, std::string(kMiB, 'x')).is_ok()) offset += kMiB;
    fixture.run_for(500ms);
  }
  EXPECT_EQ(other.sync(other_handle).get_message(), "");
  for (int index = 0; index < 4; ++index) EXPECT_EQ(writers[index].sync(handles[index]).get_message(), "");
}

}  // namespace
}  // namespace dcfs
