#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "raft/key_value_store.h"

namespace dcfs::metadata {

// A direct-mapped, write-through cache of a shard's point reads, absent keys included. An operation reads the same few
// records when it is planned, validated and answered, and each read of the store searches RocksDB's memtables.
// Every write to the store must go through a Transaction.
class RecordCache final : public KeyValueReader {
 public:
  class Transaction final : public KeyValueTransaction {
   public:
    Transaction(RecordCache& cache, KeyValueTransaction& transaction) : cache_(cache), transaction_(transaction) {}

    std::optional<std::string> get(std::string_view key) const override;
    void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;
    void put(std::string_view key, std::string_view value) override;
    void erase(std::string_view key) override;

   private:
    RecordCache& cache_;
    KeyValueTransaction& transaction_;
  };

  explicit RecordCache(const KeyValueReader& store);

  std::optional<std::string> get(std::string_view key) const override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) const override;

 private:
  struct Record {
    std::string key;
    std::optional<std::string> value;
  };

  std::unique_ptr<Record>& get_slot(std::string_view key) const;
  std::optional<std::string> read_through(const KeyValueReader& source, std::string_view key) const;
  void store_record(std::string_view key, std::optional<std::string_view> value) const;

  const KeyValueReader& store_;
  mutable std::vector<std::unique_ptr<Record>> slots_;
};

}  // namespace dcfs::metadata
