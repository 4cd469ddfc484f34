#include "storage/pieces/piece_writer.h"

namespace dcfs::storage {
namespace {

Task<Status> compare_with_stored_piece(PieceStore& store, const PieceWrite& write) {
  const PieceKey key = write.get_key();
  if (store.find_piece(key) == write.layout) {
    DCFS_CO_ASSIGN_OR_RETURN(const StoredRange stored,
                             co_await store.read_piece(key, 0, write.layout.piece_size, TrafficClass::kReadAhead));
    if (stored.checksums == write.piece.checksums &&
        stored.data.get_string_view() == write.piece.data.get_string_view()) {
      co_return Status();
    }
  }
  co_return make_error(ErrorCode::kAlreadyExists, "the drive holds a different piece of stripe {}", write.stripe);
}

// Stores the piece, and returns an error if the drive has then failed to read it back.
Task<Status> write_intact_piece(LocalDrive& drive, PieceWrite write, IoOrigin origin) {
  const PieceKey key = write.get_key();
  DCFS_CO_RETURN_IF_ERROR(co_await drive.write_piece(
      key, write.layout, {std::move(write.piece.data), std::move(write.piece.checksums)}, origin));
  if (!drive.get_usage().is_damaged(key)) co_return Status();
  co_return make_error(ErrorCode::kCorruption, "the drive cannot read back its piece of stripe {}", write.stripe);
}

}  // namespace

Result<PieceWrite> parse_piece_write(proto::WritePiece::Request request, Buffer payload) {
  DCFS_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(request.stripe().layout()));
  if (request.piece_index() >= layout.get_piece_count()) {
    return make_error(ErrorCode::kInvalidArgument, "piece_index {} is not below the piece count {}",
                      request.piece_index(), layout.get_piece_count());
  }
  if (payload.size() != layout.piece_size) {
    return make_error(ErrorCode::kInvalidArgument, "the payload has {} bytes, but piece_size is {}", payload.size(),
                      layout.piece_size);
  }
  PieceWrite write{request.drive_id(),
                   request.stripe().group_id(),
                   request.group_version(),
                   request.stripe().id(),
                   layout,
                   {request.piece_index(), 0, std::move(payload), std::move(*request.mutable_checksums())}};
  DCFS_RETURN_IF_ERROR(verify_piece_range(write.stripe, layout, write.piece));
  return write;
}

proto::WritePiece::Request serialize_piece_write(const PieceWrite& write) {
  proto::WritePiece::Request request;
  request.set_drive_id(write.drive);
  request.mutable_stripe()->set_id(write.stripe);
  request.mutable_stripe()->set_group_id(write.group);
  *request.mutable_stripe()->mutable_layout() = serialize_layout(write.layout);
  request.set_piece_index(write.piece.piece_index);
  request.set_group_version(write.group_version);
  request.set_checksums(write.piece.checksums);
  return request;
}

PieceWriter::PieceWriter(ClusterClient& cluster, DriveSet& drives, GarbageCollector& garbage_collector)
    : cluster_(cluster), drives_(drives), garbage_collector_(garbage_collector) {}

Task<Status> PieceWriter::write_new_piece(PieceWrite write, IoOrigin origin) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, co_await prepare_write(write));
  // Nothing suspends between this check and the admission, so a seal either refuses the write or waits for it.
  DCFS_CO_RETURN_IF_ERROR(check_new_piece(write, drive->get_store()));
  const PieceKey key = write.get_key();
  if (drive->get_usage().is_damaged(key)) {
    co_return make_error(ErrorCode::kAlreadyExists, "the drive's piece of stripe {} is already damaged", write.stripe);
  }
  if (drive->get_store().find_piece(key)) co_return co_await compare_with_stored_piece(drive->get_store(), write);
  garbage_collector_.schedule_piece(write.drive, key);
  co_return co_await write_intact_piece(*drive, std::move(write), origin);
}

Task<Status> PieceWriter::write_rebuilt_piece(PieceWrite write, TrafficClass traffic_class) {
  const RepairWait wait(RepairStage::kOwnDrive);
  DCFS_CO_ASSIGN_OR_RETURN(const auto drive, co_await prepare_write(write));
  const PieceKey key = write.get_key();
  if (!is_task_destination(cluster_.get_map(), {write.drive, key.slot})) {
    co_return make_error(ErrorCode::kStaleVersion, "the drive is not a destination for slot {} of group {}",
                         key.slot.slot, write.group);
  }
  garbage_collector_.schedule_slot({write.drive, key.slot});
  if (!is_member(cluster_.get_map(), {write.drive, key.slot})) {
    co_return co_await write_intact_piece(*drive, std::move(write), traffic_class);
  }
  // A member reports an unreadable piece as damaged. An error would also fail the task for the group's other slots.
  co_return co_await drive->write_piece(key, write.layout,
                                        {std::move(write.piece.data), std::move(write.piece.checksums)}, traffic_class);
}

Task<Result<std::shared_ptr<LocalDrive>>> PieceWriter::prepare_write(const PieceWrite& write) {
  const ClusterMap& map = cluster_.get_map();
  // No shard would ever declare the stripe garbage if its id names an unknown one.
  const RaftGroupId shard_group = get_raft_group_of_shard(get_owner_shard(write.stripe));
  const auto is_shard_known = [&] { return map.get_raft_groups().find(shard_group) != nullptr; };
  co_await drives_.wait_for_current_map(get_time() + kMapLagTimeout, [&] {
    return get_group_version(map, write.group) >= write.group_version && is_shard_known();
  });
  DCFS_CO_ASSIGN_OR_RETURN(auto drive, drives_.find_writable_drive(write.drive));
  if (!is_shard_known()) {
    co_return make_error(ErrorCode::kInvalidArgument, "stripe {} belongs to the unknown shard {}", write.stripe,
                         get_owner_shard(write.stripe));
  }
  co_await drive->wait_for_piece(write.get_key());
  if (const uint64_t version = get_group_version(map, write.group); version == 0 || version != write.group_version) {
    co_return make_error(ErrorCode::kStaleVersion, "group {} has version {}, not {}", write.group, version,
                         write.group_version);
  }
  co_return drive;
}

Status PieceWriter::check_new_piece(const PieceWrite& write, const PieceStore& store) const {
  const proto::GroupRecord& group = *cluster_.get_map().get_groups().find(write.group);
  // The map's task stands in for a seal that a rollback of the drive has lost.
  if (store.get_sealed_version(write.group) >= write.group_version || !group.task_destinations().empty() ||
      group.is_closed() || group.is_retired()) {
    return make_error(ErrorCode::kStaleVersion, "group {} takes no new stripes at version {}", write.group,
                      write.group_version);
  }
  // A task's inventories cover every stripe only if each has the group's parity count.
  if (write.layout.group_width != group.drive_ids_size() || write.layout.parity_count != group.parity_count()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "group_width {} and parity_count {} differ from {} and {} of group {}", write.layout.group_width,
                      write.layout.parity_count, group.drive_ids_size(), group.parity_count(), write.group);
  }
  if (const SlotKey slot = write.get_key().slot; !is_member(cluster_.get_map(), {write.drive, slot})) {
    return make_error(ErrorCode::kInvalidArgument, "the drive is not the member for slot {} of group {}", slot.slot,
                      write.group);
  }
  return {};
}

}  // namespace dcfs::storage
