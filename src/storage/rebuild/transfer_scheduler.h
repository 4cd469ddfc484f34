#pragma once

#include <atomic>
#include <vector>

#include "runtime/async/task_scope.h"
#include "runtime/async/traffic_class.h"
#include "runtime/flow/adaptive_window.h"
#include "storage/rebuild/assistant_pool.h"
#include "storage/rebuild/job_queue.h"

namespace dcfs::storage {

// What the other threads of a server see of one. Thread-safe.
struct ThreadCapacity {
  std::atomic<size_t> unused_transfer_count = 0;  // The part of its smallest window that its own tasks leave.
  std::atomic<size_t> range_count = 0;            // That it decodes for them.
};

// Decides which task rebuilds a stripe next, within a window of memory. The window is what keeps requests queued at
// the source drives. Each traffic class has its own, so that slow gentle transfers never hold back urgent ones.
//
// A window follows the bandwidth that the sources and the network can spare, times their unloaded latency. While it is
// full, further stripes go to the assistants, as ranges.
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
    virtual bool has_job(LocalityRange localities) const = 0;
    virtual bool has_started() const = 0;
    // True if its own fetches are the only ones that are sure to make progress.
    virtual bool needs_own_fetches() const = 0;

    // These require has_job().

    // Estimates how long the next stripe would wait at its sources.
    virtual double estimate_wait_seconds(LocalityRange localities) const = 0;
    // Starts the next stripe, which holds a Reservation from then on.
    virtual void start_next_transfer(LocalityRange localities) = 0;
    virtual void delegate_next_range(LocalityRange localities, std::shared_ptr<Assistant> assistant) = 0;
  };

  // The limits of a window follow the server's `drive_count`. This scheduler gets the fraction `share` of them.
  TransferScheduler(AssistantPool& assistants, size_t drive_count, double share);

  // `capacity` must outlive the scheduler.
  void publish_capacity(ThreadCapacity& capacity);
  void assign_assistants(const std::vector<ServerId>& servers);
  void add_queue(Queue& queue);
  // Does nothing if `queue` was already removed.
  void remove_queue(Queue& queue);
  // Call it when a queue has got a job back, or an assistant has ended a range.
  void notify_change() { changed_.notify_all(); }
  // Only urgent transfers start before `deadline`. Call it also after a queue's traffic class has changed.
  void suspend_gentle_transfers(TimePoint deadline);
  // Returns at each call of suspend_gentle_transfers() with a future deadline.
  Task<> wait_for_suspension() { return suspended_.wait(); }

 private:
  bool is_full(const Window& window) const;
  Task<> dispatch_transfers();
  // Returns false if nothing can start.
  bool start_next_job(TrafficClass traffic_class);
  // Returns the most urgent class that has a job, unless that is suspended.
  std::optional<TrafficClass> select_traffic_class() const;
  LocalityRange get_localities(const Queue& queue, Locality decoder_locality) const;
  Queue* select_queue(TrafficClass traffic_class, Locality decoder_locality) const;
  void update_capacity();

  AssistantPool& assistants_;
  ThreadCapacity* capacity_ = nullptr;
  const size_t max_started_task_count_;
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
