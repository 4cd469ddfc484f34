#pragma once

#include <optional>

#include "codec/reconstruction.h"

namespace dcfs {

// Collects verified blocks of a stripe's pieces until they yield a range of its data. It does no I/O.
class ReadAssembler {
 public:
  // `layout` and `cells` outlive the assembler.
  ReadAssembler(StripeId stripe, const StripeLayout& layout, const std::vector<CellRange>& cells);

  // What the range takes from each piece.
  const StripeBlocks& get_needed_blocks() const { return needed_; }
  const StripeBlocks& get_received_blocks() const { return received_; }
  // Returns the needed blocks of the data pieces from which not all have arrived.
  StripeBlocks list_absent_blocks() const;

  void add_range(PieceRange range);
  void discard_ranges();
  // Returns the data if the blocks received so far determine it, or an error if its reconstruction fails a checksum.
  std::optional<Result<BufferChain>> try_assemble();

 private:
  Buffer extract_bytes(const CellRange& cell) const;

  const StripeId stripe_;
  const StripeLayout& layout_;
  const std::vector<CellRange>& cells_;
  StripeBlocks needed_;
  StripeBlocks received_;
  std::vector<PieceRange> ranges_;
};

}  // namespace dcfs
