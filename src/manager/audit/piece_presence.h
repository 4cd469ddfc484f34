#pragma once

#include <vector>

#include "cluster/cluster_client.h"
#include "cluster/routing/data_router.h"
#include "proto/storage.pb.h"

namespace dcfs::manager {

// Returns whether `drive` has each of `pieces`, which are stripes with piece indexes. The drive does not read them.
Task<Result<std::vector<bool>>> fetch_piece_presence(ClusterClient& cluster, DataRouter& router, DriveId drive,
                                                     std::vector<std::pair<proto::Stripe, uint32_t>> pieces);

}  // namespace dcfs::manager
