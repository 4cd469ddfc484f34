#pragma once

#include <cstdint>
#include <utility>

#include "cluster/files/file_range.h"
#include "common/status.h"
#include "metadata/limits.h"

namespace dcfs::metadata {

inline Status check_range(const proto::ByteRange& range) {
  if (range.begin() < range.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "range [{}, {}) is empty", range.begin(), range.end());
}

// A LeaseOrder that can be compared: (term, sequence).
using Order = std::pair<uint64_t, uint64_t>;

inline Order to_order(const proto::LeaseOrder& order) { return {order.term(), order.sequence()}; }

}  // namespace dcfs::metadata
