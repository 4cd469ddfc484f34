#include "storage/pieces/piece_service.h"

#include <bit>
#include <functional>

#include "cluster/health/load_report.h"
#include "cluster/recovery/generation.h"
#include "cluster/recovery/witness_set.h"
#include "common/timeouts.h"

namespace dcfs::storage {
namespace {

constexpr int kConcurrentVerificationCount = 4;

// The control class bypasses the scheduler, so piece traffic that arrives in it gets `default_class`.
TrafficClass get_drive_class(const CallContext& context, TrafficClass default_class) {
  return context.traffic_class == TrafficClass::kControl ? default_class : context.traffic_class;
}

// A client has one flow for each magnitude of `length`, so that its small requests do not wait behind its streams.
// Other traffic is served in arrival order, in which the reads for one rebuilt stripe end together.
IoOrigin get_origin(const CallContext& context, TrafficClass traffic_class, uint32_t length) {
  constexpr uint64_t kFlowsPerConnection = 64;
  if (traffic_class > TrafficClass::kClientWrite) return traffic_class;
  return {traffic_class, context.connection_id * kFlowsPerConnection + std::bit_width(length)};
}

ResourceLoad measure_drive_load(const PieceStore& store, TrafficClass traffic_class) {
  return {store.get_measured_bandwidth(), store.estimate_queue_delay(traffic_class)};
}

void report_drive_load(const PieceStore& store, TrafficClass traffic_class, auto& response) {
  const ResourceLoad load = measure_drive_load(store, traffic_class);
  response.set_queue_delay_us(serialize_delay_us(load.queue_delay));
  response.set_bandwidth(static_cast<uint64_t>(load.bandwidth));
}

Status validate_read(const proto::ReadPiece::Request& request, const std::optional<StripeLayout>& layout) {
  bool is_found = layout.has_value();
  if (is_found && request.has_expected_layout()) {
    DCFS_ASSIGN_OR_RETURN(const StripeLayout expected_layout, parse_layout(request.expected_layout()));
    is_found = expected_layout == layout;
  }
  if (!is_found) {
    return make_error(ErrorCode::kNotFound, "the drive has no piece of stripe {} in slot {} of group {}",
                      request.stripe_id(), request.slot(), request.group_id());
  }
  if (request.length() == 0 || request.offset() % kBlockSize != 0 || request.length() % kBlockSize != 0 ||
      uint64_t{request.offset()} + request.length() > layout->piece_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset {} and length {} are not a block range of a piece of {} bytes", request.offset(),
                      request.length(), layout->piece_size);
  }
  return {};
}

// The functions from here on run on the thread of the drive.

struct ReadResult {
  proto::ReadPiece::Response response;
  BufferChain payload;
};

Task<Result<ReadResult>> read_from_drive(DriveThread& thread, const proto::ReadPiece::Request& request, IoOrigin origin,
                                         ResourceLoad link_load) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, thread.drives.find_readable_drive(request.drive_id()));
  PieceStore& store = drive->get_store();
  const PieceKey key{{request.group_id(), request.slot()}, request.stripe_id()};
  const std::optional<StripeLayout> layout = store.find_piece(key);
  DCFS_CO_RETURN_IF_ERROR(validate_read(request, layout));
  const std::optional<BlockSet> omitted = parse_block_set(request.omitted_blocks());
  if (!omitted)
    co_return make_error(ErrorCode::kInvalidArgument, "omitted_blocks has {} bytes", request.omitted_blocks().size());
  const TrafficClass traffic_class = origin.traffic_class;
  if (request.max_price() > 0 &&
      TransferPath{measure_drive_load(store, traffic_class), link_load}.exceeds_price(
          (make_block_set(request.offset(), request.length()) & ~*omitted).count() * kBlockSize, request.max_price())) {
    ReadResult result;
    result.response.set_is_declined(true);
    report_drive_load(store, traffic_class, result.response);
    co_return result;
  }
  if (traffic_class <= TrafficClass::kReadAhead) drive->get_usage().record_client_read(key.slot, request.length());
  const auto hot_piece =
      traffic_class == TrafficClass::kReadAhead && omitted->none()
          ? thread.hot_pieces.record_read(request.drive_id(), drive, key, layout->piece_size, request.length())
          : std::nullopt;
  const auto read = [&] {
    if (hot_piece) return read_hot_piece(*hot_piece, request.offset(), request.length());
    return store.read_blocks(key, request.offset(), request.length(), origin, *omitted);
  };
  const TimePoint start_time = get_time();
  Result<StoredBlocks> range = co_await read();
  if (range.get_code() == ErrorCode::kIoError) {
    thread.repairer.record_damage(request.drive_id(), *drive, key, range.get_status(), PieceRepairer::Origin::kReader);
  }
  DCFS_CO_RETURN_IF_ERROR(range);

  ReadResult result{.payload = std::move(range->data)};
  result.response.set_checksums(std::move(range->checksums));
  if (is_rebuild_class(traffic_class)) result.response.set_drive_time_us(serialize_delay_us(get_time() - start_time));
  report_drive_load(store, traffic_class, result.response);
  co_return result;
}

