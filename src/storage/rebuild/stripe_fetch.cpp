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

constexpr Duration kSourceCheckInterval = timeouts::kStallTimeout;
constexpr Duration kCorruptionReportTimeout = 1s;
// A decode replaces a source by one other, and has then paid for both. The factor allows for the variance of waits.
constexpr double kReplacementPriceFactor = 3;

StripeBlocks list_whole_pieces(const StripeLayout& layout, PieceMask pieces) {
  StripeBlocks blocks(layout.get_piece_count());
  for (const uint32_t index : list_pieces(pieces)) blocks[index] = make_block_set(0, layout.piece_size);
  return blocks;
}

bool is_piece_damaged(ErrorCode code) { return code == ErrorCode::kCorruption || code == ErrorCode::kIoError; }

}  // namespace

proto::ReadPiece::Request make_read_request(const FetchRequest& fetch, const PieceSource& source, BlockSpan span,
                                            const BlockSet& omitted) {
  proto::ReadPiece::Request request;
  request.set_drive_id(source.drive);
  request.set_group_id(fetch.group);
  request.set_slot(fetch.layout.get_slot(fetch.stripe, source.piece_index));
  request.set_stripe_id(fetch.stripe);
  request.set_offset(span.offset);
  request.set_length(span.length);
  request.set_omitted_blocks(serialize_block_set(omitted));
  *request.mutable_expected_layout() = serialize_layout(fetch.layout);
  return request;
}

StripeFetch::StripeFetch(ClusterClient& cluster, SourceLoadTracker& loads, FetchRequest request)
    : cluster_(cluster), loads_(loads), request_(std::move(request)) {
  update_plan();
  for (const BlockSet& blocks : required_blocks_)
    traffic_.set_minimum_bytes(traffic_.minimum_bytes() + blocks.count() * kBlockSize);
  start_missing_reads();
}

StripeFetch::~StripeFetch() {
  const bool has_result = traffic_.produced_bytes() > 0;
  traffic_.set_minimum_bytes(has_result ? std::min(traffic_.minimum_bytes(), received_bytes_) : 0);
  const uint64_t extra_bytes = received_bytes_ - traffic_.minimum_bytes();
  if (!has_result) {
    traffic_.set_abandoned_bytes(extra_bytes);
  } else if (has_failed_source_) {
    traffic_.set_failure_bytes(extra_bytes);
  } else {
    traffic_.set_omission_bytes(extra_bytes);
  }
  loads_.get_table().add_traffic(traffic_);
}

Task<Result<std::vector<PieceRange>>> StripeFetch::wait_for_pieces() {
  const RepairWait wait(RepairStage::kSources);
  Result<std::vector<PieceRange>> targets = co_await fetch_targets();
  active_sources_.clear();
  if (targets.is_ok()) traffic_.set_produced_bytes(targets->size() * request_.layout.piece_size);
  co_return targets;
}

Task<Result<std::vector<PieceRange>>> StripeFetch::fetch_targets() {
  const auto is_complete = [&](const PieceSource& source) { return get_missing_blocks(source.piece_index).none(); };
  while (!is_preempted_) {
    if (is_repairing() && std::ranges::all_of(sources_, is_complete)) {
      if (auto targets = co_await repair_target()) co_return *std::move(targets);
    }
    if (std::vector<PieceRange> pieces = list_whole_ranges();
        pieces.size() >= request_.layout.data_count || (get_target_mask(request_) & ~get_source_mask(pieces)) == 0) {
      scope_.cancel();
      active_sources_.clear();
      co_return co_await assemble_targets(std::move(pieces));
    }
    start_missing_reads();
    if (!has_pending_read()) {
      Result<std::vector<PieceRange>> targets = co_await salvage_targets();
      if (targets.is_ok() || transient_error_.is_ok()) co_return targets;
      co_return Status(ErrorCode::kUnavailable, transient_error_.get_message());
    }
    if (!co_await read_ended_.wait_until(get_deadline(kSourceCheckInterval))) check_pending_reads();
  }
  co_return Status(ErrorCode::kInterrupted, "an urgent repair preempted the fetch");
}

void StripeFetch::preempt_reads() {
  if (request_.traffic_class == TrafficClass::kUrgentRebuild || !has_pending_read()) return;
  is_preempted_ = true;
  scope_.cancel();
  read_ended_.notify_all();
}

Duration StripeFetch::get_median_read_time() const { return read_times_.at(read_times_.size() / 2); }

void StripeFetch::record_read_time(Duration time) {
  read_times_.insert(std::ranges::upper_bound(read_times_, time), time);
}

