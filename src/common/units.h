#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace dcfs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
// The unit of checksums, of drive alignment and of write atomicity.
inline constexpr uint64_t kBlockSize = 4 * kKiB;

constexpr uint64_t divide_round_up(uint64_t value, uint64_t divisor) { return (value + divisor - 1) / divisor; }
constexpr uint64_t align_up(uint64_t value, uint64_t alignment) {
  return divide_round_up(value, alignment) * alignment;
}
constexpr uint64_t align_down(uint64_t value, uint64_t alignment) { return value / alignment * alignment; }
constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Parses "4096", "512MiB" or "1.5 gib". Letter case is ignored, except that the spellings of bits, such as "Mb", are
// refused.
Result<uint64_t> parse_size(std::string_view text);
// Parses a size per second, with or without "/s". It also refuses "10gb", which usually means bits for a link.
Result<uint64_t> parse_bandwidth(std::string_view text);
// Parses "250ms", "10s", "1.5m" or "2 h". Letter case is ignored, except that "M", which can mean months, is refused.
Result<Duration> parse_duration(std::string_view text);
// Rounds for display: "1.50 GiB", "12.3 s".
std::string format_size(uint64_t bytes);
std::string format_duration(Duration duration);

}  // namespace dcfs
