#pragma once

#include <cstdint>
#include <list>
#include <string>
#include <unordered_map>

namespace dcfs::drive {

// A least-recently-used cache of the checksums of whole pieces, keyed by the first block of the piece.
class ChecksumCache {
 public:
  explicit ChecksumCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // The result is null on a miss, and valid until the next insertion or erasure.
  const std::string* find(uint64_t first_block);
  void insert(uint64_t first_block, std::string checksums);
  void erase(uint64_t first_block);

 private:
  struct Entry {
    uint64_t first_block = 0;
    std::string checksums;
  };

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  std::list<Entry> entries_;  // The most recently used is first.
  std::unordered_map<uint64_t, std::list<Entry>::iterator> positions_;
};

}  // namespace dcfs::drive
