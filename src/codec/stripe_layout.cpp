#include "codec/stripe_layout.h"

#include <algorithm>
#include <bit>

namespace dcfs {

namespace {

// Each piece costs a request and an index entry, so a short stripe gets one data piece per this many bytes.
constexpr uint32_t kBytesPerShortPiece = 16 * kKiB;
// Clay's rebuild is worth at most a tenth of a piece in padding.
constexpr uint32_t kMinPieceBytesPerPaddingByte = 10;
static_assert(kMinPieceBytesPerPaddingByte > kClayDataCount, "no piece may hold only padding");

bool is_valid_size(uint32_t size) { return size > 0 && size <= kMaxPieceSize && size % kBlockSize == 0; }

bool fits_clay(uint32_t data_count, uint32_t parity_count, uint32_t piece_size) {
  return has_clay_code(data_count, parity_count) && piece_size % (get_clay_depth(parity_count) * kBlockSize) == 0;
}

}  // namespace

std::vector<CellRange> StripeLayout::map_range(uint32_t offset, uint32_t length) const {
  DCFS_CHECK(offset <= get_capacity() && length <= get_capacity() - offset);
  std::vector<CellRange> ranges;
  const uint32_t row_size = data_count * cell_size;
  for (const uint32_t end = offset + length; offset < end; offset += ranges.back().length) {
    const uint32_t cell_start = offset / row_size * cell_size;
    const uint32_t row_cell_size = std::min(cell_size, piece_size - cell_start);
    const uint32_t offset_in_row = offset % row_size;
    const uint32_t offset_in_cell = offset_in_row % row_cell_size;
    ranges.push_back({.piece_index = offset_in_row / row_cell_size,
                      .piece_offset = cell_start + offset_in_cell,
                      .length = std::min(row_cell_size - offset_in_cell, end - offset)});
  }
  return ranges;
}

StripeLayout choose_layout(const StripeLayout& full_layout, uint32_t length) {
  DCFS_CHECK(length > 0 && length <= full_layout.get_capacity());
  const uint64_t bytes_per_piece = std::min(kBytesPerShortPiece, full_layout.piece_size);
  const uint64_t data_count = std::min<uint64_t>(full_layout.data_count, divide_round_up(length, bytes_per_piece));
  StripeLayout layout = full_layout;
  layout.piece_size = align_up(divide_round_up(length, data_count), kBlockSize);
  // Rounding the piece size up can make the last pieces unnecessary.
  layout.data_count = divide_round_up(length, layout.piece_size);
  const uint32_t padded_size = align_up(layout.piece_size, get_clay_depth(layout.parity_count) * kBlockSize);
  if (layout.codec == CodecId::kClay && fits_clay(layout.data_count, layout.parity_count, padded_size) &&
      padded_size <= full_layout.piece_size &&
      padded_size - layout.piece_size <= padded_size / kMinPieceBytesPerPaddingByte) {
    layout.piece_size = padded_size;
  } else {
    layout.codec = CodecId::kReedSolomon;
  }
  return layout;
}

uint64_t get_raw_size(const StripeLayout& full_layout, uint64_t length) {
  const auto get_stripe_size = [](const StripeLayout& layout) { return layout.get_piece_count() * layout.piece_size; };
  const uint32_t remainder = length % full_layout.get_capacity();
  return length / full_layout.get_capacity() * get_stripe_size(full_layout) +
         (remainder == 0 ? 0 : get_stripe_size(choose_layout(full_layout, remainder)));
}

Result<StripeLayout> parse_layout(const proto::StripeLayout& message) {
  constexpr ErrorCode kCode = ErrorCode::kInvalidArgument;
  if (message.codec() > static_cast<uint32_t>(CodecId::kClay)) {
    return make_error(kCode, "layout codec {} is not supported by this version", message.codec());
  }
  if (message.group_width() > kMaxGroupWidth) {
    return make_error(kCode, "layout group_width {} exceeds {}", message.group_width(), kMaxGroupWidth);
  }
  if (message.data_count() == 0 || uint64_t{message.data_count()} + message.parity_count() > message.group_width()) {
    return make_error(kCode, "layout data_count {} and parity_count {} are invalid for group_width {}",
                      message.data_count(), message.parity_count(), message.group_width());
  }
  if (!is_valid_size(message.piece_size())) {
    return make_error(kCode, "layout piece_size {} is not a multiple of {} from {} to {}", message.piece_size(),
                      kBlockSize, kBlockSize, kMaxPieceSize);
  }
  if (!is_valid_size(message.cell_size()) || !std::has_single_bit(message.cell_size())) {
    return make_error(kCode, "layout cell_size {} is not a power of two from {} to {}", message.cell_size(), kBlockSize,
                      kMaxPieceSize);
  }
  if (message.codec() == static_cast<uint32_t>(CodecId::kClay) &&
      !fits_clay(message.data_count(), message.parity_count(), message.piece_size())) {
    return make_error(kCode, "the Clay codec is not defined for {}+{} pieces of {} bytes", message.data_count(),
                      message.parity_count(), message.piece_size());
  }
  return StripeLayout{.codec = static_cast<CodecId>(message.codec()),
                      .data_count = static_cast<uint8_t>(message.data_count()),
                      .parity_count = static_cast<uint8_t>(message.parity_count()),
                      .group_width = static_cast<uint8_t>(message.group_width()),
                      .piece_size = message.piece_size(),
                      .cell_size = message.cell_size()};
}

proto::StripeLayout serialize_layout(const StripeLayout& layout) {
  proto::StripeLayout message;
  message.set_codec(static_cast<uint32_t>(layout.codec));
  message.set_data_count(layout.data_count);
  message.set_parity_count(layout.parity_count);
  message.set_group_width(layout.group_width);
  message.set_piece_size(layout.piece_size);
  message.set_cell_size(layout.cell_size);
  return message;
}

uint32_t get_slot_mask(StripeId stripe, const StripeLayout& layout) {
  uint32_t mask = 0;
  for (uint32_t index = 0; index < layout.get_piece_count(); ++index) mask |= 1U << layout.get_slot(stripe, index);
  return mask;
}

}  // namespace dcfs
