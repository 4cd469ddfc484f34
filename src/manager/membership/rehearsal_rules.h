#pragma once

#include "cluster/map/cluster_map.h"
#include "proto/manager.pb.h"

namespace dcfs::manager {

// The manager of a rehearsal knows the original's drives from the backup, and would delete their newer pieces as
// garbage. So it admits pieces of another lineage only at the addresses that took part in its restore.
Status check_rehearsal_admission(const ClusterMap& map, const proto::Heartbeat::Request& heartbeat);

}  // namespace dcfs::manager