Task<Result<proto::WritePiece::Response>> write_to_drive(DriveThread& thread, PieceWrite write, IoOrigin origin) {
  const DriveId drive_id = write.drive;
  DCFS_CO_RETURN_IF_ERROR(co_await thread.writer.write_new_piece(std::move(write), origin));
  proto::WritePiece::Response response;
  if (const auto drive = thread.drives.find_readable_drive(drive_id); drive.is_ok()) {
    report_drive_load((*drive)->get_store(), origin.traffic_class, response);
  }
  co_return response;
}

Task<proto::ProbeDrives::Response> probe_own_drives(DriveThread& thread) {
  proto::ProbeDrives::Response response;
  const auto piece_size = static_cast<double>(thread.cluster.get_map().get_settings().piece_size);
  for (const DriveId drive_id : thread.drives.list_drive_ids()) {
    const auto drive = thread.drives.find_readable_drive(drive_id);
    if (!drive.is_ok()) continue;
    const PieceStore& store = (*drive)->get_store();
    proto::ProbeDrives::Drive& report = *response.add_drives();
    report.set_drive_id(drive_id);
    report.set_completed_bytes(store.get_completed_bytes());
    const std::chrono::duration<double> piece_time(piece_size / store.get_measured_bandwidth());
    report.set_stall_ms(
        static_cast<uint32_t>(std::clamp<double>((store.get_stall_duration() - piece_time) / 1ms, 0, UINT32_MAX)));
  }
  co_return response;
}

// Verifies the piece at `index` of `request`, and sets its entries in `response`.
Task<Status> verify_piece(DriveThread& thread, const proto::VerifyPieces::Request& request, int index,
                          TrafficClass traffic_class, proto::VerifyPieces::Response& response) {
  const proto::VerifyPieces::Piece& piece = request.pieces(index);
  const proto::Stripe& stripe = piece.stripe();
  DCFS_CO_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(stripe.layout()));
  if (piece.piece_index() >= layout.get_piece_count()) {
    co_return make_error(ErrorCode::kInvalidArgument, "piece_index {} is not below the piece count {}",
                         piece.piece_index(), layout.get_piece_count());
  }
  const PieceKey key{{stripe.group_id(), layout.get_slot(stripe.id(), piece.piece_index())}, stripe.id()};
  if (request.checks_presence_only()) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto drive, thread.drives.find_readable_drive(request.drive_id()));
    if (drive->get_store().find_piece(key) != layout) co_return Status();
    const bool is_damaged = drive->get_usage().is_damaged(key);
    response.set_outcomes(index, is_damaged ? proto::VerifyPieces::CORRUPT : proto::VerifyPieces::INTACT);
    co_return Status();
  }
  DCFS_CO_ASSIGN_OR_RETURN(const auto outcome,
                           co_await thread.repairer.verify_piece(request.drive_id(), key, layout, traffic_class));
  response.set_outcomes(index, outcome);
  if (outcome != proto::VerifyPieces::CORRUPT) co_return Status();
  DCFS_CO_ASSIGN_OR_RETURN(const BlockSet blocks,
                           co_await thread.repairer.read_intact_blocks(request.drive_id(), key, traffic_class));
  (*response.mutable_intact_blocks())[index] = serialize_block_set(blocks);
  co_return Status();
}

