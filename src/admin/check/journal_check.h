#pragma once

#include "cluster/cluster_client.h"

namespace dcfs {

// Has every drive that is up verify and repair its journal. Returns an error for each one that answers and cannot.
Task<std::vector<Status>> verify_journals(ClusterClient& cluster);

}  // namespace dcfs
