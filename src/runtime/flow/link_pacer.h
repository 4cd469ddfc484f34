#pragma once

#include <array>

#include "runtime/async/class_arbiter.h"
#include "runtime/async/task_scope.h"
#include "runtime/async/traffic_class.h"
#include "runtime/flow/link_rate.h"

namespace dcfs {

// Releases one executor's fragments, or its grants of credit, at the rate of one direction of the link. Classes share
// the rate as they share a drive, and the waiters of one class take turns.
class LinkPacer {
 public:
  explicit LinkPacer(LinkRate& rate) : rate_(rate) {}

  LinkRate& get_rate() { return rate_; }
  Task<> wait_for_turn(TrafficClass traffic_class, uint64_t byte_count);

 private:
  struct Request : ListHook {
    uint64_t byte_count = 0;
    Waiter waiter;
  };

  ClassArbiter::ClassSet get_waiting_classes() const;
  Task<> release_requests();

  LinkRate& rate_;
  std::array<IntrusiveList<Request>, kTrafficClassCount> queues_;
  ClassArbiter arbiter_;
  TaskScope scope_;  // Has a task exactly while requests wait.
};

// One executor's access to the link of its process.
struct LinkScheduler {
  explicit LinkScheduler(std::shared_ptr<NetworkLink> shared_link) : link(std::move(shared_link)) {}

  std::shared_ptr<NetworkLink> link;
  LinkPacer outbound{link->outbound};
  LinkPacer inbound{link->inbound};
};

}  // namespace dcfs
