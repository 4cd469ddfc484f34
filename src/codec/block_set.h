#pragma once

#include <bitset>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "codec/stripe_layout.h"

namespace dcfs {

inline constexpr uint32_t kMaxBlocksPerPiece = kMaxPieceSize / kBlockSize;

using BlockSet = std::bitset<kMaxBlocksPerPiece>;  // Blocks of one piece.
using StripeBlocks = std::vector<BlockSet>;        // By piece index.
using PieceMask = uint32_t;                        // Bit i stands for piece index i.

// A block-aligned byte range of a piece.
struct BlockSpan {
  uint32_t offset = 0;
  uint32_t length = 0;
};

// Returns the mask of the pieces [0, count).
constexpr PieceMask make_piece_mask(uint32_t count) { return (uint64_t{1} << count) - 1; }
// Returns the pieces that have any block in `blocks`.
PieceMask get_piece_mask(const StripeBlocks& blocks);
// Returns the union over all pieces.
BlockSet merge_blocks(const StripeBlocks& blocks);
// Returns the set bits of `pieces` in ascending order.
std::vector<uint32_t> list_pieces(PieceMask pieces);

// Returns the blocks that the bytes [offset, offset + length) touch.
BlockSet make_block_set(uint32_t offset, uint32_t length);
inline BlockSet make_block_set(BlockSpan span) { return make_block_set(span.offset, span.length); }
// Returns the smallest span that contains `blocks`.
BlockSpan get_span(const BlockSet& blocks);
inline bool is_subset(const BlockSet& part, const BlockSet& whole) { return (part & ~whole).none(); }

// One bit per block, least significant first. The empty set is the empty string.
std::string serialize_block_set(const BlockSet& blocks);
// Returns nothing if `bytes` is too long.
std::optional<BlockSet> parse_block_set(std::string_view bytes);

}  // namespace dcfs
