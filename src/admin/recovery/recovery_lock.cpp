#include "admin/recovery/recovery_lock.h"

#include <map>

#include "cluster/recovery/generation.h"
#include "common/timeouts.h"

namespace dcfs::recovery {
namespace {

constexpr Duration kRenewalInterval = timeouts::kRecoveryLockLifetime / 4;

}  // namespace

// The locks are taken in the order of the server ids, so of two commands that start together, one gets all. Their
// surveys can differ, and a running command locks the servers that it finds later. So a command that has not started
// yet lets its locks expire while it waits, and then begins again.
Task<Status> RecoveryLock::acquire(const ClusterSurvey& survey) {
  std::map<ServerId, Address> addresses;
  for (const ClusterSurvey::Server& server : survey.get_servers())
    addresses[server.server().id()] = server.server().address();
  const TimePoint deadline = get_time() + timeouts::kRecoveryStepTimeout;
  const bool is_running = !addresses_.empty();
  for (auto server = addresses.begin(); server != addresses.end();) {
    const Address& address = (server++)->second;
    Status status = (co_await call_server(address, false)).get_status();
    if (status.get_code() == ErrorCode::kAlreadyExists) {
      if (!is_running) {
        renewals_.cancel();
        renewed_addresses_.clear();
        server = addresses.begin();
      }
      status = co_await wait_for_lock(address, deadline);
    }
    DCFS_CO_RETURN_IF_ERROR(status);
    if (renewed_addresses_.insert(address).second) renewals_.spawn(renew_lock(address));
  }
  addresses_.clear();
  for (const auto& [id, address] : addresses) addresses_.push_back(address);
  co_return Status();
}

uint64_t RecoveryLock::reserve_first_term(uint64_t first_term) {
  first_term_ = std::max(first_term, previous_first_term_ + 2 * kTermsPerGeneration);
  return first_term_;
}

Task<Status> RecoveryLock::confirm() { co_return (co_await suspend_replicas({})).get_status(); }

Task<Result<std::vector<proto::SurveyServer::Replica>>> RecoveryLock::suspend_replicas(Suspensions suspensions) {
  std::vector<Task<Result<proto::LockRecovery::Response>>> calls;
  calls.reserve(addresses_.size());
  for (const Address& address : addresses_) calls.push_back(call_server(address, true, suspensions));
  std::vector<proto::SurveyServer::Replica> replicas;
  for (const auto& response : co_await when_all(std::move(calls))) {
    DCFS_CO_RETURN_IF_ERROR(response);
    replicas.insert(replicas.end(), response->replicas().begin(), response->replicas().end());
  }
  co_return replicas;
}

Task<Result<proto::LockRecovery::Response>> RecoveryLock::call_server(Address address, bool is_renewal,
                                                                      Suspensions suspensions) {
  proto::LockRecovery::Request request;
  request.set_recovery_id(recovery_id_);
  request.set_first_term(first_term_);
  request.set_is_renewal(is_renewal);
  request.mutable_suspensions()->Assign(suspensions.begin(), suspensions.end());
  auto response = co_await endpoint_.call<proto::LockRecovery>(address, request, {timeouts::kLongCallTimeout});
  DCFS_CO_RETURN_IF_ERROR(response.get_status().add_context(fmt::format("cannot lock the server at {}", address)));
  previous_first_term_ = std::max(previous_first_term_, response->previous_first_term());
  co_return response;
}

// The delay is random, so that two waiting commands do not keep exchanging their locks.
Task<Status> RecoveryLock::wait_for_lock(Address address, TimePoint deadline) {
  while (true) {
    co_await sleep_for(Duration(get_random()() % (2 * timeouts::kRetryDelay).count()));
    const Status status = (co_await call_server(address, false)).get_status();
    if (status.get_code() != ErrorCode::kAlreadyExists) co_return status;
    if (get_time() >= deadline)
      co_return make_error(ErrorCode::kUnavailable, "{}, or a rolling restart is", status.get_message());
  }
}

Task<> RecoveryLock::renew_lock(Address address) {
  while (true) {
    co_await sleep_for(kRenewalInterval);
    std::ignore = co_await call_server(address, true);
  }
}

}  // namespace dcfs::recovery
