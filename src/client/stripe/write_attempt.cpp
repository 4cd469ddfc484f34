#include "client/stripe/write_attempt.h"

#include <algorithm>

#include "common/timeouts.h"
#include "proto/storage.pb.h"

namespace dcfs {

namespace {

// Below this size, encoding takes less time than waking another thread.
constexpr uint32_t kMinOffloadedBytes = kMiB;
// A piece is late after this multiple of its peers' latency, and after a time that is worth a reaction.
constexpr int kLateFactor = 4;
constexpr Duration kMinRewriteDelay = timeouts::kStallTimeout * 3 / 2;
constexpr Duration kMinSmallStripeRewriteDelay = kMinRewriteDelay / 3;
// A small stripe waits for a piece that takes this long, but the next ones avoid its failure domain.
constexpr Duration kMinSmallStripeDelay = kMinSmallStripeRewriteDelay / 3;
// The rewrite delay doubles with each slow attempt that the tolerated faults do not explain, so that one completes.
constexpr uint32_t kMaxDoublingCount = 10;

Task<std::vector<EncodedPiece>> encode_pieces(StripeId id, StripeLayout layout, BufferChain data) {
  if (layout.get_capacity() < kMinOffloadedBytes) co_return encode_stripe(id, layout, data);
  const auto pieces = std::make_shared<std::vector<EncodedPiece>>();
  co_await run_blocking([pieces, id, layout, data = std::move(data)] { *pieces = encode_stripe(id, layout, data); });
  co_return std::move(*pieces);
}

}  // namespace

WriteAttempt::WriteAttempt(const ClusterMap& map, DriveMonitor& monitor, GroupSelector& selector,
                           const GroupSelector::Request& request, GroupSelector::Placement placement, StripeId id)
    : map_(map), monitor_(monitor), selector_(selector), request_(request), placement_(std::move(placement)) {
  stripe_.set_id(id);
  stripe_.set_group_id(placement_.group.id());
  *stripe_.mutable_layout() = serialize_layout(layout_);
  for (uint32_t index = 0; index < layout_.get_piece_count(); ++index) {
    pending_pieces_[index] = std::move(placement_.reservations[layout_.get_slot(id, index)]);
  }
  placement_.reservations.clear();
}

Task<Result<proto::Stripe>> WriteAttempt::run(BufferChain data, WriteProgress& progress,
                                              std::function<void()> on_nearly_stored) {
  on_nearly_stored_ = std::move(on_nearly_stored);
  std::vector<EncodedPiece> pieces = co_await encode_pieces(stripe_.id(), layout_, std::move(data));
  DCFS_CO_RETURN_IF_ERROR(check_group());
  start_time_ = get_time();
  for (uint32_t index = 0; index < pieces.size(); ++index) {
    scope_.spawn(write_piece(index, std::move(pieces[index])));
  }
  while (!pending_pieces_.empty()) {
    co_await finished_.wait_until(get_time() + DriveMonitor::get_check_interval(get_time() - start_time_));
    DCFS_CO_RETURN_IF_ERROR(failure_);
    DCFS_CO_RETURN_IF_ERROR(check_group());
    // A later stripe shows that the peers were slow because of an outage that has ended.
    if (peer_latency_ > timeouts::kMaxTargetLatency && progress.prompt_start_time > start_time_ + peer_latency_ &&
        progress.prompt_piece_size >= layout_.piece_size) {
      peer_latency_ = kMinRewriteDelay;
    }
    DCFS_CO_RETURN_IF_ERROR(check_pending_pieces());
    record_queue_progress(progress);
  }
  progress.record_progress(get_time());
  if (get_time() - start_time_ <= kMinRewriteDelay) {
    progress.prompt_start_time = start_time_;
    progress.prompt_piece_size = layout_.piece_size;
  }
  co_return stripe_;
}

DriveId WriteAttempt::get_drive(uint32_t piece_index) const {
  return placement_.group.drive_ids(layout_.get_slot(stripe_.id(), piece_index));
}

Task<> WriteAttempt::write_piece(uint32_t piece_index, EncodedPiece piece) {
  const DriveId drive = get_drive(piece_index);
  proto::WritePiece::Request request;
  *request.mutable_stripe() = stripe_;
  request.set_piece_index(piece_index);
  request.set_group_version(placement_.group.version());
  request.set_checksums(std::move(piece.checksums));
  const auto reply = co_await monitor_.call_drive<proto::WritePiece>(drive, std::move(request), std::move(piece.data),
                                                                     {Duration::max(), request_.traffic_class});
  if (reply.is_ok()) {
    monitor_.record_transfer({drive, request_.traffic_class, layout_.piece_size, get_time() - start_time_,
                              reply->response.queue_delay_us() * 1us, reply->response.bandwidth()});
    pending_pieces_.erase(piece_index);
    if (pending_pieces_.size() == std::max<size_t>(layout_.get_piece_count() / 2, layout_.parity_count)) {
      scaled_median_latency_ =
          scale_piece_latency(get_time() - start_time_, layout_.piece_size, reply->response.bandwidth());
    }
    if (pending_pieces_.size() >= layout_.parity_count) peer_latency_ = get_time() - start_time_;
    if (pending_pieces_.size() == layout_.parity_count) on_nearly_stored_();
    if (!pending_pieces_.empty()) co_return;
  } else {
    // A stale version is a property of the group, not of the drive.
    if (reply.get_code() != ErrorCode::kStaleVersion) monitor_.record_refusal(drive);
    if (failure_.is_ok()) failure_ = reply.get_status().add_context(describe_drive(map_, drive));
  }
  finished_.notify_all();
}

Status WriteAttempt::check_group() const {
  if (map_.get_groups().find(stripe_.group_id())->version() != placement_.group.version()) {
    return make_error(ErrorCode::kStaleVersion, "group {} has a new version", stripe_.group_id());
  }
  for (uint32_t index = 0; index < layout_.get_piece_count(); ++index) {
    if (!map_.is_drive_up(get_drive(index)))
      return make_error(ErrorCode::kUnreachable, "{} is down", describe_drive(map_, get_drive(index)));
  }
  return {};
}

Status WriteAttempt::check_pending_pieces() {
  std::pair<Duration, DriveId> worst_piece;
  for (const auto& [index, reservation] : pending_pieces_) {
    worst_piece = std::max(worst_piece, {assess_pending_drive(get_drive(index)), get_drive(index)});
  }
  const auto [delay, drive] = worst_piece;
  if (delay == 0s || !has_faster_placement(delay)) return {};
  const uint64_t raw_bytes = uint64_t{layout_.piece_size} * layout_.get_piece_count();
  if (delay != Duration::max() && !monitor_.get_budget().try_spend(ExtraWork::kReroute, raw_bytes)) return {};
  return make_error(monitor_.get_prober().is_server_silent(drive) ? ErrorCode::kUnreachable : ErrorCode::kTimeout,
                    "{} has not answered in {}", describe_drive(map_, drive),
                    format_duration(get_time() - start_time_));
}

Duration WriteAttempt::assess_pending_drive(DriveId drive) {
  DriveProber& prober = monitor_.get_prober();
  prober.check_request(drive, start_time_, has_stragglers());
  const Duration elapsed = get_time() - start_time_;
  const Duration rewrite_time = has_stragglers() ? peer_latency_ : elapsed;
  // If most pieces are pending, the likely cause is this client or overload, and another group would be no faster.
  const bool is_unresponsive =
      prober.is_unresponsive(drive) && (has_stragglers() || elapsed >= timeouts::kMaxTargetLatency);
  if (prober.is_server_silent(drive)) {
    // On a congested link, a lost probe must not discard work that took much longer.
    const bool is_lasting = prober.is_server_silent(drive, std::min(rewrite_time / 2, timeouts::kMaxTargetLatency)) &&
                            prober.is_silence_conclusive(drive);
    return is_lasting && (has_stragglers() || is_unresponsive) ? Duration::max() : 0s;
  }
  if (rewrite_time > timeouts::kMaxTargetLatency) monitor_.get_budget().record_overload();

  const SlowDriveTable& slow_drives = monitor_.get_slow_drives(request_.traffic_class);
  const bool is_late = has_stragglers() && elapsed >= kLateFactor * peer_latency_;
  if (is_late && elapsed >= (request_.is_small() ? kMinSmallStripeDelay : kMinRewriteDelay)) {
    monitor_.record_delay(drive, request_.traffic_class, elapsed);
  }
  const Duration rewrite_delay = request_.is_small() ? kMinSmallStripeRewriteDelay : kMinRewriteDelay;
  if (request_.slow_attempt_count > layout_.parity_count) {
    const uint32_t doubling_count = std::min(request_.slow_attempt_count - layout_.parity_count, kMaxDoublingCount);
    if (elapsed < rewrite_delay * (1 << doubling_count)) return 0s;
  }
  if (is_unresponsive) {
    // The stall ends with the drive's next completion, which must not bring the stripe back to it.
    monitor_.record_delay(drive, request_.traffic_class, std::max(elapsed, timeouts::kStallTimeout));
    return Duration::max();
  }
  const bool is_slow = is_late && elapsed >= rewrite_delay && slow_drives.estimate_delay(drive) > 0s;
  return is_slow && !monitor_.is_busy(drive) ? elapsed : 0s;
}

bool WriteAttempt::has_faster_placement(Duration delay) {
  const TimePoint now = get_time();
  if (now < next_search_time_) return false;
  // A search that finds nothing examines thousands of groups.
  next_search_time_ = now + std::min((now - start_time_) / kLateFactor, timeouts::kStallTimeout);
  const Duration best_delay =
      selector_.estimate_best_delay({request_.offered_bytes, request_.traffic_class, /*is_rewrite=*/true});
  return best_delay < delay / kLateFactor;
}

void WriteAttempt::record_queue_progress(WriteProgress& progress) const {
  TimePoint progress_time = get_time();
  for (const auto& [index, reservation] : pending_pieces_) {
    progress_time = std::min(progress_time, monitor_.get_prober().get_progress_time(get_drive(index)));
  }
  if (progress_time >= start_time_ + timeouts::kMinProgressingAttemptAge) progress.record_progress(progress_time);
}

}  // namespace dcfs
