#pragma once

#include <map>

#include "kv/key_value_store.h"

namespace dcfs::raft {

// The keys of a store that start with one prefix, with the prefix removed.
class PrefixReader : public KeyValueReader {
 public:
  PrefixReader(const KeyValueReader& store, char prefix) : store_(store), prefix_(prefix) {}

  std::optional<std::string> get(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
  bool needs_prefetch() const override { return store_.needs_prefetch(); }
  Task<> prefetch(ReadFunction function) const override;
  Task<Status> read_in_background(ReadFunction function) const override;
  // Like scan, with no upper bound.
  void scan_from(std::string_view begin, const Visitor& visitor) const;

  char get_prefix() const { return prefix_; }
  void set_prefix(char prefix) { prefix_ = prefix; }

 private:
  void scan_store(std::string_view begin, std::string_view store_end, const Visitor& visitor) const;
  ReadFunction bind_prefix(ReadFunction function) const;

  const KeyValueReader& store_;
  char prefix_;
};

inline std::string add_prefix(char prefix, std::string_view key) { return std::string(1, prefix).append(key); }
// Returns the first key after all those that start with `prefix`.
inline std::string get_prefix_end(char prefix) { return {static_cast<char>(prefix + 1)}; }

// A write-back cache of the applied state. The log can reproduce what it holds, so the updates of many commands reach
// the store as one batch: a key that they rewrite is stored once, and one that they create and erase, never.
class StateCache : public KeyValueTransaction {
 public:
  explicit StateCache(const KeyValueReader& state) : state_(state) {}

  std::optional<std::string> get(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
  bool needs_prefetch() const override { return state_.needs_prefetch(); }
  Task<> prefetch(ReadFunction function) const override { return state_.prefetch(std::move(function)); }
  void put(std::string_view key, std::string_view value) override;
  void erase(std::string_view key) override;

  // The limits keep the write of a batch to about a millisecond.
  bool is_full() const { return records_.size() >= kMaxRecordCount || byte_count_ >= kMaxByteCount; }
  // Empties the cache, and returns the updates that the store lacks, with `prefix` before each key.
  WriteBatch take_batch(char prefix);

 private:
  static constexpr size_t kMaxRecordCount = 1024;
  static constexpr size_t kMaxByteCount = 1 << 20;

  struct Record {
    std::optional<std::string> value;  // Unset if the key is absent.
    bool may_be_stored = true;
    bool is_dirty = false;
  };

  Record& update_record(std::string_view key);

  const KeyValueReader& state_;
  mutable std::map<std::string, Record, std::less<>> records_;
  mutable size_t byte_count_ = 0;  // Of all values so far, including replaced ones.
};

}  // namespace dcfs::raft
