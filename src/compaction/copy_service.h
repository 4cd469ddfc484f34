#pragma once

#include "client/stripe_io.h"
#include "proto/compaction.pb.h"

namespace dcfs {

// Serves proto/compaction.proto on a server's data executor, so that no file data passes through a metadata shard.
// It takes no space credit: its stripes replace others, and must fit in a cluster that is full for clients.
class CopyService {
 public:
  explicit CopyService(ClusterClient& cluster);

 private:
  Task<Result<proto::CopyExtents::Response>> handle_request(proto::CopyExtents::Request request);
  Task<Result<proto::CopyExtents::Response>> copy_extents(const proto::CopyExtents::Request& request);
  Task<Result<BufferChain>> read_extent(const proto::Extent& extent);

  StripeReader reader_;
  StripeWriter writer_;
  Semaphore copy_slots_;
  Semaphore read_slots_;
  RpcService service_;
};

}  // namespace dcfs
