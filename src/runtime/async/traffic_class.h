#pragma once

#include <cstddef>
#include <cstdint>

namespace dcfs {

// The scheduling class of a request, on drives and on the network. The values are part of the wire format.
enum class TrafficClass : uint8_t {
  kControl,  // Raft, metadata, heartbeats and maps. Always encrypted, never scheduled or throttled.
  kClientRead,
  kReadAhead,
  kClientWrite,
  kUrgentRebuild,
  kGentleRebuild,
  kMaintenance,  // Scrub, compaction and rebalancing.
};

inline constexpr size_t kTrafficClassCount = 7;

constexpr bool is_rebuild_class(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kUrgentRebuild || traffic_class == TrafficClass::kGentleRebuild;
}

}  // namespace dcfs
