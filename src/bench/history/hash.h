#pragma once

#include <cstdint>

namespace dcfs::history {

// A bijection whose output bits each depend on all input bits.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 31)) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 29)) * 0xd6e8feb86659fd93;
  return value ^ (value >> 32);
}

}  // namespace dcfs::history
