#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "codec/stripe_codec.h"

// Computes blocks of some pieces, the targets, from blocks of others. The sources are `data_count` pieces that have no
// target block, or one more than that where can_repair() holds.
namespace dcfs {

// True if the codec computes `target_pieces` from `data_count` + 1 of `candidates`, which has no target, while reading
// less than `data_count` whole pieces.
bool can_repair(const StripeLayout& layout, PieceMask candidates, PieceMask target_pieces);

// Returns all blocks of the codewords that `blocks` touch. Those blocks of any `data_count` pieces determine `blocks`.
BlockSet expand_to_codewords(const StripeLayout& layout, const BlockSet& blocks);
// Returns the blocks of `sources` that `targets` depend on.
StripeBlocks list_required_blocks(const StripeLayout& layout, PieceMask sources, const StripeBlocks& targets);
// Returns the range of a piece to read for `blocks`. It includes the checksums that will verify the targets.
BlockSpan get_read_span(const StripeLayout& layout, uint32_t piece_index, const BlockSet& blocks);
// Returns sources whose required blocks are all `available`.
std::optional<PieceMask> find_sufficient_sources(const StripeLayout& layout, const StripeBlocks& available,
                                                 const StripeBlocks& targets);

// Returns one range with its checksums for each piece in `targets`, in ascending order of piece index. The target
// blocks of a piece are consecutive. `ranges` are verified, and may be more than `sources` require. Returns kCorruption
// if the result differs from the checksums that the parity carries, or if the sources' checksums disagree.
Result<std::vector<PieceRange>> reconstruct_blocks(StripeId stripe, const StripeLayout& layout,
                                                   const std::vector<PieceRange>& ranges, PieceMask sources,
                                                   const StripeBlocks& targets);

// The work of reconstruct_blocks() in steps of some tens of microseconds, between which a thread can serve requests.
class Reconstruction {
 public:
  // The data of `ranges` must outlive the result.
  static Result<std::unique_ptr<Reconstruction>> create(StripeId stripe, const StripeLayout& layout,
                                                        const std::vector<PieceRange>& ranges, PieceMask sources,
                                                        const StripeBlocks& targets);
  virtual ~Reconstruction() = default;

  virtual bool is_complete() const = 0;
  virtual Status run_step() = 0;
  // Requires is_complete().
  virtual std::vector<PieceRange> take_results() = 0;
};

}  // namespace dcfs
