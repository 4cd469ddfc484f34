#include "kv/state_cache.h"

namespace dcfs::raft {

std::optional<std::string> PrefixReader::get(std::string_view key) const {
  return store_.get(add_prefix(prefix_, key));
}

void PrefixReader::scan(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  scan_store(begin, add_prefix(prefix_, end), visitor);
}

KeyValueReader::ReadFunction PrefixReader::bind_prefix(ReadFunction function) const {
  return [prefix = prefix_, function = std::move(function)](const KeyValueReader& store) {
    function(PrefixReader(store, prefix));
  };
}

Task<> PrefixReader::prefetch(ReadFunction function) const { return store_.prefetch(bind_prefix(std::move(function))); }

Task<Status> PrefixReader::read_in_background(ReadFunction function) const {
  return store_.read_in_background(bind_prefix(std::move(function)));
}

void PrefixReader::scan_from(std::string_view begin, const Visitor& visitor) const {
  scan_store(begin, get_prefix_end(prefix_), visitor);
}

void PrefixReader::scan_store(std::string_view begin, std::string_view store_end, const Visitor& visitor) const {
  store_.scan(add_prefix(prefix_, begin), store_end,
              [&](std::string_view key, std::string_view value) { return visitor(key.substr(1), value); });
}

std::optional<std::string> StateCache::get(std::string_view key) const {
  const auto position = records_.lower_bound(key);
  if (position != records_.end() && position->first == key) return position->second.value;
  std::optional<std::string> value = state_.get(key);
  if (!is_full()) {
    records_.emplace_hint(position, key, Record{.value = value, .may_be_stored = value.has_value()});
    if (value) byte_count_ += value->size();
  }
  return value;
}

void StateCache::scan(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  auto record = records_.lower_bound(begin);
  bool should_continue = true;
  const auto visit_records_before = [&](std::string_view limit) {
    for (; should_continue && record != records_.end() && record->first < limit; ++record) {
      if (const auto& value = record->second.value) should_continue = visitor(record->first, *value);
    }
  };
  state_.scan(begin, end, [&](std::string_view key, std::string_view value) {
    visit_records_before(key);
    const bool is_cached = record != records_.end() && record->first == key;
    if (should_continue && !is_cached) should_continue = visitor(key, value);
    return should_continue;
  });
  visit_records_before(end);
}

void StateCache::put(std::string_view key, std::string_view value) {
  update_record(key).value = value;
  byte_count_ += value.size();
}

void StateCache::erase(std::string_view key) { update_record(key).value.reset(); }

StateCache::Record& StateCache::update_record(std::string_view key) {
  auto position = records_.lower_bound(key);
  if (position == records_.end() || position->first != key) position = records_.emplace_hint(position, key, Record());
  position->second.is_dirty = true;
  return position->second;
}

WriteBatch StateCache::take_batch(char prefix) {
  WriteBatch batch;
  for (auto& [key, record] : records_) {
    if (!record.is_dirty) continue;
    if (record.value) {
      batch.put(add_prefix(prefix, key), *std::move(record.value));
    } else if (record.may_be_stored) {
      batch.erase(add_prefix(prefix, key));
    }
  }
  records_.clear();
  byte_count_ = 0;
  return batch;
}

}  // namespace dcfs::raft
