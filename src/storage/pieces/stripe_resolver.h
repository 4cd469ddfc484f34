#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_client.h"
#include "proto/metadata.pb.h"

namespace dcfs::storage {

using StripeState = proto::ResolveStripes::State;

enum class OpenRanges {
  kKeep,
  kClose,  // Leaves no stripe undecided, at the price of a rewrite for the client that owns the range.
};

// Asks the stripes' shards which of them are garbage, and returns the states in the same order. A stripe whose shard
// does not answer is UNDECIDED.
Task<std::vector<StripeState>> resolve_stripes(ClusterClient& cluster, std::vector<StripeId> stripes,
                                               OpenRanges open_ranges);
// Like resolve_stripes(), for a garbage check, which the shards may delay. No stripe was garbage at `live_time`, if
// that is set.
Task<std::vector<StripeState>> resolve_stripes_in_background(ClusterClient& cluster, std::vector<StripeId> stripes,
                                                             std::optional<TimePoint> live_time);

}  // namespace dcfs::storage
