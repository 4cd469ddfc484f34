#include "server/stripe_verifier.h"

#include <algorithm>
#include <ranges>

#include "cluster/routing/drive_call.h"
#include "common/timeouts.h"
#include "proto/storage.pb.h"
#include "storage/drives/map_queries.h"

namespace dcfs {
namespace {

constexpr size_t kPiecesPerCall = 16;
constexpr size_t kPiecesPerPresenceCall = 256;
constexpr size_t kCallsPerDrive = 2;
// Verification runs in the lowest traffic class, and can queue for a long time on a busy drive.
constexpr Duration kVerifyTimeout = 5min;

// Damage in different rows of more pieces than parity covers loses nothing.
bool has_enough_intact_blocks(const CheckedStripe& stripe, const std::vector<bool>& is_whole) {
  StripeBlocks blocks(stripe.pieces.size());
  for (size_t index = 0; index < blocks.size(); ++index)
    blocks[index] = is_whole[index] ? make_block_set(0, stripe.layout.piece_size) : stripe.pieces[index].intact_blocks;
  return std::ranges::count(is_whole, true) >= stripe.layout.data_count ||
         can_restore_data(stripe.layout, std::move(blocks));
}

}  // namespace

PieceState CheckedStripe::Piece::get_state(DriveId drive) const {
  const auto answer = answers.find(drive);
  return answer == answers.end() ? PieceState::kUnreachable : answer->second;
}

size_t CheckedStripe::count_pieces(PieceState state) const {
  return std::ranges::count(pieces, state, [](const Piece& piece) { return piece.get_state(piece.member); });
}

// A stripe is judged by one map, which is newer than its answers and shows no drive up that has yet to be asked.
Task<> StripeVerifier::verify_stripes(std::span<CheckedStripe> stripes, Depth depth) {
  depth_ = depth;
  abandoned_drives_.clear();
  std::vector<CheckedStripe*> open_stripes;
  for (CheckedStripe& stripe : stripes) {
    stripe.pieces.assign(stripe.layout.get_piece_count(), {});
    stripe.group_version = 0;
    open_stripes.push_back(&stripe);
    co_await yield_if_due();
  }
  const auto is_damaged = [](const CheckedStripe* stripe) {
    return stripe->count_pieces(PieceState::kIntact) < stripe->pieces.size();
  };
  for (bool is_first_pass = true; !open_stripes.empty(); is_first_pass = false) {
    bool is_map_complete = false;
    if (!is_first_pass && std::ranges::any_of(open_stripes, is_damaged))
      is_map_complete = (co_await synchronize_map()).is_ok() && !has_pending_survey();
    Queues queues;
    for (CheckedStripe* stripe : std::exchange(open_stripes, {})) {
      if (queue_pieces(*stripe, queues) || is_first_pass) {
        open_stripes.push_back(stripe);
      } else {
        stripe->verdict = judge_stripe(*stripe, is_map_complete);
      }
      // A later pass must not suspend, because `is_map_complete` describes the present map.
      if (is_first_pass) co_await yield_if_due();
    }
    TaskScope scope;
    for (auto& [drive, queue] : queues) scope.spawn(verify_drive(drive, queue));
    co_await scope.join();
  }
}

Task<Status> StripeVerifier::synchronize_map() {
  proto::WatchManagerMap::Request request;
  request.set_since_epoch(cluster_.get_map().get_epoch());
  DCFS_CO_ASSIGN_OR_RETURN(const auto response, co_await cluster_.call_leader<proto::WatchManagerMap>(
                                                    kManagerRaftGroup, request, timeouts::kLongCallTimeout));
  const uint64_t epoch = response.delta().latest_epoch();
  if (co_await cluster_.wait_for_epoch(epoch, get_time() + timeouts::kLongCallTimeout)) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "no server has map epoch {}", epoch);
}

std::vector<DriveId> StripeVerifier::list_holders(const CheckedStripe& stripe, uint32_t piece_index,
                                                  bool includes_others) const {
  const proto::GroupRecord* group = cluster_.get_map().get_groups().find(stripe.entry.stripe().group_id());
  if (group == nullptr || group->drive_ids_size() != stripe.layout.group_width) return {};
  const uint32_t slot = stripe.layout.get_slot(stripe.entry.stripe().id(), piece_index);
  if (!includes_others) return {group->drive_ids(slot)};
  std::vector<DriveId> drives;
  for (const storage::DriveSlot& location : storage::list_assignments(cluster_.get_map(), group->id())) {
    if (location.slot.slot == slot && std::ranges::count(drives, location.drive) == 0) drives.push_back(location.drive);
  }
  return drives;
}

