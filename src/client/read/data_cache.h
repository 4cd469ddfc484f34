#pragma once

#include <array>
#include <deque>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "client/metadata/metadata_cache.h"
#include "client/stripe/stripe_io.h"

namespace dcfs::client {

// Ranges of stripes, fetched or being fetched. Stripes are immutable, so nothing here is ever invalidated.
//
// Most long streams are read once. What they have consumed is therefore evicted early, and its memory reused, which
// avoids the page faults of filling the cache. The allowance for such data grows whenever an evicted range is needed.
class DataCache {
 public:
  // A part of a fetch, which stays usable after eviction.
  struct Slice {
    Future<Result<BufferChain>> fetch;
    uint64_t offset = 0;
    uint64_t length = 0;
  };

  DataCache(StripeReader& reader, uint64_t capacity_bytes) : reader_(reader), capacity_(capacity_bytes) {}

  // Returns consecutive slices for `length` bytes at `location`, and starts to fetch what is missing. `is_shared`
  // tells that other readers have the file open, and prevents early eviction.
  std::vector<Slice> read(const StripeLocation& location, uint64_t length, bool is_shared, ReadOptions options);
  // Starts to fetch what is missing, and protects it from eviction until it is read or abandoned.
  void prefetch(InodeId inode, const StripeLocation& location, uint64_t length);
  // The bytes that may still be prefetched.
  uint64_t get_free_prefetch_bytes();

 private:
  using Key = std::pair<StripeId, uint64_t>;  // With the end of the range.

  enum class State : uint8_t {
    kPrefetched,  // And not yet read to its end.
    kStreamed,    // A large prefetch that has been read once.
    kCached,
  };
  struct Queue {
    std::list<Key> keys;  // The least recently used first.
    uint64_t bytes = 0;
  };
  struct Entry {
    Range range;
    Future<Result<BufferChain>> fetch;
    State state = State::kCached;
    TimePoint last_use_time;
    std::list<Key>::iterator position;  // In the queue of its state.
  };

  // Calls `visitor(Entry&, Range)` for the consecutive parts of the range, which it first makes entries for.
  void visit_entries(const StripeLocation& location, uint64_t length, ReadOptions options, const auto& visitor);
  Entry& add_entry(const StripeLocation& location, Range range, ReadOptions options);
  Task<> fetch(std::shared_ptr<const proto::Stripe> stripe, Range range, ReadOptions options,
               Future<Result<BufferChain>> result);
  Queue& get_queue(State state) { return queues_[static_cast<size_t>(state)]; }
  void move_to_queue(Entry& entry, State state);
  void erase(Key key);
  void evict_excess();
  void evict_streamed_entry();

  StripeReader& reader_;
  const uint64_t capacity_;
  std::map<Key, Entry> entries_;
  std::array<Queue, 3> queues_;
  uint64_t total_bytes_ = 0;
  uint64_t max_streamed_bytes_ = 8 * kMiB;
  // The ranges that a cache without early eviction would still hold, oldest first.
  std::deque<std::pair<StripeId, Range>> early_evictions_;
  uint64_t early_eviction_bytes_ = 0;
  TaskScope fetches_;
};

}  // namespace dcfs::client
