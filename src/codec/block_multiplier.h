#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace dcfs {

// Multiplies blocks of kBlockSize bytes by a matrix over GF(2^8).
class BlockMultiplier {
 public:
  // Debian's ISA-L predates the GFNI instructions, which multiply in one instruction instead of five.
  enum class Implementation : uint8_t { kIsaL, kGfni };

  // Returns the fastest one that this processor supports.
  static Implementation select_implementation();

  // `coefficients` has one row per output and one column per input.
  BlockMultiplier(size_t input_count, std::vector<uint8_t> coefficients,
                  Implementation implementation = select_implementation());

  // No output may be an input.
  void multiply(std::span<uint8_t*> inputs, std::span<uint8_t*> outputs) const;

 private:
  // One of them is empty.
  std::vector<uint8_t> tables_;
  std::vector<uint64_t> bit_matrices_;
};

}  // namespace dcfs
