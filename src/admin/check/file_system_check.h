#pragma once

#include "admin/check/check_options.h"
#include "admin/check/check_report.h"
#include "client/file_system.h"

namespace dcfs {

// Has the servers read and verify every piece of every referenced stripe, and repair the bad ones in the background.
// It may run while clients write and delete. Requires the administrator role.
// After a recovery it begins with a quick check, so that garbage collection need not wait for the rest.
Task<CheckReport> check_file_system(ClusterClient& cluster, FileSystem& file_system, CheckOptions options = {});

}  // namespace dcfs
