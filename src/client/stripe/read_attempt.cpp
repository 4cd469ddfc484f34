#include "client/stripe/read_attempt.h"

#include <algorithm>

#include "proto/storage.pb.h"

namespace dcfs {

namespace {

// A drive that the map shows as down is a last resort, and is unlikely to answer.
constexpr Duration kDownDriveTimeout = 1s;
// With too few good sources, the read first relies on the pieces that hold its data, and then asks every piece.
constexpr Duration kDirectReadPeriod = 200ms;
// How long a read that waits for a silent piece takes to ask the pieces that have failed again.
constexpr Duration kFailedPieceRetryDelay = 500ms;

BlockSet list_codeword_blocks(const StripeLayout& layout, const StripeBlocks& targets) {
  return expand_to_codewords(layout, merge_blocks(targets));
}

}  // namespace

ReadAttempt::ReadAttempt(const ClusterMap& map, const proto::GroupRecord& group, DriveMonitor& monitor,
                         HedgePolicy& hedge_policy, const Parameters& parameters)
    : map_(map),
      group_(group),
      monitor_(monitor),
      hedge_policy_(hedge_policy),
      parameters_(parameters),
      layout_(parameters.layout),
      pieces_(layout_.get_piece_count()),
      needed_(pieces_.size()),
      received_(pieces_.size()) {
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    pieces_[index].drive = group.drive_ids(layout_.get_slot(parameters.stripe, index));
  }
  for (const CellRange& cell : parameters.cells) {
    needed_[cell.piece_index] |= make_block_set(cell.piece_offset, cell.length);
  }
}

Task<Result<BufferChain>> ReadAttempt::run() {
  request_ranges();
  while (true) {
    if (auto data = try_assemble()) co_return *std::move(data);
    if (have_members_changed()) co_return make_error(ErrorCode::kStaleVersion, "the group's members changed");
    DCFS_CO_RETURN_IF_ERROR(check_failures());
    const TimePoint next_check_time = check_pending_fetches();
    request_ranges();
    co_await fetch_finished_.wait_until(next_check_time);
  }
}

std::vector<ReadAttempt::DamagedPiece> ReadAttempt::get_damaged_pieces() const {
  std::vector<DamagedPiece> damaged;
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    const ErrorCode code = pieces_[index].failure.get_code();
    if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruption) {
      damaged.push_back({index, pieces_[index].drive, code == ErrorCode::kNotFound});
    }
  }
  return damaged;
}

ReadAttempt::Health ReadAttempt::get_health(const Piece& piece) const {
  if (!piece.failure.is_ok()) return Health::kFailed;
  if (!map_.is_drive_up(piece.drive)) return Health::kDown;
  return piece.is_hedged || monitor_.should_avoid_reading(piece.drive) ? Health::kAvoided : Health::kGood;
}

StripeBlocks ReadAttempt::list_absent_blocks() const {
  StripeBlocks absent(pieces_.size());
  for (uint32_t index = 0; index < layout_.data_count; ++index) {
    if (!is_subset(needed_[index], received_[index])) absent[index] = needed_[index];
  }
  return absent;
}

Buffer ReadAttempt::extract_bytes(const CellRange& cell) const {
  const BlockSet blocks = make_block_set(cell.piece_offset, cell.length);
  for (const PieceRange& range : ranges_) {
    if (range.piece_index == cell.piece_index && is_subset(blocks, range.get_blocks())) {
      return range.slice(cell.piece_offset, cell.length);
    }
  }
  // The blocks arrived in several replies.
  const uint32_t head_length = kBlockSize - cell.piece_offset % kBlockSize;
  DCFS_CHECK(head_length < cell.length);
  BufferChain parts;
  for (uint32_t offset = 0, length = head_length; offset < cell.length; offset += length, length = kBlockSize) {
    parts.push_back(
        extract_bytes({cell.piece_index, cell.piece_offset + offset, std::min(length, cell.length - offset)}));
  }
  return flatten_chain(parts);
}

std::optional<Result<BufferChain>> ReadAttempt::try_assemble() {
  if (const StripeBlocks absent = list_absent_blocks(); get_piece_mask(absent) != 0) {
    const std::optional<PieceMask> sources = find_sufficient_sources(layout_, received_, absent);
    if (!sources) return std::nullopt;
    auto targets = reconstruct_blocks(parameters_.stripe, layout_, ranges_, *sources, absent);
    if (!targets.is_ok()) {
      if (reads_whole_codewords_ || layout_.get_codeword_depth() == 1) return targets.get_status();
      restart_with_whole_codewords();
      return std::nullopt;
    }
    std::ranges::move(*targets, std::back_inserter(ranges_));
  }
  BufferChain data;
  data.reserve(parameters_.cells.size());
  for (const CellRange& cell : parameters_.cells) data.push_back(extract_bytes(cell));
  return data;
}

// The checksums of omitted blocks are unverified. Reading those blocks too shows which piece has a damaged one.
void ReadAttempt::restart_with_whole_codewords() {
  reads_whole_codewords_ = true;
  scope_.cancel();
  fetches_.clear();
  ranges_.clear();
  std::ranges::fill(received_, BlockSet());
  for (Piece& piece : pieces_) piece.requested.reset();
}

