#pragma once

#include "admin/check/check_report.h"
#include "cluster/cluster_client.h"

namespace dcfs {

// Deletes the unavailable files of `report` that have no link, which no client can do. Returns their number. Requires
// the administrator role.
Task<Result<size_t>> purge_unlinked_files(ClusterClient& cluster, const CheckReport& report);

}  // namespace dcfs
