#pragma once

#include <map>

#include "client/stripe/group_selector.h"
#include "codec/stripe_codec.h"

namespace dcfs {

// One attempt to store a stripe in one group, under one id and at one group version.
class WriteAttempt {
 public:
  // `timeout_count`, of earlier attempts, lengthens the wait for late pieces, so that rewriting cannot go on forever
  // under overload.
  WriteAttempt(const ClusterMap& map, DriveMonitor& monitor, GroupSelector::Placement placement, StripeId id,
               uint32_t timeout_count);

  // Returns the stripe once all pieces are durable. After an error, the pieces that were stored are garbage.
  Task<Result<proto::Stripe>> run(BufferChain data, TrafficClass traffic_class);
  const proto::Stripe& get_stripe() const { return stripe_; }

 private:
  DriveId get_drive(uint32_t piece_index) const;
  Task<> write_piece(uint32_t piece_index, EncodedPiece piece, TrafficClass traffic_class);
  // Returns an error if the group has a new version or a piece's drive is down.
  Status check_group() const;
  // Returns an error if rewriting the stripe is better than waiting for the remaining pieces.
  Status check_pending_pieces();

  const ClusterMap& map_;
  DriveMonitor& monitor_;
  GroupSelector::Placement placement_;
  const StripeLayout& layout_ = placement_.layout;
  proto::Stripe stripe_;
  uint32_t timeout_count_;
  TimePoint start_time_;
  // The pieces that are not yet acknowledged, by index.
  std::map<uint32_t, std::unique_ptr<DriveMonitor::WriteReservation>> pending_pieces_;
  Duration peer_latency_{};  // Until all but `parity_count` pieces were acknowledged. The others may be slow too.
  Status failure_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace dcfs