bool ReadAttempt::have_members_changed() const {
  if (group_.drive_ids_size() != layout_.group_width) return true;
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    if (pieces_[index].drive != group_.drive_ids(layout_.get_slot(parameters_.stripe, index))) return true;
  }
  return false;
}

Status ReadAttempt::check_failures() const {
  const auto has_failed = [](const Piece& piece) { return !piece.failure.is_ok(); };
  const bool is_overdue = get_time() >= parameters_.deadline;
  // A silent server must not delay the news that the stripe was deleted.
  const auto lacks_piece = [](const Piece& piece) { return piece.failure.get_code() == ErrorCode::kNotFound; };
  const bool may_be_deleted = std::ranges::any_of(pieces_, lacks_piece);
  const auto is_lost = [&](const Piece& piece) {
    const bool is_silent = map_.is_drive_up(piece.drive) ? monitor_.is_server_silent(piece.drive) : ranges_.empty();
    return has_failed(piece) || (may_be_deleted && is_silent);
  };
  if (std::ranges::count_if(pieces_, is_lost) <= layout_.parity_count && !is_overdue) return {};

  const std::vector<DamagedPiece> damaged = get_damaged_pieces();
  const size_t missing_count = std::ranges::count_if(damaged, &DamagedPiece::is_missing);
  if (missing_count > layout_.parity_count)
    return make_error(ErrorCode::kNotFound, "{} pieces are missing", missing_count);
  // The other answers tell a deleted stripe from a damaged or unreachable one.
  const auto may_answer = [&](const Fetch& fetch) {
    return fetch.is_pending && get_health(pieces_[fetch.piece_index]) == Health::kGood;
  };
  if (!is_overdue && std::ranges::any_of(fetches_, may_answer)) return {};
  const bool has_any_piece = missing_count < damaged.size() || !ranges_.empty();
  if (missing_count > 0 && !has_any_piece) return make_error(ErrorCode::kNotFound, "no reachable server has a piece");

  std::string causes = is_overdue ? "the read timed out" : "too few pieces are readable";
  for (const Piece& piece : pieces_) {
    if (has_failed(piece)) causes += fmt::format("; drive {}: {}", piece.drive, piece.failure.to_string());
  }
  return {damaged.size() > layout_.parity_count ? ErrorCode::kCorruption : ErrorCode::kUnavailable, causes};
}

TimePoint ReadAttempt::check_pending_fetches() {
  const TimePoint now = get_time();
  const TrafficClass traffic_class = parameters_.options.traffic_class;
  TimePoint next_check_time = now + DriveMonitor::kCheckInterval;
  for (const Fetch& fetch : fetches_) {
    if (!fetch.is_pending) continue;
    const TimePoint send_time = fetch.send_time.value_or(now);
    Piece& piece = pieces_[fetch.piece_index];
    monitor_.check_request(piece.drive, send_time);
    const uint32_t length = fetch.get_size();
    const TimePoint hedge_time = send_time + hedge_policy_.get_hedge_delay(traffic_class, length);
    const TimePoint slow_time = monitor_.has_low_bandwidth(piece.drive)
                                    ? hedge_time
                                    : send_time + hedge_policy_.get_slow_drive_delay(traffic_class, length);
    if (now >= slow_time && !monitor_.is_server_silent(piece.drive) && monitor_.try_mark_slow(piece.drive)) {
      piece.is_hedged = true;
    } else if (now < hedge_time) {
      next_check_time = std::min(next_check_time, hedge_time);
    } else if (get_health(piece) == Health::kGood) {
      piece.is_hedged = try_hedge(fetch);
    }
  }
  return next_check_time;
}

bool ReadAttempt::try_hedge(const Fetch& late_fetch) {
  StripeBlocks targets(pieces_.size());
  targets[late_fetch.piece_index] = late_fetch.blocks;
  const std::optional<StripeBlocks> plan = plan_reconstruction(targets);
  if (!plan) return false;
  uint64_t block_count = 0;
  for (uint32_t index = 0; index < pieces_.size(); ++index)
    block_count += ((*plan)[index] & ~pieces_[index].requested).count();
  return hedge_policy_.try_spend_budget(block_count * kBlockSize);
}

std::optional<StripeBlocks> ReadAttempt::plan_reconstruction(const StripeBlocks& targets) const {
  // Among equals, the piece index decides. Slots rotate with the stripe id, so that spreads the load.
  const BlockSet codewords = list_codeword_blocks(layout_, targets);
  std::vector<std::pair<size_t, uint32_t>> candidates;
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    const bool is_good = get_health(pieces_[index]) == Health::kGood || is_subset(codewords, received_[index]);
    // What a piece supplies to the caller in any case costs nothing extra.
    const size_t extra_block_count = (codewords & ~pieces_[index].requested & ~needed_[index]).count();
    if (is_good && targets[index].none()) candidates.emplace_back(extra_block_count, index);
  }
  if (candidates.size() < layout_.data_count) return std::nullopt;
  std::ranges::sort(candidates);
  // A repair has one more source to wait for, which pays only if it spares blocks of the data pieces.
  const bool is_repair = can_repair(layout_, get_piece_mask(targets)) && candidates[layout_.data_count - 2].first > 0;
  if (!is_repair) candidates.resize(layout_.data_count);
  PieceMask sources = 0;
  for (const auto& [extra_block_count, index] : candidates) sources |= 1U << index;
  return list_required_blocks(layout_, sources, targets);
}

