#include "kv/empty_range_cache.h"

namespace dcfs::raft {
namespace {

constexpr size_t kMaxRangeCount = 16384;

}  // namespace

EmptyRangeCache::KeyRange EmptyRangeCache::find_unknown_range(std::string_view begin, std::string_view end) const {
  auto entry = entries_.upper_bound(begin);
  if (entry != entries_.end() && entry->second.begin <= begin) begin = (entry++)->first;
  if (entry != entries_.end() && entry->second.begin < end) end = entry->second.begin;
  return {std::string(std::min(begin, end)), std::string(end)};
}

void EmptyRangeCache::add_range(KeyRange range) {
  if (range.begin >= range.end) return;
  auto entry = entries_.lower_bound(range.begin);
  for (; entry != entries_.end() && entry->second.begin <= range.end; entry = entries_.erase(entry)) {
    range.begin = std::min(range.begin, entry->second.begin);
    range.end = std::max(range.end, entry->first);
  }
  entries_.emplace_hint(entry, std::move(range.end), Entry{std::move(range.begin), ++last_sequence_});
  evict_old_ranges();
}

// The parts between two keys of one batch are dropped. Most have few tombstones, and would only cost a scan a seek.
void EmptyRangeCache::observe_batch(const WriteBatch& batch) {
  const uint64_t previous_sequence = last_sequence_;
  for (const WriteBatch::Operation& operation : batch.operations) {
    if (operation.kind != WriteBatch::Kind::kPut) continue;
    const auto position = entries_.upper_bound(operation.key);
    if (position == entries_.end() || position->second.begin > operation.key) continue;
    Entry& entry = position->second;
    if (entry.sequence <= previous_sequence && entry.begin < operation.key) {
      entries_.emplace_hint(position, operation.key, Entry{entry.begin, ++last_sequence_});
    }
    entry = {operation.key + '\0', ++last_sequence_};
    if (entry.begin == position->first) entries_.erase(position);
  }
  evict_old_ranges();
}

void EmptyRangeCache::evict_old_ranges() {
  if (entries_.size() <= kMaxRangeCount) return;
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.sequence + kMaxRangeCount / 2 <= last_sequence_; });
}

}  // namespace dcfs::raft
