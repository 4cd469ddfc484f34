#include "client/stripe/piece_reporter.h"

#include "common/log.h"
#include "common/timeouts.h"
#include "proto/storage.pb.h"

namespace dcfs {

namespace {

constexpr size_t kMaxReportsPerPeriod = 32;

}  // namespace

void PieceReporter::report(DriveId drive, const proto::Stripe& stripe, uint32_t piece_index) {
  if (recent_pieces_.size() < kMaxReportsPerPeriod && recent_pieces_.emplace(stripe.id(), piece_index).second) {
    scope_.spawn(send_report(drive, stripe, piece_index));
  }
}

Task<> PieceReporter::send_report(DriveId drive, proto::Stripe stripe, uint32_t piece_index) {
  // Only the server can tell damage from a deletion that overtook the read, and it then logs a warning.
  DCFS_LOG_DEBUG("piece {} of stripe {:#x} is missing or corrupt on {}", piece_index, stripe.id(),
                 describe_drive(monitor_.get_map(), drive));
  proto::VerifyPieces::Request request;
  proto::VerifyPieces::Piece& piece = *request.add_pieces();
  *piece.mutable_stripe() = stripe;
  piece.set_piece_index(piece_index);
  std::ignore = co_await monitor_.call_drive<proto::VerifyPieces>(drive, std::move(request), {},
                                                                  {.traffic_class = TrafficClass::kClientRead});
  co_await sleep_for(timeouts::kPeerCallTimeout);
  recent_pieces_.erase({stripe.id(), piece_index});
}

}  // namespace dcfs
