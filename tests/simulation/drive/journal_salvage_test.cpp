// A drive whose journal was damaged while it was closed opens with every piece that can be saved.
#include "codec/stripe_codec.h"
#include "simulation/drive/simulated_store.h"

namespace dcfs {
namespace {

constexpr uint64_t kSalvagedDriveSize = 8 * kMiB;

// A piece with valid checksums. Those of every third one are in a block of their own.
struct ValidPiece {
  explicit ValidPiece(StripeId stripe)
      : layout{CodecId::kReedSolomon,
               1,
               2,
               3,
               static_cast<uint32_t>((stripe % 3 == 2 ? 32 : 1) * kBlockSize),
               64 * kKiB},
        key{{1, layout.get_slot(stripe, 0)}, stripe} {
    const Buffer data = Buffer::allocate(layout.piece_size);
    std::ranges::generate(data.get_span(), std::minstd_rand(stripe + 1));
    contents = {data, encode_stripe(stripe, layout, {data}).front().checksums};
  }

  bool is_stored_in(SimulatedStore& store) const {
    const auto range = store.run(store->read_piece(key, 0, layout.piece_size, TrafficClass::kMaintenance));
    return range.is_ok() && range->data.get_string_view() == contents.data.get_string_view() &&
           range->checksums == contents.checksums;
  }

  StripeLayout layout;
  PieceKey key;
  StoredRange contents;
};

Task<Status> write_valid_piece(PieceStore& store, StripeId stripe) {
  const ValidPiece piece(stripe);
  return write_piece(store, piece.key, piece.layout, piece.contents);
}

uint64_t get_journal_offset(uint64_t position) { return (1 + position) * kBlockSize; }

void close_store(SimulatedStore& store) {
  store.simulator.run_for(1s);
  store.crash();
}

TEST(JournalSalvage, OneWrongByteAnywhereInABlockLosesNoPiece) {
  SimulatedStore store(kSalvagedDriveSize);
  for (StripeId stripe = 0; stripe < 3; ++stripe) ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, stripe))));
  close_store(store);
  const SimulatedDrive snapshot = store.drive;
  for (uint64_t position = 0; position < 3; ++position) {
    for (uint64_t offset = 0; offset < kBlockSize; offset += offset < 80 ? 1 : 803) {
      store.crash();
      store.drive.restore(snapshot);
      store.drive.flip_bit(get_journal_offset(position) + offset);
      for (const uint64_t damaged_count : {1, 0}) {
        ASSERT_TRUE(is_success(store.reopen()));
        ASSERT_EQ(store->get_statistics().damaged_journal_block_count, damaged_count);
        for (StripeId stripe = 0; stripe < 3; ++stripe) {
          ASSERT_TRUE(ValidPiece(stripe).is_stored_in(store)) << "block " << position << ", offset " << offset;
        }
        ASSERT_TRUE(is_success(store.run(store->check_device())));
        close_store(store);
      }
    }
  }
}

TEST(JournalSalvage, TwoWrongBytesNeverGiveAPieceAnotherKeyOrLayout) {
  SimulatedStore store(kSalvagedDriveSize);
  ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, 0))));
  close_store(store);
  const SimulatedDrive snapshot = store.drive;
  const ValidPiece piece(0);
  for (uint64_t first = 32; first < 70; ++first) {
    for (const uint64_t second : {first + 1, uint64_t{8}, uint64_t{1000}}) {
      store.crash();
      store.drive.restore(snapshot);
      for (const uint64_t offset : {first, second}) store.drive.flip_bit(get_journal_offset(0) + offset);
      ASSERT_TRUE(is_success(store.reopen()));
      if (store->get_statistics().piece_count == 0) continue;
      ASSERT_TRUE(store->find_piece(piece.key) == piece.layout) << "offsets " << first << " and " << second;
    }
  }
}

TEST(JournalSalvage, APieceWhoseDeletionIsLostYieldsToTheOneThatHasItsBlocks) {
  SimulatedStore store(kSalvagedDriveSize);
  ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, 0))));
  ASSERT_TRUE(is_success(store.run(store->delete_pieces({ValidPiece(0).key}))));
  ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, 1))));
  close_store(store);
  store.drive.make_block_unreadable(get_journal_offset(1));
  ASSERT_TRUE(is_success(store.reopen()));
  EXPECT_EQ(store->get_statistics().piece_count, 1);
  EXPECT_TRUE(ValidPiece(1).is_stored_in(store));
}

TEST(JournalSalvage, AJournalThatIsUnreadableForAWhileLosesNothing) {
  SimulatedStore store(kSalvagedDriveSize);
  for (StripeId stripe = 0; stripe < 3; ++stripe) ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, stripe))));
  close_store(store);
  for (uint64_t position = 0; position < store.geometry.journal_block_count; ++position) {
    store.drive.make_block_unreadable(get_journal_offset(position));
  }
  EXPECT_EQ(store.reopen().get_code(), ErrorCode::kIoError);
}