Task<Result<proto::VerifyPieces::Response>> verify_on_drive(DriveThread& thread,
                                                            const proto::VerifyPieces::Request& request,
                                                            TrafficClass traffic_class) {
  proto::VerifyPieces::Response response;
  response.mutable_outcomes()->Resize(request.pieces_size(), proto::VerifyPieces::MISSING);
  for (int first = 0; first < request.pieces_size(); first += kConcurrentVerificationCount) {
    std::vector<Task<Status>> verifications;
    for (int index = first; index < std::min(first + kConcurrentVerificationCount, request.pieces_size()); ++index) {
      verifications.push_back(verify_piece(thread, request, index, traffic_class, response));
    }
    for (const Status& status : co_await when_all(std::move(verifications))) DCFS_CO_RETURN_IF_ERROR(status);
  }
  co_return response;
}

Task<Result<proto::VerifyJournal::Response>> verify_journal_on_drive(DriveThread& thread, DriveId id) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, thread.drives.find_readable_drive(id));
  DCFS_CO_RETURN_IF_ERROR(co_await drive->get_store().verify_journal());
  co_return proto::VerifyJournal::Response();
}

// It looks in every slot that the map assigns to a drive of this thread. Slots that it does not are being cleaned up.
Result<std::map<DriveId, std::vector<PieceKey>>> list_own_pieces(DriveThread& thread,
                                                                 const proto::DeleteStripes::Request& request) {
  const ClusterMap& map = thread.cluster.get_map();
  const std::vector<DriveId> own_ids = thread.drives.list_drive_ids();
  std::map<DriveId, std::vector<PieceKey>> keys_by_drive;
  for (const proto::Stripe& stripe : request.stripes()) {
    if (!is_current_generation(map, get_owner_shard(stripe.id()), request.term())) {
      return make_error(ErrorCode::kStaleVersion, "term {} is not of the generation that owns stripe {}",
                        request.term(), stripe.id());
    }
    for (const DriveSlot& location : list_assignments(map, stripe.group_id())) {
      if (std::ranges::count(own_ids, location.drive) == 0) continue;
      keys_by_drive[location.drive].push_back({location.slot, stripe.id()});
    }
  }
  return keys_by_drive;
}

void release_own_pieces(DriveThread& thread, const proto::DeleteStripes::Request& request) {
  const auto keys_by_drive = list_own_pieces(thread, request);
  if (!keys_by_drive.is_ok()) return;
  for (const auto& [id, keys] : *keys_by_drive) {
    if (const auto drive = thread.drives.find_readable_drive(id); drive.is_ok())
      (*drive)->release_pieces(keys, get_last_recovery_term(thread.cluster.get_map()));
  }
}

// A confirmation takes its whole timeout while deletions are suspended. So if the map shows no quorum of witnesses, the
// caller does not wait for it, and goes on to its next stripes.
Task<Status> confirm_deletion_promptly(DriveThread& thread, const proto::DeleteStripes::Request& request) {
  const ClusterMap& map = thread.cluster.get_map();
  Task<Status> confirmation = thread.drives.confirm_deletion(get_last_recovery_term(map));
  if (has_deletion_quorum_up(map)) co_return co_await confirmation;
  release_own_pieces(thread, request);
  co_return (co_await run_with_deadline(std::move(confirmation), get_time() + timeouts::kStallTimeout))
      .value_or(Status(ErrorCode::kUnavailable, "too few witnesses are up to confirm deletions"));
}

