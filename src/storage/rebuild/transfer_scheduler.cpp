#include "storage/rebuild/transfer_scheduler.h"

#include <algorithm>

#include "storage/drives/drive_directory.h"

namespace dcfs::storage {
namespace {

// The next stripe comes from one of this many oldest tasks. More choice evens out the sources' queues, but delays
// the end of the tasks that the manager put first.
constexpr size_t kCandidateCount = 8;
// Of those, this many may have started, on all threads of a server. The manager can move the others, and a stripe is
// redundant only once its whole task has ended.
constexpr size_t kStartedTaskCount = 4;
constexpr size_t kMinStartedTasksPerThread = 2;
// This many, or one for each drive if that is more, keep the sources busy when a window's size is only one or two
// stripes. A stripe in flight can neither move nor be shared, so more would lengthen the tail: see journal/ranges.md.
constexpr size_t kMinTransferCount = 4;
// While the pieces of one range return, an idle thread reads the sources of the other.
constexpr size_t kMinRangesPerIdleThread = 2;
constexpr uint64_t kMaxWindowSizePerDrive = 64 * kMiB;
constexpr size_t kMaxCountedDriveCount = 8;
// The time that a fetch should take, as a multiple of the unloaded time and at most. A longer one lengthens the tail of
// the rebuild, and a shorter one lets drives idle: see journal/rebuild-speed.md.
constexpr double kFetchTimeFactor = 8;
constexpr Duration kMaxFetchTime = 500ms;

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
  window_.limit.record_completion(byte_count_, fetch_time, scheduler_.is_full(window_));
}

void TransferScheduler::Reservation::shrink_to(uint64_t byte_count) {
  DCFS_CHECK(byte_count <= byte_count_);
  window_.reserved_bytes -= std::exchange(byte_count_, byte_count) - byte_count;
  scheduler_.changed_.notify_all();
}

TransferScheduler::TransferScheduler(AssistantPool& assistants, size_t drive_count, double share)
    : assistants_(assistants),
      max_started_task_count_(std::max(kMinStartedTasksPerThread, scale_limit(kStartedTaskCount, share))),
      min_transfer_count_(scale_limit(std::clamp(drive_count, kMinTransferCount, kMaxCountedDriveCount), share)),
      initial_limit_(
          {.max_size = scale_limit(kMaxWindowSizePerDrive * std::min(drive_count, kMaxCountedDriveCount), share),
           .latency_factor = kFetchTimeFactor,
           .max_latency = kMaxFetchTime}),
      windows_(kTrafficClassCount, {initial_limit_}) {
  scope_.spawn(dispatch_transfers());
}

void TransferScheduler::publish_capacity(ThreadCapacity& capacity) {
  capacity_ = &capacity;
  update_capacity();
}

// Heartbeats call it, so it also notices the threads that have become idle, and the pauses that have ended.
void TransferScheduler::assign_assistants(const std::vector<ServerId>& servers) {
  assistants_.set_servers(servers);
  if (!queues_.empty()) changed_.notify_all();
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
    for (std::optional<TrafficClass> traffic_class;
         (traffic_class = select_traffic_class()) && start_next_job(*traffic_class);) {
    }
    update_capacity();
    if (get_time() < suspension_deadline_) {
      co_await changed_.wait_until(suspension_deadline_);
    } else {
      co_await changed_.wait();
    }
  }
}

std::optional<TrafficClass> TransferScheduler::select_traffic_class() const {
  std::optional<TrafficClass> traffic_class;
  for (const Queue* queue : queues_) {
    if (queue->has_job({}) && (!traffic_class || queue->get_traffic_class() < *traffic_class))
      traffic_class = queue->get_traffic_class();
  }
  if (traffic_class != TrafficClass::kUrgentRebuild && get_time() < suspension_deadline_) return std::nullopt;
  return traffic_class;
}

bool TransferScheduler::start_next_job(TrafficClass traffic_class) {
  if (!is_full(windows_[static_cast<size_t>(traffic_class)])) {
    if (Queue* queue = select_queue(traffic_class, Locality::kThread)) {
      queue->start_next_transfer(get_localities(*queue, Locality::kThread));
      return true;
    }
  }
  for (const Locality locality : {Locality::kServer, Locality::kCluster}) {
    std::shared_ptr<Assistant> assistant = assistants_.find_assistant(locality);
    if (Queue* queue = assistant ? select_queue(traffic_class, locality) : nullptr) {
      queue->delegate_next_range(get_localities(*queue, locality), std::move(assistant));
      return true;
    }
  }
  return false;
}

LocalityRange TransferScheduler::get_localities(const Queue& queue, Locality decoder_locality) const {
  const bool spares_link =
      decoder_locality != Locality::kCluster && assistants_.has_enough_servers() && !queue.needs_own_fetches();
  return {decoder_locality, spares_link ? Locality::kServer : Locality::kCluster};
}

TransferScheduler::Queue* TransferScheduler::select_queue(TrafficClass traffic_class, Locality decoder_locality) const {
  const auto is_waiting = [&](const Queue* queue) {
    return queue->get_traffic_class() == traffic_class && queue->has_job({});
  };
  const bool may_start_task = std::cmp_less(
      std::ranges::count_if(queues_, [&](const Queue* queue) { return queue->has_started() && is_waiting(queue); }),
      max_started_task_count_);
  // Preferring short queues feeds the drives whose queues are about to empty, and passes over tasks with a slow source.
  Queue* best_queue = nullptr;
  double best_wait_seconds = 0;
  size_t candidate_count = 0;
  for (Queue* queue : queues_) {
    if (!is_waiting(queue) || !(may_start_task || queue->has_started())) continue;
    const LocalityRange localities = get_localities(*queue, decoder_locality);
    if (!queue->has_job(localities)) continue;
    const double wait_seconds = queue->estimate_wait_seconds(localities);
    if (best_queue == nullptr || wait_seconds < best_wait_seconds) {
      best_queue = queue;
      best_wait_seconds = wait_seconds;
    }
    if (++candidate_count == kCandidateCount) break;
  }
  return best_queue;
}

void TransferScheduler::update_capacity() {
  if (capacity_ == nullptr) return;
  const size_t limit = std::max(min_transfer_count_, kMinRangesPerIdleThread);
  size_t used_count = std::ranges::any_of(queues_, [](const Queue* queue) { return queue->has_job({}); }) ? limit : 0;
  for (const Window& window : windows_) used_count += window.transfer_count;
  capacity_->unused_transfer_count = limit - std::min(used_count, limit);
}

}  // namespace dcfs::storage