void ReadAttempt::clear_transient_failures() {
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    Piece& piece = pieces_[index];
    const ErrorCode code = piece.failure.get_code();
    const bool is_transient =
        code == ErrorCode::kUnavailable || code == ErrorCode::kUnreachable || code == ErrorCode::kTimeout;
    if (!is_transient || get_time() < piece.failure_time + kFailedPieceRetryDelay) continue;
    piece.failure = {};
    piece.is_hedged = true;  // It remains a last resort.
    piece.requested = received_[index];
  }
}

void ReadAttempt::request_ranges() {
  StripeBlocks plan = list_absent_blocks();
  StripeBlocks bypassed(pieces_.size());
  Health worst_health = Health::kGood;
  for (const uint32_t index : list_pieces(get_piece_mask(plan))) {
    const Health health = get_health(pieces_[index]);
    if (health != Health::kGood) std::swap(plan[index], bypassed[index]);
    worst_health = std::max(worst_health, health);
  }

  if (worst_health != Health::kGood) {
    const bool prefers_direct_read = worst_health == Health::kAvoided && get_time() < start_time_ + kDirectReadPeriod;
    std::optional<StripeBlocks> additions = plan_reconstruction(bypassed);
    if (!additions) {
      clear_transient_failures();
      additions =
          prefers_direct_read ? bypassed : StripeBlocks(pieces_.size(), list_codeword_blocks(layout_, bypassed));
    }
    std::ranges::transform(plan, *additions, plan.begin(), std::bit_or());
  }
  for (const uint32_t index : list_pieces(get_piece_mask(plan))) {
    Piece& piece = pieces_[index];
    const BlockSet blocks =
        (reads_whole_codewords_ ? expand_to_codewords(layout_, plan[index]) : plan[index]) & ~piece.requested;
    if (blocks.none() || !piece.failure.is_ok()) continue;
    piece.requested |= blocks;
    scope_.spawn(run_fetch(fetches_.emplace_back(Fetch{index, blocks})));
  }
}

Task<> ReadAttempt::run_fetch(Fetch& fetch) {
  Result<PieceRange> range = co_await read_piece(fetch);
  fetch.is_pending = false;
  if (range.is_ok()) {
    hedge_policy_.record_latency(parameters_.options.traffic_class, fetch.get_size(), get_time() - *fetch.send_time);
    received_[fetch.piece_index] |= fetch.blocks;
    ranges_.push_back(*std::move(range));
  } else {
    pieces_[fetch.piece_index].failure = range.get_status();
    pieces_[fetch.piece_index].failure_time = get_time();
  }
  fetch_finished_.notify_all();
}

Task<Result<PieceRange>> ReadAttempt::read_piece(Fetch& fetch) {
  const DriveId drive = pieces_[fetch.piece_index].drive;
  const uint32_t length = fetch.get_size();
  Semaphore::Permit permit;
  if (parameters_.options.traffic_class != TrafficClass::kClientRead) {
    permit = co_await monitor_.admit_read_ahead(drive, length);
  }

  proto::ReadPiece::Request request;
  request.set_group_id(group_.id());
  request.set_slot(layout_.get_slot(parameters_.stripe, fetch.piece_index));
  request.set_stripe_id(parameters_.stripe);
  const BlockSpan span = get_read_span(layout_, fetch.piece_index, fetch.blocks);
  const BlockSet omitted = make_block_set(span) & ~fetch.blocks;
  request.set_offset(span.offset);
  request.set_length(span.length);
  request.set_omitted_blocks(serialize_block_set(omitted));
  fetch.send_time = get_time();
  const CallOptions options{.timeout = map_.is_drive_up(drive) ? parameters_.deadline - start_time_ : kDownDriveTimeout,
                            .traffic_class = parameters_.options.traffic_class};
  const auto make_range = [index = fetch.piece_index, span, omitted](const Reply<proto::ReadPiece>& reply) {
    return PieceRange{index, span.offset, reply.payload, reply.response.checksums(), omitted};
  };
  const auto verify = [stripe = parameters_.stripe, layout = layout_, length,
                       make_range](const Reply<proto::ReadPiece>& reply) {
    if (reply.payload.size() == length) return verify_piece_range(stripe, layout, make_range(reply));
    return make_error(ErrorCode::kCorruption, "received {} bytes instead of {}", reply.payload.size(), length);
  };
  DCFS_CO_ASSIGN_OR_RETURN(
      const auto reply, co_await monitor_.call_drive<proto::ReadPiece>(drive, std::move(request), {}, options, verify,
                                                                       parameters_.options.is_prefetch));
  monitor_.record_bandwidth(drive, reply.response.bandwidth(), length);
  co_return make_range(reply);
}

}  // namespace dcfs
