#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <algorithm>
#include <charconv>
#include <future>
#include <map>
#include <mutex>
#include <shared_mutex>

#include "common/files.h"
#include "common/units.h"
#include "kv/empty_range_cache.h"
#include "kv/key_value_store.h"
#include "kv/rocksdb_file_system.h"
#include "kv/rocksdb_prefetch.h"
#include "runtime/async/synchronization.h"

namespace dcfs {
namespace {

namespace fs = std::filesystem;
using raft::FailStopFileSystem;

// Upper limits: memory is allocated only as it is used.
constexpr size_t kBlockCacheSize = 256 * kMiB;
constexpr size_t kMemtableSize = 16 * kMiB;
constexpr size_t kArenaBlockSize = 256 * kKiB;
constexpr int kMaxOpenFileCount = 256;
constexpr double kBloomBitsPerKey = 10;
constexpr double kMemtableFilterFraction = 0.02;
constexpr size_t kMaxManifestSize = 16 * kMiB;
// A sync waits while flushes or compactions are further behind than this.
constexpr uint64_t kMaxUnflushedMemtableCount = 5;
constexpr uint64_t kMaxLevel0FileCount = 36;
constexpr Duration kBacklogPollInterval = 10ms;
// Half of an event loop's worker threads, so that syncs do not wait behind prefetches.
constexpr uint64_t kMaxRunningPrefetchCount = 4;
// A table in which nearly all of this many consecutive keys are tombstones is compacted at once.
constexpr size_t kTombstoneWindowSize = 65536;
// A store is renamed to this before its files are removed.
constexpr std::string_view kDeletedName = "deleted";
// A file that is written and removed after an error, to learn whether the disk works again.
constexpr std::string_view kProbeName = "probe";
constexpr size_t kProbeSize = 256 * kKiB;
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

// Runs `work`, which must own what it uses, on a worker thread.
Task<Status> run_blocking_for_status(std::function<Status()> work) {
  auto status = std::make_shared<Status>();
  co_await run_blocking([status, work = std::move(work)] { *status = work(); });
  co_return *status;
}

// Replaces RocksDB's log file, which would need disk space. Every error reaches the store's status.
class NullLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

class BackgroundErrorListener final : public rocksdb::EventListener {
 public:
  explicit BackgroundErrorListener(FailStopFileSystem& file_system) : file_system_(file_system) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* error) override {
    file_system_.record_error(*error);
  }
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*error*/,
                            bool* should_recover) override {
    *should_recover = false;
  }

 private:
  FailStopFileSystem& file_system_;
};

rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table;
  table.format_version = raft::kTableFormatVersion;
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
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kTombstoneWindowSize, kTombstoneWindowSize / 8 * 7));
  options.arena_block_size = kArenaBlockSize;
  // A write stall would block the event loop. RocksDbStore::sync applies the back-pressure instead.
  constexpr int kUnreachableCount = 1 << 20;
  options.max_write_buffer_number = kUnreachableCount;
  options.level0_slowdown_writes_trigger = kUnreachableCount;
  options.level0_stop_writes_trigger = kUnreachableCount;
  options.soft_pending_compaction_bytes_limit = 0;
  options.hard_pending_compaction_bytes_limit = 0;
  // Otherwise the end of a scan may delete obsolete files on the event loop.
  options.avoid_unnecessary_blocking_io = true;
  // Recovers the longest valid prefix. Damage to a synced record is then a rollback, which Raft's restart rule covers.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kPointInTimeRecovery;
  // Many servers may share a machine: no preallocated files and no threads per database.
  options.allow_fallocate = false;
  options.max_open_files = kMaxOpenFileCount;
  options.max_file_opening_threads = 1;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.info_log = std::make_shared<NullLogger>();
  options.max_manifest_file_size = kMaxManifestSize;
  return options;
}

// Shared with worker threads, whose work can outlive the store.
struct Database {
  Status get_status() const { return convert_status(file_system->get_error()); }
  // Returns the store's first error, which is `status` unless there was an earlier one.
  Status record_status(const rocksdb::Status& status) const {
    file_system->record_error(status);
    return get_status();
  }

  // Returns kUnavailable, after the sync, if flushes or compactions are too far behind.
  Status sync_log() {
    const std::scoped_lock lock(mutex);
    if (!handle) return {};
    DCFS_RETURN_IF_ERROR(record_status(handle->SyncWAL()));
    if (get_count("rocksdb.num-immutable-mem-table") <= kMaxUnflushedMemtableCount &&
        get_count("rocksdb.num-files-at-level0") <= kMaxLevel0FileCount) {
      return {};
    }
    return make_error(ErrorCode::kUnavailable, "RocksDB has a backlog of flushes or compactions");
  }

