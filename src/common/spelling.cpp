#include "common/spelling.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

namespace dcfs {
namespace {

// Levenshtein distance.
size_t compute_edit_distance(std::string_view source, std::string_view target) {
  std::vector<size_t> row(target.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : source) {
    size_t diagonal = row[0]++;
    for (size_t column = 1; column < row.size(); ++column) {
      const size_t substitution = diagonal + (character == target[column - 1] ? 0 : 1);
      diagonal = std::exchange(row[column], std::min({substitution, row[column] + 1, row[column - 1] + 1}));
    }
  }
  return row.back();
}

}  // namespace

std::string suggest_name(std::string_view spelling, std::span<const std::string_view> names) {
  constexpr size_t kCharactersPerEdit = 3;
  const auto get_distance = [&](std::string_view name) { return compute_edit_distance(spelling, name); };
  const auto closest = std::ranges::min_element(names, {}, get_distance);
  if (closest != names.end() && get_distance(*closest) * kCharactersPerEdit <= closest->size()) {
    return fmt::format("did you mean '{}'?", *closest);
  }
  return fmt::format("expected one of {}", fmt::join(names, ", "));
}

}  // namespace dcfs
