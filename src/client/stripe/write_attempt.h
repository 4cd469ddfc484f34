#pragma once

#include <functional>
#include <map>

#include "client/stripe/stripe_io.h"
#include "codec/stripe_codec.h"

namespace dcfs {

// One attempt to store a stripe in one group, under one id and at one group version. A piece has no timeout: the
// attempt is abandoned only if it cannot succeed, or another placement would be much faster.
class WriteAttempt {
 public:
  WriteAttempt(const ClusterMap& map, DriveMonitor& monitor, GroupSelector& selector,
               const GroupSelector::Request& request, GroupSelector::Placement placement, StripeId id);

  // Returns the stripe once all pieces are durable. Returns kTimeout if a drive is too slow. After an error, the pieces
  // that were stored are garbage. Calls `on_nearly_stored` once only `parity_count` pieces are pending.
  Task<Result<proto::Stripe>> run(BufferChain data, WriteProgress& progress, std::function<void()> on_nearly_stored);
  const proto::Stripe& get_stripe() const { return stripe_; }
  void set_access_token(std::string token) { stripe_.set_access_token(std::move(token)); }
  // The latency of the median piece, which a few busy drives do not affect, after scale_piece_latency().
  Duration get_scaled_median_latency() const { return scaled_median_latency_; }
  TimePoint get_start_time() const { return start_time_; }

 private:
  DriveId get_drive(uint32_t piece_index) const;
  Task<> write_piece(uint32_t piece_index, EncodedPiece piece);
  // Returns an error if the group has a new version or a piece's drive is down.
  Status check_group() const;
  // Returns an error if rewriting the stripe is better than waiting for the remaining pieces.
  Status check_pending_pieces();
  // Returns the delay that a rewrite without `drive` would save: 0 if its piece is worth waiting for, and
  // Duration::max() if it may never be stored.
  Duration assess_pending_drive(DriveId drive);
  bool has_stragglers() const { return pending_pieces_.size() <= layout_.parity_count; }
  // Whether a placement without a drive that is expected to take `delay` would be much faster.
  bool has_faster_placement(Duration delay);
  void record_queue_progress(WriteProgress& progress) const;

  const ClusterMap& map_;
  DriveMonitor& monitor_;
  GroupSelector& selector_;
  const GroupSelector::Request request_;
  GroupSelector::Placement placement_;
  const StripeLayout& layout_ = placement_.layout;
  proto::Stripe stripe_;
  TimePoint start_time_;
  TimePoint next_search_time_ = TimePoint::min();
  // The pieces that are not yet acknowledged, by index.
  std::map<uint32_t, std::unique_ptr<DriveMonitor::WriteReservation>> pending_pieces_;
  Duration peer_latency_{};  // Until all but `parity_count` pieces were acknowledged. The others may be slow too.
  Duration scaled_median_latency_{};
  std::function<void()> on_nearly_stored_;
  Status failure_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace dcfs
