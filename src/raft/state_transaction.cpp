#include "raft/state_transaction.h"

namespace dcfs::raft {

std::optional<std::string> PrefixReader::get(std::string_view key) const {
  return store_.get(add_prefix(prefix_, key));
}

void PrefixReader::scan(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  scan_store(begin, add_prefix(prefix_, end), visitor);
}

void PrefixReader::scan_from(std::string_view begin, const Visitor& visitor) const {
  scan_store(begin, get_prefix_end(prefix_), visitor);
}

void PrefixReader::scan_store(std::string_view begin, std::string_view store_end, const Visitor& visitor) const {
  store_.scan(add_prefix(prefix_, begin), store_end,
              [&](std::string_view key, std::string_view value) { return visitor(key.substr(1), value); });
}

std::optional<std::string> StateTransaction::get(std::string_view key) const {
  const auto update = updates_.find(key);
  return update == updates_.end() ? state_.get(key) : update->second;
}

void StateTransaction::scan(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  auto update = updates_.lower_bound(begin);
  bool should_continue = true;
  const auto visit_updates_before = [&](std::string_view limit) {
    for (; should_continue && update != updates_.end() && update->first < limit; ++update) {
      if (update->second) should_continue = visitor(update->first, *update->second);
    }
  };
  state_.scan(begin, end, [&](std::string_view key, std::string_view value) {
    visit_updates_before(key);
    const bool is_updated = update != updates_.end() && update->first == key;
    if (should_continue && !is_updated) should_continue = visitor(key, value);
    return should_continue;
  });
  visit_updates_before(end);
}

void StateTransaction::put(std::string_view key, std::string_view value) {
  updates_.insert_or_assign(std::string(key), std::string(value));
}

void StateTransaction::erase(std::string_view key) { updates_.insert_or_assign(std::string(key), std::nullopt); }

WriteBatch StateTransaction::take_batch() {
  WriteBatch batch;
  for (auto& [key, value] : updates_) {
    if (value) {
      batch.put(add_prefix(state_.get_prefix(), key), *std::move(value));
    } else {
      batch.erase(add_prefix(state_.get_prefix(), key));
    }
  }
  updates_.clear();
  return batch;
}

}  // namespace dcfs::raft
