#pragma once

#include <cstdint>

namespace dcfs {

// The finalizer of SplitMix64: a bijection whose output bits each depend on all input bits. Block checksums and slot
// digests use it, so its constants are part of the disk and wire formats.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

}  // namespace dcfs
