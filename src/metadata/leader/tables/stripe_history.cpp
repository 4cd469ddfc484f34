#include "metadata/leader/tables/stripe_history.h"

#include "common/timeouts.h"
#include "metadata/state/schema.h"

namespace dcfs::metadata {
namespace {

// Longer than a grace period and a rebuild.
constexpr Duration kPeriodDuration = 30min;
// About 20 MB.
constexpr size_t kMaxBitmapsPerPeriod = 1 << 19;
constexpr uint64_t kIdsPerBitmap = 64;
// About 70 MB, for 537 million ids.
constexpr size_t kMaxCachedRangeCount = 1 << 17;

uint64_t get_mask(StripeId stripe_id) { return uint64_t{1} << stripe_id % kIdsPerBitmap; }

}  // namespace

void StripeHistory::record_commit(StripeId stripe_id) { set_bit(stripe_id, &Bitmaps::committed); }

void StripeHistory::record_removal(StripeId stripe_id) {
  set_bit(stripe_id, &Bitmaps::removed);
  const auto range = cached_ranges_.find(stripe_id / kIdsPerCachedRange);
  if (range != cached_ranges_.end()) range->second.reset(stripe_id % kIdsPerCachedRange);
}

std::optional<size_t> StripeHistory::cache_nearby_stripes(const KeyValueReader& state, StripeId stripe_id) {
  if (cached_ranges_.size() >= kMaxCachedRangeCount) return std::nullopt;
  const auto [entry, is_new] = cached_ranges_.try_emplace(stripe_id / kIdsPerCachedRange);
  if (!is_new) return std::nullopt;
  auto& bits = entry->second;
  const StripeId first_id = align_down(stripe_id, kIdsPerCachedRange);
  state.scan(make_key(Table::kStripes, first_id), make_key(Table::kStripes, first_id + kIdsPerCachedRange - 1) + '\0',
             [&](std::string_view key, std::string_view) {
               bits.set(get_key_id(key, 0) - first_id);
               return true;
             });
  return bits.count();
}

void StripeHistory::set_bit(StripeId stripe_id, uint64_t Bitmaps::* bitmap) {
  if (!periods_.empty()) periods_.back().bitmaps[stripe_id / kIdsPerBitmap].*bitmap |= get_mask(stripe_id);
}

void StripeHistory::advance(const proto::ShardRecord& shard, StripeId first_open_id) {
  const TimePoint now = get_time();
  if (periods_.empty() || now - periods_.back().start_time >= kPeriodDuration ||
      periods_.back().bitmaps.size() >= kMaxBitmapsPerPeriod) {
    cached_ranges_.clear();
    if (periods_.size() == 2) periods_.pop_front();
    periods_.push_back({.start_time = now, .first_open_id = first_open_id, .deletion_tail = shard.deletion_tail()});
  }
  for (Period& period : periods_) {
    if (shard.deletion_head() < period.deletion_tail) continue;
    // Stripes that were never committed are not in the queue, and go with the first check of their pieces.
    period.clean_time = std::min(period.clean_time, now + 2 * timeouts::kGarbageCheckDelay);
  }
}

bool StripeHistory::is_referenced(StripeId stripe_id, TimePoint live_time) const {
  const auto range = cached_ranges_.find(stripe_id / kIdsPerCachedRange);
  bool was_referenced = range != cached_ranges_.end() && range->second.test(stripe_id % kIdsPerCachedRange);
  for (const Period& period : periods_) {
    was_referenced |= stripe_id < period.first_open_id && period.clean_time <= live_time;
    const auto entry = period.bitmaps.find(stripe_id / kIdsPerBitmap);
    if (entry == period.bitmaps.end()) continue;
    if ((entry->second.removed & get_mask(stripe_id)) != 0) return false;
    was_referenced |= (entry->second.committed & get_mask(stripe_id)) != 0;
  }
  return was_referenced;
}

}  // namespace dcfs::metadata
