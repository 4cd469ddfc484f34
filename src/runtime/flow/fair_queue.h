#pragma once

#include <cstdint>
#include <map>

#include "runtime/async/waiter.h"

namespace dcfs {

// Names the requests that share one fair share of a queue.
using FlowId = uint64_t;

// Weighted fair queueing with equal weights. Each flow is served in FIFO order. The next request is the one that would
// end first if all flows were served at once, so requests of one size never interleave and a small one overtakes.
class FairQueue {
 public:
  struct Request : ListHook {
    FlowId flow_id = 0;
    uint64_t remaining_bytes = 0;
  };

  void push_request(Request& request);
  // Does nothing if `request` is not queued.
  void erase_request(Request& request);
  // The queue must not be empty.
  Request& get_next_request() const { return schedule_.begin()->second->requests.front(); }
  // Takes `byte_count` from the next request, which leaves the queue when nothing remains.
  void consume_bytes(uint64_t byte_count);
  uint64_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct Flow;
  // By the virtual time at which each flow's first request ends. Virtual time counts the bytes served per flow.
  using Schedule = std::multimap<uint64_t, Flow*>;

  struct Flow {
    IntrusiveList<Request> requests;
    uint64_t start_time = 0;    // Of its first request.
    uint64_t served_bytes = 0;  // Of its first request.
    Schedule::iterator position;
  };

  void schedule_flow(Flow& flow);

  std::map<FlowId, Flow> flows_;  // Only those with requests.
  Schedule schedule_;
  uint64_t virtual_time_ = 0;
  uint64_t queued_bytes_ = 0;
};

}  // namespace dcfs
