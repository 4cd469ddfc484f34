#include "storage/rebuild/stripe_range.h"

#include <algorithm>

#include "storage/rebuild/task_plan.h"

namespace dcfs::storage {
namespace {

constexpr uint64_t kMinPieceCharge = 32 * kKiB;

Task<std::optional<std::vector<PieceRange>>> decode_stripe(ClusterClient& cluster, SourceLoadTracker& loads,
                                                           FetchRequest request) {
  StripeFetch fetch(cluster, loads, std::move(request));
  Result<std::vector<PieceRange>> pieces = co_await fetch.wait_for_pieces();
  if (!pieces.is_ok()) co_return std::nullopt;
  co_return *std::move(pieces);
}

Result<FetchRequest> parse_range_stripe(const proto::DecodeRange::Entry& entry, TrafficClass traffic_class) {
  DCFS_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(entry.stripe().layout()));
  FetchRequest request{entry.stripe().group_id(), entry.stripe().id(), layout, {}, {}, traffic_class};
  if (entry.target_indexes().empty() || entry.sources_size() > kMaxHolderCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} targets and {} sources: expected 1 or more, and at most {}",
                      entry.target_indexes_size(), entry.sources_size(), kMaxHolderCount);
  }
  for (const uint32_t index : entry.target_indexes()) {
    if (index >= layout.get_piece_count() || std::ranges::count(request.target_indexes, index) > 0)
      return make_error(ErrorCode::kInvalidArgument, "target index {} is out of range or repeated", index);
    request.target_indexes.push_back(index);
  }
  for (const proto::DecodeRange::Source& source : entry.sources()) {
    if (source.piece_index() >= layout.get_piece_count())
      return make_error(ErrorCode::kInvalidArgument, "source index {} is out of range", source.piece_index());
    request.sources.push_back({source.drive_id(), source.piece_index(), source.is_spare(), source.is_slow()});
  }
  return request;
}

}  // namespace

uint64_t get_piece_charge(const StripeLayout& layout) { return std::max<uint64_t>(layout.piece_size, kMinPieceCharge); }

uint64_t get_range_charge(const FetchRequest& request) {
  return request.target_indexes.size() * get_piece_charge(request.layout);
}

Locality get_locality(const FetchRequest& request) {
  if (request.traffic_class > TrafficClass::kGentleRebuild || !request.damaged_sources.empty() ||
      get_range_charge(request) > kMaxRangeSize) {
    return Locality::kThread;
  }
  const auto is_parity = [&](uint32_t index) { return request.layout.is_parity(index); };
  const auto has_source = [&](uint32_t index) {
    return std::ranges::count(request.sources, index, &PieceSource::piece_index) > 0;
  };
  const bool is_verifiable = std::ranges::none_of(request.target_indexes, is_parity) &&
                             std::ranges::any_of(request.sources, is_parity, &PieceSource::piece_index);
  return is_verifiable && !std::ranges::all_of(request.target_indexes, has_source) ? Locality::kCluster
                                                                                   : Locality::kServer;
}

Task<DecodedRange> decode_range_locally(ClusterClient& cluster, SourceLoadTracker& loads, StripeRange range) {
  std::vector<Task<DecodedRange::value_type>> stripes;
  stripes.reserve(range.size());
  for (FetchRequest& request : range) stripes.push_back(decode_stripe(cluster, loads, std::move(request)));
  co_return co_await when_all(std::move(stripes));
}

proto::DecodeRange::Request serialize_range(const StripeRange& range) {
  proto::DecodeRange::Request message;
  for (const FetchRequest& request : range) {
    proto::DecodeRange::Entry& entry = *message.add_entries();
    entry.mutable_stripe()->set_id(request.stripe);
    entry.mutable_stripe()->set_group_id(request.group);
    *entry.mutable_stripe()->mutable_layout() = serialize_layout(request.layout);
    entry.mutable_target_indexes()->Assign(request.target_indexes.begin(), request.target_indexes.end());
    for (const PieceSource& source : request.sources) {
      proto::DecodeRange::Source& added_source = *entry.add_sources();
      added_source.set_drive_id(source.drive);
      added_source.set_piece_index(source.piece_index);
      added_source.set_is_spare(source.is_spare);
      added_source.set_is_slow(source.is_slow);
    }
  }
  return message;
}

Result<StripeRange> parse_range(const proto::DecodeRange::Request& request, TrafficClass traffic_class) {
  if (traffic_class != TrafficClass::kUrgentRebuild && traffic_class != TrafficClass::kGentleRebuild) {
    return make_error(ErrorCode::kInvalidArgument, "traffic class {} is not one of a rebuild",
                      static_cast<int>(traffic_class));
  }
  StripeRange range;
  uint64_t size = 0;
  for (const proto::DecodeRange::Entry& entry : request.entries()) {
    DCFS_ASSIGN_OR_RETURN(FetchRequest stripe, parse_range_stripe(entry, traffic_class));
    size += get_range_charge(stripe);
    if (size > kMaxRangeSize)
      return make_error(ErrorCode::kInvalidArgument, "the range exceeds {}", format_size(kMaxRangeSize));
    range.push_back(std::move(stripe));
  }
  return range;
}

}  // namespace dcfs::storage