bool StripeVerifier::queue_pieces(CheckedStripe& stripe, Queues& queues) const {
  const ClusterMap& map = cluster_.get_map();
  const uint64_t version = storage::get_group_version(map, stripe.entry.stripe().group_id());
  const uint64_t previous_version = std::exchange(stripe.group_version, version);
  const bool lacks_pieces =
      previous_version != 0 && stripe.count_pieces(PieceState::kIntact) < stripe.layout.data_count;
  bool has_queued = false;
  for (uint32_t index = 0; index < stripe.pieces.size(); ++index) {
    CheckedStripe::Piece& piece = stripe.pieces[index];
    if (piece.get_state(piece.member) == PieceState::kIntact) continue;
    // A task may have moved the piece from a drive that was asked later to one that was asked earlier.
    if (lacks_pieces && version != previous_version) piece.answers.clear();
    const std::vector<DriveId> holders = list_holders(stripe, index, lacks_pieces);
    if (!holders.empty()) piece.member = holders.front();
    for (const DriveId drive : holders) {
      if (piece.answers.contains(drive) || !map.is_drive_up(drive) || abandoned_drives_.contains(drive)) continue;
      queues[drive].push_back({&stripe, index});
      has_queued = true;
    }
  }
  return has_queued;
}

// Only the probe tells a silent server from a long queue in good time.
Task<> StripeVerifier::verify_drive(DriveId drive, std::deque<PieceReference>& queue) {
  const auto probe = co_await call_drive<proto::ProbeDrives>(cluster_, drive, {}, {}, {timeouts::kCallTimeout});
  if (!probe.is_ok()) co_return co_await record_failure(drive);
  TaskScope scope;
  for (size_t count = 0; count < kCallsPerDrive; ++count) scope.spawn(verify_pieces(drive, queue));
  co_await scope.join();
}

// After the timeout, a drive answers again or is down, unless only this machine cannot reach it.
Task<> StripeVerifier::record_failure(DriveId drive) {
  const Duration timeout = cluster_.get_map().get_settings().down_timeout + timeouts::kCallTimeout;
  if (!cluster_.get_map().is_drive_up(drive)) {
    failure_times_.erase(drive);
  } else if (get_time() >= failure_times_.try_emplace(drive, get_time()).first->second + timeout) {
    abandoned_drives_.insert(drive);
  } else {
    co_await sleep_for(timeouts::kRetryDelay);
  }
}

Task<> StripeVerifier::verify_pieces(DriveId drive, std::deque<PieceReference>& queue) {
  while (!queue.empty() && cluster_.get_map().is_drive_up(drive)) {
    std::vector<PieceReference> batch;
    proto::VerifyPieces::Request request;
    request.set_drive_id(drive);
    request.set_checks_presence_only(depth_ == Depth::kPresence);
    const size_t batch_size = request.checks_presence_only() ? kPiecesPerPresenceCall : kPiecesPerCall;
    for (; !queue.empty() && batch.size() < batch_size; queue.pop_front()) {
      auto* piece = request.add_pieces();
      *piece->mutable_stripe() = queue.front().stripe->entry.stripe();
      piece->set_piece_index(queue.front().piece_index);
      batch.push_back(queue.front());
    }
    const auto reply = co_await call_drive<proto::VerifyPieces>(cluster_, drive, std::move(request), {},
                                                                {kVerifyTimeout, TrafficClass::kMaintenance});
    if (!reply.is_ok() || std::cmp_not_equal(reply->response.outcomes_size(), batch.size()))
      co_return co_await record_failure(drive);
    failure_times_.erase(drive);
    for (size_t index = 0; index < batch.size(); ++index) {
      const auto outcome = reply->response.outcomes(index);
      batch[index].stripe->pieces[batch[index].piece_index].answers[drive] =
          outcome == proto::VerifyPieces::INTACT    ? PieceState::kIntact
          : outcome == proto::VerifyPieces::MISSING ? PieceState::kMissing
                                                    : PieceState::kCorrupt;
    }
    for (const auto& [index, bitmap] : reply->response.intact_blocks()) {
      if (index >= batch.size()) continue;
      batch[index].stripe->pieces[batch[index].piece_index].intact_blocks =
          parse_block_set(bitmap).value_or(BlockSet());
    }
  }
}

CheckedStripe::Verdict StripeVerifier::judge_stripe(const CheckedStripe& stripe, bool is_map_complete) const {
  if (stripe.count_pieces(PieceState::kIntact) == stripe.pieces.size()) return CheckedStripe::Verdict::kIntact;
  std::vector<bool> is_found;
  std::vector<bool> may_exist;
  for (uint32_t index = 0; index < stripe.pieces.size(); ++index) {
    const CheckedStripe::Piece& piece = stripe.pieces[index];
    const auto is_unknown = [&](DriveId drive) {
      return !piece.answers.contains(drive) && cluster_.get_map().is_drive_up(drive);
    };
    is_found.push_back(std::ranges::count(std::views::values(piece.answers), PieceState::kIntact) > 0);
    may_exist.push_back(is_found.back() || std::ranges::any_of(list_holders(stripe, index, true), is_unknown));
  }
  if (has_enough_intact_blocks(stripe, is_found)) return CheckedStripe::Verdict::kDegraded;
  if (!is_map_complete || has_enough_intact_blocks(stripe, may_exist)) return CheckedStripe::Verdict::kUndecided;
  return CheckedStripe::Verdict::kUnavailable;
}

bool StripeVerifier::has_pending_survey() const {
  return std::ranges::any_of(cluster_.get_map().get_drives().get_records(), [](const auto& entry) {
    return entry.second.state() == proto::UP && entry.second.awaits_survey();
  });
}

}  // namespace dcfs
