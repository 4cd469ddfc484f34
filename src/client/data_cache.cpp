#include "client/data_cache.h"

namespace dcfs::client {
namespace {

// Prefetched data that nobody has read for this long belongs to a stream that has ended.
constexpr Duration kPrefetchLifetime = 5s;

// A fetch pins whole blocks, and its bookkeeping is about an eighth of one.
uint64_t estimate_size(Range range) { return range.expand_to_blocks().get_length() + kBlockSize / 8; }

}  // namespace

void DataCache::visit_entries(const StripeLocation& location, uint64_t length, bool is_prefetch, const auto& visitor) {
  const StripeId stripe = location.stripe->id();
  for (Range rest{location.stripe_offset, location.stripe_offset + length}; !rest.is_empty();) {
    const auto next = entries_.upper_bound({stripe, rest.begin});
    const bool has_next = next != entries_.end() && next->first.first == stripe;
    const uint64_t gap_end = has_next ? std::min(next->second.range.begin, rest.end) : rest.end;
    Entry& entry = gap_end > rest.begin ? add_entry(location, {rest.begin, gap_end}, is_prefetch) : next->second;
    const Range part = entry.range.intersect(rest);
    visitor(entry, part);
    rest.begin = part.end;
  }
  evict_excess();
}

std::vector<DataCache::Slice> DataCache::read(const StripeLocation& location, uint64_t length) {
  std::vector<Slice> slices;
  visit_entries(location, length, /*is_prefetch=*/false, [&](Entry& entry, Range part) {
    slices.push_back({entry.fetch, part.begin - entry.range.begin, part.get_length(), entry.is_prefetch});
    if (entry.is_protected && part.end < entry.range.end) {
      entry.last_use_time = get_time();
      prefetched_.splice(prefetched_.end(), prefetched_, entry.position);
    } else {
      make_evictable(entry);
    }
  });
  return slices;
}

void DataCache::prefetch(const StripeLocation& location, uint64_t length) {
  visit_entries(location, length, /*is_prefetch=*/true, [](Entry&, Range) {});
}

uint64_t DataCache::get_prefetch_room() {
  while (!prefetched_.empty()) {
    Entry& oldest = entries_.at(prefetched_.front());
    if (get_time() < oldest.last_use_time + kPrefetchLifetime) break;
    make_evictable(oldest);
  }
  return Range{prefetched_bytes_, capacity_ / 4 * 3}.get_length();
}

DataCache::Entry& DataCache::add_entry(const StripeLocation& location, Range range, bool is_prefetch) {
  const Key key{location.stripe->id(), range.end};
  Entry& entry = entries_[key];
  entry.range = range;
  entry.is_prefetch = entry.is_protected = is_prefetch;
  entry.last_use_time = get_time();
  std::list<Key>& list = is_prefetch ? prefetched_ : evictable_;
  entry.position = list.insert(list.end(), key);
  total_bytes_ += estimate_size(range);
  if (is_prefetch) prefetched_bytes_ += estimate_size(range);
  fetches_.spawn(fetch(location.stripe, range, is_prefetch, entry.fetch));
  return entry;
}

Task<> DataCache::fetch(std::shared_ptr<const proto::Stripe> stripe, Range range, bool is_prefetch,
                        Future<Result<BufferChain>> result) {
  const TrafficClass traffic_class = is_prefetch ? TrafficClass::kReadAhead : TrafficClass::kClientRead;
  auto data = co_await reader_.read(*stripe, static_cast<uint32_t>(range.begin),
                                    static_cast<uint32_t>(range.get_length()), {.traffic_class = traffic_class});
  if (!data.is_ok()) erase({stripe->id(), range.end});
  result.set(std::move(data));
}

void DataCache::make_evictable(Entry& entry) {
  evictable_.splice(evictable_.end(), entry.is_protected ? prefetched_ : evictable_, entry.position);
  if (std::exchange(entry.is_protected, false)) prefetched_bytes_ -= estimate_size(entry.range);
}

void DataCache::erase(Key key) {
  const auto position = entries_.find(key);
  if (position == entries_.end()) return;
  Entry& entry = position->second;
  make_evictable(entry);
  evictable_.erase(entry.position);
  total_bytes_ -= estimate_size(entry.range);
  entries_.erase(position);
}

void DataCache::evict_excess() {
  while (total_bytes_ > capacity_ && !evictable_.empty()) erase(evictable_.front());
}

}  // namespace dcfs::client
