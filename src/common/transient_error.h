#pragma once

#include "common/status.h"

namespace dcfs {

// True if `code` shows an outage, which a retry may outlast, and not an answer. The request may have been executed.
constexpr bool is_transient_error(ErrorCode code) {
  return code == ErrorCode::kNotLeader || code == ErrorCode::kUnreachable || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kTimeout;
}

}  // namespace dcfs
