#include "codec/stripe_codec.h"

#include <gtest/gtest.h>

#include <bit>
#include <functional>
#include <random>

#include "codec/reconstruction.h"

namespace dcfs {
namespace {

constexpr StripeId kStripe = 0x1000000000123;
constexpr StripeLayout kFullLayout{
    .data_count = 8, .parity_count = 2, .group_width = 10, .piece_size = kMiB, .cell_size = 128 * kKiB};

Buffer make_random_buffer(std::mt19937_64& random, size_t size) {
  Buffer buffer = Buffer::allocate(size);
  for (uint8_t& byte : buffer.get_span()) byte = random();
  return buffer;
}

BufferChain split_randomly(std::mt19937_64& random, const Buffer& buffer) {
  BufferChain chain;
  for (size_t offset = 0; offset < buffer.size(); offset += chain.back().size()) {
    const size_t length = random() % 2 == 0 ? random() % 9 * kBlockSize : random() % 10000;
    chain.push_back(buffer.slice(offset, std::min(length, buffer.size() - offset)));
  }
  return chain;
}

StripeLayout make_random_layout(std::mt19937_64& random) {
  StripeLayout layout;
  layout.parity_count = 1 + random() % 4;
  layout.data_count = 1 + random() % (kMaxGroupWidth - layout.parity_count);
  layout.group_width = layout.get_piece_count();
  layout.piece_size = (1 + random() % 20) * kBlockSize;
  layout.cell_size = kBlockSize << random() % 6;
  return layout;
}

std::vector<PieceRange> encode_to_ranges(const StripeLayout& layout, const BufferChain& data) {
  std::vector<PieceRange> ranges;
  for (const EncodedPiece& piece : encode_stripe(kStripe, layout, data)) {
    ranges.push_back({static_cast<uint32_t>(ranges.size()), 0, flatten_chain(piece.data), piece.checksums});
  }
  return ranges;
}

PieceRange slice_range(const StripeLayout& layout, const PieceRange& piece, uint32_t offset, uint32_t length) {
  const uint32_t stride = layout.get_checksum_stride(piece.piece_index);
  return {piece.piece_index, offset, piece.data.slice(offset, length),
          piece.checksums.substr(offset / kBlockSize * stride, length / kBlockSize * stride)};
}

// Reconstructs the range that all of `sources` cover.
Result<std::vector<PieceRange>> reconstruct_range(const StripeLayout& layout, const std::vector<PieceRange>& sources,
                                                  const std::vector<uint32_t>& target_indexes) {
  PieceMask source_mask = 0;
  for (const PieceRange& source : sources) source_mask |= 1U << source.piece_index;
  StripeBlocks targets(layout.get_piece_count());
  for (const uint32_t index : target_indexes) targets[index] = sources[0].get_blocks();
  return reconstruct_blocks(kStripe, layout, sources, source_mask, targets);
}

// Reconstructs the pieces in `lost_mask` from the last `data_count` of the others.
void expect_reconstruction(const StripeLayout& layout, const std::vector<PieceRange>& pieces, uint32_t lost_mask) {
  std::vector<PieceRange> sources;
  std::vector<uint32_t> targets;
  for (uint32_t index = pieces.size(); index-- > 0;) {
    if (lost_mask >> index & 1) {
      targets.push_back(index);
    } else if (sources.size() < layout.data_count) {
      sources.push_back(pieces[index]);
    }
  }
  const auto results = reconstruct_range(layout, sources, targets);
  ASSERT_TRUE(results.is_ok()) << results.get_status().to_string();
  ASSERT_EQ(results->size(), targets.size());
  for (const PieceRange& result : *results) {
    EXPECT_TRUE(result.data.get_string_view() == pieces[result.piece_index].data.get_string_view());
    EXPECT_EQ(result.checksums, pieces[result.piece_index].checksums);
  }
}

TEST(StripeLayout, ShortStripesUseFewerDataPieces) {
  EXPECT_EQ(choose_layout(kFullLayout, 1).data_count, 1);
  EXPECT_EQ(choose_layout(kFullLayout, 4 * kKiB).get_piece_count(), 3);
  EXPECT_EQ(choose_layout(kFullLayout, 128 * kKiB).data_count, 8);
  EXPECT_EQ(choose_layout(kFullLayout, 132 * kKiB).data_count, 7);
  EXPECT_EQ(choose_layout(kFullLayout, 8 * kMiB), kFullLayout);
}

TEST(StripeLayout, ChosenLayoutIsValidAndHasDataInEveryPiece) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const StripeLayout full_layout = make_random_layout(random);
    const uint32_t length = 1 + random() % full_layout.get_capacity();
    const StripeLayout layout = choose_layout(full_layout, length);
    ASSERT_EQ(*parse_layout(serialize_layout(layout)), layout);
    ASSERT_LE(layout.piece_size, full_layout.piece_size);
    uint32_t used_mask = 0;
    for (const CellRange& cell : layout.map_range(0, length)) used_mask |= 1U << cell.piece_index;
    ASSERT_EQ(std::popcount(used_mask), layout.data_count);
  }
}

