#pragma once

#include <array>
#include <optional>

#include "common/units.h"
#include "proto/monitoring.pb.h"

namespace dcfs {

// The inclusive upper bounds of the latency buckets. They are part of the wire format.
inline constexpr auto kLatencyBounds = std::to_array<Duration>(
    {100us, 200us, 300us, 500us, 700us, 1ms,   1500us, 2ms,   3ms,   5ms, 7ms, 10ms, 15ms, 20ms,
     30ms,  50ms,  70ms,  100ms, 150ms, 200ms, 300ms,  500ms, 700ms, 1s,  2s,  5s,   10s,  30s});

struct MetadataOperation {
  std::string_view method_name;
  std::string_view label;
};

// The indexes are part of the wire format. The first entry stands for all other methods.
inline constexpr auto kMetadataOperations = std::to_array<MetadataOperation>({
    {"", "other"},
    {"Lookup", "lookup"},
    {"GetAttributes", "getattr"},
    {"GetExtents", "get_extents"},
    {"ReadDirectory", "readdir"},
    {"CreateInode", "create"},
    {"Link", "link"},
    {"Remove", "remove"},
    {"Rename", "rename"},
    {"SetAttributes", "setattr"},
    {"AcquireWriteLease", "write_lease"},
    {"Commit", "commit"},
    {"GetExtendedAttributes", "getxattr"},
    {"SetExtendedAttribute", "setxattr"},
    {"SetLock", "lock"},
});

// Returns the index in kMetadataOperations. `method_name` may include the package.
uint32_t find_metadata_operation(std::string_view method_name);

void record_operation(proto::OperationStatistics& statistics, Duration latency, uint64_t transferred_bytes,
                      bool has_failed);
uint64_t count_operations(const proto::OperationStatistics& statistics);
// Interpolates within a bucket, and returns at most the last bound. Returns nothing if there are no operations.
std::optional<Duration> estimate_latency_quantile(const proto::OperationStatistics& statistics, double quantile);

// Ignores buckets that `kLatencyBounds` does not define.
void add_statistics(proto::ClientStatistics& totals, const proto::ClientStatistics& addend);
// Returns what was added to `previous` to give `current`, or all of `current` if the totals were reset in between.
proto::OperationStatistics compute_increase(const proto::OperationStatistics& previous,
                                            const proto::OperationStatistics& current);

}  // namespace dcfs
