#include "runtime/tcp/handshake_scheduler.h"

namespace dcfs::tcp {
namespace {

// A start costs nothing in its own turn, so the time limit does not bound the steps that follow from it.
constexpr size_t kMaxStartsPerTurn = 16;

}  // namespace

Task<HandshakeScheduler::HandshakeId> HandshakeScheduler::start_handshake(std::string peer_address) {
  HandshakeId id{next_sequence_++, std::move(peer_address)};
  co_await run_step(id, nullptr);
  co_return id;
}

Task<> HandshakeScheduler::run_step(HandshakeId id, std::function<void()> function) {
  Step step;
  step.is_urgent = urgent_addresses_.contains(id.peer_address);
  step.id = std::move(id);
  step.function = std::move(function);
  steps_.insert(step);
  step_added_.notify_all();
  co_await step.waiter;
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
      if (step.function) {
        step.function();
      } else {
        ++start_count;
      }
      if (get_time() >= deadline) break;
    }
  }
}

}  // namespace dcfs::tcp
