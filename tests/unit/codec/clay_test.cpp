#include <gtest/gtest.h>

#include <array>
#include <bit>
#include <random>

#include "codec/reconstruction.h"

namespace dcfs {
namespace {

constexpr StripeId kClayStripe = 77;
constexpr uint32_t kPieceCount = 10;
constexpr PieceMask kAllPieces = make_piece_mask(kPieceCount);
constexpr uint32_t kCodewordSize = kClayDepth * kBlockSize;

// GF(2^8) by shifting and adding, independently of ISA-L.
uint8_t multiply(uint8_t left, uint8_t right) {
  uint32_t product = 0;
  for (uint32_t factor = left; right != 0; right >>= 1) {
    if ((right & 1) != 0) product ^= factor;
    factor = factor << 1 ^ (factor >= 0x80 ? 0x11d : 0);
  }
  return product;
}

uint8_t invert(uint8_t value) {
  uint8_t inverse = 1;
  while (multiply(value, inverse) != 1) ++inverse;
  return inverse;
}

struct ClayStripe {
  ClayStripe(uint32_t piece_size, uint64_t seed, uint8_t parity_count = 2)
      : layout{CodecId::kClay, 8, parity_count, static_cast<uint8_t>(8 + parity_count), piece_size, 128 * kKiB} {
    std::mt19937_64 random(seed);
    const Buffer data = Buffer::allocate(layout.get_capacity());
    for (uint8_t& byte : data.get_span()) byte = random();
    for (const EncodedPiece& piece : encode_stripe(kClayStripe, layout, {data})) {
      pieces.push_back({static_cast<uint32_t>(pieces.size()), 0, flatten_chain(piece.data), piece.checksums});
    }
  }

  // Returns only `blocks`, as a server does.
  PieceRange read(uint32_t index, const BlockSet& blocks) const {
    const BlockSpan span = get_read_span(layout, index, blocks);
    BufferChain data;
    for (uint32_t block = 0; block < kMaxBlocksPerPiece; ++block) {
      if (blocks[block]) data.push_back(pieces[index].data.slice(block * kBlockSize, kBlockSize));
    }
    const uint32_t stride = layout.get_checksum_stride(index);
    return {index, span.offset, flatten_chain(data),
            pieces[index].checksums.substr(span.offset / kBlockSize * stride, span.length / kBlockSize * stride),
            make_block_set(span) & ~blocks};
  }

  std::vector<PieceRange> read_sources(PieceMask sources, const StripeBlocks& targets) const {
    const StripeBlocks required = list_required_blocks(layout, sources, targets);
    EXPECT_EQ(find_sufficient_sources(layout, required, targets), sources);
    std::vector<PieceRange> ranges;
    for (const uint32_t index : list_pieces(get_piece_mask(required))) {
      EXPECT_TRUE(verify_piece_range(kClayStripe, layout, ranges.emplace_back(read(index, required[index]))).is_ok());
    }
    return ranges;
  }

  // Returns the number of blocks that it read.
  size_t expect_reconstruction(PieceMask sources, PieceMask target_pieces, const BlockSet& blocks) const {
    StripeBlocks targets(pieces.size());
    for (const uint32_t index : list_pieces(target_pieces)) targets[index] = blocks;
    const std::vector<PieceRange> ranges = read_sources(sources, targets);
    const auto results = reconstruct_blocks(kClayStripe, layout, ranges, sources, targets);
    EXPECT_EQ(results->size(), std::popcount(target_pieces));
    for (const PieceRange& result : *results) {
      const PieceRange expected = read(result.piece_index, blocks);
      EXPECT_TRUE(result.data.get_string_view() == expected.data.get_string_view());
      EXPECT_EQ(result.checksums, expected.checksums);
    }
    size_t block_count = 0;
    for (const PieceRange& range : ranges) block_count += range.get_blocks().count();
    return block_count;
  }

