#include "common/units.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <limits>
#include <optional>
#include <span>

namespace dcfs {
namespace {

struct Unit {
  std::string_view suffix;
  uint64_t multiplier;
};

constexpr uint64_t kTiB = 1024 * kGiB;
constexpr uint64_t kPiB = 1024 * kTiB;
constexpr uint64_t count_nanoseconds(Duration duration) { return duration.count(); }

constexpr auto kBinaryUnits =
    std::to_array<Unit>({{"B", 1}, {"KiB", kKiB}, {"MiB", kMiB}, {"GiB", kGiB}, {"TiB", kTiB}, {"PiB", kPiB}});
constexpr auto kDecimalUnits =
    std::to_array<Unit>({{"", 1}, {"kB", 1'000}, {"MB", 1'000'000}, {"GB", 1'000'000'000}, {"TB", 1'000'000'000'000}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", count_nanoseconds(1us)},
                                                     {"ms", count_nanoseconds(1ms)},
                                                     {"s", count_nanoseconds(1s)},
                                                     {"m", count_nanoseconds(1min)},
                                                     {"min", count_nanoseconds(1min)},
                                                     {"h", count_nanoseconds(1h)},
                                                     {"d", count_nanoseconds(24h)}});

std::string normalize_text(std::string_view text) {
  std::string result;
  for (const unsigned char character : text) {
    if (std::isspace(character) == 0) result.push_back(static_cast<char>(std::tolower(character)));
  }
  return result;
}

// Multiplies in integers, so that every whole quantity is exact. Results above INT64_MAX are refused.
std::optional<uint64_t> scale_decimal(std::string_view number, uint64_t multiplier) {
  constexpr size_t kMaxDigitCount = 20;
  const auto point_count = static_cast<size_t>(std::ranges::count(number, '.'));
  const size_t digit_count = number.size() - point_count;
  if (point_count > 1 || digit_count == 0 || digit_count > kMaxDigitCount) return std::nullopt;
  __uint128_t numerator = 0;
  __uint128_t denominator = 1;
  const size_t point_index = number.find('.');
  for (size_t index = 0; index < number.size(); ++index) {
    if (index == point_index) continue;
    numerator = numerator * 10 + (number[index] - '0');
    if (index > point_index) denominator *= 10;
  }
  const __uint128_t value = numerator * multiplier / denominator;
  if (value > std::numeric_limits<int64_t>::max()) return std::nullopt;
  return static_cast<uint64_t>(value);
}

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const std::string normalized = normalize_text(text);
  const size_t suffix_offset = std::min(normalized.find_first_not_of("0123456789."), normalized.size());
  for (const Unit& unit : units) {
    if (normalize_text(unit.suffix) == normalized.substr(suffix_offset)) {
      return scale_decimal(normalized.substr(0, suffix_offset), unit.multiplier);
    }
  }
  return std::nullopt;
}

// Keeps three significant digits, or all the digits of a whole number of the smallest unit.
std::string format_quantity(double value, std::span<const Unit> ascending_units) {
  const Unit* unit = &ascending_units.front();
  for (const Unit& candidate : ascending_units) {
    if (std::abs(value) >= static_cast<double>(candidate.multiplier)) unit = &candidate;
  }
  const double scaled = value / static_cast<double>(unit->multiplier);
  int precision = 0;
  if (unit->multiplier > 1 && std::abs(scaled) < 100) precision = std::abs(scaled) < 10 ? 2 : 1;
  return fmt::format("{:.{}f} {}", scaled, precision, unit->suffix);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  if (const auto bytes = parse_quantity(text, kBinaryUnits)) return *bytes;
  if (const auto bytes = parse_quantity(text, kDecimalUnits)) return *bytes;
  // Some programs read 1G as 10^9 and others as 2^30.
  if (parse_quantity(fmt::format("{}iB", text), kBinaryUnits)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid size \"{0}\": did you mean {0}iB or {0}B?", text);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid size \"{}\": expected a non-negative number and a unit, such as 512MiB or 1.5GiB", text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (normalize_text(text) == "0") return Duration::zero();
  if (const auto nanoseconds = parse_quantity(text, kDurationUnits)) return Duration(*nanoseconds);
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration \"{}\": expected a non-negative number and a unit, such as 250ms or 10s", text);
}

std::string format_size(uint64_t bytes) { return format_quantity(static_cast<double>(bytes), kBinaryUnits); }

std::string format_duration(Duration duration) {
  return duration == 0s ? "0 s" : format_quantity(static_cast<double>(duration.count()), kDurationUnits);
}

}  // namespace dcfs
