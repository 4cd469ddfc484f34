#pragma once

#include <string>
#include <vector>

#include "codec/block_set.h"
#include "common/buffer.h"

namespace dcfs {

// A block-aligned range of one piece, with get_checksum_stride() bytes of checksums per block.
struct PieceRange {
  uint64_t get_length() const { return data.size() + omitted.count() * kBlockSize; }
  BlockSet get_blocks() const { return make_block_set(offset, get_length()) & ~omitted; }
  // Returns the bytes of the piece from `piece_offset`, none of which may be omitted.
  Buffer slice(uint32_t piece_offset, uint32_t length) const {
    const uint64_t omitted_size = (omitted & make_block_set(0, piece_offset)).count() * kBlockSize;
    return data.slice(piece_offset - offset - omitted_size, length);
  }

  uint32_t piece_index = 0;
  uint32_t offset = 0;
  Buffer data;
  std::string checksums;
  BlockSet omitted;  // Blocks of the range that `data` skips. Their checksums are present, but cannot be verified.
};

// A whole piece, with get_checksum_stride() bytes of checksums per block.
struct EncodedPiece {
  BufferChain data;
  std::string checksums;
};

// Returns all pieces of a stripe that holds `data`, by piece index. `data` must fit the layout's capacity. Data pieces
// are slices of `data`: only a block that spans two of its buffers, or its end, is copied.
std::vector<EncodedPiece> encode_stripe(StripeId stripe, const StripeLayout& layout, const BufferChain& data);

// Returns kCorruption unless `range` has a valid shape, and every block matches its checksum, which is bound to the
// stripe id, the piece index and the offset.
Status verify_piece_range(StripeId stripe, const StripeLayout& layout, const PieceRange& range);
// Like verify_piece_range(), without the checksums.
Status check_range_shape(const StripeLayout& layout, const PieceRange& range);

}  // namespace dcfs
