#include "cluster/routing/drive_call.h"

#include <algorithm>

#include "common/timeouts.h"

namespace dcfs {

// Random, so that the callers that were refused together do not return together.
Duration choose_overload_delay(uint32_t refusal_count) {
  const Duration max_delay = std::min(refusal_count * timeouts::kStallTimeout, timeouts::kMaxSilenceTimeout);
  return Duration(get_random()() % max_delay.count());
}

}  // namespace dcfs
