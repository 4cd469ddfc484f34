#pragma once

#include <functional>

#include "runtime/async/task_scope.h"

namespace dcfs::tcp {

// Shares one thread between TLS handshakes and its other work. A step of a handshake costs up to a millisecond.
//
// The oldest handshake goes first, so that a burst completes one by one and not all at its end. After the other work
// has had the thread for a time T, steps run for T / 2, and at least one does. A lightly loaded thread is therefore
// delayed by one step at a time, and a saturated one still gives a share of its time to handshakes.
class HandshakeScheduler {
 public:
  using HandshakeId = uint64_t;

  // Client reads go first, except for the guaranteed share of this class.
  HandshakeScheduler() { scope_.spawn(run_steps(), TrafficClass::kClientWrite); }

  // Waits until no started handshake has a step ready.
  Task<HandshakeId> start_handshake();
  // Calls `function` when it is the turn of handshake `id`.
  Task<> run_step(HandshakeId id, std::function<void()> function);

 private:
  struct Step : SetHook {
    bool operator<(const Step& other) const { return id < other.id; }

    HandshakeId id = 0;
    std::function<void()> function;  // Empty for the start of a handshake.
    Waiter waiter;
  };

  Task<> run_steps();

  HandshakeId next_id_ = 0;
  IntrusiveMultiset<Step> steps_;
  Condition step_added_;
  TaskScope scope_;
};

}  // namespace dcfs::tcp