bool StripeFetch::has_pending_read() const {
  return std::ranges::any_of(active_sources_, [](const auto& entry) { return entry.second.is_pending; });
}

void StripeFetch::update_plan() {
  const StripeLayout& layout = request_.layout;
  preferences_.started = 0;
  for (const auto& [index, source] : active_sources_) preferences_.started |= 1U << index;
  sources_ = select_sources(request_, loads_, preferences_);
  // Of several drives with one piece, only one is read at a time.
  for (PieceSource& source : sources_) {
    if (const auto active = active_sources_.find(source.piece_index); active != active_sources_.end())
      source = active->second;
  }
  preferences_.allows_repair &= is_repairing() || sources_.size() < layout.data_count;
  required_blocks_ = is_repairing() ? list_required_blocks(layout, get_source_mask(sources_),
                                                           list_whole_pieces(layout, get_target_mask(request_)))
                                    : list_whole_pieces(layout, get_source_mask(sources_));
}

BlockSet StripeFetch::get_missing_blocks(uint32_t piece_index) const {
  const auto source = active_sources_.find(piece_index);
  const bool has_range = source != active_sources_.end() && source->second.range;
  return has_range ? required_blocks_[piece_index] & source->second.range->omitted : required_blocks_[piece_index];
}

// Each source of a repair may decline its read, because only it knows its present queue. The one with the highest price
// among those that have declined is left until the others have answered: a decode needs their blocks too, and their
// replies bring the prices that decide between the two methods.
void StripeFetch::start_missing_reads() {
  std::vector<PieceSource> declining_sources;
  for (const PieceSource& source : sources_) {
    const auto active = active_sources_.find(source.piece_index);
    const bool is_active = active != active_sources_.end();
    if ((is_active && active->second.is_pending) || get_missing_blocks(source.piece_index).none()) continue;
    if (is_repairing() && is_active && active->second.has_declined) {
      declining_sources.push_back(source);
    } else {
      start_read(source, is_repairing() ? compute_max_price(source, WaitKind::kReported) : 0);
    }
  }
  if (declining_sources.empty()) return;

  const PieceSource candidate = std::ranges::max(declining_sources, {}, [&](const PieceSource& source) {
    return get_path(source, WaitKind::kReported).compute_price(request_.layout.piece_size / 2);
  });
  for (const PieceSource& source : declining_sources) {
    if (source != candidate) start_read(source, /*max_price=*/0);
  }
  const auto is_complete = [&](const PieceSource& source) {
    return source == candidate || get_missing_blocks(source.piece_index).none();
  };
  if (!std::ranges::all_of(sources_, is_complete)) return;
  if (!is_bottleneck(candidate, WaitKind::kReported)) return start_read(candidate, /*max_price=*/0);
  preferences_.omitted |= 1U << candidate.piece_index;
  update_plan();
  start_missing_reads();
}

void StripeFetch::start_read(const PieceSource& source, double max_price) {
  const BlockSet blocks = get_missing_blocks(source.piece_index);
  ActiveSource& active = active_sources_.try_emplace(source.piece_index, ActiveSource{source}).first->second;
  active.is_pending = true;
  active.has_declined = false;
  active.start_time = get_time();
  auto transfer = std::make_unique<LoadTable::PendingTransfer>(loads_.get_table().get_loads(), cluster_.get_map(),
                                                               source.drive, blocks.count() * kBlockSize);
  scope_.spawn(read_source(source, blocks, max_price, std::move(transfer)), request_.traffic_class);
}

Task<> StripeFetch::read_source(PieceSource source, BlockSet blocks, double max_price,
                                std::unique_ptr<LoadTable::PendingTransfer> transfer) {
  const BlockSpan span{0, request_.layout.piece_size};
  Result<PieceRange> range =
      co_await read_range(source, span, make_block_set(span) & ~blocks, max_price, transfer.get());
  transfer.reset();
  if (const proto::ServerRecord* server = cluster_.get_map().find_server_of_drive(source.drive)) {
    loads_.get_prober().record_outcome(*server, source.drive, range.get_code());
  }
  ActiveSource& active = active_sources_.at(source.piece_index);
  const Status status = range.is_ok() ? accept_range(active, *std::move(range)) : range.get_status();
  if (status.is_ok()) {
    cluster_.get_endpoint().get_peer_health()->get_budget().record_prompt_transfer(blocks.count() * kBlockSize);
    active.read_time = get_time() - active.start_time;
    record_read_time(active.read_time);
  }
  if (status.is_ok() || active.has_declined) {
    active.is_pending = false;
  } else {
    co_await remove_failed_source(source, status);
  }
  read_ended_.notify_all();
}

