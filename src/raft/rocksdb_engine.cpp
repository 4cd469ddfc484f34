#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <mutex>

#include "common/units.h"
#include "raft/key_value_store.h"
#include "runtime/executor.h"

namespace dcfs {
namespace {

namespace fs = std::filesystem;

// Upper limits: memory is allocated only as it is used.
constexpr size_t kBlockCacheSize = 256 * kMiB;
constexpr size_t kMemtableSize = 16 * kMiB;
constexpr size_t kArenaBlockSize = 256 * kKiB;
constexpr int kMaxMemtableCount = 6;
constexpr int kMaxOpenFileCount = 256;
constexpr double kBloomBitsPerKey = 10;
constexpr double kMemtableFilterFraction = 0.02;
constexpr size_t kMaxInfoLogSize = kMiB;
constexpr size_t kMaxManifestSize = 16 * kMiB;
// A sync that takes less time than two thread wake-ups runs on the event loop (journal/metadata-speed.md). Two slow
// ones in close succession move the syncs back to a worker thread.
constexpr Duration kMaxInlineSyncDuration = 100us;
constexpr int kSlowSyncPenalty = 8;
constexpr int kMaxInlineSyncScore = kSlowSyncPenalty;
constexpr int kMaxSlowSyncScore = 4 * kSlowSyncPenalty;
// A store is renamed to this before its files are removed.
constexpr std::string_view kDeletedName = "deleted";
// No user of a store has keys that begin with 0xff.
// RocksDB opens a database that has lost the end of its manifest, or an older write-ahead log, and replays the later
// batches. So each batch replaces a numbered marker key, and a gap leaves two (journal/dependency-review.md).
constexpr std::string_view kMarkerPrefix = "\xff/batch/";
constexpr std::string_view kMarkerPrefixEnd = "\xff/batch0";

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  const ErrorCode code = status.IsCorruption() ? ErrorCode::kCorruption : ErrorCode::kIoError;
  return make_error(status.IsNoSpace() ? ErrorCode::kNoSpace : code, "RocksDB: {}", status.ToString());
}

Status convert_error(const std::error_code& error, std::string_view action, const fs::path& path) {
  return error ? make_system_error(error.value(), fmt::format("{} {}", action, path.string())) : Status();
}

Status sync_directory(const fs::path& directory) {
  const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int error_number = descriptor < 0 || ::fsync(descriptor) != 0 ? errno : 0;
  if (descriptor >= 0) ::close(descriptor);
  return convert_error({error_number, std::generic_category()}, "sync", directory);
}

// Runs `work`, which must own what it uses, on a worker thread.
Task<Status> run_blocking_for_status(std::function<Status()> work) {
  auto status = std::make_shared<Status>();
  co_await run_blocking([status, work = std::move(work)] { *status = work(); });
  co_return *status;
}

rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(kBlockCacheSize);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBloomBitsPerKey));
  // Indexes and filters grow with the namespace, so they are paged through the block cache too.
  table.cache_index_and_filter_blocks = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.create_if_missing = true;
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.write_buffer_size = kMemtableSize;
  // Most reads of a create are for absent keys, which this answers without a search.
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = kMemtableFilterFraction;
  options.arena_block_size = kArenaBlockSize;
  options.max_write_buffer_number = kMaxMemtableCount;
  // Writes make no system call on the event loop. sync() flushes the write-ahead log.
  options.manual_wal_flush = true;
  // Recovers the longest valid prefix. Damage to a synced record is then a rollback, which Raft's restart rule covers.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  // Many servers may share a machine: no preallocated files and no threads per database.
  options.allow_fallocate = false;
  options.max_open_files = kMaxOpenFileCount;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.max_log_file_size = kMaxInfoLogSize;
  options.keep_log_file_num = 2;
  options.max_manifest_file_size = kMaxManifestSize;
  return options;
}

