#pragma once

#include <map>
#include <vector>

#include "cluster/map/cluster_map.h"
#include "codec/stripe_layout.h"

namespace dcfs {

// The groups that may accept new stripes. It follows the map by its changes, so its cost does not depend on the size
// of the table. It lacks the groups that a partial map omits.
class WritableGroups {
 public:
  explicit WritableGroups(const ClusterMap& map) : map_(map) {}

  // Returns the groups that are not closed, in ascending order. Their drives or tasks can still make them unwritable.
  const std::vector<GroupId>& list_open_groups() const;
  // Returns the layout of a full stripe in the widest writable group, or else in the newest open one, or else in one of
  // the configured width.
  StripeLayout get_widest_layout() const;
  // Returns the layout of a full stripe in `group`.
  StripeLayout get_full_layout(const proto::GroupRecord& group) const;

 private:
  void apply_changes() const;
  void find_widest_group() const;
  StripeLayout make_layout(uint32_t width, uint32_t parity_count) const;

  const ClusterMap& map_;
  mutable uint64_t epoch_ = 0;
  mutable size_t added_chunk_count_ = 0;
  mutable std::vector<uint8_t> data_counts_;  // By id. 0 unless the group is open.
  mutable std::map<uint8_t, size_t, std::greater<>> group_counts_by_data_count_;
  mutable std::vector<GroupId> open_groups_;
  mutable GroupId widest_group_ = 0;  // 0 if none is writable.
};

}  // namespace dcfs
