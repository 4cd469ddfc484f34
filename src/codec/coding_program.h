#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "codec/block_multiplier.h"
#include "codec/block_set.h"
#include "common/buffer.h"

namespace dcfs {

// A sequence of matrix multiplications over GF(2^8) that computes some blocks of a stripe from others. It works on one
// codeword: `depth` consecutive blocks of every piece. Encoding, decoding and repair of every codec are such programs.
class CodingProgram {
 public:
  // A block of the codeword, or an intermediate value: piece index x depth + block index. Indexes from the stripe's
  // piece count on are intermediate.
  using Operand = uint16_t;
  static constexpr size_t kMaxOperandCount = 896;  // Clay at 8+3, with three intermediate pieces.
  using OperandSet = std::bitset<kMaxOperandCount>;
  using Addresses = std::array<uint8_t*, kMaxOperandCount>;

  // `coefficients` has one row per output and one column per input.
  void add_step(std::vector<Operand> inputs, std::vector<Operand> outputs, std::vector<uint8_t> coefficients);

  // Returns `targets` and every operand that they depend on.
  OperandSet find_dependencies(OperandSet targets) const;
  // Runs the steps that produce `dependencies`. An output without an address is given a block of `scratch`, which
  // grows as needed.
  void run(const OperandSet& dependencies, Addresses& addresses, std::vector<Buffer>& scratch) const;

 private:
  struct Step {
    bool produces_any(const OperandSet& operands) const;

    std::vector<Operand> inputs;
    std::vector<Operand> outputs;
    BlockMultiplier multiplier;
  };

  std::vector<Step> steps_;
};

}  // namespace dcfs
