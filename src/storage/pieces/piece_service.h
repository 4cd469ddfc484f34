#pragma once

#include "cluster/access/stripe_tokens.h"
#include "cluster/access/team_credentials.h"
#include "storage/drive_thread.h"
#include "storage/drives/drive_budget.h"

namespace dcfs::storage {

// Serves the methods of proto/storage.proto that read, write, verify and delete pieces, on the connections of one
// thread. It admits a request and verifies its payload there, and runs the rest on the thread of the drive.
class PieceService {
 public:
  PieceService(DriveThreads& threads, size_t thread_index, DriveBudget& budget);

 private:
  Task<Result<proto::ReadPiece::Response>> read_piece(proto::ReadPiece::Request request, CallContext& context);
  Task<Result<proto::WritePiece::Response>> write_piece(proto::WritePiece::Request request, CallContext& context);
  Task<Result<proto::StoreRebuiltPiece::Response>> store_rebuilt_piece(proto::StoreRebuiltPiece::Request request,
                                                                       CallContext& context);
  Task<Result<proto::ProbeDrives::Response>> probe_drives(proto::ProbeDrives::Request request, CallContext& context);
  Task<Result<proto::VerifyPieces::Response>> verify_pieces(proto::VerifyPieces::Request request, CallContext& context);
  Task<Result<proto::DeleteStripes::Response>> delete_stripes(proto::DeleteStripes::Request request,
                                                              CallContext& context);
  ThreadBound<DriveThread>& find_owner(DriveId drive) { return threads_.find_owner(cluster_.get_map(), drive); }

  ClusterClient& cluster_;
  DriveThreads& threads_;
  DriveBudget& budget_;
  const StripeTokens tokens_{cluster_.get_endpoint()};
  const PeerAuthorizer peer_authorizer_{cluster_};
  RpcService service_;
};

}  // namespace dcfs::storage
