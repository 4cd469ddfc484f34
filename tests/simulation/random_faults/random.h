#pragma once

#include <bit>
#include <random>
#include <vector>

#include "common/units.h"

namespace dcfs::faults {

// Draws the choices of a test. It avoids the standard distributions, whose results differ between libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_seed() { return engine_(); }
  // Both bounds are inclusive.
  uint64_t draw_integer(uint64_t minimum, uint64_t maximum) { return minimum + engine_() % (maximum - minimum + 1); }
  bool draw_percent(uint32_t percent) { return engine_() % 100 < percent; }
  // Every order of magnitude is about equally likely.
  uint64_t draw_scaled(uint64_t minimum, uint64_t maximum) {
    const uint64_t base = minimum << draw_integer(0, std::bit_width(maximum / minimum) - 1);
    return draw_integer(base, std::min(2 * base, maximum));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_scaled(minimum.count(), maximum.count()));
  }
  template <typename T>
  T draw_element(const std::vector<T>& elements) {
    return elements.at(draw_integer(0, elements.size() - 1));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace dcfs::faults
