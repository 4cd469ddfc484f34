#pragma once

#include <vector>

#include "runtime/async/task_scope.h"
#include "runtime/async/traffic_class.h"
#include "runtime/flow/adaptive_window.h"

namespace dcfs::storage {

// Decides which task rebuilds a stripe next, within a window of memory. The window is what keeps requests queued at
// the source drives. Each traffic class has its own, so that slow gentle transfers never hold back urgent ones.
//
// A window follows the bandwidth that the sources and the network can spare, times their unloaded latency.
class TransferScheduler {
  struct Window {
    AdaptiveWindow limit;
    uint64_t reserved_bytes = 0;
    size_t transfer_count = 0;
  };

 public:
  // Bytes of a window, which return to it on destruction.
  class Reservation {
   public:
    Reservation(TransferScheduler& scheduler, TrafficClass traffic_class, uint64_t byte_count);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Adapts the window to the time that the sources took.
    void record_fetch_time(Duration fetch_time);
    void shrink_to(uint64_t byte_count);

   private:
    TransferScheduler& scheduler_;
    Window& window_;
    uint64_t byte_count_;
  };

  // The stripes of one task that are yet to start.
  class Queue {
   public:
    virtual ~Queue() = default;
    virtual TrafficClass get_traffic_class() const = 0;
    // Estimates how long the next stripe would wait at its sources.
    virtual double estimate_wait_seconds() const = 0;
    // Starts the next stripe, which holds a Reservation from then on. Removes the queue if that was its last.
    virtual void start_next_transfer() = 0;
  };

  // The limits of a window follow the server's `drive_count`. This scheduler gets the fraction `share` of them.
  TransferScheduler(size_t drive_count, double share);

  void add_queue(Queue& queue);
  // Does nothing if `queue` was already removed.
  void remove_queue(Queue& queue);
  // Only urgent transfers start before `deadline`. Call it also after a queue's traffic class has changed.
  void suspend_gentle_transfers(TimePoint deadline);
  // Returns at each call of suspend_gentle_transfers() with a future deadline.
  Task<> wait_for_suspension() { return suspended_.wait(); }

 private:
  bool is_full(const Window& window) const;
  Task<> dispatch_transfers();
  Queue* select_queue() const;

  const size_t min_transfer_count_;
  const AdaptiveWindow initial_limit_;
  std::vector<Window> windows_;  // By traffic class.
  std::vector<Queue*> queues_;   // Oldest first.
  TimePoint suspension_deadline_;
  Condition suspended_;
  Condition changed_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
