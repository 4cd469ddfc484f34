#include "storage/piece_service.h"

#include <functional>

#include "cluster/generation.h"

namespace dcfs::storage {
namespace {

constexpr int kConcurrentVerificationCount = 4;

// The control class bypasses the scheduler, so piece traffic that arrives in it gets `default_class`.
TrafficClass get_drive_class(const CallContext& context, TrafficClass default_class) {
  return context.traffic_class == TrafficClass::kControl ? default_class : context.traffic_class;
}

Status validate_read(const proto::ReadPiece::Request& request, const std::optional<StripeLayout>& layout) {
  bool is_found = layout.has_value();
  if (is_found && request.has_expected_layout()) {
    DCFS_ASSIGN_OR_RETURN(const StripeLayout expected_layout, parse_layout(request.expected_layout()));
    is_found = expected_layout == layout;
  }
  if (!is_found) {
    return make_error(ErrorCode::kNotFound, "drive {} has no piece of stripe {} in slot {} of group {}",
                      request.drive_id(), request.stripe_id(), request.slot(), request.group_id());
  }
  if (request.length() == 0 || request.offset() % kBlockSize != 0 || request.length() % kBlockSize != 0 ||
      uint64_t{request.offset()} + request.length() > layout->piece_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset {} and length {} are not a block range of a piece of {} bytes", request.offset(),
                      request.length(), layout->piece_size);
  }
  return {};
}

}  // namespace

PieceService::PieceService(ClusterClient& cluster, DriveSet& drives, PieceWriter& writer, PieceRepairer& repairer)
    : cluster_(cluster), drives_(drives), writer_(writer), repairer_(repairer), service_(cluster.get_endpoint()) {
  service_.add_method<proto::ReadPiece>(Role::kClient, std::bind_front(&PieceService::read_piece, this),
                                        OnCancellation::kStop);
  service_.add_method<proto::WritePiece>(Role::kClient, std::bind_front(&PieceService::write_piece, this));
  service_.add_method<proto::VerifyPieces>(Role::kClient, std::bind_front(&PieceService::verify_pieces, this));
  service_.add_method<proto::DeleteStripes>(Role::kServer, std::bind_front(&PieceService::delete_stripes, this));
  service_.add_method<proto::StoreRebuiltPiece>(Role::kServer,
                                                std::bind_front(&PieceService::store_rebuilt_piece, this));
}

Task<Result<proto::ReadPiece::Response>> PieceService::read_piece(proto::ReadPiece::Request request,
                                                                  CallContext& context) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, drives_.find_readable_drive(request.drive_id()));
  PieceStore& store = drive->get_store();
  const PieceKey key{{request.group_id(), request.slot()}, request.stripe_id()};
  const std::optional<StripeLayout> layout = store.find_piece(key);
  DCFS_CO_RETURN_IF_ERROR(validate_read(request, layout));
  const std::optional<BlockSet> omitted = parse_block_set(request.omitted_blocks());
  if (!omitted)
    co_return make_error(ErrorCode::kInvalidArgument, "omitted_blocks has {} bytes", request.omitted_blocks().size());
  const TrafficClass traffic_class = get_drive_class(context, TrafficClass::kClientRead);
  const bool is_for_client = traffic_class <= TrafficClass::kReadAhead;
  if (is_for_client) drive->get_usage().record_client_read(key.slot, request.length());
  const bool is_mapped = is_for_client && context.can_send_files && omitted->none();
  const auto hot_piece =
      traffic_class == TrafficClass::kReadAhead && omitted->none()
          ? hot_pieces_.record_read(request.drive_id(), drive, key, layout->piece_size, request.length())
          : std::nullopt;
  const auto read = [&] {
    if (hot_piece) return read_hot_piece(*hot_piece, request.offset(), request.length());
    if (is_mapped) return store.map_piece(key, request.offset(), request.length(), traffic_class);
    return store.read_piece(key, request.offset(), request.length(), traffic_class, *omitted);
  };
  DCFS_CO_ASSIGN_OR_RETURN(StoredRange range, co_await read());

  context.response_payload.push_back(std::move(range.data));
  proto::ReadPiece::Response response;
  response.set_checksums(std::move(range.checksums));
  const Duration queue_delay =
      std::max(store.estimate_queue_delay(traffic_class), cluster_.get_endpoint().estimate_queue_delay(traffic_class));
  response.set_queue_delay_us(std::min<int64_t>(queue_delay / 1us, UINT32_MAX));
  response.set_bandwidth(static_cast<uint64_t>(
      std::min(store.get_measured_bandwidth(), cluster_.get_endpoint().get_measured_outbound_bandwidth())));
  co_return response;
}

