#include "manager/audit/piece_presence.h"

#include "common/timeouts.h"

namespace dcfs::manager {

Task<Result<std::vector<bool>>> fetch_piece_presence(ClusterClient& cluster, DataRouter& router, DriveId drive,
                                                     std::vector<std::pair<proto::Stripe, uint32_t>> pieces) {
  proto::VerifyPieces::Request request;
  request.set_drive_id(drive);
  request.set_checks_presence_only(true);
  for (auto& [stripe, piece_index] : pieces) {
    proto::VerifyPieces::Piece& piece = *request.add_pieces();
    *piece.mutable_stripe() = std::move(stripe);
    piece.set_piece_index(piece_index);
  }
  DCFS_CO_ASSIGN_OR_RETURN(const auto reply, co_await router.call_drive<proto::VerifyPieces>(
                                                 cluster, drive, std::move(request), timeouts::kCallTimeout));
  if (reply.outcomes_size() != std::ssize(pieces)) {
    co_return make_error(ErrorCode::kInternal, "drive {} returned {} outcomes for {} pieces", drive,
                         reply.outcomes_size(), pieces.size());
  }
  std::vector<bool> presence;
  for (const int outcome : reply.outcomes()) presence.push_back(outcome != proto::VerifyPieces::MISSING);
  co_return presence;
}

}  // namespace dcfs::manager
