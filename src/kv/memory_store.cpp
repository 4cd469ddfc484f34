#include "kv/memory_store.h"

#include "common/units.h"

namespace dcfs {
namespace {

constexpr uint64_t kPageBytes = kMiB;

}  // namespace

std::optional<std::string> MemoryStore::get(std::string_view key) const {
  const auto position = pairs_.find(key);
  return position == pairs_.end() ? std::nullopt : std::optional(position->second);
}

void MemoryStore::scan(std::string_view begin, std::string_view end, const Visitor& visitor) const {
  auto position = pairs_.lower_bound(begin);
  while (position != pairs_.end() && position->first < end && visitor(position->first, position->second)) ++position;
}

void MemoryStore::put(std::string_view key, std::string_view value) { pairs_[std::string(key)] = value; }

void MemoryStore::erase(std::string_view key) { pairs_.erase(std::string(key)); }

void MemoryStore::add_page(const proto::StatePage& page) {
  for (const auto& pair : page.pairs()) put(pair.key(), pair.value());
}

std::vector<proto::StatePage> MemoryStore::list_pages() const {
  std::vector<proto::StatePage> pages;
  uint64_t page_bytes = kPageBytes;
  for (const auto& [key, value] : pairs_) {
    if (page_bytes >= kPageBytes) {
      pages.emplace_back();
      page_bytes = 0;
    }
    auto& pair = *pages.back().add_pairs();
    pair.set_key(key);
    pair.set_value(value);
    page_bytes += key.size() + value.size();
  }
  return pages;
}

}  // namespace dcfs
