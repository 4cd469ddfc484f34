#include "client/read/data_cache.h"

#include <algorithm>

namespace dcfs::client {
namespace {

// Prefetched data that nobody has read for this long belongs to a stream that has ended.
constexpr Duration kPrefetchLifetime = 5s;
// Only a stream of several times this length has prefetches of this size.
constexpr uint64_t kMinStreamedLength = 2 * kMiB;

// A fetch pins whole blocks, and its bookkeeping is about an eighth of one.
uint64_t estimate_size(Range range) { return range.expand_to_blocks().get_length() + kBlockSize / 8; }

}  // namespace

void DataCache::visit_entries(const StripeLocation& location, uint64_t length, ReadOptions options,
                              const auto& visitor) {
  const StripeId stripe = location.stripe->id();
  for (Range rest{location.stripe_offset, location.stripe_offset + length}; !rest.is_empty();) {
    const auto next = entries_.upper_bound({stripe, rest.begin});
    const bool has_next = next != entries_.end() && next->first.first == stripe;
    const uint64_t gap_end = has_next ? std::min(next->second.range.begin, rest.end) : rest.end;
    Entry& entry = gap_end > rest.begin ? add_entry(location, {rest.begin, gap_end}, options) : next->second;
    const Range part = entry.range.intersect(rest);
    visitor(entry, part);
    rest.begin = part.end;
  }
  evict_excess();
}

std::vector<DataCache::Slice> DataCache::read(const StripeLocation& location, uint64_t length, bool is_shared,
                                              ReadOptions options) {
  std::vector<Slice> slices;
  visit_entries(location, length, options, [&](Entry& entry, Range part) {
    slices.push_back({entry.fetch, part.begin - entry.range.begin, part.get_length()});
    entry.last_use_time = get_time();
    State state = State::kCached;
    if (entry.state == State::kPrefetched && part.end < entry.range.end) {
      state = State::kPrefetched;
    } else if (!is_shared && entry.state != State::kCached && entry.range.get_length() >= kMinStreamedLength) {
      state = State::kStreamed;
    }
    move_to_queue(entry, state);
  });
  return slices;
}

void DataCache::prefetch(InodeId inode, const StripeLocation& location, uint64_t length) {
  visit_entries(location, length, {TrafficClass::kReadAhead, /*is_prefetch=*/true, inode}, [](Entry&, Range) {});
}

uint64_t DataCache::get_free_prefetch_bytes() {
  const Queue& prefetched = get_queue(State::kPrefetched);
  while (!prefetched.keys.empty()) {
    Entry& oldest = entries_.at(prefetched.keys.front());
    if (get_time() < oldest.last_use_time + kPrefetchLifetime) break;
    move_to_queue(oldest, State::kCached);
  }
  return Range{prefetched.bytes, capacity_ / 4 * 3}.get_length();
}

DataCache::Entry& DataCache::add_entry(const StripeLocation& location, Range range, ReadOptions options) {
  const Key key{location.stripe->id(), range.end};
  Entry& entry = entries_[key];
  entry.range = range;
  entry.state = options.is_prefetch ? State::kPrefetched : State::kCached;
  entry.last_use_time = get_time();
  Queue& queue = get_queue(entry.state);
  entry.position = queue.keys.insert(queue.keys.end(), key);
  queue.bytes += estimate_size(range);
  total_bytes_ += estimate_size(range);
  const auto is_needed_again = [&](const auto& evicted) {
    return evicted.first == key.first && evicted.second.overlaps(range);
  };
  if (std::ranges::any_of(early_evictions_, is_needed_again)) max_streamed_bytes_ += 2 * estimate_size(range);
  fetches_.spawn(fetch(location.stripe, range, options, entry.fetch), options.traffic_class);
  return entry;
}

Task<> DataCache::fetch(std::shared_ptr<const proto::Stripe> stripe, Range range, ReadOptions options,
                        Future<Result<BufferChain>> result) {
  auto data = co_await reader_.read(*stripe, static_cast<uint32_t>(range.begin),
                                    static_cast<uint32_t>(range.get_length()), options);
  if (!data.is_ok()) erase({stripe->id(), range.end});
  result.set(std::move(data));
}

void DataCache::move_to_queue(Entry& entry, State state) {
  Queue& source = get_queue(std::exchange(entry.state, state));
  Queue& target = get_queue(state);
  target.keys.splice(target.keys.end(), source.keys, entry.position);
  source.bytes -= estimate_size(entry.range);
  target.bytes += estimate_size(entry.range);
}

void DataCache::erase(Key key) {
  const auto position = entries_.find(key);
  if (position == entries_.end()) return;
  const Entry& entry = position->second;
  Queue& queue = get_queue(entry.state);
  queue.keys.erase(entry.position);
  queue.bytes -= estimate_size(entry.range);
  total_bytes_ -= estimate_size(entry.range);
  entries_.erase(position);
}

void DataCache::evict_excess() {
  const Queue& streamed = get_queue(State::kStreamed);
  const Queue& cached = get_queue(State::kCached);
  // The newest entry stays for the threads of its stream that lag slightly.
  while (streamed.bytes > max_streamed_bytes_ && streamed.keys.size() > 1) evict_streamed_entry();
  while (total_bytes_ > capacity_ && streamed.bytes + cached.bytes > 0) {
    const auto get_oldest_use = [&](const Queue& queue) {
      return queue.keys.empty() ? TimePoint::max() : entries_.at(queue.keys.front()).last_use_time;
    };
    erase((get_oldest_use(streamed) < get_oldest_use(cached) ? streamed : cached).keys.front());
  }
}

void DataCache::evict_streamed_entry() {
  const Key key = get_queue(State::kStreamed).keys.front();
  early_eviction_bytes_ += early_evictions_.emplace_back(key.first, entries_.at(key).range).second.get_length();
  erase(key);
  for (; early_eviction_bytes_ > capacity_; early_evictions_.pop_front()) {
    early_eviction_bytes_ -= early_evictions_.front().second.get_length();
  }
}

}  // namespace dcfs::client