  uint64_t get_count(const char* property) const {
    std::string value;
    DCFS_CHECK(handle->GetProperty(property, &value));
    return std::stoull(value);
  }

  void prefetch(const KeyValueReader::ReadFunction& function) {
    const std::shared_lock lock(prefetch_mutex);
    if (handle) function(raft::PrefetchReader(*handle, rocksdb::kReadAllTier, disk_reads));
  }

  void close() {
    const std::scoped_lock lock(mutex, prefetch_mutex);
    handle.reset();
  }

  const std::shared_ptr<FailStopFileSystem> file_system = std::make_shared<FailStopFileSystem>();
  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(file_system);
  std::mutex mutex;                  // Keeps `handle` open during a sync.
  std::shared_mutex prefetch_mutex;  // The same for prefetches, and for background reads of snapshots.
  std::unique_ptr<rocksdb::DB> handle;
  raft::DiskReadDetector disk_reads;
  uint64_t batch_number = 0;
};

// Reads the latest state, or a snapshot that it owns.
class Reader : public KeyValueReader {
 public:
  Reader(const Database& database, const rocksdb::Snapshot* snapshot)
      : database_(*database.handle), file_system_(*database.file_system) {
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
    if (!status.IsNotFound()) file_system_.record_error(status);
    return std::nullopt;
  }

  // In RocksDB 7.8, an iterator that applies range deletions can skip the rest of a level after a read error and still
  // report success (upstream pull requests 11782 and 11786). One that ignores them reports every error, so it supplies
  // the keys, the values and the status. The other only tells which keys are live, and get() checks each that it omits.
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    if (begin >= end) return;
    const rocksdb::Slice upper_bound(end);
    const auto stored = create_iterator(begin, upper_bound, /*ignores_range_deletions=*/true);
    std::unique_ptr<rocksdb::Iterator> live;
    for (; stored->Valid(); stored->Next()) {
      const std::string_view key = stored->key().ToStringView();
      if (!live) live = create_iterator(key, upper_bound, /*ignores_range_deletions=*/false);
      while (live->Valid() && live->key().ToStringView() < key) live->Next();
      const bool is_live = (live->Valid() && live->key() == stored->key()) || get(key);
      if (is_live && !visitor(key, stored->value().ToStringView())) break;
    }
    file_system_.record_error(stored->status());
    if (live) file_system_.record_error(live->status());
  }

 private:
  std::unique_ptr<rocksdb::Iterator> create_iterator(std::string_view begin, const rocksdb::Slice& upper_bound,
                                                     bool ignores_range_deletions) const {
    rocksdb::ReadOptions options = options_;
    options.iterate_upper_bound = &upper_bound;
    options.ignore_range_deletions = ignores_range_deletions;
    std::unique_ptr<rocksdb::Iterator> iterator(database_.NewIterator(options));
    iterator->Seek(begin);
    return iterator;
  }

  rocksdb::DB& database_;
  FailStopFileSystem& file_system_;
  rocksdb::ReadOptions options_;
};

class SnapshotReader final : public KeyValueReader {
 public:
  SnapshotReader(std::shared_ptr<Database> database, Semaphore& running_reads)
      : database_(std::move(database)),
        running_reads_(running_reads),
        reader_(std::make_shared<Reader>(*database_, database_->handle->GetSnapshot())) {}

  std::optional<std::string> get(std::string_view key) const override { return reader_->get(key); }
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    reader_->scan(begin, end, visitor);
  }

  Task<Status> read_in_background(ReadFunction function) const override {
    auto work = [database = database_, weak_reader = std::weak_ptr(reader_), function = std::move(function)] {
      // The database must not close before the last owner of the reader has released its snapshot.
      const std::shared_lock lock(database->prefetch_mutex);
      const std::shared_ptr<const Reader> reader = weak_reader.lock();
      if (!reader) return Status(ErrorCode::kUnavailable, "the snapshot was released before the read");
      function(*reader);
      return database->get_status();
    };
    const Semaphore::Permit permit = co_await running_reads_.acquire();
    co_return co_await run_blocking_for_status(std::move(work));
  }

 private:
  std::shared_ptr<Database> database_;
  Semaphore& running_reads_;
  std::shared_ptr<const Reader> reader_;
};

std::string make_marker_key(uint64_t batch_number) { return fmt::format("{}{}", kMarkerPrefix, batch_number); }

