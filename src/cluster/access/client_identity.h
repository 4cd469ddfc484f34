#pragma once

#include <fmt/format.h>

#include "cluster/feature_level.h"

namespace dcfs {

using ClientId = uint64_t;

inline std::string format_client_id(ClientId id) { return fmt::format("{:016x}", id); }

namespace features {

// Shards store the client of each session and the evicted clients, and the manager counts lost writers.
inline constexpr Feature kClientIdentities{4};

}  // namespace features
}  // namespace dcfs
