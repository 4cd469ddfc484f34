#pragma once

#include <set>

#include "admin/recovery/cluster_survey.h"

namespace dcfs::recovery {

// Excludes other recoveries, through a lock on every server that answers.
//
// A lock that is not renewed passes to the next recovery, and a server activates an import only for its lock's holder.
// A recovery that confirms its locks and then surveys the servers therefore sees every replica that another has
// bootstrapped.
class RecoveryLock {
 public:
  using Suspensions = std::vector<proto::LockRecovery::Suspension>;

  explicit RecoveryLock(RpcEndpoint& endpoint) : endpoint_(endpoint) {}

  uint64_t get_recovery_id() const { return recovery_id_; }
  // Locks the survey's servers, and keeps renewing. It waits for a while if another recovery is running.
  Task<Status> acquire(const ClusterSurvey& survey);
  // Returns `first_term`, or a later one if an earlier holder may have used that. confirm() stores it on the servers.
  uint64_t reserve_first_term(uint64_t first_term);
  // Returns an error unless this recovery still holds every lock of the last acquire().
  Task<Status> confirm();
  // Like confirm(), but each server also suspends its replicas of these groups. Returns all replicas of the servers.
  Task<Result<std::vector<proto::SurveyServer::Replica>>> suspend_replicas(Suspensions suspensions);

 private:
  Task<Result<proto::LockRecovery::Response>> call_server(Address address, bool is_renewal,
                                                          Suspensions suspensions = {});
  Task<Status> wait_for_lock(Address address, TimePoint deadline);
  Task<> renew_lock(Address address);

  RpcEndpoint& endpoint_;
  const uint64_t recovery_id_ = get_random()() | 1;
  uint64_t first_term_ = 0;
  uint64_t previous_first_term_ = 0;
  std::vector<Address> addresses_;  // By server id.
  std::set<Address> renewed_addresses_;
  TaskScope renewals_;
};

}  // namespace dcfs::recovery
