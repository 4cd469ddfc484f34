#include "codec/partial_stripe.h"

#include <algorithm>
#include <cstring>
#include <span>

#include "codec/reconstruction.h"

namespace dcfs {
namespace {

// One block to compute.
struct BlockRepair {
  StripeBlocks target;
  PieceMask sources = 0;
};

PieceRange slice_block(const StripeLayout& layout, const PieceRange& range, uint32_t block) {
  const uint32_t stride = layout.get_checksum_stride(range.piece_index);
  const auto offset = static_cast<uint32_t>(block * kBlockSize);
  return {range.piece_index, offset, range.slice(offset, kBlockSize),
          range.checksums.substr((offset - range.offset) / kBlockSize * stride, stride)};
}

// A computed block is verified, or completed, with the data checksums of its row. Only intact blocks supply those.
std::optional<PieceMask> choose_sources(const StripeLayout& layout, const StripeBlocks& known,
                                        const StripeBlocks& target, uint32_t block) {
  const PieceMask data_pieces = make_piece_mask(layout.data_count);
  const BlockSet codeword = expand_to_codewords(layout, merge_blocks(target));
  if (std::ranges::all_of(std::span(known).first(layout.data_count),
                          [&](const BlockSet& blocks) { return is_subset(codeword, blocks); })) {
    return data_pieces;
  }
  const std::optional<PieceMask> sources = find_sufficient_sources(layout, known, target);
  PieceMask row_pieces = 0;
  for (const uint32_t piece : list_pieces(sources.value_or(0))) row_pieces |= known[piece][block] ? 1U << piece : 0;
  return row_pieces == data_pieces || (row_pieces & ~data_pieces) != 0 ? sources : std::nullopt;
}

// Returns the repairs in one codeword, each of which may use the results of the earlier ones, and adds their targets to
// `available`.
std::vector<BlockRepair> plan_repairs(const StripeLayout& layout, uint32_t first_block, StripeBlocks& available) {
  const BlockSet codeword = make_block_set(first_block * kBlockSize, layout.get_codeword_depth() * kBlockSize);
  StripeBlocks known = available;
  for (BlockSet& blocks : known) blocks &= codeword;
  std::vector<BlockRepair> repairs;
  for (bool has_progressed = true; std::exchange(has_progressed, false);) {
    for (uint32_t piece = 0; piece < known.size(); ++piece) {
      for (uint32_t block = first_block; block < first_block + layout.get_codeword_depth(); ++block) {
        if (known[piece][block]) continue;
        StripeBlocks target(known.size());
        target[piece][block] = true;
        const std::optional<PieceMask> sources = choose_sources(layout, known, target, block);
        if (!sources) continue;
        repairs.push_back({std::move(target), *sources});
        known[piece][block] = available[piece][block] = has_progressed = true;
      }
    }
  }
  return repairs;
}

}  // namespace

BlockSet find_intact_blocks(StripeId stripe, const StripeLayout& layout, const PieceRange& range) {
  BlockSet blocks = range.get_blocks();
  for (uint32_t block = 0; block < blocks.size(); ++block) {
    if (blocks[block]) blocks[block] = verify_piece_range(stripe, layout, slice_block(layout, range, block)).is_ok();
  }
  return blocks;
}

bool can_restore_data(const StripeLayout& layout, StripeBlocks intact_blocks) {
  for (uint32_t block = 0; block < layout.piece_size / kBlockSize; block += layout.get_codeword_depth()) {
    plan_repairs(layout, block, intact_blocks);
  }
  return std::ranges::all_of(std::span(intact_blocks).first(layout.data_count), [&](const BlockSet& blocks) {
    return is_subset(make_block_set(0, layout.piece_size), blocks);
  });
}

PartialStripe::PartialStripe(StripeId stripe, const StripeLayout& layout)
    : stripe_(stripe), layout_(layout), intact_blocks_(layout.get_piece_count()) {
  for (uint32_t index = 0; index < layout.get_piece_count(); ++index) {
    pieces_.push_back({index, 0, Buffer::allocate(layout.piece_size),
                       std::string(layout.piece_size / kBlockSize * layout.get_checksum_stride(index), '\0')});
  }
}

void PartialStripe::add_range(const PieceRange& range) {
  const BlockSet blocks = find_intact_blocks(stripe_, layout_, range);
  PieceRange& piece = pieces_.at(range.piece_index);
  for (uint32_t block = 0; block < blocks.size(); ++block) {
    if (!blocks[block]) continue;
    const PieceRange source = slice_block(layout_, range, block);
    std::memcpy(piece.data.data() + source.offset, source.data.data(), kBlockSize);
    source.checksums.copy(&piece.checksums[block * source.checksums.size()], source.checksums.size());
  }
  intact_blocks_[range.piece_index] |= blocks;
}

Status PartialStripe::restore_codeword(uint32_t first_block) {
  StripeBlocks available = intact_blocks_;
  for (const BlockRepair& repair : plan_repairs(layout_, first_block, available)) {
    std::vector<PieceRange> ranges;
    for (const uint32_t piece : list_pieces(repair.sources)) {
      for (uint32_t block = first_block; block < first_block + layout_.get_codeword_depth(); ++block) {
        if (intact_blocks_[piece][block]) ranges.push_back(slice_block(layout_, pieces_[piece], block));
      }
    }
    DCFS_ASSIGN_OR_RETURN(const std::vector<PieceRange> results,
                          reconstruct_blocks(stripe_, layout_, ranges, repair.sources, repair.target));
    add_range(results.front());
  }
  return {};
}

std::optional<PieceRange> PartialStripe::find_piece(uint32_t piece_index) const {
  if (!is_subset(make_block_set(0, layout_.piece_size), intact_blocks_.at(piece_index))) return std::nullopt;
  return pieces_[piece_index];
}

PieceRange merge_piece_ranges(const StripeLayout& layout, const PieceRange& first, const PieceRange& second) {
  DCFS_CHECK(first.piece_index == second.piece_index && first.offset == second.offset &&
             first.get_length() == second.get_length());
  const BlockSet omitted = first.omitted & second.omitted;
  PieceRange result{first.piece_index, first.offset,
                    Buffer::allocate(first.get_length() - omitted.count() * kBlockSize), first.checksums, omitted};
  const uint32_t stride = layout.get_checksum_stride(first.piece_index);
  const uint8_t* first_block = first.data.data();
  const uint8_t* second_block = second.data.data();
  uint8_t* result_block = result.data.data();
  for (uint32_t position = 0, count = first.get_length() / kBlockSize; position < count; ++position) {
    const uint32_t block = first.offset / kBlockSize + position;
    if (omitted[block]) continue;
    if (first.omitted[block]) second.checksums.copy(&result.checksums[position * stride], stride, position * stride);
    result_block = std::copy_n(first.omitted[block] ? second_block : first_block, kBlockSize, result_block);
    if (!first.omitted[block]) first_block += kBlockSize;
    if (!second.omitted[block]) second_block += kBlockSize;
  }
  return result;
}

}  // namespace dcfs
