#include "admin/upgrade/rolling_restart_lock.h"

#include "common/timeouts.h"
#include "proto/recovery.pb.h"

namespace dcfs {
namespace {

constexpr size_t kMaxLockedDomainCount = 5;

}  // namespace

Task<bool> RollingRestartLock::try_lock_servers(size_t max_count) {
  proto::LockRecovery::Request request;
  request.set_recovery_id(run_id_);
  std::set<uint64_t> domains;
  std::vector<Task<Result<proto::LockRecovery::Response>>> calls;
  for (const auto& [id, server] : cluster_.get_map().get_servers().get_records()) {
    if (calls.size() == max_count) break;
    if (server.state() != proto::UP || !domains.insert(get_failure_domain(server)).second) continue;
    calls.push_back(
        cluster_.get_endpoint().call<proto::LockRecovery>(server.address(), request, {timeouts::kPeerCallTimeout}));
  }
  co_return std::ranges::none_of(co_await when_all(std::move(calls)),
                                 [](const auto& response) { return response.get_code() == ErrorCode::kAlreadyExists; });
}

Task<Status> RollingRestartLock::acquire(Duration timeout) {
  // The first server decides between two commands that start together, which could otherwise each get some locks.
  for (const TimePoint deadline = get_time() + timeout;
       !co_await try_lock_servers(1) || !co_await try_lock_servers(kMaxLockedDomainCount);) {
    if (get_time() >= deadline)
      co_return Status(ErrorCode::kAlreadyExists, "another rolling restart, or a metadata recovery, is running");
    co_await sleep_for(timeouts::kRetryDelay);
  }
  if (renewals_.get_task_count() > 0) co_return Status();
  renewals_.spawn([this]() -> Task<> {
    while (true) {
      co_await sleep_for(timeouts::kRecoveryLockLifetime / 6);
      co_await try_lock_servers(kMaxLockedDomainCount);
    }
  });
  co_return Status();
}

}  // namespace dcfs
