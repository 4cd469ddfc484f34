#pragma once

#include <set>

#include "client/stripe/drive_monitor.h"
#include "proto/stripe.pb.h"

namespace dcfs {

// Asks servers to verify, and so to repair, the pieces that a reader found missing or corrupt. Reports are hints: it
// drops repeated ones and those above its rate, because the scrub finds every fault in the end.
class PieceReporter {
 public:
  explicit PieceReporter(DriveMonitor& monitor) : monitor_(monitor) {}

  void report(DriveId drive, const proto::Stripe& stripe, uint32_t piece_index);

 private:
  Task<> send_report(DriveId drive, proto::Stripe stripe, uint32_t piece_index);

  DriveMonitor& monitor_;
  std::set<std::pair<StripeId, uint32_t>> recent_pieces_;
  TaskScope scope_;
};

}  // namespace dcfs
