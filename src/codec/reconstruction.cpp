#include "codec/reconstruction.h"

#include <algorithm>
#include <bit>

#include "codec/block_checksum.h"
#include "codec/program_cache.h"

namespace dcfs {
namespace {

// Returns the operands that stand for `blocks` in the codeword that starts at `first_block`.
CodingProgram::OperandSet get_operands(const StripeBlocks& blocks, uint32_t first_block, uint32_t depth) {
  CodingProgram::OperandSet operands;
  for (uint32_t piece = 0; piece < blocks.size(); ++piece) {
    for (uint32_t block = 0; block < depth; ++block)
      operands[piece * depth + block] = blocks[piece][first_block + block];
  }
  return operands;
}

// The blocks and checksums of one stripe's codewords within a span, by piece and block index.
class BlockTable {
 public:
  BlockTable(const StripeLayout& layout, BlockSpan span)
      : layout_(layout),
        first_block_(span.offset / kBlockSize),
        block_count_(span.length / kBlockSize),
        addresses_(block_count_ * layout.get_piece_count()),
        data_checksums_(block_count_ * layout.data_count * kChecksumSize, '\0'),
        is_checksum_known_(block_count_ * layout.data_count) {}

  // Returns false if a checksum of `range` differs from one that an earlier range gave for the same data block.
  bool add_range(const PieceRange& range) {
    const uint32_t stride = layout_.get_checksum_stride(range.piece_index);
    const bool is_parity = layout_.is_parity(range.piece_index);
    uint8_t* next_address = range.data.data();
    for (uint32_t position = 0, count = range.get_length() / kBlockSize; position < count; ++position) {
      const uint32_t block = range.offset / kBlockSize + position;
      uint8_t* address = range.omitted[block] ? nullptr : std::exchange(next_address, next_address + kBlockSize);
      if (block - first_block_ >= block_count_) continue;
      if (address != nullptr) get_address(range.piece_index, block) = address;
      if (range.checksums.empty()) continue;
      const auto checksums = std::string_view(range.checksums).substr(position * stride, stride);
      if (!(is_parity ? merge_checksums(0, block, checksums.substr(kChecksumSize))
                      : merge_checksums(range.piece_index, block, checksums))) {
        return false;
      }
    }
    return true;
  }

  uint8_t*& get_address(uint32_t piece, uint32_t block) {
    return addresses_[(block - first_block_) * layout_.get_piece_count() + piece];
  }

  // Returns the checksums of the data blocks at `block`, or nothing unless all are known.
  std::optional<std::string_view> get_data_checksums(uint32_t block) const {
    const size_t first_entry = (block - first_block_) * layout_.data_count;
    for (size_t piece = 0; piece < layout_.data_count; ++piece) {
      if (!is_checksum_known_[first_entry + piece]) return std::nullopt;
    }
    return std::string_view(data_checksums_).substr(first_entry * kChecksumSize, layout_.data_count * kChecksumSize);
  }

 private:
  bool merge_checksums(uint32_t first_piece, uint32_t block, std::string_view checksums) {
    for (size_t entry = (block - first_block_) * layout_.data_count + first_piece; !checksums.empty(); ++entry) {
      char* stored = &data_checksums_[entry * kChecksumSize];
      if (is_checksum_known_[entry] && !checksums.starts_with({stored, kChecksumSize})) return false;
      checksums.remove_prefix(checksums.copy(stored, kChecksumSize));
      is_checksum_known_[entry] = true;
    }
    return true;
  }

