#pragma once

#include <string>
#include <vector>

#include "codec/stripe_layout.h"
#include "common/buffer.h"

namespace dcfs {

// A block-aligned range of one piece, with get_checksum_stride() bytes of checksums per block.
struct PieceRange {
  uint32_t piece_index = 0;
  uint32_t offset = 0;
  Buffer data;
  std::string checksums;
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

// Computes the same range of the pieces `target_indexes`, with their checksums, from `layout.data_count` verified
// `sources` of distinct pieces. Returns kCorruption if a result differs from the checksums that the parity carries.
Result<std::vector<PieceRange>> reconstruct_piece_ranges(StripeId stripe, const StripeLayout& layout,
                                                         const std::vector<PieceRange>& sources,
                                                         const std::vector<uint32_t>& target_indexes);

}  // namespace dcfs
