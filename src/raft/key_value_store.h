#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"

namespace dcfs {

// Reads of an ordered key-value store. A storage error makes a read return nothing and fails the replica that owns
// the store: it then commits nothing more, and its pending and later calls return an error.
class KeyValueReader {
 public:
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  virtual ~KeyValueReader() = default;

  virtual std::optional<std::string> get(std::string_view key) const = 0;
  // Visits the keys in [begin, end) in ascending order until `visitor` returns false. It must not modify the store.
  virtual void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const = 0;
};

// An atomic update. Reads see its own writes.
class KeyValueTransaction : public KeyValueReader {
 public:
  virtual void put(std::string_view key, std::string_view value) = 0;
  virtual void erase(std::string_view key) = 0;
};

// Creates, lists and deletes the key-value stores of one server.
class KeyValueEngine {
 public:
  virtual ~KeyValueEngine() = default;
};

// Keeps each store in a RocksDB database under `directory`, which it creates.
Result<std::unique_ptr<KeyValueEngine>> open_rocksdb_engine(const std::filesystem::path& directory);

}  // namespace dcfs
