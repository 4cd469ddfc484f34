#pragma once

#include <cstdint>

namespace dcfs {

// Returns the number of cores in the calling thread's affinity mask.
uint32_t get_available_core_count();

}  // namespace dcfs
