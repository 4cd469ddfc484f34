#include "client/stripe/read_planner.h"

#include <algorithm>
#include <bit>

namespace dcfs {

namespace {

BlockSet list_codeword_blocks(const StripeLayout& layout, const StripeBlocks& targets) {
  return expand_to_codewords(layout, merge_blocks(targets));
}

}  // namespace

ReadPlanner::ReadPlanner(const StripeLayout& layout, const ReadAssembler& assembler,
                         std::function<bool(uint32_t)> is_unavailable)
    : layout_(layout),
      assembler_(assembler),
      is_unavailable_(std::move(is_unavailable)),
      pieces_(layout.get_piece_count()) {}

BlockSet ReadPlanner::record_request(uint32_t piece_index, const BlockSet& blocks) {
  BlockSet& requested = pieces_[piece_index].requested;
  return blocks & ~std::exchange(requested, requested | blocks);
}

void ReadPlanner::forget_requests(uint32_t piece_index) {
  pieces_[piece_index].requested = assembler_.get_received_blocks()[piece_index];
}

StripeBlocks ReadPlanner::plan_exhaustive_read() const {
  StripeBlocks plan(pieces_.size(), list_codeword_blocks(layout_, assembler_.list_absent_blocks()));
  return plan;
}

std::optional<StripeBlocks> ReadPlanner::plan_read() const {
  StripeBlocks plan = assembler_.list_absent_blocks();
  bool is_direct = true;
  for (uint32_t index = 0; index < layout_.data_count && is_direct; ++index) {
    is_direct = plan[index].none() || (pieces_[index].avoided_delay == 0s && !is_unavailable_(index));
  }
  if (is_direct) return plan;
  const PieceMask avoided_pieces = select_avoided_pieces();
  const PieceMask target_pieces = get_piece_mask(plan) & avoided_pieces;
  if (target_pieces == 0) return plan;
  StripeBlocks targets(pieces_.size());
  for (const uint32_t index : list_pieces(target_pieces)) std::swap(plan[index], targets[index]);
  const std::optional<StripeBlocks> sources = plan_reconstruction(targets, avoided_pieces);
  if (!sources) return std::nullopt;
  std::ranges::transform(plan, *sources, plan.begin(), std::bit_or());
  return plan;
}

PieceMask ReadPlanner::select_avoided_pieces() const {
  PieceMask avoided_pieces = 0;
  std::vector<std::pair<Duration, uint32_t>> slow_pieces;
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    if (is_unavailable_(index)) {
      avoided_pieces |= 1U << index;
    } else if (pieces_[index].avoided_delay > 0s) {
      slow_pieces.emplace_back(pieces_[index].avoided_delay, index);
    }
  }
  std::ranges::sort(slow_pieces, std::greater());
  for (const auto& [delay, index] : slow_pieces) {
    if (std::popcount(avoided_pieces) < layout_.parity_count) avoided_pieces |= 1U << index;
  }
  return avoided_pieces;
}

void ReadPlanner::try_avoid_piece(uint32_t piece_index, Duration delay, const std::function<bool(uint64_t)>& try_pay) {
  Piece& piece = pieces_[piece_index];
  if (delay <= 2 * piece.avoided_delay) return;
  const std::optional<StripeBlocks> old_plan = plan_read();
  if (!old_plan) return;
  const Duration old_delay = std::exchange(piece.avoided_delay, delay);
  if (const std::optional<StripeBlocks> plan = plan_read()) {
    const uint64_t old_bytes = count_unrequested_bytes(*old_plan);
    const uint64_t bytes = count_unrequested_bytes(*plan);
    if (bytes <= old_bytes || try_pay(bytes - old_bytes)) return;
  }
  piece.avoided_delay = old_delay;
}

std::optional<StripeBlocks> ReadPlanner::plan_reconstruction(const StripeBlocks& targets,
                                                             PieceMask avoided_pieces) const {
  const BlockSet codewords = list_codeword_blocks(layout_, targets);
  // With the third parity piece of Clay as a source, each half of a codeword needs only the same half of the others.
  StripeLayout half_layout = layout_;
  half_layout.parity_count = kClayParityCount;
  const BlockSet source_blocks = list_codeword_blocks(half_layout, targets);
  std::vector<std::tuple<size_t, bool, uint32_t>> candidates;
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    const bool is_good =
        (avoided_pieces >> index & 1) == 0 || is_subset(codewords, assembler_.get_received_blocks()[index]);
    // What a piece supplies to the caller in any case costs nothing extra.
    const size_t extra_block_count =
        (source_blocks & ~pieces_[index].requested & ~assembler_.get_needed_blocks()[index]).count();
    const bool needs_other_half = source_blocks != codewords && layout_.is_parity(index) && index + 1 < pieces_.size();
    if (is_good && targets[index].none()) candidates.emplace_back(extra_block_count, needs_other_half, index);
  }
  if (candidates.size() < layout_.data_count) return std::nullopt;
  // Among equals, the piece index decides. Slots rotate with the stripe id, so that spreads the load.
  std::ranges::sort(candidates);
  const auto get_piece_bit = [&](size_t rank) { return 1U << std::get<uint32_t>(candidates[rank]); };
  PieceMask sources = 0;
  for (size_t rank = 0; rank < layout_.data_count; ++rank) sources |= get_piece_bit(rank);
  // A repair has one more source to wait for, which pays only if it spares blocks of the data pieces.
  if (layout_.data_count > 1 && candidates.size() > layout_.data_count &&
      std::get<size_t>(candidates[layout_.data_count - 2]) > 0) {
    const PieceMask repair_sources = sources | get_piece_bit(layout_.data_count);
    if (can_repair(layout_, repair_sources, get_piece_mask(targets))) sources = repair_sources;
  }
  return list_required_blocks(layout_, sources, targets);
}

uint64_t ReadPlanner::count_unrequested_bytes(const StripeBlocks& plan) const {
  uint64_t block_count = 0;
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    block_count += (plan[index] & ~pieces_[index].requested).count();
  }
  return block_count * kBlockSize;
}

}  // namespace dcfs
