#pragma once

#include <functional>

#include "client/stripe/read_assembler.h"

namespace dcfs {

// Works out the cheapest set of blocks that completes a read, given what has been requested and received, and which
// pieces are unavailable or slow. It does no I/O.
class ReadPlanner {
 public:
  // `layout` and `assembler` outlive the planner.
  ReadPlanner(const StripeLayout& layout, const ReadAssembler& assembler,
              std::function<bool(uint32_t piece_index)> is_unavailable);

  // Returns the blocks that yield the data without the avoided pieces, or nothing if too many are unavailable.
  std::optional<StripeBlocks> plan_read() const;
  // Returns blocks of every piece, of which those from any sufficient set of pieces yield the data.
  StripeBlocks plan_exhaustive_read() const;
  // Returns the unavailable pieces, and as many of the slowest others as the parity can replace.
  PieceMask select_avoided_pieces() const;
  // Plans from now on without a piece that is expected to take `delay`, if that is possible and either costs nothing or
  // `try_pay` accepts the additional bytes.
  void try_avoid_piece(uint32_t piece_index, Duration delay, const std::function<bool(uint64_t bytes)>& try_pay);

  // Records `blocks` as requested, and returns those that were not yet.
  BlockSet record_request(uint32_t piece_index, const BlockSet& blocks);
  // Lets the blocks of a piece that have not arrived be requested again.
  void forget_requests(uint32_t piece_index);

 private:
  struct Piece {
    BlockSet requested;
    Duration avoided_delay{};  // Positive once try_avoid_piece() has succeeded.
  };

  std::optional<StripeBlocks> plan_reconstruction(const StripeBlocks& targets, PieceMask avoided_pieces) const;
  uint64_t count_unrequested_bytes(const StripeBlocks& plan) const;

  const StripeLayout& layout_;
  const ReadAssembler& assembler_;
  const std::function<bool(uint32_t)> is_unavailable_;
  std::vector<Piece> pieces_;
};

}  // namespace dcfs
