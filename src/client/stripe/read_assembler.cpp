#include "client/stripe/read_assembler.h"

#include <algorithm>

namespace dcfs {

ReadAssembler::ReadAssembler(StripeId stripe, const StripeLayout& layout, const std::vector<CellRange>& cells)
    : stripe_(stripe), layout_(layout), cells_(cells), needed_(layout.get_piece_count()), received_(needed_.size()) {
  for (const CellRange& cell : cells) needed_[cell.piece_index] |= make_block_set(cell.piece_offset, cell.length);
}

void ReadAssembler::add_range(PieceRange range) {
  received_[range.piece_index] |= range.get_blocks();
  ranges_.push_back(std::move(range));
}

void ReadAssembler::discard_ranges() {
  ranges_.clear();
  std::ranges::fill(received_, BlockSet());
}

StripeBlocks ReadAssembler::list_absent_blocks() const {
  StripeBlocks absent(needed_.size());
  for (uint32_t index = 0; index < layout_.data_count; ++index) {
    if (!is_subset(needed_[index], received_[index])) absent[index] = needed_[index];
  }
  return absent;
}

std::optional<Result<BufferChain>> ReadAssembler::try_assemble() {
  if (const StripeBlocks absent = list_absent_blocks(); get_piece_mask(absent) != 0) {
    const std::optional<PieceMask> sources = find_sufficient_sources(layout_, received_, absent);
    if (!sources) return std::nullopt;
    auto targets = reconstruct_blocks(stripe_, layout_, ranges_, *sources, absent);
    if (!targets.is_ok()) return targets.get_status();
    std::ranges::move(*targets, std::back_inserter(ranges_));
  }
  BufferChain data;
  data.reserve(cells_.size());
  for (const CellRange& cell : cells_) data.push_back(extract_bytes(cell));
  return data;
}

Buffer ReadAssembler::extract_bytes(const CellRange& cell) const {
  const BlockSet blocks = make_block_set(cell.piece_offset, cell.length);
  for (const PieceRange& range : ranges_) {
    if (range.piece_index == cell.piece_index && is_subset(blocks, range.get_blocks())) {
      return range.slice(cell.piece_offset, cell.length);
    }
  }
  // The blocks arrived in several replies.
  const uint32_t head_length = kBlockSize - cell.piece_offset % kBlockSize;
  DCFS_CHECK(head_length < cell.length);
  BufferChain parts;
  for (uint32_t offset = 0, length = head_length; offset < cell.length; offset += length, length = kBlockSize) {
    parts.push_back(
        extract_bytes({cell.piece_index, cell.piece_offset + offset, std::min(length, cell.length - offset)}));
  }
  return flatten_chain(parts);
}

}  // namespace dcfs
