#include "storage/rebuild/readable_ranges.h"

namespace dcfs::storage {

Task<Result<std::vector<PieceRange>>> read_readable_ranges(const RangeReader& read_range, BlockSpan span) {
  std::vector<PieceRange> ranges;
  for (std::vector spans{span}; !spans.empty();) {
    const auto [offset, length] = spans.back();
    spans.pop_back();
    Result<PieceRange> range = co_await read_range({offset, length});
    if (range.get_code() != ErrorCode::kIoError) {
      DCFS_CO_RETURN_IF_ERROR(range);
      ranges.push_back(*std::move(range));
    } else if (length > kBlockSize) {
      const auto half_length = static_cast<uint32_t>(align_down(length / 2, kBlockSize));
      spans.push_back({offset + half_length, length - half_length});
      spans.push_back({offset, half_length});
    }
  }
  co_return ranges;
}

}  // namespace dcfs::storage
