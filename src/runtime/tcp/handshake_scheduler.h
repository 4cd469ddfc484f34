#pragma once

#include <functional>
#include <set>
#include <string>

#include "runtime/async/task_scope.h"
#include "runtime/tcp/handshake_workers.h"

namespace dcfs::tcp {

// Shares one thread between TLS handshakes and its other work. A step of a handshake costs up to a millisecond.
//
// The oldest handshake goes first, so that a burst completes one by one and not all at its end. After the other work
// has had the thread for a time T, steps run for T / 2, and at least one does. A lightly loaded thread is therefore
// delayed by one step at a time, and a saturated one still gives a share of its time to handshakes.
//
// During a burst, the steps of accepted connections run on worker threads instead.
class HandshakeScheduler {
 public:
  struct HandshakeId {
    uint64_t sequence = 0;
    std::string peer_address;  // Empty for an accepted connection.
  };

  // Client reads go first, except for the guaranteed share of this class.
  HandshakeScheduler() { scope_.spawn(run_steps(), TrafficClass::kClientWrite); }

  // Waits until no started handshake has a step ready.
  Task<HandshakeId> start_handshake(std::string peer_address = "");
  // Calls `function` when it is the turn of handshake `id`.
  Task<> run_step(HandshakeId id, std::function<void()> function, bool may_use_worker = false);
  // Makes the waiting and later handshakes with `peer_address` precede all others.
  void prioritize_peer(const std::string& peer_address);

 private:
  struct Step : SetHook {
    bool operator<(const Step& other) const {
      return std::pair(!is_urgent, id.sequence) < std::pair(!other.is_urgent, other.id.sequence);
    }

    HandshakeId id;
    bool is_urgent = false;
    std::function<void()> function;  // Empty for the start of a handshake.
    bool may_use_worker = false;
    bool uses_worker = false;
    Waiter waiter;
  };

  bool is_in_burst() const;
  Task<> run_steps();

  uint64_t next_sequence_ = 0;
  std::set<std::string> urgent_addresses_;
  IntrusiveMultiset<Step> steps_;
  Condition step_added_;
  HandshakeWorkers workers_;
  TaskScope scope_;
};

}  // namespace dcfs::tcp
