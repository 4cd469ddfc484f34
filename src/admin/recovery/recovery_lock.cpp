#include "admin/recovery/recovery_lock.h"

#include <map>

#include "cluster/generation.h"
#include "common/timeouts.h"

namespace dcfs::recovery {
namespace {

constexpr Duration kRenewalInterval = timeouts::kRecoveryLockLifetime / 4;

}  // namespace

// Two recoveries that start together meet at the server with the lowest id, so one of them gets all locks.
Task<Status> RecoveryLock::acquire(const ClusterSurvey& survey) {
  std::map<ServerId, Address> addresses;
  for (const ClusterSurvey::Server& server : survey.get_servers())
    addresses[server.server().id()] = server.server().address();
  const TimePoint deadline = get_time() + timeouts::kRecoveryStepTimeout;
  DCFS_CO_RETURN_IF_ERROR(co_await lock_server(addresses.begin()->second, deadline));
  addresses_.clear();
  std::vector<Task<Status>> calls;
  calls.reserve(addresses.size());
  for (const auto& [id, address] : addresses) calls.push_back(lock_server(addresses_.emplace_back(address), deadline));
  for (const Status& status : co_await when_all(std::move(calls))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

uint64_t RecoveryLock::reserve_first_term(uint64_t first_term) {
  first_term_ = std::max(first_term, previous_first_term_ + 2 * kTermsPerGeneration);
  return first_term_;
}

Task<Status> RecoveryLock::confirm() {
  std::vector<Task<Status>> calls;
  calls.reserve(addresses_.size());
  for (const Address& address : addresses_) calls.push_back(call_server(address, true));
  for (const Status& status : co_await when_all(std::move(calls))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Status> RecoveryLock::call_server(Address address, bool is_renewal) {
  proto::LockRecovery::Request request;
  request.set_recovery_id(recovery_id_);
  request.set_first_term(first_term_);
  request.set_is_renewal(is_renewal);
  const auto response = co_await endpoint_.call<proto::LockRecovery>(address, request, {timeouts::kLongCallTimeout});
  if (response.is_ok()) previous_first_term_ = std::max(previous_first_term_, response->previous_first_term());
  co_return response.get_status().add_context(fmt::format("cannot lock the server at {}", address));
}

Task<Status> RecoveryLock::lock_server(Address address, TimePoint deadline) {
  for (;; co_await sleep_for(timeouts::kRetryDelay)) {
    const Status status = co_await call_server(address, false);
    if (status.is_ok() && renewed_addresses_.insert(address).second) renewals_.spawn(renew_lock(address));
    if (status.get_code() != ErrorCode::kAlreadyExists) co_return status;
    if (get_time() >= deadline) co_return Status(ErrorCode::kUnavailable, status.get_message());
  }
}

Task<> RecoveryLock::renew_lock(Address address) {
  while (true) {
    co_await sleep_for(kRenewalInterval);
    std::ignore = co_await call_server(address, true);
  }
}

}  // namespace dcfs::recovery
