#pragma once

#include "client/stripe/stripe_io.h"
#include "proto/compaction.pb.h"

namespace dcfs {

// Serves proto/compaction.proto on a server's data executor, so that no file data passes through a metadata shard.
// The shard that requests a copy has reserved its space.
class CopyService {
 public:
  explicit CopyService(ClusterClient& cluster);

 private:
  struct Slots {
    Slots();

    Semaphore copies;
    Semaphore reads;
  };

  Slots& get_slots(TrafficClass traffic_class);
  Task<Result<proto::CopyExtents::Response>> handle_request(proto::CopyExtents::Request request);
  Task<Result<proto::CopyExtents::Response>> copy_extents(const proto::CopyExtents::Request& request);
  Task<Result<BufferChain>> read_extent(const proto::Extent& extent, TrafficClass traffic_class);
  Task<Result<std::vector<StripeWriter::StoredStripe>>> write_stripes(BufferChain data,
                                                                      const proto::CopyExtents::Request& request);

  StripeReader reader_;
  StripeWriter writer_;
  Slots maintenance_slots_;
  Slots rebuild_slots_;  // A copy that restores redundancy must not wait for a slower class.
  RpcService service_;
};

}  // namespace dcfs
