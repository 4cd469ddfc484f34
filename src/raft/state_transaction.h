#pragma once

#include <map>

#include "raft/key_value_store.h"

namespace dcfs::raft {

// The keys of a store that start with one prefix, with the prefix removed.
class PrefixReader : public KeyValueReader {
 public:
  PrefixReader(const KeyValueReader& store, char prefix) : store_(store), prefix_(prefix) {}

  std::optional<std::string> get(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
  // Like scan, with no upper bound.
  void scan_from(std::string_view begin, const Visitor& visitor) const;

  char get_prefix() const { return prefix_; }
  void set_prefix(char prefix) { prefix_ = prefix; }

 private:
  void scan_store(std::string_view begin, std::string_view store_end, const Visitor& visitor) const;

  const KeyValueReader& store_;
  char prefix_;
};

inline std::string add_prefix(char prefix, std::string_view key) { return std::string(1, prefix).append(key); }
// Returns the first key after all those that start with `prefix`.
inline std::string get_prefix_end(char prefix) { return {static_cast<char>(prefix + 1)}; }

// Buffers the updates of one command on top of the applied state.
class StateTransaction : public KeyValueTransaction {
 public:
  explicit StateTransaction(const PrefixReader& state) : state_(state) {}

  std::optional<std::string> get(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
  void put(std::string_view key, std::string_view value) override;
  void erase(std::string_view key) override;

  WriteBatch take_batch();

 private:
  const PrefixReader& state_;
  std::map<std::string, std::optional<std::string>, std::less<>> updates_;  // No value means erased.
};

}  // namespace dcfs::raft