// Returns the number of the last batch, 0 if there is none, or kCorruption if earlier batches are missing.
Result<uint64_t> read_batch_number(const Database& database) {
  uint64_t batch_number = 0;
  size_t marker_count = 0;
  Reader(database, nullptr).scan(kMarkerPrefix, kMarkerPrefixEnd, [&](std::string_view key, std::string_view) {
    std::from_chars(key.begin() + kMarkerPrefix.size(), key.end(), batch_number);
    ++marker_count;
    return true;
  });
  DCFS_RETURN_IF_ERROR(database.get_status());
  if (marker_count <= 1) return batch_number;
  return make_error(ErrorCode::kCorruption, "RocksDB has lost batches: found {} markers, expected 1", marker_count);
}

Status open_database(Database& database, rocksdb::Options options, const fs::path& path) {
  options.env = database.environment.get();
  options.listeners.push_back(std::make_shared<BackgroundErrorListener>(*database.file_system));
  DCFS_RETURN_IF_ERROR(database.file_system->get_verifier().add_existing_files(path));
  rocksdb::DB* handle = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(options, path, &handle);
  database.handle.reset(handle);
  DCFS_RETURN_IF_ERROR(database.record_status(status));
  // A state machine loads its tables at once, and must not be built from the part before a damaged block.
  DCFS_RETURN_IF_ERROR(database.record_status(handle->VerifyChecksum()));
  DCFS_ASSIGN_OR_RETURN(database.batch_number, read_batch_number(database));
  return sync_directory(path.parent_path());
}

Status prepare_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (!error) fs::remove_all(directory / kDeletedName, error);
  DCFS_RETURN_IF_ERROR(convert_error(error, "prepare", directory));
  return sync_directory(directory / "..");
}

Status probe_directory(const fs::path& directory) {
  DCFS_RETURN_IF_ERROR(ensure_directory(directory));
  DCFS_RETURN_IF_ERROR(sync_directory(directory / ".."));
  const fs::path path = directory / kProbeName;
  const rocksdb::Status status =
      rocksdb::WriteStringToFile(rocksdb::Env::Default(), std::string(kProbeSize, '\0'), path, /*should_sync=*/true);
  std::error_code error;
  fs::remove(path, error);
  return status.ok() ? convert_error(error, "delete", path) : convert_status(status);
}

class RocksDbStore : public KeyValueStore {
 public:
  RocksDbStore(std::shared_ptr<Database> database, std::function<void()> start_close, Semaphore& running_prefetches)
      : database_(std::move(database)),
        start_close_(std::move(start_close)),
        running_prefetches_(running_prefetches),
        reader_(*database_, nullptr) {}
  ~RocksDbStore() override { start_close_(); }

  Status get_status() const override { return database_->get_status(); }
  std::optional<std::string> get(std::string_view key) const override {
    const raft::DiskReadDetector::Measurement measurement(database_->disk_reads);
    return reader_.get(key);
  }

  bool needs_prefetch() const override { return database_->disk_reads.has_recent_disk_read(); }

  Task<> prefetch(ReadFunction function) const override {
    const raft::PrefetchReader cache_reader(*database_->handle, rocksdb::kBlockCacheTier, database_->disk_reads);
    function(cache_reader);
    if (!cache_reader.has_missed()) co_return;
    const Semaphore::Permit permit = co_await running_prefetches_.acquire();
    co_await run_blocking([database = database_, function = std::move(function)] { database->prefetch(function); });
  }

  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override {
    const raft::DiskReadDetector::Measurement measurement(database_->disk_reads);
    empty_ranges_.scan(begin, end, visitor, std::bind_front(&Reader::scan, &reader_));
  }

  void write(const WriteBatch& batch) override {
    empty_ranges_.observe_batch(batch);
    rocksdb::WriteBatch updates;
    FailStopFileSystem& file_system = *database_->file_system;
    for (const auto& operation : batch.operations) file_system.record_error(add_operation(operation, updates));
    file_system.record_error(replace_marker(updates));
    if (file_system.get_error().ok()) file_system.record_error(database_->handle->Write({}, &updates));
  }

  Task<Status> sync() override {
    const auto sync_log = [database = database_] { return database->sync_log(); };
    while ((co_await run_blocking_for_status(sync_log)).get_code() == ErrorCode::kUnavailable) {
      co_await sleep_for(kBacklogPollInterval);
    }
    co_return get_status();
  }

