#pragma once

#include <map>

#include "server/stripe_check.h"

namespace dcfs {

// Runs each CheckStripes request on the least busy server. If that server fails or cannot reach a drive, or the cluster
// is below the feature level, this process runs the request itself.
class CheckDispatcher {
 public:
  // A server that has failed gets no request for `exclusion_duration`.
  CheckDispatcher(ClusterClient& cluster, Duration exclusion_duration)
      : cluster_(cluster), exclusion_duration_(exclusion_duration), local_verifier_(cluster) {}

  Task<Result<proto::CheckStripes::Response>> run_request(proto::CheckStripes::Request request);

 private:
  struct Worker {
    size_t running_request_count = 0;
    uint64_t total_request_count = 0;
    TimePoint exclusion_end_time = TimePoint::min();
  };

  const proto::ServerRecord* choose_server();
  Task<Result<proto::CheckStripes::Response>> call_server(Address address, proto::CheckStripes::Request request);

  ClusterClient& cluster_;
  const Duration exclusion_duration_;
  std::map<ServerId, Worker> workers_;
  StripeVerifier local_verifier_;
  Semaphore local_mutex_{1};
};

}  // namespace dcfs
