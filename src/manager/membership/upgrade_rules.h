#pragma once

#include "cluster/map/cluster_map.h"
#include "proto/manager.pb.h"

namespace dcfs::manager {

// Refuses a server whose program does not support the level of `map`.
Status check_heartbeat_level(const ClusterMap& map, const proto::Heartbeat::Request& heartbeat);

// Checks that no server of `status` has reported a level below `level`, unless it is removed.
Status check_no_outdated_servers(const proto::GetClusterStatus::Response& status, FeatureLevel level);
// Checks that every server of `status` that is not removed is up, and has reported that it supports `level`.
Status check_servers_support(const proto::GetClusterStatus::Response& status, FeatureLevel level);

}  // namespace dcfs::manager
