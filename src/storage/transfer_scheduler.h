#pragma once

#include <array>
#include <vector>

#include "runtime/task_scope.h"
#include "runtime/traffic_class.h"

namespace dcfs::storage {

// Decides which task rebuilds a stripe next, within a window of memory. The window is what keeps requests queued at
// the source drives. Each traffic class has its own, so that slow gentle transfers never hold back urgent ones.
//
// A window grows while its stripes arrive sooner than a target time and shrinks while they arrive later, so it follows
// the bandwidth that the sources and the network can spare.
class TransferScheduler {
  struct Window {
    uint64_t size = 0;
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

  // The limits of a window follow the server's `drive_count`.
  explicit TransferScheduler(size_t drive_count);

  void add_queue(Queue& queue);
  // Does nothing if `queue` was already removed.
  void remove_queue(Queue& queue);
  // Only urgent transfers start before `deadline`. Call it also after a queue's traffic class has changed.
  void suspend_gentle_transfers(TimePoint deadline);

 private:
  bool is_full(const Window& window) const;
  Task<> dispatch_transfers();
  Queue* select_queue() const;

  const size_t min_transfer_count_;
  const uint64_t max_window_size_;
  std::array<Window, kTrafficClassCount> windows_;
  std::vector<Queue*> queues_;  // Oldest first.
  TimePoint suspension_deadline_;
  Condition changed_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
