#include "metadata/state/record_cache.h"

namespace dcfs::metadata {
namespace {

// Enough for the records of a few thousand operations in flight, in about 8 MiB.
constexpr size_t kSlotCount = 32768;
constexpr size_t kMaxRecordSize = 512;

}  // namespace

std::optional<std::string> RecordCache::Transaction::get(std::string_view key) const {
  return cache_.read_through(transaction_, key);
}

void RecordCache::Transaction::scan(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  transaction_.scan(begin, end, visitor);
}

void RecordCache::Transaction::put(std::string_view key, std::string_view value) {
  transaction_.put(key, value);
  cache_.store_record(key, value);
}

void RecordCache::Transaction::erase(std::string_view key) {
  transaction_.erase(key);
  cache_.store_record(key, std::nullopt);
}

RecordCache::RecordCache(const KeyValueReader& store) : store_(store), slots_(kSlotCount) {}

std::optional<std::string> RecordCache::get(std::string_view key) const { return read_through(store_, key); }

void RecordCache::scan(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  store_.scan(begin, end, visitor);
}

std::unique_ptr<RecordCache::Record>& RecordCache::get_slot(std::string_view key) const {
  return slots_[std::hash<std::string_view>()(key) % kSlotCount];
}

std::optional<std::string> RecordCache::read_through(const KeyValueReader& source, std::string_view key) const {
  if (const std::unique_ptr<Record>& record = get_slot(key); record && record->key == key) return record->value;
  std::optional<std::string> value = source.get(key);
  store_record(key, value);
  return value;
}

void RecordCache::store_record(std::string_view key, std::optional<std::string_view> value) const {
  std::unique_ptr<Record>& record = get_slot(key);
  if (key.size() + value.value_or("").size() > kMaxRecordSize) {
    record.reset();
    return;
  }
  if (!record) record = std::make_unique<Record>();
  record->key = key;
  record->value = value;
}

}  // namespace dcfs::metadata
