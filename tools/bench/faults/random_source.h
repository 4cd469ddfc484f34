#pragma once

#include <cstdint>
#include <random>

namespace dcfs::bench {

// Seeded random choices for one thread.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : engine_(seed) {}

  uint64_t draw_seed() { return engine_(); }
  // Returns a value in [0, `count`).
  uint64_t draw_index(uint64_t count) { return engine_() % count; }
  // Returns a value in [`minimum`, `maximum`].
  uint64_t draw_integer(uint64_t minimum, uint64_t maximum) { return minimum + draw_index(maximum - minimum + 1); }
  // Returns a value in [`minimum`, `maximum`) whose order of magnitude is uniformly distributed.
  double draw_log_uniform(double minimum, double maximum) {
    return std::exp(std::uniform_real_distribution(std::log(minimum), std::log(maximum))(engine_));
  }
  bool draw_boolean(double probability) { return std::bernoulli_distribution(probability)(engine_); }
  const auto& draw_element(const auto& elements) { return elements[draw_index(std::size(elements))]; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace dcfs::bench
