#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "common/units.h"
#include "proto/stripe.pb.h"

namespace dcfs {

inline constexpr uint32_t kMaxGroupWidth = 32;
inline constexpr uint32_t kMaxPieceSize = kMiB;

// The values are part of the disk and wire formats.
enum class CodecId : uint8_t { kReedSolomon = 0, kClay = 1 };

// Clay is defined for 8+2 and 8+3 pieces, each a whole number of codewords.
inline constexpr uint32_t kClayDataCount = 8;
inline constexpr uint32_t kClayParityCount = 2;
inline constexpr uint32_t kClayDepth = 32;  // With kClayParityCount.

constexpr bool has_clay_code(uint32_t data_count, uint32_t parity_count) {
  return data_count == kClayDataCount && (parity_count == kClayParityCount || parity_count == kClayParityCount + 1);
}
constexpr uint32_t get_clay_depth(uint32_t parity_count) {
  return parity_count > kClayParityCount ? 2 * kClayDepth : kClayDepth;
}

// A contiguous range of a stripe's bytes inside one cell.
struct CellRange {
  uint32_t piece_index = 0;
  uint32_t piece_offset = 0;
  uint32_t length = 0;

  auto operator<=>(const CellRange&) const = default;
};

// The geometry of one stripe. Pieces [0, data_count) hold data and the rest hold parity. All have `piece_size` bytes.
//
// The stripe's bytes are distributed over the data pieces in rows of one cell per piece. Cells have `cell_size` bytes,
// except that those of the last row have what is left of `piece_size`. Zeros pad the end of the stripe.
struct StripeLayout {
  CodecId codec = CodecId::kReedSolomon;
  uint8_t data_count = 0;
  uint8_t parity_count = 0;
  uint8_t group_width = 0;
  uint32_t piece_size = 0;  // A multiple of kBlockSize, at most kMaxPieceSize.
  uint32_t cell_size = 0;   // A power of two from kBlockSize to kMaxPieceSize.

  uint32_t get_piece_count() const { return data_count + parity_count; }
  bool is_parity(uint32_t piece_index) const { return piece_index >= data_count; }
  // Slots rotate with the stripe id, so that parity and short stripes spread evenly.
  uint32_t get_slot(StripeId stripe, uint32_t piece_index) const { return (stripe + piece_index) % group_width; }
  // The result is get_piece_count() or more if the stripe has no piece in `slot`.
  uint32_t get_piece_index(StripeId stripe, uint32_t slot) const {
    return (slot + group_width - stripe % group_width) % group_width;
  }
  // Returns the checksum bytes per block. A block of a data piece has its own checksum. A block of a parity piece has
  // its own, followed by those of the data blocks at the same offset.
  uint32_t get_checksum_stride(uint32_t piece_index) const { return 4 * (is_parity(piece_index) ? 1 + data_count : 1); }
  // Returns how many consecutive blocks of each piece are coded together.
  uint32_t get_codeword_depth() const { return codec == CodecId::kClay ? get_clay_depth(parity_count) : 1; }
  // Returns the stripe's bytes, padding included.
  uint32_t get_capacity() const { return data_count * piece_size; }
  // Returns where the bytes [offset, offset + length) of the stripe are, in order. They must be within the capacity.
  std::vector<CellRange> map_range(uint32_t offset, uint32_t length) const;

  auto operator<=>(const StripeLayout&) const = default;
};

// Returns the layout for `length` bytes, from 1 to the capacity of `full_layout`, which is that of the group's largest
// stripe. A short stripe has smaller and fewer data pieces, and no piece holds only padding. It uses Reed-Solomon
// if the codec of `full_layout` is not defined for its shape, and a little more padding would not change that.
StripeLayout choose_layout(const StripeLayout& full_layout, uint32_t length);
// Returns the bytes of all pieces of the stripes that hold `length` bytes, if only the last stripe is short.
uint64_t get_raw_size(const StripeLayout& full_layout, uint64_t length);

// Returns kInvalidArgument unless `message` is a valid layout.
Result<StripeLayout> parse_layout(const proto::StripeLayout& message);
proto::StripeLayout serialize_layout(const StripeLayout& layout);

// Returns the slots in which the stripe has a piece, as a bit mask.
uint32_t get_slot_mask(StripeId stripe, const StripeLayout& layout);

}  // namespace dcfs
