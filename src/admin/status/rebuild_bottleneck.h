#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "proto/manager.pb.h"

namespace dcfs {

struct RebuildBottleneck {
  // "links", "drives", "cores", "client_load" or "slow_servers". Unset until some server reports a wait for one.
  std::optional<std::string_view> limited_by;
  // The few servers that still work while the others have no task, and those with a drive that is known to be slow.
  std::vector<ServerId> slow_servers;
};

// Judges by the servers' waits of the last few seconds. The result is empty unless a rebuild is active.
RebuildBottleneck find_rebuild_bottleneck(const proto::GetClusterStatus::Response& status);

}  // namespace dcfs
