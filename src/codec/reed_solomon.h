#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace dcfs {

// Computes some pieces of a systematic Cauchy Reed-Solomon code over GF(2^8) from `data_count` others. Encoding is the
// case in which the sources are the data pieces. Parity piece i is the sum over j of data piece j / (i xor j).
class ReedSolomonTransform {
 public:
  // `source_indexes` are distinct, and their number is the code's data piece count. All indexes are below 32.
  ReedSolomonTransform(std::span<const uint32_t> source_indexes, std::span<const uint32_t> target_indexes);

  // `sources` and `targets` point to `length` bytes of each piece, in the order given to the constructor.
  void apply(uint8_t** sources, uint8_t** targets, uint32_t length);

 private:
  int source_count_;
  int target_count_;
  std::vector<uint8_t> tables_;
};

}  // namespace dcfs
