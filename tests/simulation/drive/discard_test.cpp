#include "simulation/drive/simulated_store.h"

namespace dcfs {
namespace {

class DiscardTest : public testing::Test {
 protected:
  static constexpr uint32_t kPieceBlockCount = 8;

  DiscardTest() { EXPECT_TRUE(is_success(store.reopen())); }

  uint64_t count_mapped_data_blocks() const {
    const drive::Extent area = store.geometry.get_data_area();
    const auto bytes =
        boost::icl::interval<uint64_t>::right_open(area.first_block * kBlockSize, area.get_end_block() * kBlockSize);
    return boost::icl::length(flash.mapped_bytes & bytes) / kBlockSize;
  }

  SimulatedStore store{8 * kMiB};
  FlashDevice::Controller& flash = store.flash.emplace();
  const TestPiece first = make_test_piece(10, kPieceBlockCount);
  const TestPiece second = make_test_piece(20, kPieceBlockCount);
};

TEST_F(DiscardTest, OnlyFreedExtentsAreDiscarded) {
  store.simulator.run_for(5s);
  for (const TestPiece& piece : {first, second, second}) ASSERT_TRUE(is_success(store.write(piece)));
  ASSERT_TRUE(is_success(store.run(store->delete_pieces({first.key}))));
  store.simulator.run_for(5s);
  EXPECT_EQ(count_mapped_data_blocks(), kPieceBlockCount);
  EXPECT_TRUE(is_success(store.verify(second)));
}

TEST_F(DiscardTest, ACrashLosesNoPendingDiscard) {
  ASSERT_TRUE(is_success(store.write(first)));
  ASSERT_TRUE(is_success(store.run(store->delete_pieces({first.key}))));
  ASSERT_TRUE(is_success(store.reopen()));
  ASSERT_EQ(count_mapped_data_blocks(), kPieceBlockCount);
  store.simulator.run_for(5s);
  EXPECT_EQ(count_mapped_data_blocks(), 0);
}

TEST_F(DiscardTest, AnExtentIsNotDiscardedBeforeItsDeletionIsDurable) {
  ASSERT_TRUE(is_success(store.write(first)));
  store.simulator.run_for(5s);
  const uint64_t discard_count = flash.discard_count;
  store.drive.set_extra_delay(5s);
  const auto delete_piece = [&]() -> Task<> { std::ignore = co_await store->delete_pieces({first.key}); };
  store.spawn(delete_piece());
  // The record is written, and its sync is in flight.
  store.simulator.run_for(9s);
  EXPECT_EQ(flash.discard_count, discard_count);
  store.simulator.run_for(5s);
  EXPECT_GT(flash.discard_count, discard_count);
}

TEST_F(DiscardTest, AWriteWaitsForTheDiscardOfItsExtent) {
  flash.discard_duration = 3s;
  ASSERT_TRUE(store.simulator.run_until([&] { return flash.discard_count > 0; }, 5s));
  EXPECT_EQ(store->get_statistics().used_bytes, 0);
  ASSERT_TRUE(is_success(store.write(first)));
  store.simulator.run_for(5s);
  EXPECT_TRUE(is_success(store.verify(first)));
}

TEST_F(DiscardTest, NoWriteFollowsADiscardThatHangs) {
  flash.discard_duration = 1h;
  ASSERT_TRUE(store.simulator.run_until([&] { return flash.discard_count > 0; }, 5s));
  EXPECT_EQ(store.write(first).get_code(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace dcfs