// Shared with worker threads, whose work can outlive the store.
struct Database {
  Status sync_log() {
    const std::scoped_lock lock(mutex);
    if (!handle) return {};
    const auto start = std::chrono::steady_clock::now();
    const rocksdb::Status status = handle->FlushWAL(/*sync=*/true);
    const bool is_slow = std::chrono::steady_clock::now() - start > kMaxInlineSyncDuration;
    slow_sync_score = std::clamp(slow_sync_score + (is_slow ? kSlowSyncPenalty : -1), 0, kMaxSlowSyncScore);
    return convert_status(status);
  }

  std::atomic<int> slow_sync_score = kMaxSlowSyncScore;
  std::mutex mutex;  // Keeps `handle` open during a sync.
  std::unique_ptr<rocksdb::DB> handle;
  uint64_t batch_number = 0;
};

// Reads the latest state, or a snapshot that it owns. Records the first error in `status`.
class Reader : public KeyValueReader {
 public:
  Reader(rocksdb::DB& database, Status& status, const rocksdb::Snapshot* snapshot)
      : database_(database), status_(status) {
    options_.snapshot = snapshot;
    options_.fill_cache = snapshot == nullptr;
  }
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;
  ~Reader() override {
    if (options_.snapshot != nullptr) database_.ReleaseSnapshot(options_.snapshot);
  }

  std::optional<std::string> get(std::string_view key) const override {
    std::string value;
    const rocksdb::Status status = database_.Get(options_, key, &value);
    if (status.ok()) return value;
    if (!status.IsNotFound()) record_status(status);
    return std::nullopt;
  }

  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    if (begin >= end) return;
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options = options_;
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options));
    iterator->Seek(begin);
    while (iterator->Valid() && visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) {
      iterator->Next();
    }
    record_status(iterator->status());
  }

 private:
  void record_status(const rocksdb::Status& status) const {
    if (status_.is_ok()) status_ = convert_status(status);
  }

  rocksdb::DB& database_;
  Status& status_;
  rocksdb::ReadOptions options_;
};

std::string make_marker_key(uint64_t batch_number) { return fmt::format("{}{}", kMarkerPrefix, batch_number); }

// Returns the number of the last batch, 0 if there is none, or kCorruption if earlier batches are missing.
Result<uint64_t> read_batch_number(rocksdb::DB& database) {
  Status status;
  uint64_t batch_number = 0;
  size_t marker_count = 0;
  Reader(database, status, nullptr).scan(kMarkerPrefix, kMarkerPrefixEnd, [&](std::string_view key, std::string_view) {
    std::from_chars(key.begin() + kMarkerPrefix.size(), key.end(), batch_number);
    ++marker_count;
    return true;
  });
  DCFS_RETURN_IF_ERROR(status);
  if (marker_count <= 1) return batch_number;
  return make_error(ErrorCode::kCorruption, "RocksDB has lost batches: found {} markers, expected 1", marker_count);
}

class RocksDbStore : public KeyValueStore {
 public:
  explicit RocksDbStore(std::shared_ptr<Database> database)
      : database_(std::move(database)), reader_(*database_->handle, status_, nullptr) {}
  ~RocksDbStore() override {
    const std::scoped_lock lock(database_->mutex);
    database_->handle.reset();
  }

