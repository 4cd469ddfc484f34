#include "client/stripe/write_attempt.h"

#include <algorithm>

#include "proto/storage.pb.h"

namespace dcfs {

namespace {

// A stripe id must be committed within about 10 s of its allocation.
constexpr Duration kPieceTimeout = 10s;
// Below this size, encoding takes less time than waking another thread.
constexpr uint32_t kMinOffloadedBytes = kMiB;
// A piece is late after this time and this multiple of its peers' latency. The time doubles with each timeout
// beyond those that the tolerated faults explain.
constexpr Duration kMinLateTime = 750ms;
constexpr Duration kMinSmallStripeLateTime = 250ms;
constexpr Duration kMinLastResortLateTime = 2s;
// A small stripe waits for a piece that takes this long, but the next ones avoid its failure domain.
constexpr Duration kMinSmallStripeMarkTime = 80ms;
constexpr int kLateFactor = 4;
constexpr uint32_t kMaxDoublingCount = 5;

Task<std::vector<EncodedPiece>> encode_pieces(StripeId id, StripeLayout layout, BufferChain data) {
  if (layout.get_capacity() < kMinOffloadedBytes) co_return encode_stripe(id, layout, data);
  const auto pieces = std::make_shared<std::vector<EncodedPiece>>();
  co_await run_blocking([pieces, id, layout, data = std::move(data)] { *pieces = encode_stripe(id, layout, data); });
  co_return std::move(*pieces);
}

}  // namespace

WriteAttempt::WriteAttempt(const ClusterMap& map, DriveMonitor& monitor, GroupSelector::Placement placement,
                           StripeId id, uint32_t timeout_count)
    : map_(map), monitor_(monitor), placement_(std::move(placement)), timeout_count_(timeout_count) {
  stripe_.set_id(id);
  stripe_.set_group_id(placement_.group.id());
  *stripe_.mutable_layout() = serialize_layout(layout_);
  for (uint32_t index = 0; index < layout_.get_piece_count(); ++index) {
    pending_pieces_[index] = std::move(placement_.reservations[layout_.get_slot(id, index)]);
  }
  placement_.reservations.clear();
}

Task<Result<proto::Stripe>> WriteAttempt::run(BufferChain data, TrafficClass traffic_class) {
  std::vector<EncodedPiece> pieces = co_await encode_pieces(stripe_.id(), layout_, std::move(data));
  DCFS_CO_RETURN_IF_ERROR(check_group());
  start_time_ = get_time();
  for (uint32_t index = 0; index < pieces.size(); ++index) {
    scope_.spawn(write_piece(index, std::move(pieces[index]), traffic_class));
  }
  while (!pending_pieces_.empty()) {
    co_await finished_.wait_until(get_time() + DriveMonitor::kCheckInterval);
    DCFS_CO_RETURN_IF_ERROR(failure_);
    DCFS_CO_RETURN_IF_ERROR(check_group());
    DCFS_CO_RETURN_IF_ERROR(check_pending_pieces());
  }
  co_return stripe_;
}

DriveId WriteAttempt::get_drive(uint32_t piece_index) const {
  return placement_.group.drive_ids(layout_.get_slot(stripe_.id(), piece_index));
}

Task<> WriteAttempt::write_piece(uint32_t piece_index, EncodedPiece piece, TrafficClass traffic_class) {
  const DriveId drive = get_drive(piece_index);
  proto::WritePiece::Request request;
  *request.mutable_stripe() = stripe_;
  request.set_piece_index(piece_index);
  request.set_group_version(placement_.group.version());
  request.set_checksums(std::move(piece.checksums));
  const auto reply = co_await monitor_.call_drive<proto::WritePiece>(drive, std::move(request), std::move(piece.data),
                                                                     {kPieceTimeout, traffic_class});
  if (reply.is_ok()) {
    pending_pieces_.erase(piece_index);
    if (pending_pieces_.size() >= layout_.parity_count) peer_latency_ = get_time() - start_time_;
    if (!pending_pieces_.empty()) co_return;
  } else {
    // A stale version is a property of the group, not of the drive.
    if (reply.get_code() != ErrorCode::kStaleVersion) monitor_.mark_refusing(drive);
    if (failure_.is_ok()) failure_ = reply.get_status().add_context(fmt::format("drive {}", drive));
  }
  finished_.notify_all();
}

Status WriteAttempt::check_group() const {
  if (map_.get_groups().find(stripe_.group_id())->version() != placement_.group.version()) {
    return make_error(ErrorCode::kStaleVersion, "group {} has a new version", stripe_.group_id());
  }
  for (uint32_t index = 0; index < layout_.get_piece_count(); ++index) {
    if (!map_.is_drive_up(get_drive(index)))
      return make_error(ErrorCode::kUnreachable, "drive {} is down", get_drive(index));
  }
  return {};
}

Status WriteAttempt::check_pending_pieces() {
  for (const auto& [index, reservation] : pending_pieces_) monitor_.check_request(get_drive(index), start_time_);
  // If most pieces are pending, the cause is this client or overload, and another group would be no faster.
  if (pending_pieces_.size() > layout_.parity_count) return {};
  const Duration elapsed = get_time() - start_time_;
  const auto is_late = [&](Duration min_time) { return elapsed >= std::max(min_time, kLateFactor * peer_latency_); };
  const uint32_t unexplained_count = timeout_count_ - std::min<uint32_t>(timeout_count_, layout_.parity_count);
  const int backoff_factor = 1 << std::min(unexplained_count, kMaxDoublingCount);
  const Duration late_time = backoff_factor * (placement_.is_small ? kMinSmallStripeLateTime : kMinLateTime);
  // If there was no other group, a slow drive is worth a longer wait, and a silent server some.
  const Duration slow_time = placement_.has_avoided_member ? backoff_factor * kMinLastResortLateTime : late_time;
  for (const auto& [index, reservation] : pending_pieces_) {
    const DriveId drive = get_drive(index);
    if (placement_.is_small && is_late(kMinSmallStripeMarkTime)) monitor_.mark_late(drive);
    if (monitor_.is_server_silent(drive)
            ? is_late(late_time) || !placement_.has_avoided_member
            : is_late(slow_time) && (monitor_.try_mark_slow(drive) || placement_.is_small)) {
      return make_error(ErrorCode::kTimeout, "drive {} has not answered in {}", drive, format_duration(elapsed));
    }
  }
  return {};
}

}  // namespace dcfs