// The burst consists of `length` reads from read number `first`. One block also has a wrong byte, and is salvaged.
TEST(JournalSalvage, ABurstOfReadErrorsDuringAReplayLosesNothing) {
  constexpr StripeId kStripeCount = 40;
  SimulatedStore store(kSalvagedDriveSize);
  for (StripeId stripe = 0; stripe < kStripeCount; ++stripe)
    ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, stripe))));
  close_store(store);
  store.drive.flip_bit(get_journal_offset(35) + 40);
  const SimulatedDrive snapshot = store.drive;
  for (int first = 2; first < 8; ++first) {
    for (int length = 1; length < 80; ++length) {
      store.crash();
      store.drive.restore(snapshot);
      store.should_fail_read = [=, index = 0](uint64_t, uint64_t) mutable {
        ++index;
        return index > first && index <= first + length;
      };
      const Status status = store.reopen();
      ASSERT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kIoError) << status.to_string();
      close_store(store);
      store.should_fail_read = {};
      ASSERT_TRUE(is_success(store.reopen()));
      ASSERT_EQ(store->get_statistics().piece_count, kStripeCount) << "first " << first << ", length " << length;
    }
  }
}

// In each opening other journal blocks are unreadable, and a crash can come before the tail has passed them.
TEST(JournalSalvage, BlocksThatAreUnreadableInOneOpeningCostNoOtherPieceInTheNext) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedStore store(kSalvagedDriveSize, seed);
    std::mt19937_64 random(seed);
    std::set<StripeId> stripes;
    StripeId next_stripe = 0;
    const auto add_pieces = [&](uint64_t count) {
      for (; count > 0; --count) {
        ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, next_stripe))));
        stripes.insert(next_stripe++);
      }
    };
    add_pieces(10 + random() % 20);  // Too few for a compaction, so each record is at the position of its stripe id.
    close_store(store);
    const uint64_t first_position = random() % next_stripe;
    const uint64_t end_position = std::min(next_stripe, first_position + 1 + random() % 4);
    for (StripeId stripe = first_position; stripe < end_position; ++stripe) stripes.erase(stripe);
    store.should_fail_read = [=](uint64_t offset, uint64_t end_offset) {
      return offset < get_journal_offset(end_position) && end_offset > get_journal_offset(first_position);
    };
    ASSERT_TRUE(is_success(store.reopen())) << "seed " << seed;
    add_pieces(random() % 4);
    store.should_fail_read = {};
    for (int count = 0; count < 2; ++count) {
      ASSERT_TRUE(is_success(store.reopen())) << "seed " << seed;
      for (const StripeId stripe : stripes) ASSERT_TRUE(ValidPiece(stripe).is_stored_in(store)) << "seed " << seed;
      add_pieces(2);
    }
  }
}

TEST(JournalSalvage, TheCommitAfterALastBlockThatIsUnreadableInOneOpeningSurvivesACrash) {
  SimulatedStore store(kSalvagedDriveSize);
  // The first step of the compaction finds no live record, so the commit directly follows the unreadable block.
  for (StripeId stripe = 0; stripe < 10; ++stripe) {
    ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, stripe))));
    ASSERT_TRUE(is_success(store.run(store->delete_pieces({ValidPiece(stripe).key}))));
  }
  close_store(store);
  store.should_fail_read = [](uint64_t offset, uint64_t end_offset) {
    return offset <= get_journal_offset(19) && end_offset > get_journal_offset(19);
  };
  ASSERT_TRUE(is_success(store.reopen()));
  ASSERT_TRUE(is_success(store.run(store->seal_group(1, 5))));
  store.should_fail_read = {};
  ASSERT_TRUE(is_success(store.reopen()));
  EXPECT_EQ(store->get_sealed_version(1), 5);
}

TEST(JournalSalvage, DamageBesideTheRecordsLosesNoPieceThroughDeletionsAndPowerLosses) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SimulatedStore store(kSalvagedDriveSize, seed);
    std::mt19937_64 random(seed);
    std::set<StripeId> stripes;
    StripeId next_stripe = 0;
    for (int round = 0; round < 8; ++round) {
      for (int count = 0; count < 10; ++count) {
        ASSERT_TRUE(is_success(store.run(write_valid_piece(*store, next_stripe))));
        stripes.insert(next_stripe++);
        if (random() % 2 == 0) continue;
        const auto victim = std::next(stripes.begin(), static_cast<ptrdiff_t>(random() % stripes.size()));
        ASSERT_TRUE(is_success(store.run(store->delete_pieces({ValidPiece(stripes.extract(victim).value()).key}))));
      }
      close_store(store);
      // Two wrong bytes in the unused part cannot be corrected, and leave the records intact.
      for (int count = 0; count < 40; ++count) {
        const uint64_t offset = get_journal_offset(random() % store.geometry.journal_block_count) + kBlockSize;
        for (const uint64_t distance : {9, 10}) store.drive.flip_bit(offset - distance - 2 * (random() % 100));
      }
      store.start_opening();
      store.simulator.run_for(random() % 100 * 1ms);
      store.crash();
      store.drive.lose_power(random());
      ASSERT_TRUE(is_success(store.reopen())) << "seed " << seed;
      for (const StripeId stripe : stripes) ASSERT_TRUE(ValidPiece(stripe).is_stored_in(store)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace dcfs
