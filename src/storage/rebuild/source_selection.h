#pragma once

#include <vector>

#include "codec/reconstruction.h"
#include "storage/rebuild/source_load_tracker.h"

namespace dcfs::storage {

// A drive that is believed to hold one piece of a stripe.
struct PieceSource {
  DriveId drive = 0;
  uint32_t piece_index = 0;
  bool is_spare = false;
  bool is_slow = false;
  bool operator==(const PieceSource&) const = default;
};

struct FetchRequest {
  GroupId group = 0;
  StripeId stripe = 0;
  StripeLayout layout;
  std::vector<PieceSource> sources;
  std::vector<uint32_t> target_indexes;  // The pieces to produce. Distinct.
  TrafficClass traffic_class = TrafficClass::kGentleRebuild;
  std::vector<PieceSource> damaged_sources;  // Their intact blocks are used if `sources` do not suffice.
};

// What a running fetch knows about the sources, by piece index.
struct SourcePreferences {
  PieceMask started = 0;       // Read before the others, whose load it overrides.
  PieceMask omitted = 0;       // Read only if the others do not suffice.
  PieceMask unresponsive = 0;  // Likewise, and after those.
  bool allows_repair = true;
  bool operator==(const SourcePreferences&) const = default;
};

PieceMask get_target_mask(const FetchRequest& request);
PieceMask get_source_mask(const auto& sources) {
  PieceMask mask = 0;
  for (const auto& source : sources) mask |= 1U << source.piece_index;
  return mask;
}

// Returns the sources of the method that reads the least: those of the targets for a copy, `data_count` + 1 for a
// repair, or `data_count` for a decode. Returns fewer if `request` has too few.
std::vector<PieceSource> select_sources(const FetchRequest& request, const SourceLoadTracker& loads,
                                        const SourcePreferences& preferences = {});

}  // namespace dcfs::storage