  Task<Status> verify_files(Verification verification) override {
    return run_blocking_for_status([file_system = database_->file_system, verification] {
      return file_system->get_verifier().verify_files(verification);
    });
  }

  std::unique_ptr<KeyValueReader> create_snapshot() const override {
    return std::make_unique<SnapshotReader>(database_, running_prefetches_);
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
  std::function<void()> start_close_;
  Semaphore& running_prefetches_;
  Reader reader_;
  mutable raft::EmptyRangeCache empty_ranges_;
};

class RocksDbEngine : public KeyValueEngine {
 public:
  RocksDbEngine(fs::path directory, bool needs_probe) : directory_(std::move(directory)), needs_probe_(needs_probe) {}

  Result<std::vector<std::string>> list_stores() const override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(directory_, error); !error && entry != fs::end(entry); entry.increment(error)) {
      const fs::path name = entry->path().filename();
      if (name != kDeletedName && name != kProbeName) names.push_back(name);
    }
    if (error != std::errc::no_such_file_or_directory) DCFS_RETURN_IF_ERROR(convert_error(error, "list", directory_));
    std::ranges::sort(names);
    return names;
  }

  Task<Result<std::unique_ptr<KeyValueStore>>> open_store(std::string name) override {
    auto database = std::make_shared<Database>();
    const Status opened = co_await run_after_close(name, [database, options = options_, path = directory_ / name] {
      Status status = open_database(*database, options, path);
      if (!status.is_ok()) database->close();
      return status;
    });
    needs_probe_ |= !opened.is_ok();
    DCFS_CO_RETURN_IF_ERROR(opened);
    // Closing waits for syncs and compactions, so it gets a thread.
    const auto start_close = [this, name, database] {
      needs_probe_ |= !database->get_status().is_ok();
      closes_[name] = std::async(std::launch::async, &Database::close, database);
    };
    co_return std::unique_ptr<KeyValueStore>(
        std::make_unique<RocksDbStore>(database, start_close, running_prefetches_));
  }

  Task<Status> delete_store(std::string name) override {
    return run_after_close(name, [directory = directory_, name] {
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

  Task<Status> rename_store(std::string name, std::string new_name) override {
    return run_after_close(name, [directory = directory_, name, new_name] {
      std::error_code error;
      fs::rename(directory / name, directory / new_name, error);
      DCFS_RETURN_IF_ERROR(convert_error(error, "rename", directory / name));
      return sync_directory(directory);
    });
  }

  Task<Result<DiskSpace>> check_disk() override {
    const auto space = std::make_shared<fs::space_info>();
    const Status status = co_await run_blocking_for_status(
        [space, directory = directory_, needs_probe = std::exchange(needs_probe_, false)] {
          if (needs_probe) DCFS_RETURN_IF_ERROR(probe_directory(directory));
          std::error_code error;
          *space = fs::space(directory, error);
          return convert_error(error, "get the free space of", directory);
        });
    needs_probe_ |= !status.is_ok();
    DCFS_CO_RETURN_IF_ERROR(status);
    co_return DiskSpace{.available_bytes = space->available, .capacity_bytes = space->capacity};
  }

 private:
  // Runs `work` on a worker thread, once the database of the store `name` is closed.
  Task<Status> run_after_close(const std::string& name, std::function<Status()> work) {
    const auto close = closes_.extract(name);
    return run_blocking_for_status(
        [closed = close ? close.mapped() : std::shared_future<void>(), work = std::move(work)] {
          if (closed.valid()) closed.wait();
          return work();
        });
  }

  fs::path directory_;
  bool needs_probe_;
  rocksdb::Options options_ = make_options();
  Semaphore running_prefetches_{kMaxRunningPrefetchCount};
  std::map<std::string, std::shared_future<void>> closes_;  // By store name. Their destructors wait.
};

}  // namespace

Result<std::unique_ptr<KeyValueEngine>> open_rocksdb_engine(const fs::path& directory) {
  const Status status = prepare_directory(directory);
  if (status.get_code() != ErrorCode::kNoSpace) DCFS_RETURN_IF_ERROR(status);
  return std::unique_ptr<KeyValueEngine>(std::make_unique<RocksDbEngine>(directory, /*needs_probe=*/!status.is_ok()));
}

}  // namespace dcfs

#if __has_feature(thread_sanitizer)
// The RocksDB library is not instrumented, so ThreadSanitizer sees its calls of memcpy and memcmp, but neither its
// atomic operations nor the guards of its static variables. It would report accesses that those order as races.
extern "C" const char* __tsan_default_suppressions() { return "race:librocksdb.so"; }
#endif
