#include "bench/history/history_checker.h"

#include <algorithm>

#include "bench/history/file_history.h"

namespace dcfs::history {

std::vector<Violation> check_files(const History& history) {
  std::vector<Violation> violations;
  for (FileHistory& file : split_by_file(history)) {
    // The later checks rely on the earlier ones, and one defect would fail several of them.
    std::optional<Violation> violation = resolve_sources(file);
    if (!violation) violation = find_torn_block(file);
    if (!violation) violation = find_stale_data(file);
    if (!violation) violation = find_wrong_size(file);
    if (violation) violations.push_back(std::move(*violation));
  }
  return violations;
}

std::vector<Violation> check_history(const History& history, const LatencyLimits& limits, bool has_namespace_order) {
  std::vector<Violation> violations = check_files(history);
  if (!has_namespace_order) std::ranges::move(check_namespace(history), std::back_inserter(violations));
  std::ranges::move(check_availability(history, limits), std::back_inserter(violations));
  return violations;
}

}  // namespace dcfs::history
