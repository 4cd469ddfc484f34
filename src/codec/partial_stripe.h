#pragma once

#include "codec/stripe_codec.h"

// A stripe with more damaged pieces than parity pieces is still whole if the damage is in different rows.
namespace dcfs {

// Returns the blocks of `range` that match their checksums. It has a valid shape, and omits none.
BlockSet find_intact_blocks(StripeId stripe, const StripeLayout& layout, const PieceRange& range);
// True if `intact_blocks` determine all the data of the stripe.
bool can_restore_data(const StripeLayout& layout, StripeBlocks intact_blocks);

// The intact blocks of one stripe, from which the others are computed one by one.
class PartialStripe {
 public:
  PartialStripe(StripeId stripe, const StripeLayout& layout);

  // Copies the intact blocks of `range`, which is as for find_intact_blocks().
  void add_range(const PieceRange& range);
  // Computes what it can of the codeword that starts at `first_block`.
  Status restore_codeword(uint32_t first_block);
  // Returns nothing if the piece lacks a block.
  std::optional<PieceRange> find_piece(uint32_t piece_index) const;

 private:
  StripeId stripe_;
  StripeLayout layout_;
  std::vector<PieceRange> pieces_;  // Whole, but only their `intact_blocks_` are valid.
  StripeBlocks intact_blocks_;
};

// Returns a range with the blocks of both ranges, which have the same piece and span. The checksums of each block are
// from the range that has it.
PieceRange merge_piece_ranges(const StripeLayout& layout, const PieceRange& first, const PieceRange& second);

}  // namespace dcfs
