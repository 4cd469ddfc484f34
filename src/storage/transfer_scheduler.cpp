#include "storage/transfer_scheduler.h"

#include <algorithm>

namespace dcfs::storage {
namespace {

// The next stripe comes from one of this many oldest tasks. More choice evens out the sources' queues, but delays
// the end of the tasks that the manager put first.
constexpr size_t kCandidateCount = 8;

}  // namespace

TransferScheduler::Reservation::Reservation(TransferScheduler& scheduler, TrafficClass traffic_class,
                                            uint64_t byte_count)
    : scheduler_(scheduler),
      reserved_bytes_(scheduler.reserved_bytes_[static_cast<size_t>(traffic_class)]),
      byte_count_(byte_count) {
  reserved_bytes_ += byte_count_;
}

void TransferScheduler::Reservation::shrink_to(uint64_t byte_count) {
  DCFS_CHECK(byte_count <= byte_count_);
  reserved_bytes_ -= std::exchange(byte_count_, byte_count) - byte_count;
  scheduler_.changed_.notify_all();
}

TransferScheduler::TransferScheduler(uint64_t window_size) : window_size_(window_size) {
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
  if (reserved_bytes_[static_cast<size_t>(traffic_class)] >= window_size_) return nullptr;

  // Preferring short queues feeds the drives that are about to run dry, and passes over tasks with a slow source.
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
