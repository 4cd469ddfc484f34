#pragma once

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

// Returns an error if the shard awaits its repair, and `command` is neither part of that nor ends a transaction. Gives
// a shard that a recovered manager has bootstrapped its id floor.
Status apply_recovery_rules(const Leadership& leadership, proto::ShardCommand& command);

}  // namespace dcfs::metadata
