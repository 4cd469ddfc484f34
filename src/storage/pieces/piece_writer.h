#pragma once

#include "codec/stripe_codec.h"
#include "proto/storage.pb.h"
#include "storage/pieces/garbage_collector.h"

namespace dcfs::storage {

// A whole piece whose checksums are verified, and where it goes.
struct PieceWrite {
  DriveId drive = 0;
  GroupId group = 0;
  uint64_t group_version = 0;
  StripeId stripe = 0;
  StripeLayout layout;
  PieceRange piece;

  PieceKey get_key() const { return {{group, layout.get_slot(stripe, piece.piece_index)}, stripe}; }
};

// Validates the fields of `request`, and verifies `payload` against its checksums.
Result<PieceWrite> parse_piece_write(proto::WritePiece::Request request, Buffer payload);
// Returns the request, which goes with the payload `write.piece.data`.
proto::WritePiece::Request serialize_piece_write(const PieceWrite& write);

// Decides, from the map and the seals, which pieces may be stored on this server's drives, and stores them.
class PieceWriter {
 public:
  PieceWriter(ClusterClient& cluster, DriveSet& drives, GarbageCollector& garbage_collector);

  // Stores a client's piece on a member. Repeating a write succeeds, but different data gets kAlreadyExists.
  // A piece that the drive fails to read back gets kCorruption, as does a rebuilt one on a drive that is no member yet.
  Task<Status> write_new_piece(PieceWrite write, IoOrigin origin);
  // Stores or replaces a piece on the destination of the task at `write.group_version`.
  Task<Status> write_rebuilt_piece(PieceWrite write, TrafficClass traffic_class);

 private:
  // Returns once the map has reached the write's version and no other mutation of the piece is running.
  Task<Result<std::shared_ptr<LocalDrive>>> prepare_write(const PieceWrite& write);
  Status check_new_piece(const PieceWrite& write, const PieceStore& store) const;

  ClusterClient& cluster_;
  DriveSet& drives_;
  GarbageCollector& garbage_collector_;
};

}  // namespace dcfs::storage
