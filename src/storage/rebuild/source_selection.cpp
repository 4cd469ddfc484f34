#include "storage/rebuild/source_selection.h"

#include <algorithm>
#include <bit>

namespace dcfs::storage {
namespace {

// A spare source is preferred only to one whose wait is longer by this many median waits plus the seconds. The
// manager's plan evens out the whole rebuild, which the shorter queues of the moment do not: see
// journal/rebuild-speed.md.
constexpr double kSpareMarginFactor = 2;
constexpr double kMinSpareMarginSeconds = 0.5;

struct RankedSource : PieceSource {
  double wait_seconds = 0;
};

void add_spare_margin(std::vector<RankedSource>& sources) {
  if (sources.empty()) return;
  const auto median = sources.begin() + std::ssize(sources) / 2;
  std::ranges::nth_element(sources, median, {}, &RankedSource::wait_seconds);
  const double margin_seconds = kSpareMarginFactor * median->wait_seconds + kMinSpareMarginSeconds;
  for (RankedSource& source : sources) source.wait_seconds += source.is_spare ? margin_seconds : 0;
}

}  // namespace

PieceMask get_target_mask(const FetchRequest& request) {
  PieceMask mask = 0;
  for (const uint32_t index : request.target_indexes) mask |= 1U << index;
  return mask;
}

std::vector<PieceSource> select_sources(const FetchRequest& request, const SourceLoadTracker& loads,
                                        const SourcePreferences& preferences) {
  const StripeLayout& layout = request.layout;
  const PieceMask targets = get_target_mask(request);
  const PieceMask preferred = get_source_mask(request.sources) & ~preferences.omitted & ~preferences.unresponsive;
  const bool is_copy = (targets & ~preferred) == 0;
  const bool is_repair = !is_copy && preferences.allows_repair && can_repair(layout, preferred, targets);

  std::vector<RankedSource> ranking;
  for (const PieceSource& source : request.sources) {
    if (!is_copy || (targets >> source.piece_index & 1) != 0)
      ranking.push_back({source, loads.estimate_wait_seconds(source.drive)});
  }
  // The manager expects all sources, spares included, to share a repair's reads. Piece indexes rotate among them.
  if (!is_repair) add_spare_margin(ranking);
  std::ranges::sort(ranking, {}, [&](const RankedSource& source) {
    const PieceMask piece = 1U << source.piece_index;
    const bool is_optional = !is_repair || can_repair(layout, preferred & ~piece, targets);
    return std::tuple(preferences.unresponsive & piece ? 1 : 0, preferences.omitted & piece ? 1 : 0, is_optional,
                      (preferences.started & piece) == 0, source.is_slow, source.wait_seconds, source.piece_index);
  });

  const size_t count = is_copy ? request.target_indexes.size() : layout.data_count + (is_repair ? 1 : 0);
  std::vector<PieceSource> selection;
  for (const PieceSource& source : ranking) {
    if (selection.size() < count && (get_source_mask(selection) >> source.piece_index & 1) == 0)
      selection.push_back(source);
  }
  return selection;
}

}  // namespace dcfs::storage
