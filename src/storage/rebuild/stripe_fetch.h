#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_client.h"
#include "codec/reconstruction.h"
#include "storage/rebuild/source_load_tracker.h"

namespace dcfs::storage {

// A drive that is believed to hold one piece of a stripe.
struct PieceSource {
  DriveId drive = 0;
  uint32_t piece_index = 0;
  bool is_spare = false;
  bool is_slow = false;
  bool operator==(const PieceSource&) const = default;
};

struct FetchRequest {
  GroupId group = 0;
  StripeId stripe = 0;
  StripeLayout layout;
  std::vector<PieceSource> sources;
  std::vector<uint32_t> target_indexes;  // The pieces to produce. Distinct.
  TrafficClass traffic_class = TrafficClass::kGentleRebuild;
  std::vector<PieceSource> damaged_sources;  // Their intact blocks are used if `sources` do not suffice.
};

// Returns the sources that a fetch would read first, or fewer if `request` has too few.
std::vector<PieceSource> select_sources(const FetchRequest& request, const SourceLoadTracker& loads);

// Produces verified pieces of one stripe: by copy if sources have all of them, by repair if the codec and the sources
// allow it, and by decoding otherwise. It replaces a source that fails or is unresponsive, and a slow one within the
// budget for extra work, and reports a corrupt piece to its server.
class StripeFetch {
 public:
  // The first reads count as load at once, so that the choice for the next stripe already sees them.
  StripeFetch(ClusterClient& cluster, SourceLoadTracker& loads, FetchRequest request);

  // Returns the pieces in the order of `target_indexes`. The error is kCorruption if too few intact blocks exist on
  // the sources, and kUnavailable if a source that did not answer might have made the difference.
  Task<Result<std::vector<PieceRange>>> wait_for_pieces();
  // Cancels the pending reads of a fetch that is not urgent. wait_for_pieces() then returns kInterrupted.
  void preempt_reads();
  // The median time that the successful reads took. One slow source does not change it.
  Duration get_median_read_time() const;

 private:
  // Returns nothing if any source fails or is unresponsive, or if the result is wrong. It then leaves no read pending.
  Task<std::optional<std::vector<PieceRange>>> wait_for_repair();
  void start_read(PieceSource source, const BlockSet& blocks);
  void start_missing_reads(size_t extra_count);
  Task<> read_source(PieceSource source, BlockSet blocks, std::unique_ptr<SourceLoadTracker::PendingRead> pending_read);
  Task<Result<PieceRange>> read_piece(PieceSource source, BlockSet blocks,
                                      SourceLoadTracker::PendingRead& pending_read);
  // Reads `span` of a piece without the blocks in `omitted`. Checks only the shape of the reply.
  Task<Result<PieceRange>> read_range(PieceSource source, BlockSpan span, BlockSet omitted,
                                      SourceLoadTracker::PendingRead* pending_read);
  // Computes the targets row by row, from the intact pieces and the intact blocks of the damaged ones.
  Task<Result<std::vector<PieceRange>>> salvage_targets();
  Task<> report_corruption(PieceSource source, Status error);
  // Probes the pending sources when that is due, and returns how many of them another source should stand in for.
  size_t count_bypassed_sources();
  bool has_all_targets() const;
  Task<Result<std::vector<PieceRange>>> assemble_targets();
  Task<Result<std::vector<PieceRange>>> decode_pieces(std::vector<PieceRange> ranges, PieceMask sources,
                                                      PieceMask targets) const;

  ClusterClient& cluster_;
  SourceLoadTracker& loads_;
  FetchRequest request_;                     // Its sources are those not yet read.
  std::vector<PieceSource> repair_sources_;  // Not empty while a repair is attempted.
  std::vector<PieceRange> pieces_;
  std::map<uint32_t, DriveId> pending_drives_;  // By piece index.
  std::vector<Duration> read_times_;            // Ascending.
  Status transient_error_;
  const TimePoint start_time_;
  PieceMask bypassed_pieces_ = 0;  // Those of slow sources, for which the budget has allowed extra reads.
  bool is_preempted_ = false;
  Condition read_ended_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
