#pragma once

#include "cluster/cluster_client.h"
#include "proto/recovery.pb.h"

namespace dcfs::storage {

// Calls ConfirmDeletions for all data threads of a server, which share one call at a time.
class DeletionConfirmer {
 public:
  explicit DeletionConfirmer(ClusterClient& cluster) : cluster_(cluster) {}

  // Returns the result of a call that started after this function did.
  Task<Result<proto::ConfirmDeletions::Response>> fetch_confirmation();

 private:
  ClusterClient& cluster_;
  Semaphore mutex_{1};
  uint64_t started_call_count_ = 0;
  uint64_t result_call_number_ = 0;  // From 1.
  std::optional<Result<proto::ConfirmDeletions::Response>> result_;
};

}  // namespace dcfs::storage