TEST(StripeLayout, ParsingRejectsInvalidFields) {
  const std::vector<std::function<void(proto::StripeLayout&)>> mutations = {[](auto& message) { message.set_codec(256); },
                                                                            [](auto& message) { message.set_data_count(0); },
                                                                            [](auto& message) { message.set_data_count(9); },
                                                                            [](auto& message) { message.set_parity_count(UINT32_MAX); },
                                                                            [](auto& message) { message.set_group_width(33); },
                                                                            [](auto& message) { message.set_piece_size(0); },
                                                                            [](auto& message) { message.set_piece_size(4097); },
                                                                            [](auto& message) { message.set_piece_size(2 * kMiB); },
                                                                            [](auto& message) { message.set_cell_size(2 * kKiB); },
                                                                            [](auto& message) { message.set_cell_size(12 * kKiB); }};
  for (const auto& mutate : mutations) {
    proto::StripeLayout message = serialize_layout(kFullLayout);
    mutate(message);
    EXPECT_EQ(parse_layout(message).get_code(), ErrorCode::kInvalidArgument) << message.ShortDebugString();
  }
}

TEST(StripeCodec, RandomStripesRoundTrip) {
  std::mt19937_64 random(2);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const StripeLayout full_layout = make_random_layout(random);
    const Buffer data = make_random_buffer(random, 1 + random() % full_layout.get_capacity());
    const StripeLayout layout = choose_layout(full_layout, data.size());
    const std::vector<PieceRange> pieces = encode_to_ranges(layout, split_randomly(random, data));

    std::string decoded;
    for (const CellRange& cell : layout.map_range(0, layout.get_capacity())) {
      decoded += pieces[cell.piece_index].data.get_string_view().substr(cell.piece_offset, cell.length);
    }
    ASSERT_TRUE(decoded.starts_with(data.get_string_view()));
    ASSERT_EQ(decoded.find_first_not_of('\0', data.size()), std::string::npos);

    const uint32_t offset = align_down(random() % layout.piece_size, kBlockSize);
    const uint32_t length = align_up(1 + random() % (layout.piece_size - offset), kBlockSize);
    std::vector<PieceRange> ranges;
    for (const PieceRange& piece : pieces) {
      ranges.push_back(slice_range(layout, piece, offset, length));
      ASSERT_TRUE(verify_piece_range(kStripe, layout, ranges.back()).is_ok());
    }
    uint32_t lost_mask = 0;
    for (int loss = 0; loss < layout.parity_count; ++loss) lost_mask |= 1U << random() % pieces.size();
    expect_reconstruction(layout, ranges, lost_mask);
  }
}

TEST(StripeCodec, EveryLossPatternIsRecoverable) {
  std::mt19937_64 random(3);
  for (uint8_t data_count = 1; data_count <= 10; ++data_count) {
    for (uint8_t parity_count = 1; parity_count <= 4; ++parity_count) {
      const StripeLayout layout{CodecId::kReedSolomon, data_count, parity_count, 14, 8 * kKiB, 4 * kKiB};
      const auto pieces = encode_to_ranges(layout, {make_random_buffer(random, layout.get_capacity())});
      for (uint32_t mask = 1; mask < 1U << pieces.size(); ++mask) {
        if (std::popcount(mask) <= parity_count) expect_reconstruction(layout, pieces, mask);
      }
    }
  }
}

TEST(StripeCodec, DataPiecesShareTheInputMemory) {
  const Buffer data = Buffer::allocate_zeroed(kFullLayout.get_capacity());
  EXPECT_EQ(encode_stripe(kStripe, kFullLayout, {data})[1].data[0].data(), data.data() + kFullLayout.cell_size);
}

TEST(StripeCodec, MisdirectedZeroedAndDamagedBlocksFailVerification) {
  const StripeLayout layout = choose_layout(kFullLayout, 128 * kKiB);
  const auto pieces = encode_to_ranges(layout, {Buffer::allocate_zeroed(128 * kKiB)});
  const std::vector<std::function<void(PieceRange&)>> mutations = {
      [](auto& range) { range.offset += kBlockSize; },
      [](auto& range) { range.offset += 1; },
      [](auto& range) { range.piece_index ^= 1; },
      [](auto& range) { range.piece_index = 10; },
      [](auto& range) { range.checksums.assign(range.checksums.size(), '\0'); },
      [](auto& range) { range.checksums.back() ^= 1; },
      [](auto& range) { range.checksums.pop_back(); },
      [](auto& range) { range.data = Buffer::copy_from(std::string(kBlockSize - 1, '\0') + '\1'); }};
  for (const PieceRange& piece : pieces) {
    EXPECT_EQ(verify_piece_range(kStripe + 1, layout, piece).get_code(), ErrorCode::kCorruption);
    for (const auto& mutate : mutations) {
      PieceRange range = slice_range(layout, piece, 0, kBlockSize);
      mutate(range);
      EXPECT_EQ(verify_piece_range(kStripe, layout, range).get_code(), ErrorCode::kCorruption);
    }
  }
}

TEST(StripeCodec, ReconstructionDetectsBadSources) {
  std::mt19937_64 random(4);
  const StripeLayout layout = choose_layout(kFullLayout, 32 * kKiB);
  const auto pieces = encode_to_ranges(layout, {make_random_buffer(random, 32 * kKiB)});
  const auto other_pieces = encode_to_ranges(layout, {make_random_buffer(random, 32 * kKiB)});
  const auto reconstruct = [&](const std::vector<PieceRange>& sources) {
    return reconstruct_range(layout, sources, {0}).get_code();
  };
  EXPECT_EQ(reconstruct({pieces[1], pieces[2]}), ErrorCode::kOk);
  EXPECT_EQ(reconstruct({pieces[1]}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(reconstruct({pieces[2], pieces[2]}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(reconstruct({other_pieces[1], pieces[2]}), ErrorCode::kCorruption);
  pieces[2].data.data()[5] ^= 1;
  EXPECT_EQ(reconstruct({pieces[1], pieces[2]}), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace dcfs
