#include "storage/rebuild/transfer_scheduler.h"

#include <cstdlib>
#define KNOB(n, d) ([] { static const long v = getenv(n) ? atol(getenv(n)) : d; return v; }())
#include <algorithm>

#include "storage/drives/drive_directory.h"

namespace dcfs::storage {
namespace {

// The next stripe comes from one of this many oldest tasks. More choice evens out the sources' queues, but delays
// the end of the tasks that the manager put first.
constexpr size_t kCandidateCount = 8;
// With one more for each drive, it keeps the sources busy when a window's size is only one or two stripes.
constexpr size_t kBaseTransferCount = 3;
constexpr uint64_t kMaxWindowSizePerDrive = 64 * kMiB;
constexpr size_t kMaxCountedDriveCount = 8;
// The time that a fetch should take, as a multiple of the unloaded time and at most. A longer one lengthens the tail of
// the rebuild, and a shorter one lets drives idle: see journal/rebuild-speed.md.
constexpr double kFetchTimeFactor = 8;
constexpr Duration kMaxFetchTime = 500ms;
// On fast hardware the threads are the bottleneck, and a window must also cover the pauses of their limiters.
constexpr Duration kMinUnloadedFetchTime = 2ms;

}  // namespace

bool TransferScheduler::is_full(const Window& window) const {
  return window.reserved_bytes >= window.limit.get_size() && window.transfer_count >= min_transfer_count_;
}

TransferScheduler::Reservation::Reservation(TransferScheduler& scheduler, TrafficClass traffic_class,
                                            uint64_t byte_count)
    : scheduler_(scheduler), window_(scheduler.windows_[static_cast<size_t>(traffic_class)]), byte_count_(byte_count) {
  window_.reserved_bytes += byte_count_;
  ++window_.transfer_count;
}

TransferScheduler::Reservation::~Reservation() {
  // The next rebuild may meet another load.
  if (--window_.transfer_count == 0 && scheduler_.queues_.empty()) window_.limit = scheduler_.initial_limit_;
  shrink_to(0);
}

void TransferScheduler::Reservation::record_fetch_time(Duration fetch_time) {
  window_.limit.record_completion(byte_count_, std::max(fetch_time, KNOB("X_MIN", 1) * kMinUnloadedFetchTime),
                                  scheduler_.is_full(window_));
}

void TransferScheduler::Reservation::shrink_to(uint64_t byte_count) {
  DCFS_CHECK(byte_count <= byte_count_);
  window_.reserved_bytes -= std::exchange(byte_count_, byte_count) - byte_count;
  scheduler_.changed_.notify_all();
}

TransferScheduler::TransferScheduler(size_t drive_count, double share)
    : min_transfer_count_(scale_limit(kBaseTransferCount + std::min(drive_count, kMaxCountedDriveCount), share)),
      initial_limit_(
          {.max_size = scale_limit(kMaxWindowSizePerDrive * std::min(drive_count, kMaxCountedDriveCount), share),
           .latency_factor = kFetchTimeFactor,
           .max_latency = kMaxFetchTime}),
      windows_(kTrafficClassCount, {initial_limit_}) {
  scope_.spawn(dispatch_transfers());
}

void TransferScheduler::add_queue(Queue& queue) {
  queues_.push_back(&queue);
  changed_.notify_all();
}

void TransferScheduler::remove_queue(Queue& queue) {
  std::erase(queues_, &queue);
  changed_.notify_all();
}

void TransferScheduler::suspend_gentle_transfers(TimePoint deadline) {
  suspension_deadline_ = deadline;
  if (get_time() < deadline) suspended_.notify_all();
  changed_.notify_all();
}

Task<> TransferScheduler::dispatch_transfers() {
  while (true) {
    while (Queue* queue = select_queue()) queue->start_next_transfer();
    if (get_time() < suspension_deadline_) {
      co_await changed_.wait_until(suspension_deadline_);
    } else {
      co_await changed_.wait();
    }
  }
}

TransferScheduler::Queue* TransferScheduler::select_queue() const {
  if (queues_.empty()) return nullptr;
  const TrafficClass traffic_class = std::ranges::min(queues_, {}, &Queue::get_traffic_class)->get_traffic_class();
  if (traffic_class != TrafficClass::kUrgentRebuild && get_time() < suspension_deadline_) return nullptr;
  if (is_full(windows_[static_cast<size_t>(traffic_class)])) return nullptr;

  // Preferring short queues feeds the drives whose queues are about to empty, and passes over tasks with a slow source.
  Queue* best_queue = nullptr;
  double best_wait_seconds = 0;
  size_t candidate_count = 0;
  for (Queue* queue : queues_) {
    if (queue->get_traffic_class() != traffic_class) continue;
    const double wait_seconds = queue->estimate_wait_seconds();
    if (best_queue == nullptr || wait_seconds < best_wait_seconds) {
      best_queue = queue;
      best_wait_seconds = wait_seconds;
    }
    if (++candidate_count == kCandidateCount) break;
  }
  return best_queue;
}

}  // namespace dcfs::storage
