#pragma once

#include <map>

#include "kv/key_value_store.h"

namespace dcfs::raft {

// Key ranges in which a store has no key. RocksDB steps over every tombstone in a scanned range, so without these each
// of many short scans would pay for a whole earlier erasure.
class EmptyRangeCache {
 public:
  using ScanFunction = std::function<void(std::string_view, std::string_view, const KeyValueReader::Visitor&)>;

  // Visits the keys in [begin, end) with `scan_database`, which must read RocksDB on this thread. Skips the ranges that
  // are known to be empty, and learns those in which it steps over many tombstones.
  void scan(std::string_view begin, std::string_view end, const KeyValueReader::Visitor& visitor,
            const ScanFunction& scan_database);
  // Call it with every batch that the store writes.
  void observe_batch(const WriteBatch& batch);

 private:
  struct KeyRange {
    std::string begin;
    std::string end;
  };
  struct Entry {
    std::string begin;
    uint64_t sequence = 0;  // Of its last addition or division.
  };

  // Returns the first part of [begin, end) that may have keys. Its `begin` equals `end` if there is none.
  KeyRange find_unknown_range(std::string_view begin, std::string_view end) const;
  // Merges it with the ranges that it touches, and evicts the least recently added ones if there are too many.
  void add_range(KeyRange range);
  void evict_old_ranges();

  std::map<std::string, Entry, std::less<>> entries_;  // By their exclusive ends. Disjoint.
  uint64_t last_sequence_ = 0;
};

}  // namespace dcfs::raft
