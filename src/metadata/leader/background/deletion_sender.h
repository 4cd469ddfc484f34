#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Sends the deletion queue to the servers that are up, each at its own pace, and erases the entries that all of them
// have acknowledged. A server that is down finds its garbage through ResolveStripes when it returns. Never returns.
Task<> send_deletions(Leadership& leadership);

}  // namespace dcfs::metadata
