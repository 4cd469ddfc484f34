#pragma once

#include "storage/hot_piece_cache.h"
#include "storage/piece_repairer.h"
#include "storage/piece_writer.h"

namespace dcfs::storage {

// Serves the methods of proto/storage.proto that read, write, verify and delete pieces.
class PieceService {
 public:
  PieceService(ClusterClient& cluster, DriveSet& drives, PieceWriter& writer, PieceRepairer& repairer);

 private:
  Task<Result<proto::ReadPiece::Response>> read_piece(proto::ReadPiece::Request request, CallContext& context);
  Task<Result<proto::WritePiece::Response>> write_piece(proto::WritePiece::Request request, CallContext& context);
  Task<Result<proto::StoreRebuiltPiece::Response>> store_rebuilt_piece(proto::StoreRebuiltPiece::Request request,
                                                                       CallContext& context);
  Task<Result<proto::VerifyPieces::Response>> verify_pieces(proto::VerifyPieces::Request request, CallContext& context);
  Task<Result<proto::VerifyPieces::Outcome>> verify_piece(DriveId drive, const proto::VerifyPieces::Piece& piece,
                                                          TrafficClass traffic_class);
  Task<Result<proto::DeleteStripes::Response>> delete_stripes(proto::DeleteStripes::Request request,
                                                              CallContext& context);

  ClusterClient& cluster_;
  DriveSet& drives_;
  PieceWriter& writer_;
  PieceRepairer& repairer_;
  HotPieceCache hot_pieces_;
  RpcService service_;
};

}  // namespace dcfs::storage
