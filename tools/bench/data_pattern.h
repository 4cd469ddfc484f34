#pragma once

#include <cstdint>
#include <span>

// Incompressible data in which every 8-byte word is a function of a seed and of its file offset, so that any range can
// be verified without storing it. Offsets and lengths are multiples of 8.
namespace dcfs::bench {

// Returns an independent seed for each `index`.
uint64_t derive_seed(uint64_t seed, uint64_t index);
void fill_pattern(uint64_t seed, uint64_t offset, std::span<uint8_t> bytes);
bool matches_pattern(uint64_t seed, uint64_t offset, std::span<const uint8_t> bytes);

}  // namespace dcfs::bench
