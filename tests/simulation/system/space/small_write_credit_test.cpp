#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

// Each file needs a stripe of its own, which takes 12 KiB however few bytes it holds.
TEST(SmallWriteCreditTest, OneByteInEachOfManyOpenFilesStaysWithinTheFreeSpace) {
  constexpr size_t kFileCount = 3000;
  SpaceBudgetFixture fixture({.drive_size = 16 * kMiB});
  std::vector<FileHandle> handles;
  while (handles.size() < kFileCount) {
    handles.push_back(fixture.client.create(fmt::format("small-{}", handles.size())).handle);
  }
  fixture.fill_to_fraction(0.95);
  size_t written_count = 0;
  fixture.client.run([&](FileSystem& files) -> Task<> {
    TaskScope writes;
    for (const FileHandle handle : handles) {
      writes.spawn([&, handle]() -> Task<> {
        const Status status = (co_await files.write(handle, 0, Buffer::copy_from("x"))).get_status();
        EXPECT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kNoSpace) << status.to_string();
        written_count += status.is_ok();
      });
    }
    co_await writes.join();
  });
  for (const FileHandle handle : handles) ASSERT_EQ(fixture.client.close(handle).get_message(), "");
  EXPECT_GT(written_count, 300);
  const auto status = fixture.cluster.get_status();
  EXPECT_LE(fixture.get_used_bytes(), status->fill_limit() * status->raw_bytes());
}

TEST(SmallWriteCreditTest, WritesThatShareAStripeAreChargedForOne) {
  SpaceBudgetFixture fixture({.drive_size = 16 * kMiB});
  fixture.fill_to_fraction(0.95);
  const FileHandle handle = fixture.client.create("log").handle;
  const TimePoint start_time = fixture.get_time();
  for (uint64_t index = 0; index < 5000; ++index) ASSERT_TRUE(fixture.client.write(handle, index, "x").is_ok());
  // Otherwise the writes would wait until the first ones are stored, a second after they were buffered.
  EXPECT_LT(fixture.get_time() - start_time, 500ms);
}

TEST(SmallWriteCreditTest, SmallWritesThatSucceedDoNotPostponeTheRefusalOfALargeOne) {
  for (const Duration interval : {500ms, 0ms}) {
    SpaceBudgetFixture fixture({.drive_size = 16 * kMiB});
    const FileHandle log = fixture.client.create("log").handle;
    const FileHandle checkpoint = fixture.client.create("checkpoint").handle;
    fixture.fill_to_fraction(0.95);
    fixture.client.run([&](FileSystem& files) -> Task<> {
      const TimePoint deadline = get_time() + 30s;
      int small_write_count = 0;
      TaskScope small_writes;
      small_writes.spawn([&]() -> Task<> {
        for (; get_time() < deadline; ++small_write_count) {
          EXPECT_EQ((co_await files.write(log, 0, Buffer::copy_from("x"))).get_status().get_message(), "");
          co_await sleep_for(interval + 1ms);
        }
      });
      EXPECT_EQ((co_await files.write(checkpoint, 0, make_test_data(8 * kMiB, 1))).get_code(), ErrorCode::kNoSpace);
      EXPECT_LT(get_time(), deadline);
      co_await small_writes.join();
      EXPECT_GT(small_write_count, 30);
    });
  }
}

}  // namespace
}  // namespace dcfs
