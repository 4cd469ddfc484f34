#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <chrono>

#include "kv/empty_range_cache.h"
#include "kv/key_value_store.h"

// What a RocksDB store needs for KeyValueReader::prefetch(). See journal/store-prefetch.md.
namespace dcfs::raft {

// Tells whether the reads of one database have recently waited for the disk. Thread-safe.
class DiskReadDetector {
  using Clock = std::chrono::steady_clock;

 public:
  // Covers the reads that the current thread makes during its lifetime.
  class Measurement {
   public:
    explicit Measurement(DiskReadDetector& detector);
    Measurement(const Measurement&) = delete;
    Measurement& operator=(const Measurement&) = delete;
    ~Measurement();

   private:
    DiskReadDetector& detector_;
    const uint64_t initial_block_count_;
    const Clock::time_point start_time_ = Clock::now();
  };

  bool has_recent_disk_read() const { return Clock::now() < expiry_time_.load(); }

 private:
  std::atomic<Clock::time_point> expiry_time_ = Clock::time_point::min();
};

// Reads the latest state on any thread. It ignores errors, which the store's own read of the same key then reports.
class PrefetchReader : public KeyValueReader {
 public:
  PrefetchReader(rocksdb::DB& database, rocksdb::ReadTier read_tier, DiskReadDetector& detector);

  std::optional<std::string> get(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
  // True if a read needed data beyond `read_tier`. All later reads return nothing.
  bool has_missed() const { return has_missed_; }

 private:
  void scan_database(std::string_view begin, std::string_view end, const Visitor& visitor) const;

  rocksdb::DB& database_;
  DiskReadDetector& detector_;
  rocksdb::ReadOptions options_;
  mutable bool has_missed_ = false;
  // Not the store's, because this reader runs on other threads and may miss keys.
  mutable EmptyRangeCache empty_ranges_;
};

}  // namespace dcfs::raft
