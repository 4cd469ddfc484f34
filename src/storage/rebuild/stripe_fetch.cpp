#include "storage/rebuild/stripe_fetch.h"

#include <algorithm>

#include "cluster/routing/drive_call.h"
#include "codec/partial_stripe.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "proto/storage.pb.h"
#include "runtime/rpc/peer_health.h"
#include "storage/drives/map_queries.h"
#include "storage/rebuild/readable_ranges.h"

namespace dcfs::storage {
namespace {

// A spare source is preferred only to one whose wait is longer by this many median waits plus the seconds. The
// manager's plan evens out the whole rebuild, which the shorter queues of the moment do not: see
// journal/rebuild-speed.md.
constexpr double kSpareMarginFactor = 2;
constexpr double kMinSpareMarginSeconds = 0.5;
constexpr Duration kSourceCheckInterval = timeouts::kStallTimeout;
// A source is slow if most others have answered, and it has taken this multiple of their time.
constexpr int kSlowSourceFactor = 2;
// If more drives are that slow at once, the cause is a link or the clients' load, and further reads would add to it.
constexpr size_t kMaxSlowDriveCount = 4;
constexpr Duration kCorruptionReportTimeout = 1s;

// A repair waits for all of its sources, so it is not used if one has a far longer wait than the others.
constexpr double kRepairWaitFactor = 3;
constexpr double kRepairWaitSeconds = 1;  // Twice the wait that the window aims for, which is no sign of slowness.

PieceMask get_target_mask(const FetchRequest& request) {
  PieceMask mask = 0;
  for (const uint32_t index : request.target_indexes) mask |= 1U << index;
  return mask;
}

// Returns the least loaded sources that bring the pieces in `covered` up to what the targets require, plus
// `extra_count`.
std::vector<PieceSource> select_further_sources(const FetchRequest& request, const SourceLoadTracker& loads,
                                                PieceMask covered, size_t extra_count) {
  PieceMask obtainable = covered;
  for (const PieceSource& source : request.sources) obtainable |= 1U << source.piece_index;
  const PieceMask targets = get_target_mask(request);
  const bool is_copy = (targets & ~obtainable) == 0 && extra_count == 0;
  const int required_count =
      is_copy ? std::popcount(targets | covered) : request.layout.data_count + static_cast<int>(extra_count);

  std::vector<std::pair<double, PieceSource>> ranking;
  for (const PieceSource& source : request.sources) {
    if (is_copy && (targets >> source.piece_index & 1) == 0) continue;
    ranking.emplace_back(loads.estimate_wait_seconds(source.drive), source);
  }
  if (ranking.empty()) return {};
  const auto median = ranking.begin() + std::ssize(ranking) / 2;
  std::ranges::nth_element(ranking, median, {}, &std::pair<double, PieceSource>::first);
  const double spare_margin_seconds = kSpareMarginFactor * median->first + kMinSpareMarginSeconds;
  for (auto& [seconds, source] : ranking) seconds += source.is_spare ? spare_margin_seconds : 0;
  std::ranges::sort(ranking, {}, [](const auto& entry) {
    return std::tuple(entry.second.is_slow, entry.first, entry.second.piece_index);
  });

  std::vector<PieceSource> selection;
  for (const auto& [cost, source] : ranking) {
    if (std::popcount(covered) >= required_count) break;
    if ((covered >> source.piece_index & 1) != 0) continue;
    covered |= 1U << source.piece_index;
    selection.push_back(source);
  }
  return selection;
}

PieceMask get_source_mask(const auto& sources) {
  PieceMask mask = 0;
  for (const auto& source : sources) mask |= 1U << source.piece_index;
  return mask;
}

// Returns `data_count` + 1 sources if a repair is possible and worthwhile, and nothing otherwise.
std::vector<PieceSource> select_repair_sources(const FetchRequest& request, const SourceLoadTracker& loads) {
  const PieceMask targets = get_target_mask(request);
  const PieceMask candidates = get_source_mask(request.sources);
  if ((candidates & targets) != 0 || !can_repair(request.layout, candidates, targets)) return {};
  std::vector<PieceSource> sources = select_further_sources(request, loads, 0, request.layout.parity_count - 1);
  if (sources.size() > request.layout.data_count + 1U) {
    // The manager expects all sources, spares included, to share a repair's reads. Piece indexes rotate among them.
    sources.erase(std::ranges::max_element(sources, {}, [&](const PieceSource& source) {
      return std::tuple(can_repair(request.layout, candidates ^ 1U << source.piece_index, targets), source.is_slow,
                        loads.estimate_wait_seconds(source.drive), source.piece_index);
    }));
  }
  const double typical_wait =
      std::max(loads.estimate_wait_seconds(sources[sources.size() / 2].drive), to_seconds(loads.get_mean_read_time()));
  // Decoding can leave out one slow source. With more of them, a repair at least reads less from each.
  const bool has_straggler =
      std::ranges::count_if(sources, &PieceSource::is_slow) == 1 ||
      loads.estimate_wait_seconds(sources.back().drive) > kRepairWaitFactor * typical_wait + kRepairWaitSeconds;
  return has_straggler ? std::vector<PieceSource>() : sources;
}

StripeBlocks list_whole_pieces(const StripeLayout& layout, PieceMask pieces) {
  StripeBlocks blocks(layout.get_piece_count());
  for (const uint32_t index : list_pieces(pieces)) blocks[index] = make_block_set(0, layout.piece_size);
  return blocks;
}

bool is_piece_damaged(ErrorCode code) { return code == ErrorCode::kCorruption || code == ErrorCode::kIoError; }

}  // namespace

std::vector<PieceSource> select_sources(const FetchRequest& request, const SourceLoadTracker& loads) {
  const std::vector<PieceSource> sources = select_repair_sources(request, loads);
  return sources.empty() ? select_further_sources(request, loads, 0, 0) : sources;
}

StripeFetch::StripeFetch(ClusterClient& cluster, SourceLoadTracker& loads, FetchRequest request)
    : cluster_(cluster),
      loads_(loads),
      request_(std::move(request)),
      repair_sources_(select_repair_sources(request_, loads)),
      start_time_(get_time()) {
  if (repair_sources_.empty()) {
    start_missing_reads(0);
    return;
  }
  const StripeBlocks required = list_required_blocks(request_.layout, get_source_mask(repair_sources_),
                                                     list_whole_pieces(request_.layout, get_target_mask(request_)));
  for (const PieceSource& source : repair_sources_) start_read(source, required[source.piece_index]);
}

Task<std::optional<std::vector<PieceRange>>> StripeFetch::wait_for_repair() {
  while (!pending_drives_.empty() && pieces_.size() + pending_drives_.size() == repair_sources_.size()) {
    if (!co_await read_ended_.wait_until(get_deadline(kSourceCheckInterval)) && count_bypassed_sources() > 0) break;
  }
  scope_.cancel();
  pending_drives_.clear();
  std::vector<PieceRange> ranges = std::exchange(pieces_, {});
  const std::vector<PieceSource> sources = std::exchange(repair_sources_, {});
  if (ranges.size() < sources.size()) co_return std::nullopt;
  auto targets = co_await decode_pieces(ranges, get_source_mask(sources), get_target_mask(request_));
  if (targets.is_ok()) co_return *std::move(targets);
  for (const PieceRange& range : ranges) {
    if (const Status status = verify_piece_range(request_.stripe, request_.layout, range); !status.is_ok()) {
      co_await report_corruption(*std::ranges::find(sources, range.piece_index, &PieceSource::piece_index), status);
    }
  }
  co_return std::nullopt;
}

void StripeFetch::start_read(PieceSource source, const BlockSet& blocks) {
  pending_drives_[source.piece_index] = source.drive;
  scope_.spawn(
      read_source(source, blocks,
                  std::make_unique<SourceLoadTracker::PendingRead>(loads_, source.drive, blocks.count() * kBlockSize)),
      request_.traffic_class);
}

Task<Result<std::vector<PieceRange>>> StripeFetch::wait_for_pieces() {
  const RepairWait wait(RepairStage::kSources);
  if (!repair_sources_.empty()) {
    if (auto repaired = co_await wait_for_repair()) co_return *std::move(repaired);
    transient_error_ = {};
  }
  size_t bypassed_count = 0;
  while (!has_all_targets() && pieces_.size() < request_.layout.data_count) {
    if (is_preempted_) co_return Status(ErrorCode::kInterrupted, "an urgent repair preempted the fetch");
    start_missing_reads(bypassed_count);
    if (pending_drives_.empty()) {
      co_await scope_.join();
      Result<std::vector<PieceRange>> targets = co_await salvage_targets();
      if (targets.is_ok() || transient_error_.is_ok()) co_return targets;
      co_return Status(ErrorCode::kUnavailable, transient_error_.get_message());
    }
    if (!co_await read_ended_.wait_until(get_deadline(kSourceCheckInterval))) bypassed_count = count_bypassed_sources();
  }
  scope_.cancel();
  co_return co_await assemble_targets();
}

void StripeFetch::preempt_reads() {
  if (request_.traffic_class == TrafficClass::kUrgentRebuild || pending_drives_.empty()) return;
  is_preempted_ = true;
  scope_.cancel();
  pending_drives_.clear();
  read_ended_.notify_all();
}

Duration StripeFetch::get_median_read_time() const { return read_times_.at(read_times_.size() / 2); }

void StripeFetch::start_missing_reads(size_t extra_count) {
  PieceMask covered = get_source_mask(pieces_);
  for (const auto& [index, drive] : pending_drives_) covered |= 1U << index;
  for (const PieceSource& source : select_further_sources(request_, loads_, covered, extra_count)) {
    std::erase_if(request_.sources, [&](const PieceSource& other) {
      return other.drive == source.drive && other.piece_index == source.piece_index;
    });
    start_read(source, make_block_set(0, request_.layout.piece_size));
  }
}

Task<> StripeFetch::read_source(PieceSource source, BlockSet blocks,
                                std::unique_ptr<SourceLoadTracker::PendingRead> pending_read) {
  Result<PieceRange> piece = co_await read_piece(source, blocks, *pending_read);
  pending_read.reset();
  if (const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(source.drive)) {
    loads_.get_prober().record_outcome(*server, source.drive, piece.get_code());
  }
  if (piece.is_ok()) {
    pieces_.push_back(*std::move(piece));
    cluster_.get_endpoint().get_peer_health()->get_budget().record_prompt_transfer(blocks.count() * kBlockSize);
    read_times_.push_back(get_time() - start_time_);
  } else if (is_piece_damaged(piece.get_code())) {
    if (std::ranges::count(request_.damaged_sources, source) == 0) request_.damaged_sources.push_back(source);
    co_await report_corruption(source, piece.get_status());
  } else if (piece.get_code() != ErrorCode::kNotFound) {
    transient_error_ =
        piece.get_status().add_context("reading from " + describe_drive(cluster_.get_map(), source.drive));
  }
  pending_drives_.erase(source.piece_index);
  read_ended_.notify_all();
}

Task<Result<PieceRange>> StripeFetch::read_range(PieceSource source, BlockSpan span, BlockSet omitted,
                                                 SourceLoadTracker::PendingRead* pending_read) {
  const StripeLayout& layout = request_.layout;
  proto::ReadPiece::Request request;
  request.set_drive_id(source.drive);
  request.set_group_id(request_.group);
  request.set_slot(layout.get_slot(request_.stripe, source.piece_index));
  request.set_stripe_id(request_.stripe);
  request.set_offset(span.offset);
  request.set_length(span.length);
  request.set_omitted_blocks(serialize_block_set(omitted));
  *request.mutable_expected_layout() = serialize_layout(layout);
  const TimePoint call_time = get_time();
  DCFS_CO_ASSIGN_OR_RETURN(auto reply,
                           co_await call_drive<proto::ReadPiece>(cluster_, source.drive, std::move(request), {},
                                                                 {kBackgroundTimeout, request_.traffic_class}));
  RepairClock::get_current().record_read(get_time() - call_time, reply.response.drive_time_us() * 1us);
  if (pending_read != nullptr) {
    pending_read->record_reply(std::chrono::microseconds(reply.response.queue_delay_us()), reply.response.bandwidth());
  }
  if (const uint64_t size = span.length - omitted.count() * kBlockSize; reply.payload.size() != size) {
    co_return make_error(ErrorCode::kCorruption, "the reply has {} bytes, expected {}", reply.payload.size(), size);
  }
  PieceRange range{source.piece_index, span.offset, std::move(reply.payload),
                   std::move(*reply.response.mutable_checksums()), omitted};
  DCFS_CO_RETURN_IF_ERROR(check_range_shape(layout, range));
  co_return range;
}

Task<Result<PieceRange>> StripeFetch::read_piece(PieceSource source, BlockSet blocks,
                                                 SourceLoadTracker::PendingRead& pending_read) {
  const StripeLayout& layout = request_.layout;
  const BlockSpan span{0, layout.piece_size};
  DCFS_CO_ASSIGN_OR_RETURN(PieceRange piece,
                           co_await read_range(source, span, make_block_set(span) & ~blocks, &pending_read));
  // A repaired data piece must match the checksums that the parity carries, which also verifies its sources.
  const bool is_verified_by_result = !repair_sources_.empty() && !layout.is_parity(request_.target_indexes.front());
  if (!is_verified_by_result) DCFS_CO_RETURN_IF_ERROR(verify_piece_range(request_.stripe, layout, piece));
  co_return piece;
}

Task<Result<std::vector<PieceRange>>> StripeFetch::salvage_targets() {
  const StripeLayout& layout = request_.layout;
  const Status shortage = make_error(ErrorCode::kCorruption, "stripe {} has {} intact pieces and needs {}",
                                     request_.stripe, pieces_.size(), layout.data_count);
  if (request_.damaged_sources.empty()) co_return shortage;
  PartialStripe stripe(request_.stripe, layout);
  for (const PieceRange& piece : pieces_) stripe.add_range(piece);
  for (const PieceSource& source : request_.damaged_sources) {
    const RangeReader read = [&](BlockSpan span) { return read_range(source, span, {}, nullptr); };
    const auto ranges = co_await read_readable_ranges(read, {0, layout.piece_size});
    if (ranges.is_ok()) {
      for (const PieceRange& range : *ranges) stripe.add_range(range);
    } else if (ranges.get_code() != ErrorCode::kNotFound && !is_piece_damaged(ranges.get_code())) {
      transient_error_ =
          ranges.get_status().add_context("reading from " + describe_drive(cluster_.get_map(), source.drive));
    }
  }
  read_times_.push_back(get_time() - start_time_);
  for (uint32_t block = 0; block < layout.piece_size / kBlockSize; block += layout.get_codeword_depth()) {
    co_await yield_if_due();
    DCFS_CO_RETURN_IF_ERROR(stripe.restore_codeword(block));
  }
  std::vector<PieceRange> targets;
  for (const uint32_t index : request_.target_indexes) {
    std::optional<PieceRange> piece = stripe.find_piece(index);
    if (!piece) co_return shortage;
    targets.push_back(*std::move(piece));
  }
  co_return targets;
}

// The handler outlives a call that times out, so the report takes effect without this fetch waiting for it.
Task<> StripeFetch::report_corruption(PieceSource source, Status error) {
  DCFS_LOG_WARNING("{} has a damaged piece of stripe {}: {}", describe_drive(cluster_.get_map(), source.drive),
                   request_.stripe, error.to_string());
  proto::VerifyPieces::Request request;
  request.set_drive_id(source.drive);
  proto::VerifyPieces::Piece& piece = *request.add_pieces();
  piece.mutable_stripe()->set_id(request_.stripe);
  piece.mutable_stripe()->set_group_id(request_.group);
  *piece.mutable_stripe()->mutable_layout() = serialize_layout(request_.layout);
  piece.set_piece_index(source.piece_index);
  std::ignore = co_await call_drive<proto::VerifyPieces>(cluster_, source.drive, std::move(request), {},
                                                         {kCorruptionReportTimeout, request_.traffic_class});
}

size_t StripeFetch::count_bypassed_sources() {
  DriveProber& prober = loads_.get_prober();
  ExtraWorkBudget& budget = cluster_.get_endpoint().get_peer_health()->get_budget();
  // Without one of its sources, a repair starts again as a decode.
  const uint64_t extra_bytes =
      uint64_t{request_.layout.piece_size} * (repair_sources_.empty() ? 1 : request_.layout.data_count);
  const Duration elapsed = get_time() - start_time_;
  const bool are_slow =
      pieces_.size() > 2 * pending_drives_.size() && elapsed > kSlowSourceFactor * read_times_.back() &&
      elapsed > kRepairWaitFactor * loads_.get_mean_read_time() &&
      loads_.count_drives_pending_since(get_time() - elapsed / kSlowSourceFactor) <= kMaxSlowDriveCount;
  size_t count = 0;
  for (const auto& [index, drive] : pending_drives_) {
    prober.check_request(drive, start_time_);
    const PieceMask piece = 1U << index;
    if (are_slow && (bypassed_pieces_ & piece) == 0 && budget.try_spend(ExtraWork::kReroute, extra_bytes))
      bypassed_pieces_ |= piece;
    if ((bypassed_pieces_ & piece) != 0 || prober.is_unresponsive(drive)) ++count;
  }
  return count;
}

bool StripeFetch::has_all_targets() const {
  return std::ranges::all_of(request_.target_indexes, [&](uint32_t index) {
    return std::ranges::count(pieces_, index, &PieceRange::piece_index) > 0;
  });
}

// Decodes on this thread, whose cache holds what it has just received.
Task<Result<std::vector<PieceRange>>> StripeFetch::decode_pieces(std::vector<PieceRange> ranges, PieceMask sources,
                                                                 PieceMask targets) const {
  const StripeLayout& layout = request_.layout;
  DCFS_CO_ASSIGN_OR_RETURN(const auto reconstruction, Reconstruction::create(request_.stripe, layout, ranges, sources,
                                                                             list_whole_pieces(layout, targets)));
  while (!reconstruction->is_complete()) {
    co_await yield_if_due();
    DCFS_CO_RETURN_IF_ERROR(reconstruction->run_step());
  }
  co_return reconstruction->take_results();
}

Task<Result<std::vector<PieceRange>>> StripeFetch::assemble_targets() {
  std::vector<PieceRange> pieces = std::move(pieces_);
  if (const PieceMask missing = get_target_mask(request_) & ~get_source_mask(pieces); missing != 0) {
    const PieceMask sources = get_source_mask(std::span(pieces).first(request_.layout.data_count));
    DCFS_CO_ASSIGN_OR_RETURN(auto decoded, co_await decode_pieces(pieces, sources, missing));
    std::ranges::move(decoded, std::back_inserter(pieces));
  }
  std::vector<PieceRange> targets;
  targets.reserve(request_.target_indexes.size());
  for (const uint32_t index : request_.target_indexes) {
    targets.push_back(std::move(*std::ranges::find(pieces, index, &PieceRange::piece_index)));
  }
  co_return targets;
}

}  // namespace dcfs::storage