Task<Status> delete_from_own_drives(DriveThread& thread, const proto::DeleteStripes::Request& request) {
  if (const Status confirmation = co_await confirm_deletion_promptly(thread, request); !confirmation.is_ok()) {
    release_own_pieces(thread, request);
    co_return confirmation;
  }
  DCFS_CO_ASSIGN_OR_RETURN(auto keys_by_drive, list_own_pieces(thread, request));
  std::vector<std::shared_ptr<LocalDrive>> drives;
  std::vector<Task<Status>> deletions;
  for (auto& [id, keys] : keys_by_drive) {
    const auto drive = thread.drives.find_readable_drive(id);
    if (!drive.is_ok() || !(*drive)->get_store().get_failure().is_ok()) continue;
    deletions.push_back(drives.emplace_back(*drive)->delete_pieces(std::move(keys)));
  }
  for (const Status& status : co_await when_all(std::move(deletions))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace

PieceService::PieceService(DriveThreads& threads, size_t thread_index, DriveBudget& budget)
    : cluster_(threads.members[thread_index].get_local().cluster),
      threads_(threads),
      budget_(budget),
      service_(cluster_.get_endpoint()) {
  service_.add_method<proto::ReadPiece>(Role::kTeam, std::bind_front(&PieceService::read_piece, this),
                                        OnCancellation::kStop);
  service_.add_method<proto::WritePiece>(Role::kTeam, std::bind_front(&PieceService::write_piece, this),
                                         OnCancellation::kStop);
  service_.add_method<proto::ProbeDrives>(Role::kTeam, std::bind_front(&PieceService::probe_drives, this));
  service_.add_method<proto::VerifyPieces>(Role::kTeam, std::bind_front(&PieceService::verify_pieces, this));
  service_.add_method<proto::VerifyJournal>(Role::kAdministrator, [this](auto request, CallContext&) {
    const DriveId id = request.drive_id();
    return find_owner(id).call([id](DriveThread& thread) { return verify_journal_on_drive(thread, id); });
  });
  service_.add_method<proto::DeleteStripes>(Role::kServer, std::bind_front(&PieceService::delete_stripes, this));
  service_.add_method<proto::StoreRebuiltPiece>(
      Role::kServer, std::bind_front(&PieceService::store_rebuilt_piece, this), OnCancellation::kStop);
}

Task<Result<proto::ReadPiece::Response>> PieceService::read_piece(proto::ReadPiece::Request request,
                                                                  CallContext& context) {
  DCFS_CO_RETURN_IF_ERROR(
      tokens_.check_token(context.credential_id, request.stripe_id(), request.access_token(), /*is_write=*/false));
  const DriveBudget::Permit permit(budget_, request.drive_id(), context);
  DCFS_CO_RETURN_IF_ERROR(permit.check_admission());
  const IoOrigin origin = get_origin(context, get_drive_class(context, TrafficClass::kClientRead), request.length());
  ThreadBound<DriveThread>& owner = find_owner(request.drive_id());
  const LinkLoad link = cluster_.get_endpoint().measure_link_load(origin.traffic_class);
  auto read = [request = std::move(request), origin, link_load = link.outbound](DriveThread& thread) {
    return read_from_drive(thread, request, origin, link_load);
  };
  DCFS_CO_ASSIGN_OR_RETURN(ReadResult result, co_await owner.call(std::move(read)));
  context.response_payload = std::move(result.payload);
  *result.response.mutable_link() = serialize_link_load(link);
  co_return std::move(result.response);
}

Task<Result<proto::WritePiece::Response>> PieceService::write_piece(proto::WritePiece::Request request,
                                                                    CallContext& context) {
  DCFS_CO_RETURN_IF_ERROR(tokens_.check_token(context.credential_id, request.stripe().id(),
                                              request.stripe().access_token(), /*is_write=*/true));
  const DriveBudget::Permit permit(budget_, request.drive_id(), context);
  DCFS_CO_RETURN_IF_ERROR(permit.check_admission());
  DCFS_CO_ASSIGN_OR_RETURN(PieceWrite write, parse_piece_write(std::move(request), std::move(context.request_payload)));
  const IoOrigin origin =
      get_origin(context, get_drive_class(context, TrafficClass::kClientWrite), write.layout.piece_size);
  ThreadBound<DriveThread>& owner = find_owner(write.drive);
  auto response = co_await owner.call([write = std::move(write), origin](DriveThread& thread) mutable {
    return write_to_drive(thread, std::move(write), origin);
  });
  if (response.is_ok())
    *response->mutable_link() = serialize_link_load(cluster_.get_endpoint().measure_link_load(origin.traffic_class));
  co_return response;
}

Task<Result<proto::ProbeDrives::Response>> PieceService::probe_drives(proto::ProbeDrives::Request /*request*/,
                                                                      CallContext& /*context*/) {
  proto::ProbeDrives::Response response;
  for (const auto& part : co_await threads_.call_all(&probe_own_drives)) response.MergeFrom(part);
  co_return response;
}

Task<Result<proto::StoreRebuiltPiece::Response>> PieceService::store_rebuilt_piece(
    proto::StoreRebuiltPiece::Request request, CallContext& context) {
  const DriveBudget::Permit permit(budget_, request.piece().drive_id(), context);
  DCFS_CO_RETURN_IF_ERROR(permit.check_admission());
  DCFS_CO_ASSIGN_OR_RETURN(PieceWrite write,
                           parse_piece_write(std::move(*request.mutable_piece()), std::move(context.request_payload)));
  const TrafficClass traffic_class = get_drive_class(context, TrafficClass::kGentleRebuild);
  ThreadBound<DriveThread>& owner = find_owner(write.drive);
  auto store = [write = std::move(write), traffic_class](DriveThread& thread) mutable {
    return thread.writer.write_rebuilt_piece(std::move(write), traffic_class);
  };
  DCFS_CO_RETURN_IF_ERROR(co_await owner.call(std::move(store)));
  co_return proto::StoreRebuiltPiece::Response();
}

Task<Result<proto::VerifyPieces::Response>> PieceService::verify_pieces(proto::VerifyPieces::Request request,
                                                                        CallContext& context) {
  for (const proto::VerifyPieces::Piece& piece : request.pieces()) {
    DCFS_CO_RETURN_IF_ERROR(tokens_.check_token(context.credential_id, piece.stripe().id(),
                                                piece.stripe().access_token(), /*is_write=*/false));
  }
  const DriveBudget::Permit permit(budget_, request.drive_id(), context);
  DCFS_CO_RETURN_IF_ERROR(permit.check_admission());
  const TrafficClass traffic_class = get_drive_class(context, TrafficClass::kMaintenance);
  ThreadBound<DriveThread>& owner = find_owner(request.drive_id());
  co_return co_await owner.call([request = std::move(request), traffic_class](DriveThread& thread) {
    return verify_on_drive(thread, request, traffic_class);
  });
}

Task<Result<proto::DeleteStripes::Response>> PieceService::delete_stripes(proto::DeleteStripes::Request request,
                                                                          CallContext& /*context*/) {
  const auto shared_request = std::make_shared<const proto::DeleteStripes::Request>(std::move(request));
  const std::vector<Status> statuses = co_await threads_.call_all(
      [shared_request](DriveThread& thread) { return delete_from_own_drives(thread, *shared_request); });
  for (const Status& status : statuses) DCFS_CO_RETURN_IF_ERROR(status);
  co_return proto::DeleteStripes::Response();
}

}  // namespace dcfs::storage
