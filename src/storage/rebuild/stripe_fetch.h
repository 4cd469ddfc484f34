#pragma once

#include <map>
#include <vector>

#include "cluster/cluster_client.h"
#include "proto/storage.pb.h"
#include "storage/rebuild/source_selection.h"

namespace dcfs::storage {

// Returns the request for `span` of the piece of `source`, without the blocks in `omitted`.
proto::ReadPiece::Request make_read_request(const FetchRequest& fetch, const PieceSource& source, BlockSpan span,
                                            const BlockSet& omitted);

// Produces verified pieces of one stripe: by copy if sources have all of them, by repair if the codec and the sources
// allow it, and by decoding otherwise. It replaces a source that fails or is unresponsive, and reports a corrupt piece
// to its server. When it changes its method, it keeps the blocks that it has.
//
// It omits a working source only if a byte from it has a higher price than the further bytes that the others would
// have to send, and this server to receive: see TransferPath.
class StripeFetch {
 public:
  // The first reads count as load at once, so that the choice for the next stripe already sees them.
  StripeFetch(ClusterClient& cluster, SourceLoadTracker& loads, FetchRequest request);
  ~StripeFetch();

  // Returns the pieces in the order of `target_indexes`. The error is kCorruption if too few intact blocks exist on
  // the sources, and kUnavailable if a source that did not answer might have made the difference.
  Task<Result<std::vector<PieceRange>>> wait_for_pieces();
  // Cancels the pending reads of a fetch that is not urgent. wait_for_pieces() then returns kInterrupted.
  void preempt_reads();
  // The median time that the successful reads took. One slow source does not change it.
  Duration get_median_read_time() const;

 private:
  // A source that has been asked for blocks, and has not failed. It has at most one pending read.
  struct ActiveSource : PieceSource {
    std::optional<PieceRange> range;  // Spans the piece, and is verified if it omits no block.
    bool is_pending = false;
    bool has_declined = false;
    TimePoint start_time;  // Of its last read.
    Duration read_time{};  // Of its last successful read.
  };
  // Whether the waits in a price are those that the servers report, or those that this fetch has measured.
  enum class WaitKind : uint8_t { kReported, kMeasured };

  Task<Result<std::vector<PieceRange>>> fetch_targets();
  bool is_repairing() const {
    return request_.target_indexes.size() == 1 && sources_.size() > request_.layout.data_count;
  }
  void record_read_time(Duration time);
  bool has_pending_read() const;
  // Chooses `sources_` and `required_blocks_`.
  void update_plan();
  BlockSet get_missing_blocks(uint32_t piece_index) const;
  void start_missing_reads();
  void start_read(const PieceSource& source, double max_price);
  Task<> read_source(PieceSource source, BlockSet blocks, double max_price,
                     std::unique_ptr<LoadTable::PendingTransfer> transfer);
  // Reads `span` of a piece without the blocks in `omitted`. Checks only the shape of the reply. Returns kOverloaded
  // with `has_declined` set if the source's price is above `max_price`, unless that is 0.
  Task<Result<PieceRange>> read_range(PieceSource source, BlockSpan span, BlockSet omitted, double max_price,
                                      LoadTable::PendingTransfer* transfer);
  Status accept_range(ActiveSource& source, PieceRange range) const;
  Task<> remove_failed_source(PieceSource source, Status error);

  TransferPath get_path(const PieceSource& source, WaitKind wait_kind) const;
  // Returns the price above which it is cheaper to do without `source`.
  double compute_max_price(const PieceSource& source, WaitKind wait_kind) const;
  bool is_bottleneck(const PieceSource& source, WaitKind wait_kind) const;
  // Probes the pending sources when that is due, and omits those that are unresponsive or the bottleneck.
  void check_pending_reads();

  // Returns nothing if the result is wrong. The fetch then continues as a decode.
  Task<std::optional<std::vector<PieceRange>>> repair_target();
  std::vector<PieceRange> list_whole_ranges() const;
  Task<Result<std::vector<PieceRange>>> assemble_targets(std::vector<PieceRange> pieces) const;
  Task<Result<std::vector<PieceRange>>> decode_pieces(std::vector<PieceRange> ranges, PieceMask sources,
                                                      PieceMask targets) const;
  // Computes the targets row by row, from the intact pieces and the intact blocks of the damaged ones.
  Task<Result<std::vector<PieceRange>>> salvage_targets();
  Task<> report_corruption(PieceSource source, Status error);

  ClusterClient& cluster_;
  SourceLoadTracker& loads_;
  FetchRequest request_;  // Without the sources that have failed.
  SourcePreferences preferences_;
  std::vector<PieceSource> sources_;
  StripeBlocks required_blocks_;
  std::map<uint32_t, ActiveSource> active_sources_;  // By piece index.
  std::vector<Duration> read_times_;                 // Ascending.
  Status transient_error_;
  bool is_preempted_ = false;
  bool has_failed_source_ = false;
  uint64_t received_bytes_ = 0;
  proto::RebuildTraffic traffic_;
  Condition read_ended_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