Task<Result<PieceRange>> StripeFetch::read_range(PieceSource source, BlockSpan span, BlockSet omitted, double max_price,
                                                 LoadTable::PendingTransfer* transfer) {
  const StripeLayout& layout = request_.layout;
  proto::ReadPiece::Request request = make_read_request(request_, source, span, omitted);
  request.set_max_price(max_price);
  const TimePoint call_time = get_time();
  DCFS_CO_ASSIGN_OR_RETURN(auto reply,
                           co_await call_drive<proto::ReadPiece>(cluster_, source.drive, std::move(request), {},
                                                                 {kBackgroundTimeout, request_.traffic_class}));
  if (transfer != nullptr) transfer->record_report(parse_load_report(reply.response));
  received_bytes_ += reply.payload.size();
  traffic_.set_checksum_bytes(traffic_.checksum_bytes() + reply.response.checksums().size());
  if (max_price > 0 && reply.response.is_declined()) {
    active_sources_.at(source.piece_index).has_declined = true;
    traffic_.set_declined_read_count(traffic_.declined_read_count() + 1);
    co_return Status(ErrorCode::kOverloaded, "the source has declined the read");
  }
  RepairClock::get_current().record_read(get_time() - call_time, reply.response.drive_time_us() * 1us);
  if (const uint64_t size = span.length - omitted.count() * kBlockSize; reply.payload.size() != size) {
    co_return make_error(ErrorCode::kCorruption, "the reply has {} bytes, expected {}", reply.payload.size(), size);
  }
  PieceRange range{source.piece_index, span.offset, std::move(reply.payload),
                   std::move(*reply.response.mutable_checksums()), omitted};
  DCFS_CO_RETURN_IF_ERROR(check_range_shape(layout, range));
  co_return range;
}

Status StripeFetch::accept_range(ActiveSource& source, PieceRange range) const {
  const StripeLayout& layout = request_.layout;
  if (source.range) range = merge_piece_ranges(layout, *source.range, range);
  // A repaired data piece must match the checksums that the parity carries, which also verifies its sources.
  const bool is_verified_by_result = range.omitted.any() && !layout.is_parity(request_.target_indexes.front());
  if (!is_verified_by_result) DCFS_RETURN_IF_ERROR(verify_piece_range(request_.stripe, layout, range));
  source.range = std::move(range);
  return {};
}

Task<> StripeFetch::remove_failed_source(PieceSource source, Status error) {
  if (is_piece_damaged(error.get_code())) {
    if (std::ranges::count(request_.damaged_sources, source) == 0) request_.damaged_sources.push_back(source);
    co_await report_corruption(source, error);
  } else if (error.get_code() != ErrorCode::kNotFound) {
    transient_error_ = error.add_context("reading from " + describe_drive(cluster_.get_map(), source.drive));
  }
  has_failed_source_ = true;
  active_sources_.erase(source.piece_index);
  std::erase_if(request_.sources, [&](const PieceSource& other) {
    return other.drive == source.drive && other.piece_index == source.piece_index;
  });
  preferences_.omitted &= ~(1U << source.piece_index);
  preferences_.unresponsive &= ~(1U << source.piece_index);
  update_plan();
}

TransferPath StripeFetch::get_path(const PieceSource& source, WaitKind wait_kind) const {
  TransferPath path = loads_.get_table().get_loads().get_path(cluster_.get_map(), source.drive);
  const auto position = active_sources_.find(source.piece_index);
  if (wait_kind == WaitKind::kMeasured && position != active_sources_.end()) {
    const ActiveSource& active = position->second;
    path.raise_delay(active.is_pending ? get_time() - active.start_time : active.read_time);
  }
  return path;
}

double StripeFetch::compute_max_price(const PieceSource& source, WaitKind wait_kind) const {
  const uint64_t byte_count = required_blocks_[source.piece_index].count() * kBlockSize;
  double highest_price = 0;
  double mean_price = 0;
  for (const PieceSource& other : sources_) {
    if (other == source) continue;
    const double price = get_path(other, wait_kind).compute_price(byte_count);
    highest_price = std::max(highest_price, price);
    mean_price += price / static_cast<double>(sources_.size() - 1);
  }
  const double own_price =
      compute_price(cluster_.get_endpoint().measure_link_load(request_.traffic_class).inbound, byte_count);
  // A decode needs one spare piece instead.
  if (!is_repairing()) return kReplacementPriceFactor * mean_price + (kReplacementPriceFactor - 1) * own_price;
  // A repair needs the other half from each other source. Prices vary from one reply to the next, so with their mean, a
  // source would often be omitted at the expense of another that is as slow: see journal/load-signal.md.
  const double read_count = request_.layout.data_count;
  const double price = read_count * (highest_price + own_price);
  // Omitting a source that has accepted its read saves only time: the bytes still load it, and are then discarded.
  return wait_kind == WaitKind::kMeasured ? read_count * price : price;
}