  const StripeLayout& layout_;
  const uint32_t first_block_;
  const uint32_t block_count_;
  std::vector<uint8_t*> addresses_;
  std::string data_checksums_;
  std::vector<uint8_t> is_checksum_known_;
};

bool is_source_set(const StripeLayout& layout, PieceMask sources, PieceMask target_pieces) {
  const int surplus = std::popcount(sources) - layout.data_count;
  return surplus == 0 || (surplus == 1 && can_repair(layout, sources, target_pieces));
}

Status check_arguments(const StripeLayout& layout, const std::vector<PieceRange>& ranges, PieceMask sources,
                       const StripeBlocks& targets) {
  const PieceMask target_pieces = get_piece_mask(targets);
  if (targets.size() != layout.get_piece_count() || target_pieces == 0 || (sources & target_pieces) != 0 ||
      sources > make_piece_mask(targets.size()) || !is_source_set(layout, sources, target_pieces)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot reconstruct pieces {:#b} of a {}+{} stripe from pieces {:#b}", target_pieces,
                      layout.data_count, layout.parity_count, sources);
  }
  StripeBlocks missing = list_required_blocks(layout, sources, targets);
  for (const PieceRange& range : ranges) {
    DCFS_RETURN_IF_ERROR(check_range_shape(layout, range));
    missing[range.piece_index] &= ~range.get_blocks();
  }
  if (get_piece_mask(missing) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "the ranges lack blocks of pieces {:#b}", get_piece_mask(missing));
}

// Appends the checksums of a computed block to `target`. A data block must match the checksum that the parity carries.
Status finish_block(StripeId stripe, const StripeLayout& layout, BlockTable& table, PieceRange& target,
                    uint32_t block) {
  const BlockAddress address{stripe, target.piece_index, static_cast<uint32_t>(block * kBlockSize)};
  const bool is_parity = layout.is_parity(target.piece_index);
  if (const auto expected = table.get_data_checksums(block)) {
    append_block_checksums(target.checksums, address, table.get_address(target.piece_index, block),
                           is_parity ? *expected : "");
    if (is_parity || target.checksums.ends_with(expected->substr(kChecksumSize * target.piece_index, kChecksumSize)))
      return {};
  }
  return make_error(ErrorCode::kCorruption, "reconstructed piece {} of stripe {:#x} fails its checksum at offset {}",
                    address.piece_index, stripe, address.offset);
}

class ProgramReconstruction final : public Reconstruction {
 public:
  ProgramReconstruction(StripeId stripe, const StripeLayout& layout, PieceMask sources, const StripeBlocks& targets)
      : stripe_(stripe),
        layout_(layout),
        targets_(targets),
        program_(get_program(layout, sources, get_piece_mask(targets))),
        remaining_blocks_(expand_to_codewords(layout, merge_blocks(targets))),
        table_(layout_, get_span(remaining_blocks_)) {
    for (const uint32_t piece : list_pieces(get_piece_mask(targets))) {
      const BlockSpan span = get_span(targets[piece]);
      DCFS_CHECK(make_block_set(span) == targets[piece]);
      table_.add_range(results_.emplace_back(PieceRange{piece, span.offset, Buffer::allocate(span.length)}));
    }
  }

  Status add_source(const PieceRange& range) {
    if (table_.add_range(range)) return {};
    return make_error(ErrorCode::kCorruption, "piece {} of stripe {:#x} disagrees with the other sources",
                      range.piece_index, stripe_);
  }

  bool is_complete() const override { return remaining_blocks_.none(); }

  Status run_step() override {
    for (uint32_t count = 0; count < kClayDepth && !is_complete(); count += layout_.get_codeword_depth()) {
      DCFS_RETURN_IF_ERROR(compute_codeword(remaining_blocks_._Find_first()));
    }
    return {};
  }

  std::vector<PieceRange> take_results() override { return std::move(results_); }

 private:
  Status compute_codeword(uint32_t first_block) {
    const uint32_t depth = layout_.get_codeword_depth();
    CodingProgram::Addresses addresses;
    std::fill_n(addresses.begin() + targets_.size() * depth, layout_.parity_count * depth, nullptr);
    for (uint32_t operand = 0; operand < targets_.size() * depth; ++operand) {
      addresses[operand] = table_.get_address(operand / depth, first_block + operand % depth);
    }
    program_->run(program_->find_dependencies(get_operands(targets_, first_block, depth)), addresses, scratch_);
    for (uint32_t block = first_block; block < first_block + depth; ++block) {
      for (PieceRange& result : results_) {
        if (targets_[result.piece_index][block])
          DCFS_RETURN_IF_ERROR(finish_block(stripe_, layout_, table_, result, block));
      }
      remaining_blocks_.reset(block);
    }
    return {};
  }

