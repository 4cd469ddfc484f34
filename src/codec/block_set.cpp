#include "codec/block_set.h"

#include <bit>

namespace dcfs {

PieceMask get_piece_mask(const StripeBlocks& blocks) {
  PieceMask pieces = 0;
  for (size_t index = 0; index < blocks.size(); ++index) pieces |= PieceMask{blocks[index].any()} << index;
  return pieces;
}

BlockSet merge_blocks(const StripeBlocks& blocks) {
  BlockSet merged;
  for (const BlockSet& piece_blocks : blocks) merged |= piece_blocks;
  return merged;
}

std::vector<uint32_t> list_pieces(PieceMask pieces) {
  std::vector<uint32_t> indexes;
  for (; pieces != 0; pieces &= pieces - 1) indexes.push_back(std::countr_zero(pieces));
  return indexes;
}

BlockSet make_block_set(uint32_t offset, uint32_t length) {
  if (length == 0) return {};
  const size_t begin = offset / kBlockSize;
  const size_t end = divide_round_up(uint64_t{offset} + length, kBlockSize);
  DCFS_CHECK(end <= kMaxBlocksPerPiece);
  return ~BlockSet() >> (kMaxBlocksPerPiece - (end - begin)) << begin;
}

BlockSpan get_span(const BlockSet& blocks) {
  if (blocks.none()) return {};
  const size_t first = blocks._Find_first();
  size_t last = first;
  for (size_t step = kMaxBlocksPerPiece / 2; step > 0; step /= 2) {
    if ((blocks >> (last + step)).any()) last += step;
  }
  return {static_cast<uint32_t>(first * kBlockSize), static_cast<uint32_t>((last + 1 - first) * kBlockSize)};
}

std::string serialize_block_set(const BlockSet& blocks) {
  if (blocks.none()) return {};
  std::string bytes(kMaxBlocksPerPiece / 8, '\0');
  for (size_t block = 0; block < kMaxBlocksPerPiece; ++block) bytes[block / 8] |= blocks[block] << block % 8;
  return bytes;
}

std::optional<BlockSet> parse_block_set(std::string_view bytes) {
  if (bytes.size() > kMaxBlocksPerPiece / 8) return std::nullopt;
  BlockSet blocks;
  for (size_t block = 0; block < 8 * bytes.size(); ++block) blocks[block] = bytes[block / 8] >> block % 8 & 1;
  return blocks;
}

}  // namespace dcfs
