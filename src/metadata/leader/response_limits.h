#pragma once

#include <algorithm>

#include "proto/metadata.pb.h"

namespace dcfs::metadata {

inline constexpr int kMaxExtentsPerResponse = 4096;
// A response with a lease is filled up to this many extents from beyond the requested range.
inline constexpr int kPrefetchedExtentCount = 256;
inline constexpr uint32_t kMaxEntriesPerResponse = 2048;

inline uint32_t get_max_entry_count(const proto::ReadDirectory::Request& request) {
  return request.max_entry_count() == 0 ? kMaxEntriesPerResponse
                                        : std::min(request.max_entry_count(), kMaxEntriesPerResponse);
}

}  // namespace dcfs::metadata
