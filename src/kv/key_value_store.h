#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/units.h"
#include "runtime/async/task.h"

namespace dcfs {

// Reads of an ordered key-value store. A storage error makes a read return nothing and fails the replica that owns
// the store: it then commits nothing more, and its pending and later calls return an error.
class KeyValueReader {
 public:
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;
  using ReadFunction = std::function<void(const KeyValueReader&)>;

  virtual ~KeyValueReader() = default;

  virtual std::optional<std::string> get(std::string_view key) const = 0;
  // Visits the keys in [begin, end) in ascending order until `visitor` returns false. It must not modify the store.
  virtual void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const = 0;

  // True if reads have recently waited for the disk, during which get() and scan() block the executor.
  virtual bool needs_prefetch() const { return false; }
  // Brings the keys that `function` reads into memory, without blocking the executor. `function` may run several times,
  // on any thread and after a cancellation, so it must own what it uses. It may see old values and miss keys.
  virtual Task<> prefetch(ReadFunction /*function*/) const { co_return; }
  // Runs `function` once, with exact results. A store's snapshot does so on a worker thread, and may be destroyed
  // meanwhile, so `function` must own what it uses. After an error, its results are incomplete.
  virtual Task<Status> read_in_background(ReadFunction function) const {
    function(*this);
    co_return Status();
  }
};

// An atomic update. Reads see its own writes.
class KeyValueTransaction : public KeyValueReader {
 public:
  virtual void put(std::string_view key, std::string_view value) = 0;
  virtual void erase(std::string_view key) = 0;
};

// Updates that a store makes atomically, in order.
struct WriteBatch {
  enum class Kind : uint8_t { kPut, kErase, kEraseRange };
  struct Operation {
    Kind kind;
    std::string key;
    std::string operand;  // The value of kPut, or the exclusive end of kEraseRange.
  };

  void put(std::string key, std::string value) { operations.push_back({Kind::kPut, std::move(key), std::move(value)}); }
  void erase(std::string key) { operations.push_back({Kind::kErase, std::move(key), {}}); }
  void erase_range(std::string begin, std::string end) {
    operations.push_back({Kind::kEraseRange, std::move(begin), std::move(end)});
  }

  std::vector<Operation> operations;
};

// A step, once a second, checks that no file is missing and continues a paced scrub of their contents.
enum class Verification : uint8_t { kStep, kComplete };

// The store of one replica. After a crash it holds a prefix of the written batches that includes every synced one.
// The first error is permanent: get_status() reports it, and later writes are dropped.
class KeyValueStore : public KeyValueReader {
 public:
  virtual Status get_status() const = 0;
  // Reads see the batch at once. It does not wait for the disk.
  virtual void write(const WriteBatch& batch) = 0;
  // Makes durable every batch written before the task started. It takes longer while the disk is behind, which
  // is the only back-pressure on writes.
  virtual Task<Status> sync() = 0;
  // Returns an error if the files no longer hold what was written, so that the store could not be opened again. That
  // does not fail the store. kUnavailable means that a file could not be opened now. At most one runs at a time.
  virtual Task<Status> verify_files(Verification verification) = 0;
  // Returns a view that later writes do not change. It must not outlive the store.
  virtual std::unique_ptr<KeyValueReader> create_snapshot() const = 0;
};

struct DiskSpace {
  // The rest is for the flushes and compactions of the existing stores.
  bool is_low() const { return available_bytes < std::min(capacity_bytes / 10, kGiB); }

  uint64_t available_bytes = 0;
  uint64_t capacity_bytes = 0;
};

// Creates, lists and deletes the key-value stores of one server.
class KeyValueEngine {
 public:
  virtual ~KeyValueEngine() = default;

  // Returns the names in ascending order.
  virtual Result<std::vector<std::string>> list_stores() const = 0;
  // Opens the store `name`, or durably creates an empty one. It must not outlive the engine.
  virtual Task<Result<std::unique_ptr<KeyValueStore>>> open_store(std::string name) = 0;
  // Atomically deletes the store `name`, which must exist and be closed.
  virtual Task<Status> delete_store(std::string name) = 0;
  // Durably renames the store `name`, which must exist and be closed.
  virtual Task<Status> rename_store(std::string name, std::string new_name) = 0;
  // Returns an error if a store has failed and the disk still takes no writes.
  virtual Task<Result<DiskSpace>> check_disk() = 0;
};

// Keeps each store in a RocksDB database under `directory`, which it creates.
Result<std::unique_ptr<KeyValueEngine>> open_rocksdb_engine(const std::filesystem::path& directory);

}  // namespace dcfs
