// Journals that are long enough to be loaded by a worker thread, in several steps.
#include "simulation/drive/simulated_store.h"

namespace dcfs {
namespace {

class LongJournalTest : public testing::Test {
 protected:
  static constexpr GroupId kGroupCount = 700'000;

  LongJournalTest() {
    EXPECT_TRUE(is_success(store.write(make_test_piece(1, 2))));
    store.run(seal_groups());
    EXPECT_TRUE(is_success(store.write(replacement)));
    store.simulator.run_for(1s);
  }

  Task<> seal_groups() {
    TaskScope scope;
    for (GroupId group = 1; group <= kGroupCount; ++group) {
      scope.spawn([this, group]() -> Task<> { EXPECT_TRUE((co_await store->seal_group(group, 1)).is_ok()); });
      if (group % 10'000 == 0) co_await scope.join();
    }
  }

  SimulatedStore store{16 * kGiB};
  const TestPiece replacement = make_test_piece(1, 3, 1);
};

TEST_F(LongJournalTest, LoadsInOrderAfterACancelledLoad) {
  store.start_opening();
  store.simulator.run_for(5ms);
  ASSERT_TRUE(is_success(store.reopen()));
  EXPECT_GT(store->get_statistics().read_bytes[static_cast<size_t>(TrafficClass::kControl)], 8 * kMiB);
  EXPECT_EQ(store->list_sealed_groups().size(), kGroupCount);
  EXPECT_EQ(store->get_statistics().used_bytes, 3 * kBlockSize);
  EXPECT_TRUE(is_success(store.verify(replacement)));
}

TEST_F(LongJournalTest, IsNotReplayedOnADeviceThatRefusesWrites) {
  uint64_t read_bytes = 0;
  store.should_fail_read = [&](uint64_t offset, uint64_t end_offset) {
    read_bytes += end_offset - offset;
    return false;
  };
  store.quota = QuotaDevice::Quota{.max_block_count = 0};
  EXPECT_EQ(store.reopen().get_code(), ErrorCode::kIoError);
  EXPECT_LT(read_bytes, kMiB);
}

}  // namespace
}  // namespace dcfs
