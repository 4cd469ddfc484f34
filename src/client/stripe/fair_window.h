#pragma once

#include "common/ids.h"
#include "runtime/async/synchronization.h"
#include "runtime/flow/adaptive_window.h"
#include "runtime/flow/fair_queue.h"

namespace dcfs {

// Limits a client's bulk transfers in one direction, so that they wait here, where files get equal shares, and not in
// the queues of the cluster. The limit settles where a transfer takes a few times its unloaded latency.
class FairWindow {
 public:
  // It starts at `min_size`.
  FairWindow(uint64_t min_size, uint64_t max_size);

  uint64_t get_size() const { return size_.get_size(); }
  // Admits the requests of one file in order. A request above the limit is admitted once the window is empty.
  Task<Semaphore::Permit> acquire(InodeId inode, uint64_t bytes);
  // Call it before releasing the permit of a transfer that met no fault. `latency` counts from its admission.
  void record_completion(uint64_t bytes, Duration latency);

 private:
  struct Request : FairQueue::Request {
    Condition selected;
  };

  void select_next_request();

  AdaptiveWindow size_;
  Semaphore window_;
  FairQueue queue_;
  Request* selected_request_ = nullptr;  // It has left `queue_`, and waits for `window_`.
  TimePoint last_wait_time_ = TimePoint::min();
};

// Scales `latency` down if a drive of `bandwidth` needs more than timeouts::kMinSilenceTimeout for `length` bytes, so
// that a FairWindow sees the queue and not the service time.
Duration scale_piece_latency(Duration latency, uint32_t length, uint64_t bandwidth);

}  // namespace dcfs
