#include "simulation/drive/simulated_store.h"

namespace dcfs {
namespace {

constexpr auto kClientReadIndex = static_cast<size_t>(TrafficClass::kClientRead);
constexpr uint64_t kConcurrency = 20;

// Writes pieces of `block_count` blocks with consecutive stripe ids until the drive is full. Returns those stored.
std::vector<TestPiece> fill_drive(SimulatedStore& store, StripeId first_stripe, uint32_t block_count) {
  std::vector<TestPiece> pieces;
  for (bool is_full = false; !is_full; first_stripe += kConcurrency) {
    std::vector<Task<Status>> writes;
    writes.reserve(kConcurrency);
    for (uint64_t index = 0; index < kConcurrency; ++index) {
      writes.push_back(write_test_piece(*store, make_test_piece(first_stripe + index, block_count)));
    }
    const std::vector<Status> statuses = store.run(when_all(std::move(writes)));
    for (uint64_t index = 0; index < statuses.size(); ++index) {
      if (statuses[index].is_ok()) pieces.push_back(make_test_piece(first_stripe + index, block_count));
      EXPECT_TRUE(statuses[index].is_ok() || statuses[index].get_code() == ErrorCode::kNoSpace);
      is_full = is_full || !statuses[index].is_ok();
    }
  }
  return pieces;
}

TEST(PieceStore, ReadsRangesOfEveryShapeBeforeAndAfterReopening) {
  SimulatedStore store(64 * kMiB);
  std::vector<TestPiece> pieces;
  for (const uint32_t block_count : {1, 2, 31, 32, 114, 256}) {
    // In slot 0, a stripe id that ends in 0 is a data piece, and one that ends in 1 is a parity piece.
    pieces.push_back(make_test_piece(block_count * 10, block_count));
    pieces.push_back(make_test_piece(block_count * 10 + 1, block_count));
  }
  for (const TestPiece& piece : pieces) ASSERT_TRUE(is_success(store.write(piece)));
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_EQ(store->list_slots(), (std::vector<SlotKey>{{1, 0}}));
    const std::vector<PieceEntry> entries = store->list_pieces({1, 0});
    ASSERT_EQ(entries.size(), pieces.size());
    for (size_t index = 0; index < pieces.size(); ++index) {
      const TestPiece& piece = pieces[index];
      EXPECT_EQ(entries[index].stripe, piece.key.stripe);
      EXPECT_EQ(entries[index].layout, piece.get_layout());
      for (const uint32_t block : {piece.block_count / 2, piece.block_count - 1, 0U}) {
        const auto range =
            store.run(store->read_piece(piece.key, block * kBlockSize, kBlockSize, TrafficClass::kClientRead));
        EXPECT_TRUE(piece.matches_range(*range, block));
      }
      EXPECT_TRUE(is_success(store.verify(piece)));
    }
    ASSERT_TRUE(is_success(store.reopen()));
  }
}

TEST(PieceStore, RejectsInvalidArguments) {
  SimulatedStore store(4 * kMiB);
  const TestPiece piece = make_test_piece(10, 2);
  const auto write = [&](StripeLayout layout, StoredRange range) {
    return store.run(write_piece(*store, piece.key, layout, std::move(range))).get_code();
  };
  const auto read = [&](uint32_t offset, uint32_t length) {
    return store.run(store->read_piece(piece.key, offset, length, TrafficClass::kClientRead)).get_code();
  };
  EXPECT_EQ(write({}, piece.generate_range(0, 2)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(write(piece.get_layout(), piece.generate_range(0, 1)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(read(0, kBlockSize), ErrorCode::kNotFound);
  ASSERT_TRUE(is_success(store.write(piece)));
  EXPECT_EQ(read(1, kBlockSize), ErrorCode::kInvalidArgument);
  EXPECT_EQ(read(kBlockSize, UINT32_MAX - kBlockSize + 1), ErrorCode::kInvalidArgument);
}

TEST(PieceStore, AcceptsAnUnalignedBuffer) {
  SimulatedStore store(4 * kMiB);
  const TestPiece piece = make_test_piece(10, 2);
  StoredRange range = piece.generate_range(0, 2);
  range.data = flatten_chain({Buffer::allocate_zeroed(1), range.data}).slice(1, range.data.size());
  ASSERT_TRUE(is_success(store.run(write_piece(*store, piece.key, piece.get_layout(), range))));
  EXPECT_TRUE(is_success(store.verify(piece)));
}

TEST(PieceStore, ReadsChecksumsOnceExceptForMaintenance) {
  SimulatedStore store(16 * kMiB);
  const TestPiece piece = make_test_piece(10, 256);
  ASSERT_TRUE(is_success(store.write(piece)));
  ASSERT_TRUE(is_success(store.reopen()));
  for (uint32_t offset = 0; offset < kMiB; offset += 128 * kKiB) {
    ASSERT_TRUE(store.run(store->read_piece(piece.key, offset, 128 * kKiB, TrafficClass::kClientRead)).is_ok());
  }
  EXPECT_EQ(store->get_statistics().read_bytes[kClientReadIndex], kMiB + kBlockSize);

  store.drive.flip_bit(store.geometry.get_data_area().first_block * kBlockSize + kMiB);
  EXPECT_TRUE(is_success(store.run(verify_test_piece(*store, piece, TrafficClass::kClientRead))));
  EXPECT_EQ(store.verify(piece).get_code(), ErrorCode::kInternal);
}

TEST(PieceStore, SealsRiseAtOnceAndPersistUntilForgotten) {
  SimulatedStore store(4 * kMiB);
  store.spawn([](PieceStore& target) -> Task<> { std::ignore = co_await target.seal_group(5, 9); }(*store));
  store.simulator.run_for(1us);
  EXPECT_EQ(store->get_sealed_version(5), 9);
  // A lower version appends no record, but still waits until the higher one is durable.
  ASSERT_TRUE(is_success(store.run(store->seal_group(5, 3))));
  store.crash();
  store.drive.lose_power(1);
  ASSERT_TRUE(is_success(store.reopen()));
  EXPECT_EQ(store->get_sealed_version(5), 9);
  ASSERT_TRUE(is_success(store.run(store->forget_group(5))));
  ASSERT_TRUE(is_success(store.reopen()));
  EXPECT_EQ(store->get_sealed_version(5), 0);
}

TEST(PieceStore, FullDriveOfSmallPiecesDeletesCompactsAndTakesLargePieces) {
  SimulatedStore store(64 * kMiB);
  std::vector<TestPiece> pieces = fill_drive(store, 0, 1);
  EXPECT_GT(pieces.size() * kBlockSize, 0.97 * 64 * kMiB);
  // Single commits wrap the ring several times while the drive is full.
  for (uint64_t version = 1; version <= 3 * store.geometry.journal_block_count; ++version) {
    ASSERT_TRUE(is_success(store.run(store->seal_group(1, version))));
  }

  std::vector<PieceKey> deleted_keys;
  std::erase_if(pieces, [&](const TestPiece& piece) {
    if (piece.key.stripe % 2 == 0) deleted_keys.push_back(piece.key);
    return piece.key.stripe % 2 == 0;
  });
  ASSERT_TRUE(is_success(store.run(store->delete_pieces(deleted_keys))));
  std::ranges::copy(fill_drive(store, 1'000'000, 256), std::back_inserter(pieces));
  EXPECT_LT(store->get_statistics().capacity_bytes - store->get_statistics().used_bytes, kMiB + 3 * kBlockSize);

  ASSERT_TRUE(is_success(store.reopen()));
  EXPECT_EQ(store->get_statistics().piece_count, pieces.size());
  for (const TestPiece& piece : pieces) ASSERT_TRUE(is_success(store.verify(piece)));
}

TEST(PieceStore, FullIndexRefusesPiecesButStillSealsAndDeletes) {
  SimulatedStore store(32 * kMiB);
  // A parity piece of the widest stripe has the largest record for its size.
  const StripeLayout layout{CodecId::kReedSolomon, 31, 1, 32, 3 * kBlockSize, kBlockSize};
  const StoredRange range{Buffer::allocate_zeroed(3 * kBlockSize), std::string(3 * 128, 'c')};
  std::vector<PieceKey> keys;
  Status status;
  while (status.is_ok()) {
    keys.push_back({{1, 31}, 32 * keys.size()});
    status = store.run(write_piece(*store, keys.back(), layout, range));
  }
  EXPECT_EQ(status.get_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(store->get_statistics().used_bytes, (keys.size() - 1) * layout.piece_size);
  for (GroupId group = 1; group < 1000; ++group) ASSERT_TRUE(is_success(store.run(store->seal_group(group, 1))));
  ASSERT_TRUE(is_success(store.run(store->delete_pieces(keys))));
  EXPECT_EQ(store->get_statistics().used_bytes, 0);
}

TEST(PieceStore, SlowReadKeepsItsBlocksAfterTheDeletion) {
  SimulatedStore store(16 * kMiB);
  const TestPiece piece = make_test_piece(10, 1);
  ASSERT_TRUE(is_success(store.write(piece)));
  std::optional<Result<StoredRange>> result;
  const auto read = [&]() -> Task<> {
    result = co_await store->read_piece(piece.key, 0, kBlockSize, TrafficClass::kClientRead);
  };
  store.drive.set_extra_delay(1s);
  store.spawn(read());
  store.simulator.run_for(1us);
  store.drive.set_extra_delay(0s);
  ASSERT_TRUE(is_success(store.run(store->delete_pieces({piece.key}))));
  ASSERT_TRUE(is_success(store.write(make_test_piece(20, 1))));
  ASSERT_FALSE(result);
  store.simulator.run_for(2s);
  EXPECT_TRUE(piece.matches_range(**result));
  EXPECT_EQ(store->get_statistics().used_bytes, kBlockSize);
}

TEST(PieceStore, CancelledWriteKeepsItsBlocksUntilTheDeviceCompletesIt) {
  SimulatedStore store(16 * kMiB);
  store.drive.set_extra_delay(1s);
  const TimePoint deadline = store.get_time() + 1ms;
  ASSERT_FALSE(store.run(run_with_deadline(write_test_piece(*store, make_test_piece(10, 1)), deadline)));
  store.drive.set_extra_delay(0s);
  ASSERT_TRUE(is_success(store.write(make_test_piece(20, 1))));
  store.simulator.run_for(2s);
  EXPECT_TRUE(is_success(store.verify(make_test_piece(20, 1))));
  EXPECT_EQ(store->get_statistics().used_bytes, kBlockSize);
}

TEST(PieceStore, ADeviceThatSuddenlySlowsDownDoesNotTimeOutWhileItProgresses) {
  SimulatedStore store(64 * kMiB);
  const TestPiece piece = make_test_piece(10, 256);
  for (int index = 0; index < 20; ++index) ASSERT_TRUE(is_success(store.write(piece)));
  store.drive.set_speed({.bandwidth = 64 * kKiB});
  std::vector<Task<Status>> reads;
  while (reads.size() < 4) reads.push_back(verify_test_piece(*store, piece));
  for (const Status& status : store.run(when_all(std::move(reads)))) EXPECT_TRUE(is_success(status));
}

TEST(PieceStore, OnlyAFastDeviceReadsTheGapsBetweenRequestedBlocks) {
  for (const uint64_t bandwidth : {uint64_t{0}, 50 * kMiB}) {
    SimulatedStore store(16 * kMiB, 1, bandwidth);
    const TestPiece piece = make_test_piece(10, 256);
    ASSERT_TRUE(is_success(store.write(piece)));
    ASSERT_TRUE(is_success(store.verify(piece)));
    std::mt19937 random(1);
    BlockSet omitted;
    std::string expected;
    for (uint32_t block = 0; block < 256; ++block) {
      omitted[block] = random() % 3 > 0;
      if (!omitted[block]) expected += piece.generate_range(block, 1).data.get_string_view();
    }
    const auto range = store.run(store->read_blocks(piece.key, 0, kMiB, TrafficClass::kGentleRebuild, omitted));
    EXPECT_TRUE(flatten_chain(range->data).get_string_view() == expected);
    const uint64_t read_bytes = store->get_statistics().read_bytes[static_cast<size_t>(TrafficClass::kGentleRebuild)];
    EXPECT_EQ(read_bytes > expected.size(), bandwidth == 0);
  }
}

TEST(PieceStore, ThrottledWritesReachTheBandwidthAndDoNotDelaySeals) {
  SimulatedStore store(256 * kMiB, 1, 50 * kMiB);
  const auto write_pieces = [&](StripeId stripe) -> Task<> {
    for (;; stripe += 8) {
      EXPECT_TRUE(
          is_success(co_await write_test_piece(*store, make_test_piece(stripe, 256), TrafficClass::kGentleRebuild)));
    }
  };
  for (StripeId stripe = 0; stripe < 8; ++stripe) store.spawn(write_pieces(stripe));
  store.simulator.run_for(4s);
  EXPECT_GE(store->get_statistics().piece_count, 194);
  EXPECT_LE(store->get_statistics().piece_count, 200);
  const TimePoint start_time = store.get_time();
  ASSERT_TRUE(is_success(store.run(store->seal_group(1, 1))));
  EXPECT_LT(store.get_time() - start_time, 4ms);
  store.crash();
}

}  // namespace
}  // namespace dcfs
