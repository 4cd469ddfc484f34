#include "client/read/read_ahead.h"

#include <algorithm>
#include <bit>

namespace dcfs::client {
namespace {

constexpr size_t kMaxStreamCount = 16;
// One large random read arrives as up to this many consecutive requests, which prefetch nothing.
constexpr uint64_t kRequestsBeforeReadAhead = 8;
// The window grows with the square of the stream's length, and equals that length after this many requests.
constexpr uint64_t kRampRequestCount = 64;
constexpr uint64_t kMinWindowFromStart = 128 * kKiB;
// The limit rises only while the reader has to wait, so that a slow reader does not fill the drives' queues.
constexpr uint64_t kInitialWindowLimit = 4 * kMiB;
constexpr uint64_t kMaxWindow = 64 * kMiB;
constexpr uint64_t kMaxFetchSize = 8 * kMiB;

}  // namespace

Range ReadAhead::record_read(Range range, bool had_to_wait, uint64_t capacity) {
  Stream& stream = select_stream(range);
  stream.consumed.end = std::max(stream.consumed.end, range.end);
  ++stream.request_count;

  const uint64_t length = std::min(stream.consumed.get_length(), kMaxWindow);
  uint64_t window = 0;
  if (stream.consumed.begin == 0) {
    window = std::max(2 * length, kMinWindowFromStart);  // Most files are read whole.
  } else if (stream.request_count > kRequestsBeforeReadAhead) {
    window = length * std::min(stream.request_count, kRampRequestCount) / kRampRequestCount;
  }
  if (had_to_wait && window > stream.window_limit) {
    stream.window_limit = std::min(stream.window_limit + stream.window_limit / 2, kMaxWindow);
  }
  window = std::min({window, stream.window_limit, capacity});

  // Aligned steps of up to half the window make few, large fetches.
  const uint64_t step = std::clamp(std::bit_floor(window / 2), kBlockSize, kMaxFetchSize);
  return {std::max(stream.prefetched_end, stream.consumed.end), align_down(stream.consumed.end + window, step)};
}

bool ReadAhead::is_streaming(Range range) const {
  return std::ranges::any_of(
      streams_, [&](const Stream& stream) { return stream.prefetched_end > 0 && stream.consumed.end == range.begin; });
}

ReadAhead::Stream& ReadAhead::select_stream(Range range) {
  // Threads that share a stream, and page faults, arrive slightly out of order.
  const auto continues_stream = [&](const Stream& stream) {
    const uint64_t tolerance = stream.prefetched_end > stream.consumed.end ? 4 * range.get_length() : 0;
    return range.begin + tolerance >= stream.consumed.end && range.begin <= stream.consumed.end + tolerance;
  };
  if (const auto stream = std::ranges::find_if(streams_, continues_stream); stream != streams_.end()) {
    std::rotate(stream, stream + 1, streams_.end());
    return streams_.back();
  }
  if (streams_.size() == kMaxStreamCount) {
    // Random reads replace each other, and not the streams between them.
    const auto older_half_end = streams_.begin() + kMaxStreamCount / 2;
    streams_.erase(std::ranges::min_element(streams_.begin(), older_half_end, {}, &Stream::request_count));
  }
  return streams_.emplace_back(Stream{.consumed = {range.begin, range.begin}, .window_limit = kInitialWindowLimit});
}

}  // namespace dcfs::client
