#pragma once

#include <array>
#include <map>
#include <memory>

#include "client/read/data_cache.h"
#include "client/types/file_types.h"

namespace dcfs::client {

// The kernel sends the requests of a large O_DIRECT read one after another, and does not tell the length of the call.
// Applications repeat one length, so the later parts of a call are fetched together with its first. Nothing outlives
// the call, and only immutable stripes are prefetched: each request still takes its own snapshot.
class CallPrefetcher {
 public:
  class Call {
   public:
    explicit Call(StripeReader& reader) : reader_(reader) {}

    // Takes the prefetch of exactly this range, or starts to fetch it. The call must outlive the wait for the slice.
    DataCache::Slice read(const StripeLocation& location, uint64_t length, TimePoint first_attempt_time);
    void prefetch(InodeId inode, const StripeLocation& location, uint64_t length);
    // Returns the next request that is expected and not yet prefetched, or an empty range.
    Range take_expected_request();

   private:
    friend CallPrefetcher;

    bool is_offloaded() const;
    void start_fetch(const StripeLocation& location, uint64_t length, ReadOptions options);

    StripeReader& reader_;
    Range requested_;
    uint64_t request_length_ = 0;
    uint64_t prefetched_end_ = 0;
    uint64_t expected_end_ = 0;
    TimePoint last_request_time_;
    std::map<std::tuple<StripeId, uint64_t, uint64_t>, DataCache::Slice> prefetches_;  // With offset and length.
    TaskScope fetches_;
  };

  explicit CallPrefetcher(StripeReader& reader) : reader_(reader) {}

  // Returns the call to which the request for `range` belongs.
  std::shared_ptr<Call> record_request(Range range, FileReadOptions options);

 private:
  StripeReader& reader_;
  std::map<uint64_t, std::shared_ptr<Call>> unfinished_calls_;  // By thread id.
  std::array<uint64_t, 2> recent_lengths_{};                    // Of calls with several requests.
};

}  // namespace dcfs::client
