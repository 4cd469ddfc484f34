#pragma once

#include <string>

#include "common/units.h"

namespace dcfs {

struct RaftOptions {
  // Compaction keeps this much of the applied log, whichever is less, for followers that fall behind.
  uint64_t retained_entry_count = 20'000;
  uint64_t retained_bytes = 32 * kMiB;
  uint64_t snapshot_chunk_bytes = kMiB;
  std::string address;  // This server's. Empty means that which each membership records.
};

}  // namespace dcfs
