#pragma once

#include "admin/check/check_report.h"
#include "cluster/cluster_client.h"
#include "proto/metadata.pb.h"

// The part of fsck that ends a recovery.
namespace dcfs::recovery {

// Returns the first term of the latest recovery that awaits fsck, or 0.
uint64_t find_unchecked_recovery(const ClusterMap& map);
// Returns the servers that are neither up nor removed.
std::vector<ServerId> list_absent_servers(const ClusterMap& map);
// Turns garbage collection on again, unless `report` is incomplete or an absent server may have pieces of its
// unavailable stripes, which a quick check never rules out. `first_term` is what find_unchecked_recovery() returned
// before the check.
Task<Status> end_recovery(ClusterClient& cluster, uint64_t first_term, const CheckReport& report);
Task<Result<proto::GetShardStatistics::Response>> fetch_shard_statistics(ClusterClient& cluster, ShardId shard);

}  // namespace dcfs::recovery
