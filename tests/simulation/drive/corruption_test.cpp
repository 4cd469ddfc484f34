#include "drive/block_encoding.h"
#include "simulation/drive/simulated_store.h"

namespace dcfs {
namespace {

constexpr uint64_t kDriveSize = 8 * kMiB;
constexpr uint64_t kSuperblockOffsets[] = {0, kDriveSize - kBlockSize};

// Each piece is one batch, so piece i has its record in journal block i.
void write_pieces(SimulatedStore& store, uint64_t count) {
  for (StripeId stripe = 0; stripe < count; ++stripe) ASSERT_TRUE(is_success(store.write(make_test_piece(stripe, 1))));
}

void damage_journal_block(SimulatedStore& store, uint64_t position) {
  store.drive.flip_bit((store.geometry.get_journal_area().first_block + position) * kBlockSize + 100);
}

TEST(DriveIdentity, DistinguishesBlankForeignDamagedAndNewerDrives) {
  SimulatedStore store(kDriveSize);
  EXPECT_EQ(store.read_identity()->cluster_id, "cluster");
  EXPECT_EQ(store.read_identity()->server_id, 7);
  const SimulatedDrive formatted = store.drive;

  const Buffer block = Buffer::allocate(kBlockSize);
  ASSERT_TRUE(is_success(store.read_raw(0, block)));
  block.data()[16] = drive::kDriveFormatVersion + 1;
  drive::store_block_checksum(block.get_span());
  ASSERT_TRUE(is_success(store.overwrite(0, block)));
  EXPECT_EQ(store.read_identity().get_code(), ErrorCode::kUnsupported);

  store.drive.restore(formatted);
  for (const uint64_t offset : kSuperblockOffsets) store.drive.flip_bit(offset + 100);
  EXPECT_EQ(store.read_identity().get_code(), ErrorCode::kCorruption);

  store.drive.restore(SimulatedDrive(kDriveSize));
  EXPECT_EQ(store.read_identity().get_code(), ErrorCode::kNotFound);
  store.drive.flip_bit(64 * kKiB);
  EXPECT_EQ(store.read_identity().get_code(), ErrorCode::kAlreadyExists);
}

// A counter that wraps around would hide the writes made after it.
TEST(DriveIdentity, ASuperblockWithAnImpossibleCounterIsCorrupt) {
  constexpr size_t kGenerationOffset = 48;
  constexpr size_t kCounterCount = 3;  // The generation, and the sequence numbers of the journal's head and tail.
  for (size_t index = 0; index < kCounterCount; ++index) {
    SimulatedStore store(kDriveSize);
    const Buffer block = Buffer::allocate(kBlockSize);
    ASSERT_TRUE(is_success(store.read_raw(0, block)));
    drive::ByteWriter(block.get_span().subspan(kGenerationOffset + index * 8)).write_integer(UINT64_MAX, 8);
    drive::store_block_checksum(block.get_span());
    for (const uint64_t offset : kSuperblockOffsets) ASSERT_TRUE(is_success(store.overwrite(offset, block)));
    EXPECT_EQ(store.read_identity().get_code(), ErrorCode::kCorruption) << "counter " << index;
  }
}

TEST(DriveCorruption, FormatInvalidatesTheOldJournal) {
  SimulatedStore store(kDriveSize);
  write_pieces(store, 5);
  ASSERT_TRUE(is_success(store.format(2)));
  ASSERT_TRUE(is_success(store.reopen()));
  EXPECT_EQ(store->get_statistics().piece_count, 0);
}

TEST(DriveCorruption, EitherSuperblockSufficesAtAnyTime) {
  SimulatedStore store(kDriveSize);
  SimulatedStore damaged_store(kDriveSize);
  // The ring wraps three times.
  for (StripeId stripe = 0; stripe < 3 * store.geometry.journal_block_count; ++stripe) {
    ASSERT_TRUE(is_success(store.write(make_test_piece(stripe, 1))));
    for (const uint64_t offset : kSuperblockOffsets) {
      damaged_store.crash();
      damaged_store.drive.restore(store.drive);
      damaged_store.drive.flip_bit(offset + 100);
      ASSERT_TRUE(is_success(damaged_store.reopen()));
      ASSERT_EQ(damaged_store->get_statistics().piece_count, stripe + 1);
    }
  }
}

void expect_one_lost_piece(SimulatedStore& store, uint64_t count, StripeId lost_stripe) {
  ASSERT_TRUE(is_success(store.reopen()));
  EXPECT_EQ(store->get_statistics().damaged_journal_block_count, 1);
  for (StripeId stripe = 0; stripe < count; ++stripe) {
    EXPECT_EQ(store.verify(make_test_piece(stripe, 1)).get_code(),
              stripe == lost_stripe ? ErrorCode::kNotFound : ErrorCode::kOk);
  }
}

// Test pieces have no valid checksums, so their records are not salvaged.
TEST(DriveCorruption, LaterBatchProvesThatADamagedBlockWasDurable) {
  SimulatedStore store(kDriveSize);
  write_pieces(store, 5);
  store.crash();
  damage_journal_block(store, 3);
  expect_one_lost_piece(store, 5, 3);
}

TEST(DriveCorruption, SuperblockProvesThatTheLastBatchWasDurable) {
  SimulatedStore store(kDriveSize);
  write_pieces(store, 5);
  store.simulator.run_for(250ms);
  store.crash();
  damage_journal_block(store, 4);
  expect_one_lost_piece(store, 5, 4);
}

void expect_pieces(SimulatedStore& store, uint64_t count) {
  for (StripeId stripe = 0; stripe < count; ++stripe) EXPECT_TRUE(is_success(store.verify(make_test_piece(stripe, 1))));
}

TEST(DriveCorruption, AReadThatMeetsADamagedJournalBlockHasItReplaced) {
  SimulatedStore store(kDriveSize);
  write_pieces(store, 5);
  damage_journal_block(store, 2);
  expect_pieces(store, 5);
  EXPECT_EQ(store->get_statistics().damaged_journal_block_count, 1);
  ASSERT_TRUE(is_success(store.write(make_test_piece(5, 1))));
  store.simulator.run_for(1s);
  ASSERT_TRUE(is_success(store.reopen()));
  expect_pieces(store, 6);
}

TEST(DriveCorruption, VerifyingTheJournalRepairsEveryBlockForBothSuperblocks) {
  constexpr uint64_t kPieceCount = 20;
  for (uint64_t position = 0; position < kPieceCount + 2; ++position) {
    SimulatedStore store(kDriveSize);
    for (StripeId stripe = 0; stripe < kPieceCount; ++stripe) {
      ASSERT_TRUE(is_success(store.write(make_test_piece(stripe, 32))));
    }
    ASSERT_TRUE(is_success(store.run(store->seal_group(7, 3))));
    ASSERT_TRUE(is_success(store.run(store->delete_pieces({make_test_piece(0, 32).key}))));
    store.drive.make_block_unreadable((1 + position) * kBlockSize);
    if (position > 0) damage_journal_block(store, position - 1);
    ASSERT_TRUE(is_success(store.run(store->verify_journal())));
    EXPECT_EQ(store->get_statistics().damaged_journal_block_count, position > 0 ? 2 : 1);
    store.drive.flip_bit(kSuperblockOffsets[position % 2] + 100);
    ASSERT_TRUE(is_success(store.reopen())) << position;
    EXPECT_EQ(store->get_sealed_version(7), 3);
    EXPECT_EQ(store->get_statistics().piece_count, kPieceCount - 1);
    for (StripeId stripe = 1; stripe < kPieceCount; ++stripe) {
      EXPECT_TRUE(is_success(store.verify(make_test_piece(stripe, 32))));
    }
  }
}

TEST(DriveCorruption, CompactionPassesDamagedJournalBlocks) {
  SimulatedStore store(kDriveSize);
  write_pieces(store, 5);
  damage_journal_block(store, 1);
  for (StripeId stripe = 5; stripe < 300; ++stripe) ASSERT_TRUE(is_success(store.write(make_test_piece(stripe, 1))));
  EXPECT_EQ(store->get_statistics().damaged_journal_block_count, 1);
  ASSERT_TRUE(is_success(store.reopen()));
  expect_pieces(store, 300);
}

TEST(DriveCorruption, ABadSectorBeyondTheHeadOfTheJournalDoesNotFailTheReplay) {
  SimulatedStore store(kDriveSize);
  write_pieces(store, 5);
  store.drive.make_block_unreadable(10 * kBlockSize);
  ASSERT_TRUE(is_success(store.reopen()));
  expect_pieces(store, 5);
}

TEST(DriveCorruption, CheckDetectsEveryRollback) {
  for (const Duration delay : {Duration(0s), Duration(1s)}) {
    SimulatedStore store(kDriveSize);
    write_pieces(store, 5);
    ASSERT_TRUE(is_success(store.run(store->check_device())));
    const SimulatedDrive snapshot = store.drive;
    ASSERT_TRUE(is_success(store.write(make_test_piece(9, 1))));
    store.simulator.run_for(delay);
    store.drive.restore(snapshot);
    store.simulator.run_for(1s);
    EXPECT_EQ(store.run(store->check_device()).get_code(), ErrorCode::kCorruption);
    EXPECT_FALSE(store->get_failure().is_ok());
  }
}

TEST(DriveCorruption, FailedReadIsTransientButFailedWriteIsPermanent) {
  SimulatedStore store(kDriveSize);
  write_pieces(store, 1);
  store.simulator.run_for(1s);
  store.drive.set_failing(true);
  EXPECT_EQ(store.verify(make_test_piece(0, 1)).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(is_success(store->get_failure()));
  EXPECT_EQ(store.write(make_test_piece(1, 1)).get_code(), ErrorCode::kIoError);
  store.drive.set_failing(false);
  EXPECT_EQ(store.run(store->seal_group(1, 1)).get_code(), ErrorCode::kIoError);
  EXPECT_TRUE(is_success(store.verify(make_test_piece(0, 1))));
}

TEST(DriveCorruption, RandomDamageNeverShrinksTheIndexSilently) {
  SimulatedStore store(kDriveSize);
  write_pieces(store, 200);
  store.simulator.run_for(1s);
  store.crash();
  const SimulatedDrive snapshot = store.drive;
  int detected_count = 0;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    store.crash();
    store.drive.restore(snapshot);
    store.drive.corrupt_random_block(seed);
    ASSERT_TRUE(is_success(store.reopen())) << "seed " << seed;
    if (store->get_statistics().damaged_journal_block_count > 0) {
      ++detected_count;
      continue;
    }
    ASSERT_EQ(store->get_statistics().piece_count, 200) << "seed " << seed;
  }
  EXPECT_GT(detected_count, 0);
}

}  // namespace
}  // namespace dcfs
