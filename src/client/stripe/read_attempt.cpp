#include "client/stripe/read_attempt.h"

#include <algorithm>

#include "proto/storage.pb.h"

namespace dcfs {

namespace {

// A drive that the map shows as down is a last resort, and is unlikely to answer.
constexpr Duration kDownDriveTimeout = 1s;
// With too few good sources, the read first relies on the pieces that hold its data, and then asks every piece.
constexpr Duration kDirectReadPeriod = 200ms;

}  // namespace

void ReadAttempt::Interval::include(Interval other) {
  if (other.is_empty()) return;
  *this = is_empty() ? other : Interval{std::min(begin, other.begin), std::max(end, other.end)};
}

ReadAttempt::ReadAttempt(const ClusterMap& map, const proto::GroupRecord& group, DriveMonitor& monitor,
                         HedgePolicy& hedge_policy, const Parameters& parameters)
    : map_(map),
      group_(group),
      monitor_(monitor),
      hedge_policy_(hedge_policy),
      parameters_(parameters),
      layout_(parameters.layout),
      pieces_(layout_.get_piece_count()) {
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    pieces_[index].drive = group.drive_ids(layout_.get_slot(parameters.stripe, index));
  }
  for (const CellRange& cell : parameters.cells) {
    pieces_[cell.piece_index].needed.include(
        {static_cast<uint32_t>(align_down(cell.piece_offset, kBlockSize)),
         static_cast<uint32_t>(align_up(cell.piece_offset + cell.length, kBlockSize))});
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

std::vector<ReadAttempt::Interval> ReadAttempt::find_gaps(const Piece& piece, Interval interval) {
  std::vector<Interval> gaps;
  for (const Fetch* fetch : piece.fetches) {
    if (fetch->interval.begin >= interval.end) break;
    if (fetch->interval.begin > interval.begin) gaps.push_back({interval.begin, fetch->interval.begin});
    interval.begin = std::max(interval.begin, fetch->interval.end);
  }
  if (interval.begin < interval.end) gaps.push_back(interval);
  return gaps;
}

uint32_t ReadAttempt::count_unrequested_bytes(const Piece& piece, Interval interval) {
  uint32_t bytes = 0;
  for (const Interval gap : find_gaps(piece, interval)) bytes += gap.get_length();
  return bytes;
}

bool ReadAttempt::has_received(const Piece& piece, Interval interval) {
  for (const Fetch* fetch : piece.fetches) {
    if (fetch->result && fetch->interval.begin <= interval.begin) {
      interval.begin = std::max(interval.begin, fetch->interval.end);
    }
  }
  return interval.begin >= interval.end;
}

PieceRange ReadAttempt::extract_range(uint32_t piece_index, Interval interval) const {
  const uint32_t stride = layout_.get_checksum_stride(piece_index);
  BufferChain parts;
  std::string checksums;
  for (const Fetch* fetch : pieces_[piece_index].fetches) {
    const uint32_t begin = std::max(interval.begin, fetch->interval.begin);
    const uint32_t end = std::min(interval.end, fetch->interval.end);
    if (begin >= end) continue;
    const uint32_t offset = begin - fetch->interval.begin;
    parts.push_back(fetch->result->data.slice(offset, end - begin));
    checksums.append(fetch->result->checksums, offset / kBlockSize * stride, (end - begin) / kBlockSize * stride);
  }
  return {piece_index, interval.begin, flatten_chain(parts), std::move(checksums)};
}

std::optional<Result<BufferChain>> ReadAttempt::try_assemble() const {
  std::vector<uint32_t> absent_indexes;
  Interval absent_interval;
  for (uint32_t index = 0; index < layout_.data_count; ++index) {
    if (has_received(pieces_[index], pieces_[index].needed)) continue;
    if (absent_indexes.size() == layout_.parity_count) return std::nullopt;
    absent_indexes.push_back(index);
    absent_interval.include(pieces_[index].needed);
  }

  std::vector<PieceRange> ranges(layout_.data_count);
  if (!absent_indexes.empty()) {
    const auto is_source = [&](const Piece& piece) { return has_received(piece, absent_interval); };
    if (std::ranges::count_if(pieces_, is_source) < layout_.data_count) return std::nullopt;
    std::vector<PieceRange> sources;
    for (uint32_t index = 0; sources.size() < layout_.data_count; ++index) {
      if (is_source(pieces_[index])) sources.push_back(extract_range(index, absent_interval));
    }
    DCFS_ASSIGN_OR_RETURN(auto targets, reconstruct_piece_ranges(parameters_.stripe, layout_, sources, absent_indexes));
    for (PieceRange& target : targets) ranges[target.piece_index] = std::move(target);
  }

  BufferChain data;
  data.reserve(parameters_.cells.size());
  for (const CellRange& cell : parameters_.cells) {
    PieceRange& range = ranges[cell.piece_index];
    if (range.data.empty()) range = extract_range(cell.piece_index, pieces_[cell.piece_index].needed);
    data.push_back(range.data.slice(cell.piece_offset - range.offset, cell.length));
  }
  return data;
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
  if (std::ranges::count_if(pieces_, has_failed) <= layout_.parity_count && !is_overdue) return {};

  const std::vector<DamagedPiece> damaged = get_damaged_pieces();
  const size_t missing_count = std::ranges::count_if(damaged, &DamagedPiece::is_missing);
  if (missing_count > layout_.parity_count)
    return make_error(ErrorCode::kNotFound, "{} pieces are missing", missing_count);
  // The other answers tell a deleted stripe from a damaged or unreachable one.
  const auto may_answer = [&](const Fetch& fetch) {
    return fetch.is_pending && get_health(pieces_[fetch.piece_index]) == Health::kGood;
  };
  if (!is_overdue && std::ranges::any_of(fetches_, may_answer)) return {};
  const bool has_any_piece = missing_count < damaged.size() ||
                             std::ranges::any_of(fetches_, [](const Fetch& fetch) { return fetch.result.has_value(); });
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
    const uint32_t length = fetch.interval.get_length();
    const TimePoint hedge_time = send_time + hedge_policy_.get_hedge_delay(traffic_class, length);
    if (now >= send_time + hedge_policy_.get_slow_drive_delay(traffic_class, length) &&
        !monitor_.is_server_silent(piece.drive) && monitor_.try_mark_slow(piece.drive)) {
      piece.is_hedged = true;
    } else if (now < hedge_time) {
      next_check_time = std::min(next_check_time, hedge_time);
    } else if (get_health(piece) == Health::kGood && rank_sources(fetch.interval).second > layout_.data_count) {
      piece.is_hedged = hedge_policy_.try_spend_budget(estimate_hedge_bytes(fetch));
    }
  }
  return next_check_time;
}

uint64_t ReadAttempt::estimate_hedge_bytes(const Fetch& late_fetch) const {
  std::vector<uint32_t> sources = rank_sources(late_fetch.interval).first;
  std::erase(sources, late_fetch.piece_index);
  uint64_t bytes = 0;
  for (uint32_t rank = 0; rank < layout_.data_count; ++rank) {
    bytes += count_unrequested_bytes(pieces_[sources[rank]], late_fetch.interval);
  }
  return bytes;
}

std::pair<std::vector<uint32_t>, uint32_t> ReadAttempt::rank_sources(Interval interval) const {
  // Among equals, the piece index decides. Slots rotate with the stripe id, so that spreads the load.
  std::vector<std::tuple<Health, uint32_t, uint32_t>> candidates;
  for (uint32_t index = 0; index < pieces_.size(); ++index) {
    const Piece& piece = pieces_[index];
    const Health health = has_received(piece, interval) ? Health::kGood : get_health(piece);
    // What a piece supplies to the caller in any case costs nothing extra.
    Interval combined = piece.needed;
    combined.include(interval);
    const uint32_t extra_bytes =
        count_unrequested_bytes(piece, combined) - count_unrequested_bytes(piece, piece.needed);
    if (health != Health::kFailed) candidates.emplace_back(health, extra_bytes, index);
  }
  std::ranges::sort(candidates);
  std::vector<uint32_t> sources;
  uint32_t good_count = 0;
  for (const auto& [health, extra_bytes, index] : candidates) {
    sources.push_back(index);
    good_count += health == Health::kGood;
  }
  return {std::move(sources), good_count};
}

void ReadAttempt::request_ranges() {
  std::array<Interval, kMaxGroupWidth> direct_intervals;
  Interval bypassed_interval;
  Health worst_health = Health::kGood;
  for (uint32_t index = 0; index < layout_.data_count; ++index) {
    const Piece& piece = pieces_[index];
    if (has_received(piece, piece.needed)) continue;
    const Health health = get_health(piece);
    (health == Health::kGood ? direct_intervals[index] : bypassed_interval).include(piece.needed);
    worst_health = std::max(worst_health, health);
  }

  if (!bypassed_interval.is_empty()) {
    auto [sources, good_count] = rank_sources(bypassed_interval);
    const bool has_enough_sources = good_count >= layout_.data_count;
    const bool is_direct =
        !has_enough_sources && worst_health == Health::kAvoided && get_time() < start_time_ + kDirectReadPeriod;
    if (has_enough_sources) sources.resize(layout_.data_count);
    for (const uint32_t index : sources) {
      Interval interval = is_direct ? pieces_[index].needed : bypassed_interval;
      // One request serves both purposes if its ranges touch.
      const Interval direct = direct_intervals[index];
      if (direct.begin <= interval.end && interval.begin <= direct.end) interval.include(direct);
      request_interval(index, interval);
    }
  }
  for (uint32_t index = 0; index < layout_.data_count; ++index) request_interval(index, direct_intervals[index]);
}

void ReadAttempt::request_interval(uint32_t piece_index, Interval interval) {
  Piece& piece = pieces_[piece_index];
  for (const Interval gap : find_gaps(piece, interval)) {
    Fetch& fetch = fetches_.emplace_back();
    fetch.piece_index = piece_index;
    fetch.interval = gap;
    const auto get_begin = [](const Fetch* other) { return other->interval.begin; };
    piece.fetches.insert(std::ranges::lower_bound(piece.fetches, gap.begin, {}, get_begin), &fetch);
    scope_.spawn(run_fetch(fetch));
  }
}

Task<> ReadAttempt::run_fetch(Fetch& fetch) {
  Result<PieceRange> range = co_await read_piece(fetch);
  fetch.is_pending = false;
  if (range.is_ok()) {
    hedge_policy_.record_latency(parameters_.options.traffic_class, fetch.interval.get_length(),
                                 get_time() - *fetch.send_time);
    fetch.result = *std::move(range);
  } else {
    pieces_[fetch.piece_index].failure = range.get_status();
  }
  fetch_finished_.notify_all();
}

Task<Result<PieceRange>> ReadAttempt::read_piece(Fetch& fetch) {
  const DriveId drive = pieces_[fetch.piece_index].drive;
  const uint32_t length = fetch.interval.get_length();
  Semaphore::Permit permit;
  if (parameters_.options.traffic_class != TrafficClass::kClientRead) {
    permit = co_await monitor_.admit_read_ahead(drive, length);
  }

  proto::ReadPiece::Request request;
  request.set_group_id(group_.id());
  request.set_slot(layout_.get_slot(parameters_.stripe, fetch.piece_index));
  request.set_stripe_id(parameters_.stripe);
  request.set_offset(fetch.interval.begin);
  request.set_length(length);
  fetch.send_time = get_time();
  const CallOptions options{.timeout = map_.is_drive_up(drive) ? parameters_.deadline - start_time_ : kDownDriveTimeout,
                            .traffic_class = parameters_.options.traffic_class};
  DCFS_CO_ASSIGN_OR_RETURN(auto reply,
                           co_await monitor_.call_drive<proto::ReadPiece>(drive, std::move(request), {}, options));
  if (reply.payload.size() != length) {
    co_return make_error(ErrorCode::kCorruption, "received {} bytes instead of {}", reply.payload.size(), length);
  }
  PieceRange range{fetch.piece_index, fetch.interval.begin, std::move(reply.payload),
                   std::move(*reply.response.mutable_checksums())};
  DCFS_CO_RETURN_IF_ERROR(verify_piece_range(parameters_.stripe, layout_, range));
  co_return range;
}

}  // namespace dcfs
