#pragma once

#include <bitset>
#include <deque>
#include <unordered_map>

#include "common/ids.h"
#include "kv/key_value_store.h"
#include "proto/metadata_state.pb.h"
#include "runtime/async/executor.h"

namespace dcfs::metadata {

// Bitmaps by id range of the stripes that this leader has recently committed or removed. Garbage checks that follow the
// traffic, of new pieces and after a rebuild or an absence, are answered from them without the store. They only ever
// say that a piece is to be kept: a verdict of garbage always comes from the store.
class StripeHistory {
 public:
  void record_commit(StripeId stripe_id);
  // The stripe lost its last reference, or was queued for deletion.
  void record_removal(StripeId stripe_id);
  // Call it periodically. No id below `first_open_id` can be committed any more.
  void advance(const proto::ShardRecord& shard, StripeId first_open_id);

  // True if the stripe is referenced, provided that it was no garbage at `live_time`, which may be TimePoint::min().
  // False means unknown.
  bool is_referenced(StripeId stripe_id, TimePoint live_time) const;
  // For a sweep, which asks about every stripe once for each of its pieces. Scans `state` for the ids near `stripe_id`,
  // so that is_referenced() knows them. Returns the number of keys read, or nothing if the ids are known or the cache
  // is full.
  std::optional<size_t> cache_nearby_stripes(const KeyValueReader& state, StripeId stripe_id);

 private:
  static constexpr uint64_t kIdsPerCachedRange = 4096;

  struct Bitmaps {
    uint64_t committed = 0;
    uint64_t removed = 0;
  };
  struct Period {
    TimePoint start_time;
    // At the start.
    StripeId first_open_id = 0;
    uint64_t deletion_tail = 0;
    // From then on, the servers that are up hold no garbage from before the period.
    TimePoint clean_time = TimePoint::max();
    std::unordered_map<uint64_t, Bitmaps> bitmaps;  // By stripe id / 64.
  };

  void set_bit(StripeId stripe_id, uint64_t Bitmaps::* bitmap);

  std::deque<Period> periods_;  // At most two, oldest first.
  // By stripe id / kIdsPerCachedRange: the stripes that a scan found, without those that were removed since.
  std::unordered_map<uint64_t, std::bitset<kIdsPerCachedRange>> cached_ranges_;
};

}  // namespace dcfs::metadata
