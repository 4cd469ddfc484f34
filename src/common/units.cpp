#include "common/units.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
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
constexpr auto kDecimalUnits = std::to_array<Unit>({{"", 1},
                                                    {"kB", 1'000},
                                                    {"MB", 1'000'000},
                                                    {"GB", 1'000'000'000},
                                                    {"TB", 1'000'000'000'000},
                                                    {"PB", 1'000'000'000'000'000}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", count_nanoseconds(1us)},
                                                     {"ms", count_nanoseconds(1ms)},
                                                     {"s", count_nanoseconds(1s)},
                                                     {"m", count_nanoseconds(1min)},
                                                     {"min", count_nanoseconds(1min)},
                                                     {"h", count_nanoseconds(1h)},
                                                     {"d", count_nanoseconds(24h)}});

struct Quantity {
  explicit Quantity(std::string_view text) {
    const size_t suffix_offset = std::min(text.find_first_not_of("0123456789. \t\n"), text.size());
    number = boost::trim_copy(std::string(text.substr(0, suffix_offset)));
    suffix = boost::trim_copy(std::string(text.substr(suffix_offset)));
  }

  std::string number;
  std::string suffix;
};

// Multiplies in integers, so that every whole quantity is exact. Results above INT64_MAX are refused, and so is a
// fraction of the smallest unit.
std::optional<uint64_t> scale_decimal(std::string_view number, uint64_t multiplier) {
  constexpr size_t kMaxDigitCount = 20;
  const auto point_count = static_cast<size_t>(std::ranges::count(number, '.'));
  const size_t digit_count = number.size() - point_count;
  if (point_count > 1 || digit_count == 0 || digit_count > kMaxDigitCount) return std::nullopt;
  if (number.find_first_not_of("0123456789.") != std::string_view::npos) return std::nullopt;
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
  if (numerator % denominator != 0 && (multiplier == 1 || value == 0)) return std::nullopt;
  return static_cast<uint64_t>(value);
}

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const Quantity quantity(text);
  for (const Unit& unit : units) {
    if (boost::iequals(unit.suffix, quantity.suffix)) return scale_decimal(quantity.number, unit.multiplier);
  }
  return std::nullopt;
}

Status make_bit_unit_error(std::string_view kind, std::string_view text) {
  return make_error(ErrorCode::kInvalidArgument,
                    "ambiguous {} \"{}\": b can mean bits; give it in bytes, with a capital B", kind, text);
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
  std::optional<uint64_t> bytes = parse_quantity(text, kBinaryUnits);
  if (!bytes) bytes = parse_quantity(text, kDecimalUnits);
  if (bytes) {
    const std::string suffix = Quantity(text).suffix;
    if (suffix.ends_with('b') && suffix != boost::to_lower_copy(suffix)) return make_bit_unit_error("size", text);
    return *bytes;
  }
  // Some programs read 1G as 10^9 and others as 2^30.
  if (parse_quantity(fmt::format("{}iB", text), kBinaryUnits)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid size \"{0}\": did you mean {0}iB or {0}B?", text);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid size \"{}\": expected a non-negative number and a unit, such as 512MiB or 1.5GiB", text);
}

Result<uint64_t> parse_bandwidth(std::string_view text) {
  std::string size = boost::trim_copy(std::string(text));
  if (boost::iends_with(size, "/s")) size.resize(size.size() - 2);
  if (Quantity(size).suffix.ends_with('b') && parse_quantity(size, kDecimalUnits))
    return make_bit_unit_error("bandwidth", text);
  return parse_size(size);
}

Result<Duration> parse_duration(std::string_view text) {
  const Quantity quantity(text);
  if (quantity.number == "0" && quantity.suffix.empty()) return Duration::zero();
  if (quantity.suffix == "M") {
    return make_error(ErrorCode::kInvalidArgument,
                      "ambiguous duration \"{}\": M can mean months; write m for minutes, or d for days", text);
  }
  if (const auto nanoseconds = parse_quantity(text, kDurationUnits)) return Duration(*nanoseconds);
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid duration \"{}\": expected a non-negative number and a unit, such as 250ms or 10s", text);
}

std::string format_size(uint64_t bytes) { return format_quantity(static_cast<double>(bytes), kBinaryUnits); }

std::string format_duration(Duration duration) {
  return duration == 0s ? "0 s" : format_quantity(static_cast<double>(duration.count()), kDurationUnits);
}

}  // namespace dcfs
