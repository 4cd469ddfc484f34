#include "kv/rocksdb_prefetch.h"

#include <rocksdb/perf_context.h>

namespace dcfs::raft {
namespace {

// A block from the kernel's page cache takes less, and also less than the transfer of a read to a worker thread.
constexpr Duration kMinDiskReadDuration = 50us;
constexpr Duration kDiskReadLifetime = 2s;

}  // namespace

DiskReadDetector::Measurement::Measurement(DiskReadDetector& detector)
    : detector_(detector), initial_block_count_(rocksdb::get_perf_context()->block_read_count) {}

DiskReadDetector::Measurement::~Measurement() {
  const auto block_count = static_cast<int64_t>(rocksdb::get_perf_context()->block_read_count - initial_block_count_);
  if (block_count == 0) return;
  const Clock::time_point now = Clock::now();
  if (now - start_time_ >= block_count * kMinDiskReadDuration) detector_.expiry_time_ = now + kDiskReadLifetime;
}

PrefetchReader::PrefetchReader(rocksdb::DB& database, rocksdb::ReadTier read_tier, DiskReadDetector& detector)
    : database_(database), detector_(detector) {
  options_.read_tier = read_tier;
}

std::optional<std::string> PrefetchReader::get(std::string_view key) const {
  if (has_missed_) return std::nullopt;
  const DiskReadDetector::Measurement measurement(detector_);
  std::string value;
  const rocksdb::Status status = database_.Get(options_, key, &value);
  // RocksDB can report a key that only may exist, because its table is not open, as found with an empty value.
  has_missed_ =
      status.IsIncomplete() || (options_.read_tier == rocksdb::kBlockCacheTier && status.ok() && value.empty());
  return status.ok() && !has_missed_ ? std::optional(std::move(value)) : std::nullopt;
}

void PrefetchReader::scan(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  empty_ranges_.scan(begin, end, visitor, std::bind_front(&PrefetchReader::scan_database, this));
}

void PrefetchReader::scan_database(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  if (has_missed_ || begin >= end) return;
  const DiskReadDetector::Measurement measurement(detector_);
  const rocksdb::Slice upper_bound(end);
  rocksdb::ReadOptions options = options_;
  options.iterate_upper_bound = &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options));
  iterator->Seek(begin);
  while (iterator->Valid() && visitor(iterator->key().ToStringView(), iterator->value().ToStringView()))
    iterator->Next();
  has_missed_ |= iterator->status().IsIncomplete();
}

}  // namespace dcfs::raft
