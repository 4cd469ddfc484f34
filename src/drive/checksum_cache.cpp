#include "drive/checksum_cache.h"

namespace dcfs::drive {

namespace {

// The memory of an entry's list node and hash table node.
constexpr uint64_t kEntryOverheadBytes = 112;

}  // namespace

const std::string* ChecksumCache::find(uint64_t first_block) {
  const auto position = positions_.find(first_block);
  if (position == positions_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, position->second);
  return &position->second->checksums;
}

void ChecksumCache::insert(uint64_t first_block, std::string checksums) {
  erase(first_block);
  used_bytes_ += checksums.size() + kEntryOverheadBytes;
  entries_.push_front({first_block, std::move(checksums)});
  positions_.emplace(first_block, entries_.begin());
  while (used_bytes_ > capacity_bytes_) erase(entries_.back().first_block);
}

void ChecksumCache::erase(uint64_t first_block) {
  const auto position = positions_.find(first_block);
  if (position == positions_.end()) return;
  used_bytes_ -= position->second->checksums.size() + kEntryOverheadBytes;
  entries_.erase(position->second);
  positions_.erase(position);
}

}  // namespace dcfs::drive
