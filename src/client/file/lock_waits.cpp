#include "client/file/lock_waits.h"

#include <algorithm>

#include "runtime/async/executor.h"

namespace dcfs::client {
namespace {

// Linux follows 10 waits.
constexpr int kMaxChainLength = 16;

std::pair<int64_t, uint64_t> get_wait_order(const proto::LockWaitChain::Wait& wait) {
  return {wait.start_time_ns(), wait.owner()};
}

}  // namespace

LockWaits::Wait::Wait(LockWaits& table, uint64_t owner)
    : table_(table), chain_(table.chains_.emplace(table.chains_.end())) {
  proto::LockWaitChain::Wait& wait = *chain_->add_waits();
  wait.set_owner(owner);
  wait.set_start_time_ns(Executor::get_current().get_wall_time());
}

bool LockWaits::Wait::record_conflict(const proto::LockWaitChain& holder_chain) {
  auto& waits = *chain_->mutable_waits();
  const auto own_order = get_wait_order(waits[0]);
  waits.DeleteSubrange(1, waits.size() - 1);
  for (const proto::LockWaitChain::Wait& wait : holder_chain.waits()) {
    if (get_wait_order(wait) == own_order)
      return get_wait_order(std::ranges::max(waits, {}, get_wait_order)) == own_order;
    if (waits.size() == kMaxChainLength) break;
    *waits.Add() = wait;
  }
  return false;
}

}  // namespace dcfs::client
