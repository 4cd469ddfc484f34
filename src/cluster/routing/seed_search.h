#pragma once

#include <vector>

#include "runtime/rpc/rpc.h"

namespace dcfs {

// Returns the index of the first of `seeds` to answer, or the last error. It asks them in turn, from `first_index`.
// A silent seed delays the next one only briefly, and each further one a little longer, since the cause may be load.
Task<Result<size_t>> find_live_seed(RpcEndpoint& endpoint, const std::vector<Address>& seeds, size_t first_index);

}  // namespace dcfs
