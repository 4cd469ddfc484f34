#include "bench/data_pattern.h"

#include <cstring>

#include "common/check.h"

namespace dcfs::bench {
namespace {

constexpr size_t kWordSize = sizeof(uint64_t);

uint64_t compute_word(uint64_t seed, uint64_t offset) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  uint64_t word = seed + offset * kOddMultiplier;
  word = (word ^ word >> 31) * kOddMultiplier;
  return word ^ word >> 29;
}

// With AVX-512, which has 64-bit vector multiplication, the benchmark's own threads do not limit one stream.
// The resolver of the clones would run before ThreadSanitizer has started.
#if defined(__x86_64__) && !__has_feature(thread_sanitizer)
#define DCFS_VECTORIZED __attribute__((target_clones("arch=x86-64-v4", "default")))
#else
#define DCFS_VECTORIZED
#endif

DCFS_VECTORIZED void fill_words(uint64_t seed, uint64_t offset, std::span<uint8_t> bytes) {
  for (size_t index = 0; index < bytes.size(); index += kWordSize) {
    const uint64_t word = compute_word(seed, offset + index);
    std::memcpy(&bytes[index], &word, kWordSize);
  }
}

DCFS_VECTORIZED bool compare_words(uint64_t seed, uint64_t offset, std::span<const uint8_t> bytes) {
  uint64_t difference = 0;
  for (size_t index = 0; index < bytes.size(); index += kWordSize) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[index], kWordSize);
    difference |= word ^ compute_word(seed, offset + index);
  }
  return difference == 0;
}

}  // namespace

uint64_t derive_seed(uint64_t seed, uint64_t index) { return compute_word(compute_word(seed, 1), index); }

void fill_pattern(uint64_t seed, uint64_t offset, std::span<uint8_t> bytes) {
  DCFS_CHECK(offset % kWordSize == 0 && bytes.size() % kWordSize == 0);
  fill_words(seed, offset, bytes);
}

bool matches_pattern(uint64_t seed, uint64_t offset, std::span<const uint8_t> bytes) {
  DCFS_CHECK(offset % kWordSize == 0 && bytes.size() % kWordSize == 0);
  return compare_words(seed, offset, bytes);
}

}  // namespace dcfs::bench
