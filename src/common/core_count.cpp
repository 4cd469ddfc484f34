#include "common/core_count.h"

#include <sched.h>

#include <array>

#include "common/check.h"

namespace dcfs {

uint32_t get_available_core_count() {
  constexpr size_t kMaxKernelCoreCount = 8192;
  std::array<cpu_set_t, kMaxKernelCoreCount / CPU_SETSIZE> mask{};
  DCFS_CHECK(sched_getaffinity(0, sizeof(mask), mask.data()) == 0);
  return CPU_COUNT_S(sizeof(mask), mask.data());
}

}  // namespace dcfs
