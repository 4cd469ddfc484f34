#pragma once

#include <vector>

#include "cluster/cluster_client.h"
#include "proto/metadata.pb.h"

namespace dcfs::storage {

using Fate = proto::ResolveStripes::Fate;

enum class OpenRanges {
  kKeep,
  kClose,  // Leaves no stripe undecided, at the price of a rewrite for the client that owns the range.
};

// Asks the stripes' shards which of them are garbage, and returns the fates in the same order. A stripe whose shard
// does not answer is UNDECIDED.
Task<std::vector<Fate>> resolve_stripes(ClusterClient& cluster, std::vector<StripeId> stripes, OpenRanges open_ranges);

}  // namespace dcfs::storage