  const StripeId stripe_;
  const StripeLayout layout_;
  const StripeBlocks targets_;
  const std::shared_ptr<const CodingProgram> program_;
  BlockSet remaining_blocks_;  // Whole codewords.
  BlockTable table_;
  std::vector<PieceRange> results_;
  std::vector<Buffer> scratch_;
};

}  // namespace

bool can_repair(const StripeLayout& layout, PieceMask candidates, PieceMask target_pieces) {
  if (layout.codec != CodecId::kClay || !std::has_single_bit(target_pieces)) return false;
  const uint32_t partner = std::countr_zero(target_pieces) ^ 1;
  return std::popcount(candidates) > layout.data_count &&
         (partner == layout.get_piece_count() || (candidates >> partner & 1) != 0);
}

BlockSet expand_to_codewords(const StripeLayout& layout, const BlockSet& blocks) {
  const uint32_t codeword_size = layout.get_codeword_depth() * kBlockSize;
  if (codeword_size == kBlockSize) return blocks;
  BlockSet expanded;
  for (uint32_t offset = 0; offset < layout.piece_size; offset += codeword_size) {
    const BlockSet codeword = make_block_set(offset, codeword_size);
    if ((codeword & blocks).any()) expanded |= codeword;
  }
  return expanded;
}

StripeBlocks list_required_blocks(const StripeLayout& layout, PieceMask sources, const StripeBlocks& targets) {
  StripeBlocks required(targets.size());
  const BlockSet target_blocks = merge_blocks(targets);
  const std::vector<uint32_t> source_pieces = list_pieces(sources);
  const uint32_t depth = layout.get_codeword_depth();
  if (depth == 1) {
    for (const uint32_t piece : source_pieces) required[piece] = target_blocks;
    return required;
  }
  const auto program = get_program(layout, sources, get_piece_mask(targets));
  const BlockSet codewords = expand_to_codewords(layout, target_blocks);
  for (uint32_t first_block = 0; first_block < kMaxBlocksPerPiece; first_block += depth) {
    if (!codewords[first_block]) continue;
    const auto dependencies = program->find_dependencies(get_operands(targets, first_block, depth));
    for (const uint32_t piece : source_pieces) {
      for (uint32_t block = 0; block < depth; ++block)
        required[piece][first_block + block] = dependencies[piece * depth + block];
    }
  }
  return required;
}

BlockSpan get_read_span(const StripeLayout& layout, uint32_t piece_index, const BlockSet& blocks) {
  return get_span(layout.is_parity(piece_index) ? expand_to_codewords(layout, blocks) : blocks);
}

std::optional<PieceMask> find_sufficient_sources(const StripeLayout& layout, const StripeBlocks& available,
                                                 const StripeBlocks& targets) {
  const PieceMask target_pieces = get_piece_mask(targets);
  const PieceMask candidates = get_piece_mask(available) & ~target_pieces;
  if (layout.codec == CodecId::kReedSolomon) {
    const BlockSet required = merge_blocks(targets);
    PieceMask sources = 0;
    for (const uint32_t piece : list_pieces(candidates)) {
      if (is_subset(required, available[piece])) sources |= 1U << piece;
      if (std::popcount(sources) == layout.data_count) return sources;
    }
    return std::nullopt;
  }
  const auto is_sufficient = [&](PieceMask sources) {
    return is_source_set(layout, sources, target_pieces) &&
           std::ranges::equal(list_required_blocks(layout, sources, targets), available, is_subset);
  };
  if (is_sufficient(candidates)) return candidates;
  if (std::popcount(candidates) <= layout.data_count) return std::nullopt;
  // At most two candidates are surplus.
  const std::vector<uint32_t> pieces = list_pieces(candidates);
  for (auto first = pieces.begin(); first != pieces.end(); ++first) {
    for (auto second = first; second != pieces.end(); ++second) {
      const PieceMask sources = candidates & ~(1U << *first | 1U << *second);
      if (is_sufficient(sources)) return sources;
    }
  }
  return std::nullopt;
}

Result<std::vector<PieceRange>> reconstruct_blocks(StripeId stripe, const StripeLayout& layout,
                                                   const std::vector<PieceRange>& ranges, PieceMask sources,
                                                   const StripeBlocks& targets) {
  DCFS_ASSIGN_OR_RETURN(const auto reconstruction, Reconstruction::create(stripe, layout, ranges, sources, targets));
  while (!reconstruction->is_complete()) DCFS_RETURN_IF_ERROR(reconstruction->run_step());
  return reconstruction->take_results();
}

Result<std::unique_ptr<Reconstruction>> Reconstruction::create(StripeId stripe, const StripeLayout& layout,
                                                               const std::vector<PieceRange>& ranges, PieceMask sources,
                                                               const StripeBlocks& targets) {
  DCFS_RETURN_IF_ERROR(check_arguments(layout, ranges, sources, targets));
  auto reconstruction = std::make_unique<ProgramReconstruction>(stripe, layout, sources, targets);
  for (const PieceRange& range : ranges) {
    if ((sources >> range.piece_index & 1) != 0) DCFS_RETURN_IF_ERROR(reconstruction->add_source(range));
  }
  return std::unique_ptr<Reconstruction>(std::move(reconstruction));
}

}  // namespace dcfs
