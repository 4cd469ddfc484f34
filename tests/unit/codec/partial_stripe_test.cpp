#include "codec/partial_stripe.h"

#include <gtest/gtest.h>

#include <random>

namespace dcfs {
namespace {

constexpr StripeId kPartialStripe = 5;
constexpr uint32_t kBlockCount = 2 * kClayDepth;

class PartialStripeTest : public testing::TestWithParam<CodecId> {
 protected:
  PartialStripeTest() {
    const Buffer data = Buffer::allocate(layout.get_capacity());
    for (uint8_t& byte : data.get_span()) byte = random();
    for (const EncodedPiece& piece : encode_stripe(kPartialStripe, layout, {data})) {
      pieces.push_back({static_cast<uint32_t>(pieces.size()), 0, flatten_chain(piece.data), piece.checksums});
    }
  }

  // Returns whether every piece is restored after the `damage`. What is restored must be right.
  bool restore_pieces(const StripeBlocks& damage) {
    PartialStripe stripe(kPartialStripe, layout);
    StripeBlocks intact_blocks;
    for (PieceRange piece : pieces) {
      piece.data = Buffer::copy_from(piece.data.get_span());
      for (uint32_t block = 0; block < kBlockCount; ++block) {
        if (!damage[piece.piece_index][block]) continue;
        if (random() % 2 == 0) {
          piece.data.data()[block * kBlockSize] ^= 1;
        } else {
          piece.checksums[(block + 1) * layout.get_checksum_stride(piece.piece_index) - 1] ^= 1;
        }
      }
      stripe.add_range(piece);
      intact_blocks.push_back(find_intact_blocks(kPartialStripe, layout, piece));
    }
    for (uint32_t block = 0; block < kBlockCount; block += layout.get_codeword_depth()) {
      EXPECT_EQ(stripe.restore_codeword(block).get_message(), "");
    }
    bool is_whole = true;
    for (const PieceRange& expected : pieces) {
      const std::optional<PieceRange> piece = stripe.find_piece(expected.piece_index);
      is_whole &= piece.has_value();
      if (!piece) continue;
      EXPECT_TRUE(piece->data.get_string_view() == expected.data.get_string_view());
      EXPECT_TRUE(piece->checksums == expected.checksums);
    }
    EXPECT_EQ(can_restore_data(layout, intact_blocks), is_whole);
    return is_whole;
  }

  std::mt19937_64 random{1};
  const StripeLayout layout{GetParam(), 8, 2, 10, kBlockCount* kBlockSize, 128 * kKiB};
  std::vector<PieceRange> pieces;
};

TEST_P(PartialStripeTest, MergedRangesHaveOnlyTheChecksumsOfTheBlocksThatTheyHad) {
  const auto omit_blocks = [&](const PieceRange& piece, const BlockSet& omitted) {
    BufferChain blocks;
    std::string checksums = piece.checksums;
    for (uint32_t block = 0; block < kBlockCount; ++block) {
      if (omitted[block]) {
        checksums[block * layout.get_checksum_stride(piece.piece_index)] ^= 1;
      } else {
        blocks.push_back(piece.slice(block * kBlockSize, kBlockSize));
      }
    }
    return PieceRange{piece.piece_index, 0, flatten_chain(blocks), checksums, omitted};
  };
  for (const PieceRange& piece : pieces) {
    std::array<BlockSet, 3> omitted;
    for (uint32_t block = 0; block < kBlockCount; ++block) {
      for (BlockSet& blocks : omitted) blocks[block] = random() % 2 == 0;
    }
    omitted[2] &= ~(omitted[0] & omitted[1]);
    const PieceRange part = merge_piece_ranges(layout, omit_blocks(piece, omitted[0]), omit_blocks(piece, omitted[1]));
    EXPECT_EQ(part.omitted, omitted[0] & omitted[1]);
    EXPECT_EQ(verify_piece_range(kPartialStripe, layout, part).get_message(), "");
    const PieceRange whole = merge_piece_ranges(layout, part, omit_blocks(piece, omitted[2]));
    EXPECT_EQ(whole.data.get_string_view(), piece.data.get_string_view());
    EXPECT_EQ(whole.checksums, piece.checksums);
  }
}

TEST_P(PartialStripeTest, RestoresAnyDamageOfTwoPiecesInEachCodeword) {
  for (int round = 0; round < 30; ++round) {
    StripeBlocks damage(pieces.size());
    for (uint32_t first_block = 0; first_block < kBlockCount; first_block += layout.get_codeword_depth()) {
      for (const uint64_t piece : {random() % 10, random() % 10}) {
        for (uint32_t offset = 0; offset < layout.get_codeword_depth(); ++offset) {
          damage[piece][first_block + offset] = round % 3 == 0 || random() % 2 == 0;
        }
      }
    }
    EXPECT_TRUE(restore_pieces(damage)) << "round " << round;
  }
}

TEST_P(PartialStripeTest, ScatteredDamageIsRestoredAsPredictedAndNeverWrongly) {
  int restored_count = 0;
  for (int round = 0; round < 100; ++round) {
    StripeBlocks damage(pieces.size());
    for (int count = 0; count < 3 + round % 5; ++count) damage[random() % 10][random() % kBlockCount] = true;
    restored_count += restore_pieces(damage) ? 1 : 0;
  }
  EXPECT_GT(restored_count, 80);
}

TEST_P(PartialStripeTest, ARowWithoutParityIsRestoredOnlyIfItsDataIsIntact) {
  for (uint32_t block = 0; block < kClayDepth; ++block) {
    StripeBlocks damage(pieces.size());
    damage[8][block] = damage[9][block] = true;
    EXPECT_TRUE(restore_pieces(damage));
    damage[block % 8] = make_block_set(0, layout.piece_size);
    EXPECT_FALSE(restore_pieces(damage));
  }
}

TEST_P(PartialStripeTest, ThreeDamagedCodewordsAreLost) {
  StripeBlocks damage(pieces.size());
  for (const uint32_t piece : {0, 4, 9}) damage[piece] = make_block_set(0, layout.get_codeword_depth() * kBlockSize);
  EXPECT_FALSE(restore_pieces(damage));
}

INSTANTIATE_TEST_SUITE_P(Codecs, PartialStripeTest, testing::Values(CodecId::kReedSolomon, CodecId::kClay));

}  // namespace
}  // namespace dcfs
