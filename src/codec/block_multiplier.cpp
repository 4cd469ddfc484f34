#include "codec/block_multiplier.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <climits>

#include "common/units.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace dcfs {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

// Returns the multiplication by `coefficient` as the matrix over GF(2) of VGF2P8AFFINEQB, whose byte 7 - i selects the
// input bits that sum to output bit i.
uint64_t make_bit_matrix(uint8_t coefficient) {
  uint64_t matrix = 0;
  for (int input_bit = 0; input_bit < CHAR_BIT; ++input_bit) {
    const uint64_t product = gf_mul(coefficient, 1U << input_bit);
    for (int output_bit = 0; output_bit < CHAR_BIT; ++output_bit) {
      matrix |= (product >> output_bit & 1) << (CHAR_BIT * (CHAR_BIT - 1 - output_bit) + input_bit);
    }
  }
  return matrix;
}

#ifdef __x86_64__

// Computes `kOutputCount` outputs in one pass over the inputs.
template <size_t kOutputCount>
__attribute__((target("avx512f,avx512bw,gfni"))) void multiply_with_gfni(const uint64_t* matrices,
                                                                         std::span<uint8_t*> inputs,
                                                                         uint8_t* const* outputs) {
  constexpr size_t kVectorSize = sizeof(__m512i);
  constexpr size_t kVectorCount = 8;
  for (size_t offset = 0; offset < kBlockSize; offset += kVectorCount * kVectorSize) {
    __m512i sums[kOutputCount][kVectorCount] = {};  // NOLINT(*-avoid-c-arrays): std::array drops the alignment.
    for (size_t input = 0; input < inputs.size(); ++input) {
      for (size_t index = 0; index < kVectorCount; ++index) {
        const __m512i bytes = _mm512_loadu_si512(inputs[input] + offset + index * kVectorSize);
        for (size_t output = 0; output < kOutputCount; ++output) {
          const __m512i matrix = _mm512_set1_epi64(static_cast<int64_t>(matrices[output * inputs.size() + input]));
          sums[output][index] ^= _mm512_gf2p8affine_epi64_epi8(bytes, matrix, 0);
        }
      }
    }
    for (size_t output = 0; output < kOutputCount; ++output) {
      for (size_t index = 0; index < kVectorCount; ++index) {
        _mm512_storeu_si512(outputs[output] + offset + index * kVectorSize, sums[output][index]);
      }
    }
  }
}

#endif

}  // namespace

BlockMultiplier::Implementation BlockMultiplier::select_implementation() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw")) return Implementation::kGfni;
#endif
  return Implementation::kIsaL;
}

BlockMultiplier::BlockMultiplier(size_t input_count, std::vector<uint8_t> coefficients, Implementation implementation) {
  if (implementation == Implementation::kGfni) {
    bit_matrices_.resize(coefficients.size());
    std::ranges::transform(coefficients, bit_matrices_.begin(), make_bit_matrix);
  } else {
    tables_.resize(kTableBytesPerCoefficient * coefficients.size());
    ec_init_tables(input_count, coefficients.size() / input_count, coefficients.data(), tables_.data());
  }
}

void BlockMultiplier::multiply(std::span<uint8_t*> inputs, std::span<uint8_t*> outputs) const {
#ifdef __x86_64__
  if (!bit_matrices_.empty()) {
    for (size_t first = 0; first < outputs.size(); first += 2) {
      const auto multiply_rows = first + 1 < outputs.size() ? multiply_with_gfni<2> : multiply_with_gfni<1>;
      multiply_rows(&bit_matrices_[first * inputs.size()], inputs, &outputs[first]);
    }
    return;
  }
#endif
  // ISA-L declares the tables as mutable, but only reads them.
  ec_encode_data(kBlockSize, inputs.size(), outputs.size(), const_cast<uint8_t*>(tables_.data()), inputs.data(),
                 outputs.data());
}

}  // namespace dcfs
