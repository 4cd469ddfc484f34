#include "raft/host/leader_prober.h"

#include "common/timeouts.h"
#include "runtime/rpc/ping.h"

namespace dcfs::raft {
namespace {

constexpr Duration kProbeInterval = timeouts::kRaftHeartbeatInterval * 3 / 2;
constexpr Duration kMaxAnswerDelay = timeouts::kRaftHeartbeatInterval * 3 / 2;

}  // namespace

void LeaderProber::observe_leader(uint64_t term, const Address& address) {
  if (term != term_ || address != address_) {
    scope_.cancel();
    term_ = term;
    address_ = address;
    first_unanswered_time_.reset();
  }
  if (scope_.get_task_count() > 0 || get_time() < next_probe_time_) return;
  next_probe_time_ = get_time() + kProbeInterval;
  first_unanswered_time_ = first_unanswered_time_.value_or(get_time());
  scope_.spawn(run_probe());
}

bool LeaderProber::is_leader_unreachable() const {
  return first_unanswered_time_ && get_time() >= *first_unanswered_time_ + kMaxAnswerDelay;
}

Task<> LeaderProber::run_probe() {
  if ((co_await send_padded_ping(endpoint_, address_, timeouts::kPeerCallTimeout)).is_ok()) {
    first_unanswered_time_.reset();
  }
}

}  // namespace dcfs::raft