  StripeLayout layout;
  std::vector<PieceRange> pieces;
};

// The definition of the code, byte by byte: after the pairwise transform, each layer is a Reed-Solomon codeword.
TEST(ClayCodec, EncodingSatisfiesTheReferenceDefinition) {
  const ClayStripe stripe(2 * kCodewordSize, 1);
  for (uint32_t offset = 0; offset < stripe.layout.piece_size; offset += 251) {
    std::array<uint8_t, kPieceCount> uncoupled{};
    for (uint32_t index = 0; index < kPieceCount; ++index) {
      const uint32_t layer_bit = kBlockSize << index / 2;
      uncoupled[index] = stripe.pieces[index].data.data()[offset];
      if (((offset & layer_bit) != 0) != (index % 2 == 1)) {
        uncoupled[index] ^= multiply(2, stripe.pieces[index ^ 1].data.data()[offset ^ layer_bit]);
      }
    }
    for (uint32_t parity = 8; parity < kPieceCount; ++parity) {
      uint8_t sum = 0;
      for (uint32_t index = 0; index < 8; ++index) sum ^= multiply(uncoupled[index], invert(parity ^ index));
      ASSERT_EQ(sum, uncoupled[parity]) << "offset " << offset;
    }
  }
}

TEST(ClayCodec, EverySingleLossIsRepairedFromHalfOfEachOtherPiece) {
  for (uint32_t piece_size = kCodewordSize; piece_size <= kMaxPieceSize; piece_size += kCodewordSize) {
    const ClayStripe stripe(piece_size, piece_size);
    const BlockSet whole_piece = make_block_set(0, piece_size);
    for (uint32_t lost = 0; lost < kPieceCount; ++lost) {
      EXPECT_EQ(stripe.expect_reconstruction(kAllPieces ^ 1U << lost, 1U << lost, whole_piece),
                9 * whole_piece.count() / 2);
    }
  }
}

TEST(ClayCodec, EveryDoubleLossIsDecoded) {
  const ClayStripe stripe(2 * kCodewordSize, 2);
  const BlockSet whole_piece = make_block_set(0, stripe.layout.piece_size);
  for (PieceMask lost = 0; lost < kAllPieces; ++lost) {
    if (std::popcount(lost) != 2) continue;
    stripe.expect_reconstruction(kAllPieces ^ lost, lost, whole_piece);
    for (const uint32_t index : list_pieces(lost))
      stripe.expect_reconstruction(kAllPieces ^ lost, 1U << index, whole_piece);
  }
}

TEST(ClayCodec, OneBlockIsRepairedFromThirteen) {
  const ClayStripe stripe(kCodewordSize, 3);
  for (uint32_t lost = 0; lost < 8; ++lost) {
    for (uint32_t offset = 0; offset < kCodewordSize; offset += kBlockSize) {
      EXPECT_EQ(stripe.expect_reconstruction(kAllPieces ^ 1U << lost, 1U << lost, make_block_set(offset, 1)), 13);
    }
  }
}

TEST(ClayCodec, RandomRangesOfDataPiecesAreReconstructed) {
  const ClayStripe stripe(3 * kCodewordSize, 4);
  std::mt19937_64 random(4);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const PieceMask target = 1U << random() % 8;
    const PieceMask lost = target | 1U << random() % kPieceCount;
    const uint32_t offset = random() % stripe.layout.piece_size;
    const uint32_t length = 1 + random() % (stripe.layout.piece_size - offset) / (1 + random() % 20);
    stripe.expect_reconstruction(kAllPieces ^ lost, random() % 2 == 0 ? target : lost & 0xff,
                                 make_block_set(offset, length));
  }
}

TEST(ClayCodec, RepairDetectsADamagedChecksumOfAnOmittedBlock) {
  const ClayStripe stripe(kCodewordSize, 5);
  for (const uint32_t lost : {0, 8}) {
    StripeBlocks targets(kPieceCount);
    targets[lost] = make_block_set(0, kCodewordSize);
    std::vector<PieceRange> ranges = stripe.read_sources(kAllPieces ^ 1U << lost, targets);
    ASSERT_TRUE(ranges.back().omitted[kClayDepth - 1]);
    ranges.back().checksums[(kClayDepth - 1) * stripe.layout.get_checksum_stride(9) + 4] ^= 1;
    for (PieceRange& range : std::span(ranges).first(8)) range = stripe.pieces[range.piece_index];
    EXPECT_EQ(reconstruct_blocks(kClayStripe, stripe.layout, ranges, kAllPieces ^ 1U << lost, targets).get_code(),
              ErrorCode::kCorruption);
  }
}

TEST(ClayCodec, AShortStripeIsPaddedOnlyIfThatIsCheap) {
  StripeLayout full_layout{CodecId::kClay, 8, 2, 10, kMiB, 128 * kKiB};
  EXPECT_EQ(choose_layout(full_layout, 8 * kMiB - 100 * kKiB), full_layout);
  EXPECT_EQ(choose_layout(full_layout, 6656 * kKiB).piece_size, 896 * kKiB);
  EXPECT_EQ(choose_layout(full_layout, 1536 * kKiB).piece_size, 192 * kKiB);
  full_layout.codec = CodecId::kReedSolomon;
  EXPECT_EQ(choose_layout(full_layout, 6656 * kKiB).piece_size, 832 * kKiB);
}

// The partner of piece 10 is piece 11, which stores zeros and is the ninth data piece of each layer.
TEST(TripleParityClayCodec, EncodingSatisfiesTheReferenceDefinition) {
  const ClayStripe stripe(4 * kCodewordSize, 6, 3);
  const auto get_stored = [&](uint32_t index, uint32_t offset) -> uint8_t {
    return index == 11 ? 0 : stripe.pieces[index].data.data()[offset];
  };
  for (uint32_t offset = 0; offset < stripe.layout.piece_size; offset += 251) {
    std::array<uint8_t, 12> uncoupled{};
    for (uint32_t index = 0; index < uncoupled.size(); ++index) {
      const uint32_t layer_bit = kBlockSize << index / 2;
      uncoupled[index] = get_stored(index, offset);
      if (((offset & layer_bit) != 0) != (index % 2 == 1))
        uncoupled[index] ^= multiply(2, get_stored(index ^ 1, offset ^ layer_bit));
    }
    for (uint32_t parity = 8; parity < 11; ++parity) {
      uint8_t sum = multiply(uncoupled[11], invert((parity + 1) ^ 8));
      for (uint32_t index = 0; index < 8; ++index) sum ^= multiply(uncoupled[index], invert((parity + 1) ^ index));
      ASSERT_EQ(sum, uncoupled[parity]) << "offset " << offset;
    }
  }
}

TEST(TripleParityClayCodec, EverySingleLossIsRepairedFromHalfOfAnyNinePiecesWithItsPartner) {
  const ClayStripe stripe(4 * kCodewordSize, 7, 3);
  const BlockSet whole_piece = make_block_set(0, stripe.layout.piece_size);
  for (uint32_t lost = 0; lost < 11; ++lost) {
    for (const uint32_t unread : list_pieces(make_piece_mask(11) ^ 1U << lost)) {
      const PieceMask sources = make_piece_mask(11) ^ 1U << lost ^ 1U << unread;
      ASSERT_EQ(can_repair(stripe.layout, sources, 1U << lost), unread != (lost ^ 1));
      if (unread == (lost ^ 1)) continue;
      EXPECT_EQ(stripe.expect_reconstruction(sources, 1U << lost, whole_piece), 9 * whole_piece.count() / 2);
    }
  }
}

TEST(TripleParityClayCodec, AnyEightPiecesDecodeAnyOfTheOthers) {
  const ClayStripe stripe(2 * kCodewordSize, 8, 3);
  for (PieceMask lost = 0; lost < make_piece_mask(11); ++lost) {
    if (std::popcount(lost) != 3) continue;
    for (PieceMask targets = lost; targets != 0; targets = (targets - 1) & lost)
      stripe.expect_reconstruction(make_piece_mask(11) ^ lost, targets, make_block_set(0, stripe.layout.piece_size));
  }
}

TEST(TripleParityClayCodec, RandomRangesOfDataPiecesAreReconstructed) {
  const ClayStripe stripe(4 * kCodewordSize, 9, 3);
  std::mt19937_64 random(9);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const PieceMask target = 1U << random() % 8;
    PieceMask sources = make_piece_mask(11) ^ target;
    const int source_count = 8 + iteration % 2;
    while (std::popcount(sources) > (can_repair(stripe.layout, sources, target) ? source_count : 8))
      sources &= ~(1U << random() % 11);
    const uint32_t offset = random() % stripe.layout.piece_size;
    const uint32_t length = 1 + random() % (stripe.layout.piece_size - offset) / (1 + random() % 20);
    stripe.expect_reconstruction(sources, target, make_block_set(offset, length));
  }
}

TEST(TripleParityClayCodec, APieceOfHalfACodewordUsesReedSolomon) {
  StripeLayout layout{CodecId::kClay, 8, 3, 11, kMiB, 128 * kKiB};
  EXPECT_EQ(choose_layout(layout, 4 * kMiB).codec, CodecId::kClay);
  EXPECT_EQ(choose_layout(layout, 3 * kMiB).codec, CodecId::kReedSolomon);
  layout.piece_size = 3 * kCodewordSize;
  EXPECT_EQ(parse_layout(serialize_layout(layout)).get_code(), ErrorCode::kInvalidArgument);
}

TEST(ClayCodec, OtherShapesUseReedSolomon) {
  const StripeLayout full_layout{CodecId::kClay, 8, 2, 10, kMiB, 128 * kKiB};
  EXPECT_EQ(choose_layout(full_layout, 3 * kMiB).codec, CodecId::kClay);
  EXPECT_EQ(choose_layout(full_layout, 100 * kKiB).codec, CodecId::kReedSolomon);
  proto::StripeLayout message = serialize_layout(full_layout);
  message.set_data_count(7);
  EXPECT_EQ(parse_layout(message).get_code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace dcfs