bool StripeFetch::is_bottleneck(const PieceSource& source, WaitKind wait_kind) const {
  return sources_.size() >= request_.layout.data_count && sources_.size() > 1 &&
         get_path(source, wait_kind)
             .exceeds_price(required_blocks_[source.piece_index].count() * kBlockSize,
                            compute_max_price(source, wait_kind));
}

void StripeFetch::check_pending_reads() {
  DriveProber& prober = loads_.get_prober();
  ExtraWorkBudget& budget = cluster_.get_endpoint().get_peer_health()->get_budget();
  const uint64_t extra_bytes =
      uint64_t{request_.layout.piece_size} * (is_repairing() ? request_.layout.data_count / 2 : 1);
  const SourcePreferences old_preferences = preferences_;
  preferences_.unresponsive = 0;
  for (const auto& [index, source] : active_sources_) {
    if (!source.is_pending) continue;
    prober.check_request(source.drive, source.start_time);
    const PieceMask piece = 1U << index;
    if (prober.is_unresponsive(source.drive)) {
      preferences_.unresponsive |= piece;
      has_failed_source_ = true;
    } else if ((get_source_mask(sources_) & ~preferences_.omitted & piece) != 0 &&
               is_bottleneck(source, WaitKind::kMeasured) && budget.try_spend(ExtraWork::kReroute, extra_bytes)) {
      preferences_.omitted |= piece;
    }
  }
  if (preferences_ != old_preferences) update_plan();
}

Task<std::optional<std::vector<PieceRange>>> StripeFetch::repair_target() {
  scope_.cancel();
  std::erase_if(active_sources_, [](const auto& entry) { return !entry.second.range; });
  std::vector<PieceRange> ranges;
  for (auto& [index, source] : active_sources_) {
    source.is_pending = false;
    ranges.push_back(*source.range);
  }
  auto targets = co_await decode_pieces(ranges, get_source_mask(sources_), get_target_mask(request_));
  if (targets.is_ok()) co_return *std::move(targets);
  // The fault may be in the checksum of an omitted block, which only that block reveals.
  preferences_.allows_repair = false;
  has_failed_source_ = true;
  for (const PieceRange& range : ranges) {
    if (const Status status = verify_piece_range(request_.stripe, request_.layout, range); !status.is_ok())
      co_await remove_failed_source(active_sources_.at(range.piece_index), status);
  }
  update_plan();
  co_return std::nullopt;
}

std::vector<PieceRange> StripeFetch::list_whole_ranges() const {
  std::vector<PieceRange> ranges;
  for (const auto& [index, source] : active_sources_) {
    if (source.range && source.range->omitted.none()) ranges.push_back(*source.range);
  }
  return ranges;
}

Task<Result<std::vector<PieceRange>>> StripeFetch::assemble_targets(std::vector<PieceRange> pieces) const {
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

Task<Result<std::vector<PieceRange>>> StripeFetch::salvage_targets() {
  const StripeLayout& layout = request_.layout;
  const TimePoint start_time = get_time();
  const std::vector<PieceRange> pieces = list_whole_ranges();
  const Status shortage = make_error(ErrorCode::kCorruption, "stripe {} has {} intact pieces and needs {}",
                                     request_.stripe, pieces.size(), layout.data_count);
  if (request_.damaged_sources.empty()) co_return shortage;
  PartialStripe stripe(request_.stripe, layout);
  for (const PieceRange& piece : pieces) stripe.add_range(piece);
  for (const PieceSource& source : request_.damaged_sources) {
    const RangeReader read = [&](BlockSpan span) { return read_range(source, span, {}, /*max_price=*/0, nullptr); };
    const auto ranges = co_await read_readable_ranges(read, {0, layout.piece_size});
    if (ranges.is_ok()) {
      for (const PieceRange& range : *ranges) stripe.add_range(range);
    } else if (ranges.get_code() != ErrorCode::kNotFound && !is_piece_damaged(ranges.get_code())) {
      transient_error_ =
          ranges.get_status().add_context("reading from " + describe_drive(cluster_.get_map(), source.drive));
    }
  }
  record_read_time(get_time() - start_time);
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

}  // namespace dcfs::storage
