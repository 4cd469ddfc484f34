// A drive file is larger than the free space of its file system.
#include <deque>

#include "simulation/drive/simulated_store.h"

namespace dcfs {
namespace {

void run_checks(SimulatedStore& store) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(is_success(store.run(store->check_device())));
    store.simulator.run_for(1s);
  }
}

TEST(SparseFile, ExtentsThatWereFreedBeforeTheFileSystemWasFullMakeSpaceForTheJournal) {
  SimulatedStore store(kGiB);
  store.quota = {.max_block_count = kGiB / kBlockSize};
  ASSERT_TRUE(is_success(store.reopen()));
  std::vector<PieceKey> keys;
  for (StripeId stripe = 1000; stripe < 1032; ++stripe) {
    const TestPiece piece = make_test_piece(stripe, 32);
    ASSERT_TRUE(is_success(store.write(piece)));
    keys.push_back(piece.key);
  }
  ASSERT_TRUE(is_success(store.run(store->delete_pieces(keys))));
  store.quota->max_block_count = store.quota->allocated_blocks.size();
  ASSERT_TRUE(is_success(store.reopen()));
  for (StripeId stripe = 1; stripe < 300; ++stripe) {
    if (store.write(make_test_piece(stripe, 1)).is_ok()) continue;
    run_checks(store);
    ASSERT_TRUE(is_success(store.write(make_test_piece(stripe, 1)))) << "stripe " << stripe;
  }
  for (StripeId stripe = 1; stripe < 300; ++stripe) ASSERT_TRUE(is_success(store.verify(make_test_piece(stripe, 1))));
}

TEST(SparseFile, LargePiecesReuseTheSpaceOfSmallOnesIfTheFileSystemCannotPunchHoles) {
  SimulatedStore store(kGiB);
  store.quota = {.max_block_count = kGiB / kBlockSize, .can_discard = false};
  ASSERT_TRUE(is_success(store.reopen()));
  std::vector<PieceKey> keys;
  for (StripeId stripe = 1000; stripe < 1128; ++stripe) {
    const TestPiece piece = make_test_piece(stripe, 8);
    ASSERT_TRUE(is_success(store.write(piece)));
    if (stripe % 2 == 0) keys.push_back(piece.key);
  }
  ASSERT_TRUE(is_success(store.run(store->delete_pieces(keys))));
  store.quota->max_block_count = store.quota->allocated_blocks.size() + kMiB / kBlockSize;  // For the journal.
  for (StripeId stripe = 1; stripe <= 14; ++stripe) ASSERT_TRUE(is_success(store.write(make_test_piece(stripe, 32))));
  EXPECT_FALSE(store->get_statistics().can_discard);
  ASSERT_TRUE(is_success(store.reopen()));
  for (StripeId stripe = 1; stripe <= 14; ++stripe) ASSERT_TRUE(is_success(store.verify(make_test_piece(stripe, 32))));
}

// The rounds take several times the blocks that the journal reserves, and stay within its first lap.
TEST(SparseFile, AFullFileSystemDelaysNoCommitAndDeletionsMakeSpace) {
  SimulatedStore store(kGiB);
  store.quota = {.max_block_count = 32 * kMiB / kBlockSize};
  ASSERT_TRUE(is_success(store.reopen()));
  std::deque<TestPiece> pieces;
  StripeId next_stripe = 0;
  for (int round = 0; round < 40; ++round) {
    const size_t old_count = pieces.size();
    const TimePoint start_time = store.get_time();
    Status status;
    while (status.is_ok()) {
      const TestPiece piece = make_test_piece(next_stripe++, 32);
      status = store.write(piece);
      if (status.is_ok()) pieces.push_back(piece);
    }
    ASSERT_EQ(status.get_code(), ErrorCode::kNoSpace) << status.to_string();
    ASSERT_GT(pieces.size(), old_count) << "round " << round;
    ASSERT_TRUE(store->get_statistics().lacks_underlying_space);
    for (int count = 0; count < 10; ++count, pieces.pop_front())
      ASSERT_TRUE(is_success(store.run(store->delete_pieces({pieces.front().key}))));
    ASSERT_LT(store.get_time() - start_time, 1s);
    run_checks(store);
    ASSERT_FALSE(store->get_statistics().lacks_underlying_space);
  }
  ASSERT_TRUE(is_success(store.reopen()));
  for (const TestPiece& piece : pieces) ASSERT_TRUE(is_success(store.verify(piece)));
}

}  // namespace
}  // namespace dcfs
