#include "client/upgrade/restart_log.h"

#include <boost/container_hash/hash.hpp>
#include <cstring>

#include "common/log.h"

namespace dcfs::client {
namespace {

// Each half begins with space for the published end, which only the first one uses.
constexpr size_t kFirstOffset = sizeof(uint64_t);
constexpr uint64_t kIncomplete = UINT64_MAX;  // As the published end.
constexpr size_t kMinGarbageByteCount = 128 * kKiB;

struct ChangeHeader {
  RestartKey key;
  uint64_t value_size = 0;
};

}  // namespace

size_t RestartLog::KeyHash::operator()(const RestartKey& key) const {
  return boost::hash_value(key.ids) + static_cast<size_t>(key.kind);
}

void RestartLog::attach(std::shared_ptr<char> memory, size_t size) {
  memory_ = std::move(memory);
  half_size_ = size / 2;
  if (!is_complete()) return;
  end_ = std::max<size_t>(get_published_end(), kFirstOffset);
  for (size_t offset = get_half_begin() + kFirstOffset; offset < end_;) {
    ChangeHeader header;
    std::memcpy(&header, memory_.get() + offset, sizeof(header));
    index_change(header.key, {memory_.get() + offset + sizeof(header), header.value_size});
    offset += sizeof(header) + header.value_size;
  }
}

bool RestartLog::is_complete() const { return memory_ && get_published_end() != kIncomplete; }

void RestartLog::erase(const RestartKey& key) {
  if (values_.contains(key)) append_change(key, "");
}

std::vector<RestartLog::Entry> RestartLog::list_entries(RestartRecord kind) const {
  std::vector<Entry> entries;
  for (const auto& [key, value] : values_) {
    if (key.kind == kind) entries.push_back({key.ids, std::string(value)});
  }
  return entries;
}

void RestartLog::append_change(const RestartKey& key, std::string_view value) {
  const auto is_full = [&] { return end_ - get_half_begin() + sizeof(ChangeHeader) + value.size() >= half_size_; };
  if (end_ - get_half_begin() > 2 * live_byte_count_ + kMinGarbageByteCount) compact();
  if (is_full()) {
    DCFS_LOG_WARNING("the restart log exceeds {} bytes, so this mount will not survive a crash", half_size_);
    get_published_end() = kIncomplete;
    values_.clear();
    return;
  }
  index_change(key, write_change(key, value));
  get_published_end().store(end_, std::memory_order_release);
}

void RestartLog::index_change(const RestartKey& key, std::string_view value) {
  const auto [entry, is_new] = values_.try_emplace(key);
  if (!is_new) live_byte_count_ -= sizeof(ChangeHeader) + entry->second.size();
  if (value.empty()) {
    values_.erase(entry);
  } else {
    entry->second = value;
    live_byte_count_ += sizeof(ChangeHeader) + value.size();
  }
}

std::string_view RestartLog::write_change(const RestartKey& key, std::string_view value) {
  const ChangeHeader header{key, value.size()};
  char* target = memory_.get() + end_;
  std::memcpy(target, &header, sizeof(header));
  end_ += sizeof(header) + value.copy(target + sizeof(header), value.size());
  return {target + sizeof(header), value.size()};
}

void RestartLog::compact() {
  end_ = half_size_ - get_half_begin() + kFirstOffset;
  for (auto& [key, value] : values_) value = write_change(key, value);
  get_published_end().store(end_, std::memory_order_release);
}

std::atomic<uint64_t>& RestartLog::get_published_end() const {
  return *reinterpret_cast<std::atomic<uint64_t>*>(memory_.get());
}

}  // namespace dcfs::client