Task<Result<proto::WritePiece::Response>> PieceService::write_piece(proto::WritePiece::Request request,
                                                                    CallContext& context) {
  DCFS_CO_ASSIGN_OR_RETURN(PieceWrite write, parse_piece_write(std::move(request), std::move(context.request_payload)));
  DCFS_CO_RETURN_IF_ERROR(
      co_await writer_.write_new_piece(std::move(write), get_drive_class(context, TrafficClass::kClientWrite)));
  co_return proto::WritePiece::Response();
}

Task<Result<proto::StoreRebuiltPiece::Response>> PieceService::store_rebuilt_piece(
    proto::StoreRebuiltPiece::Request request, CallContext& context) {
  DCFS_CO_ASSIGN_OR_RETURN(PieceWrite write,
                           parse_piece_write(std::move(*request.mutable_piece()), std::move(context.request_payload)));
  const TrafficClass traffic_class = get_drive_class(context, TrafficClass::kGentleRebuild);
  DCFS_CO_RETURN_IF_ERROR(co_await writer_.write_rebuilt_piece(std::move(write), traffic_class));
  co_return proto::StoreRebuiltPiece::Response();
}

Task<Result<proto::VerifyPieces::Response>> PieceService::verify_pieces(proto::VerifyPieces::Request request,
                                                                        CallContext& context) {
  const TrafficClass traffic_class = get_drive_class(context, TrafficClass::kMaintenance);
  proto::VerifyPieces::Response response;
  for (int first = 0; first < request.pieces_size(); first += kConcurrentVerificationCount) {
    std::vector<Task<Result<proto::VerifyPieces::Outcome>>> verifications;
    for (int index = first; index < std::min(first + kConcurrentVerificationCount, request.pieces_size()); ++index) {
      verifications.push_back(verify_piece(request.drive_id(), request.pieces(index), traffic_class));
    }
    for (const auto& outcome : co_await when_all(std::move(verifications))) {
      DCFS_CO_RETURN_IF_ERROR(outcome);
      response.add_outcomes(*outcome);
    }
  }
  co_return response;
}

Task<Result<proto::VerifyPieces::Outcome>> PieceService::verify_piece(DriveId drive,
                                                                      const proto::VerifyPieces::Piece& piece,
                                                                      TrafficClass traffic_class) {
  const proto::Stripe& stripe = piece.stripe();
  DCFS_CO_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(stripe.layout()));
  if (piece.piece_index() >= layout.get_piece_count()) {
    co_return make_error(ErrorCode::kInvalidArgument, "piece_index {} is not below the piece count {}",
                         piece.piece_index(), layout.get_piece_count());
  }
  const PieceKey key{{stripe.group_id(), layout.get_slot(stripe.id(), piece.piece_index())}, stripe.id()};
  co_return co_await repairer_.verify_piece(drive, key, layout, traffic_class);
}

// It looks in every slot that the map assigns to a drive of this server. Slots that it does not are being cleaned up.
Task<Result<proto::DeleteStripes::Response>> PieceService::delete_stripes(proto::DeleteStripes::Request request,
                                                                          CallContext& /*context*/) {
  const std::vector<DriveId> own_ids = drives_.list_drive_ids();
  std::map<DriveId, std::vector<PieceKey>> keys_by_drive;
  if (is_garbage_collection_off(cluster_.get_map())) {
    co_return Status(ErrorCode::kUnavailable, "garbage collection is off until fsck has run");
  }
  for (const proto::Stripe& stripe : request.stripes()) {
    if (!is_current_generation(cluster_.get_map(), get_owner_shard(stripe.id()), request.term())) {
      co_return make_error(ErrorCode::kStaleVersion, "term {} is not of the generation that owns stripe {}",
                           request.term(), stripe.id());
    }
    for (const DriveSlot& location : list_assignments(cluster_.get_map(), stripe.group_id())) {
      if (std::ranges::count(own_ids, location.drive) == 0) continue;
      keys_by_drive[location.drive].push_back({location.slot, stripe.id()});
    }
  }
  std::vector<std::shared_ptr<LocalDrive>> drives;
  std::vector<Task<Status>> deletions;
  for (auto& [id, keys] : keys_by_drive) {
    const auto drive = drives_.find_readable_drive(id);
    if (!drive.is_ok() || !(*drive)->get_store().get_failure().is_ok()) continue;
    deletions.push_back(drives.emplace_back(*drive)->delete_pieces(std::move(keys)));
  }
  for (const Status& status : co_await when_all(std::move(deletions))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return proto::DeleteStripes::Response();
}

}  // namespace dcfs::storage
