#include "runtime/tcp/handshake_scheduler.h"

namespace dcfs::tcp {
namespace {

// A start costs nothing in its own turn, so the time limit does not bound the steps that follow from it.
constexpr size_t kMaxStartsPerTurn = 16;
// A longer queue is a burst. A shorter one is not worth the memory of more threads.
constexpr size_t kMinBurstStepCount = 8;

}  // namespace

Task<HandshakeScheduler::HandshakeId> HandshakeScheduler::start_handshake(std::string peer_address) {
  HandshakeId id{next_sequence_++, std::move(peer_address)};
  co_await run_step(id, nullptr);
  co_return id;
}

Task<> HandshakeScheduler::run_step(HandshakeId id, std::function<void()> function, bool may_use_worker) {
  Step step;
  step.may_use_worker = may_use_worker;
  step.is_urgent = urgent_addresses_.contains(id.peer_address);
  step.id = std::move(id);
  step.function = std::move(function);
  steps_.insert(step);
  step_added_.notify_all();
  co_await step.waiter;
  if (step.uses_worker) co_await workers_.run_function(std::move(step.function));
}

void HandshakeScheduler::prioritize_peer(const std::string& peer_address) {
  if (!urgent_addresses_.insert(peer_address).second) return;
  for (auto position = steps_.begin(); position != steps_.end();) {
    Step& step = *position++;
    if (step.id.peer_address != peer_address) continue;
    step.unlink();
    step.is_urgent = true;
    steps_.insert(step);
  }
}

bool HandshakeScheduler::is_in_burst() const {
  return workers_.is_busy() || std::ranges::next(steps_.begin(), kMinBurstStepCount, steps_.end()) != steps_.end();
}

Task<> HandshakeScheduler::run_steps() {
  while (true) {
    while (steps_.empty()) co_await step_added_.wait();
    const TimePoint yield_time = get_time();
    co_await yield_now();
    const TimePoint deadline = get_deadline((get_time() - yield_time) / 2);
    for (size_t start_count = 0; !steps_.empty() && start_count < kMaxStartsPerTurn;) {
      Step& step = *steps_.begin();
      step.unlink();
      step.waiter.wake();
      step.uses_worker = step.may_use_worker && is_in_burst() && workers_.try_start();
      if (!step.function) {
        ++start_count;
      } else if (!step.uses_worker) {
        step.function();
      }
      if (get_time() >= deadline) break;
    }
  }
}

}  // namespace dcfs::tcp
