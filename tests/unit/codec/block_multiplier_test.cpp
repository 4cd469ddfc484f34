#include "codec/block_multiplier.h"

#include <gtest/gtest.h>

#include <random>

#include "common/units.h"

namespace dcfs {
namespace {

std::vector<uint8_t*> list_blocks(std::vector<uint8_t>& bytes) {
  std::vector<uint8_t*> blocks;
  for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) blocks.push_back(&bytes[offset]);
  return blocks;
}

TEST(BlockMultiplierTest, TheSelectedImplementationAgreesWithIsaL) {
  std::mt19937_64 random(1);
  uint8_t next_coefficient = 0;
  for (size_t input_count = 1; input_count <= 17; ++input_count) {
    for (size_t output_count = 1; output_count <= 5; ++output_count) {
      std::vector<uint8_t> data(input_count * kBlockSize);
      for (uint8_t& byte : data) byte = random();
      std::vector<uint8_t> coefficients(input_count * output_count);
      for (uint8_t& coefficient : coefficients) coefficient = next_coefficient++;
      const auto compute_product = [&](BlockMultiplier::Implementation implementation) {
        std::vector<uint8_t> product(output_count * kBlockSize, 0xff);
        std::vector<uint8_t*> inputs = list_blocks(data);
        std::vector<uint8_t*> outputs = list_blocks(product);
        BlockMultiplier(input_count, coefficients, implementation).multiply(inputs, outputs);
        return product;
      };
      ASSERT_EQ(compute_product(BlockMultiplier::select_implementation()),
                compute_product(BlockMultiplier::Implementation::kIsaL));
    }
  }
}

}  // namespace
}  // namespace dcfs
