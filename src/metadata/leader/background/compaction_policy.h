#pragma once

#include <optional>
#include <vector>

#include "cluster/map/cluster_map.h"
#include "codec/stripe_layout.h"
#include "metadata/range.h"
#include "metadata/state/schema.h"

// Decides what to compact and when, without I/O. docs/design/space.md derives the bound on wasted space.
namespace dcfs::metadata {

// A file is judged and rewritten in segments. An extent belongs, whole, to the segment in which it starts: splitting it
// would leave dead bytes in the next segment, whose rewrite would do the same to the one after it.
inline constexpr uint64_t kSegmentSize = 8 * kMiB;

// What the cluster can store now.
struct TargetLayout {
  // True if stripes of this shape are narrower than necessary, wider than `max_width`, or have another parity count.
  bool is_obsolete(uint32_t group_width, uint32_t parity_count) const;
  // True if they are too wide or have too little parity. The budget is charged in advance for the growth of their
  // copies.
  bool is_invalid(uint32_t group_width, uint32_t parity_count) const {
    return group_width > max_width || parity_count < full_layout.parity_count;
  }

  bool operator==(const TargetLayout&) const = default;

  StripeLayout full_layout;
  uint32_t max_width = 0;  // That of the code, or the failure domains with a drive in service if they are fewer.
};

// Returns nothing if too few failure domains accept writes.
std::optional<TargetLayout> choose_target_layout(const ClusterMap& map);

// Returns the offset of the first extent that starts at or after `offset`.
std::optional<uint64_t> find_next_extent(const KeyValueReader& state, InodeId inode_id, uint64_t offset);
// Returns the extents that start from `offset` to the end of its segment, or as many as one log entry may replace.
std::vector<proto::Extent> list_segment_extents(const KeyValueReader& state, InodeId inode_id, uint64_t offset);
uint64_t get_stripe_raw_bytes(const proto::Stripe& stripe);
uint64_t get_copy_raw_bytes(const std::vector<proto::Extent>& extents, const TargetLayout& target);
// Each live byte of a stripe bears an equal part of its raw bytes, so the shares of all extents sum to the space used.
double sum_raw_shares(const KeyValueReader& state, const std::vector<proto::Extent>& extents);
// Returns the part of those shares that becomes free after a copy of `extents`, unless a backup pins their stripes.
double sum_freed_bytes(const KeyValueReader& state, const std::vector<proto::Extent>& extents);
// True if a copy of `extents`, which are current and in ascending order, would be enough of an improvement.
bool should_rewrite(const KeyValueReader& state, const std::vector<proto::Extent>& extents, const TargetLayout& target);

// Returns the delay before the next attempt, which doubles with each of `failure_count` consecutive failures.
Duration get_retry_delay(uint32_t failure_count);
bool is_pass_due(const proto::CompactionRecord& record, int64_t wall_time_ns, Duration quiet_period);

}  // namespace dcfs::metadata
