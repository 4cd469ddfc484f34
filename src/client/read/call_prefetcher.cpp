#include "client/read/call_prefetcher.h"

#include <algorithm>

namespace dcfs::client {
namespace {

// The unfinished calls share this equally.
constexpr uint64_t kMaxPrefetchBytes = 64 * kMiB;
// A shorter call would lose more in the wake-ups of transfer threads than it gains.
constexpr uint64_t kMinOffloadedCallLength = 2 * kMiB;
// The rest of a longer call is fetched like a stream, behind the reads of others.
constexpr uint64_t kMaxForegroundCallLength = 8 * kMiB;
// A call can also end with a request of the maximum length, at the end of the file, or with an error.
constexpr Duration kCallTimeout = 5s;

}  // namespace

DataCache::Slice CallPrefetcher::Call::read(const StripeLocation& location, uint64_t length,
                                            TimePoint first_attempt_time) {
  start_fetch(location, length, {.is_prefetch = is_offloaded(), .first_attempt_time = first_attempt_time});
  return prefetches_.extract({location.stripe->id(), location.stripe_offset, length}).mapped();
}

void CallPrefetcher::Call::prefetch(InodeId inode, const StripeLocation& location, uint64_t length) {
  const bool is_bulk = prefetched_end_ > requested_.begin + kMaxForegroundCallLength;
  start_fetch(location, length,
              {is_bulk ? TrafficClass::kReadAhead : TrafficClass::kClientRead, is_offloaded(), inode});
}

bool CallPrefetcher::Call::is_offloaded() const { return expected_end_ > requested_.begin + kMinOffloadedCallLength; }

void CallPrefetcher::Call::start_fetch(const StripeLocation& location, uint64_t length, ReadOptions options) {
  const DataCache::Slice slice{.fetch = {}, .offset = 0, .length = length};
  if (!prefetches_.try_emplace({location.stripe->id(), location.stripe_offset, length}, slice).second) return;
  fetches_.spawn([this, location, slice, options]() -> Task<> {
    slice.fetch.set(
        co_await reader_.read(*location.stripe, location.stripe_offset, static_cast<uint32_t>(slice.length), options));
  });
}

Range CallPrefetcher::Call::take_expected_request() {
  const uint64_t begin = std::max(prefetched_end_, requested_.end);
  if (begin >= expected_end_) return {};
  prefetched_end_ = std::min(begin + request_length_, expected_end_);
  return {begin, prefetched_end_};
}

std::shared_ptr<CallPrefetcher::Call> CallPrefetcher::record_request(Range range, FileReadOptions options) {
  const TimePoint now = get_time();
  std::erase_if(unfinished_calls_,
                [&](const auto& entry) { return now > entry.second->last_request_time_ + kCallTimeout; });
  const auto entry = unfinished_calls_.extract(options.thread_id);
  const bool is_continued = entry && entry.mapped()->requested_.end == range.begin;
  const std::shared_ptr<Call> call = is_continued ? entry.mapped() : std::make_shared<Call>(reader_);
  call->requested_ = {is_continued ? call->requested_.begin : range.begin, range.end};
  call->request_length_ = range.get_length();
  call->last_request_time_ = now;
  call->expected_end_ = 0;

  if (!options.has_max_length) {
    if (is_continued) recent_lengths_ = {recent_lengths_[1], align_up(call->requested_.get_length(), kBlockSize)};
  } else if (range.begin % kBlockSize == 0) {
    unfinished_calls_[options.thread_id] = call;
    const uint64_t request_count =
        std::max<uint64_t>(kMaxPrefetchBytes / unfinished_calls_.size() / range.get_length(), 1);
    call->expected_end_ = std::min(call->requested_.begin + std::ranges::min(recent_lengths_),
                                   range.end + request_count * range.get_length());
  }
  return call;
}

}  // namespace dcfs::client