  Status get_status() const override { return status_; }
  std::optional<std::string> get(std::string_view key) const override { return reader_.get(key); }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    reader_.scan(begin, end, visitor);
  }

  void write(const WriteBatch& batch) override {
    rocksdb::WriteBatch updates;
    for (const auto& operation : batch.operations) {
      if (status_.is_ok()) status_ = convert_status(add_operation(operation, updates));
    }
    if (status_.is_ok()) status_ = convert_status(replace_marker(updates));
    if (status_.is_ok()) status_ = convert_status(database_->handle->Write({}, &updates));
  }

  Task<Status> sync() override {
    const auto sync_log = [database = database_] { return database->sync_log(); };
    const bool is_inline = database_->slow_sync_score <= kMaxInlineSyncScore;
    Status status = is_inline ? sync_log() : co_await run_blocking_for_status(sync_log);
    if (status_.is_ok()) status_ = std::move(status);
    co_return status_;
  }

  std::unique_ptr<KeyValueReader> create_snapshot() const override {
    return std::make_unique<Reader>(*database_->handle, status_, database_->handle->GetSnapshot());
  }

 private:
  static rocksdb::Status add_operation(const WriteBatch::Operation& operation, rocksdb::WriteBatch& updates) {
    if (operation.kind == WriteBatch::Kind::kPut) return updates.Put(operation.key, operation.operand);
    if (operation.kind == WriteBatch::Kind::kErase) return updates.Delete(operation.key);
    return updates.DeleteRange(operation.key, operation.operand);
  }

  // Unlike Delete, SingleDelete leaves no tombstone once it has met its key in a flush.
  rocksdb::Status replace_marker(rocksdb::WriteBatch& updates) {
    const uint64_t previous_number = database_->batch_number++;
    const rocksdb::Status status = updates.Put(make_marker_key(database_->batch_number), {});
    return status.ok() && previous_number > 0 ? updates.SingleDelete(make_marker_key(previous_number)) : status;
  }

  std::shared_ptr<Database> database_;
  mutable Status status_;
  Reader reader_;
};

class RocksDbEngine : public KeyValueEngine {
 public:
  explicit RocksDbEngine(fs::path directory) : directory_(std::move(directory)) {}

  Result<std::vector<std::string>> list_stores() const override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(directory_, error); !error && entry != fs::end(entry); entry.increment(error)) {
      if (entry->path().filename() != kDeletedName) names.push_back(entry->path().filename());
    }
    DCFS_RETURN_IF_ERROR(convert_error(error, "list", directory_));
    std::ranges::sort(names);
    return names;
  }

  Task<Result<std::unique_ptr<KeyValueStore>>> open_store(std::string name) override {
    auto database = std::make_shared<Database>();
    DCFS_CO_RETURN_IF_ERROR(co_await run_blocking_for_status([database, options = options_, path = directory_ / name] {
      rocksdb::DB* handle = nullptr;
      DCFS_RETURN_IF_ERROR(convert_status(rocksdb::DB::Open(options, path, &handle)));
      database->handle.reset(handle);
      // A state machine loads its tables at once, and must not be built from the part before a damaged block.
      DCFS_RETURN_IF_ERROR(convert_status(handle->VerifyChecksum()));
      DCFS_ASSIGN_OR_RETURN(database->batch_number, read_batch_number(*handle));
      return sync_directory(path.parent_path());
    }));
    co_return std::unique_ptr<KeyValueStore>(std::make_unique<RocksDbStore>(std::move(database)));
  }

  Task<Status> delete_store(std::string name) override {
    return run_blocking_for_status([directory = directory_, name] {
      const fs::path deleted_path = directory / kDeletedName;
      std::error_code error;
      fs::remove_all(deleted_path, error);
      if (!error) fs::rename(directory / name, deleted_path, error);
      DCFS_RETURN_IF_ERROR(convert_error(error, "delete", directory / name));
      DCFS_RETURN_IF_ERROR(sync_directory(directory));
      fs::remove_all(deleted_path, error);
      return convert_error(error, "delete", deleted_path);
    });
  }

 private:
  fs::path directory_;
  rocksdb::Options options_ = make_options();
};

}  // namespace

Result<std::unique_ptr<KeyValueEngine>> open_rocksdb_engine(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (!error) fs::remove_all(directory / kDeletedName, error);
  DCFS_RETURN_IF_ERROR(convert_error(error, "prepare", directory));
  DCFS_RETURN_IF_ERROR(sync_directory(directory / ".."));
  return std::unique_ptr<KeyValueEngine>(std::make_unique<RocksDbEngine>(directory));
}

}  // namespace dcfs
