#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <string>

namespace dcfs {

inline uint64_t read_variable(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

// Returns the seeds that DCFS_FIRST_SEED and DCFS_SEED_COUNT select.
inline auto make_seed_range(uint64_t default_count) {
  const uint64_t first_seed = read_variable("DCFS_FIRST_SEED", 1);
  return testing::Range<uint64_t>(first_seed, first_seed + read_variable("DCFS_SEED_COUNT", default_count));
}

}  // namespace dcfs
