#include "kv/empty_range_cache.h"

#include <rocksdb/perf_context.h>

#include <utility>

namespace dcfs::raft {
namespace {

constexpr size_t kMaxRangeCount = 16384;
// A run of this many tombstones costs more than the seek that skips it.
constexpr uint64_t kMinCachedTombstoneCount = 32;

}  // namespace

void EmptyRangeCache::scan(std::string_view begin, std::string_view end, const KeyValueReader::Visitor& visitor,
                           const ScanFunction& scan_database) {
  const uint64_t& tombstone_count = rocksdb::get_perf_context()->internal_delete_skipped_count;
  uint64_t earlier_tombstone_count = tombstone_count;
  std::string empty_begin(begin);  // The scan has found no key from here on.
  bool has_skipped_range = false;
  const auto finish_empty_range = [&](std::string_view empty_end) {
    if (std::exchange(has_skipped_range, false) ||
        tombstone_count - earlier_tombstone_count >= kMinCachedTombstoneCount) {
      add_range({empty_begin, std::string(empty_end)});
    }
  };
  bool should_continue = true;
  for (std::string position(begin); should_continue && position < end;) {
    KeyRange range = find_unknown_range(position, end);
    has_skipped_range |= range.begin != position;
    scan_database(range.begin, range.end, [&](std::string_view key, std::string_view value) {
      finish_empty_range(key);
      empty_begin.assign(key).push_back('\0');
      should_continue = visitor(key, value);
      earlier_tombstone_count = tombstone_count;
      return should_continue;
    });
    position = std::move(range.end);
  }
  if (should_continue) finish_empty_range(end);
}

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
