#pragma once

#include "metadata/leader/leadership.h"

// A shard's part of the manager's space ledger. Both functions return upper bounds in raw bytes. They read a bounded
// number of records, and return placement::kUnknownSize if there are more.
namespace dcfs::metadata {

// Returns what the queued deletions, discards and compactions free. Files whose last pass failed do not count.
Task<uint64_t> measure_reclaimable_bytes(const Leadership& leadership);
// Returns what the unlinked files take.
Task<uint64_t> measure_orphan_bytes(const Leadership& leadership);

}  // namespace dcfs::metadata
