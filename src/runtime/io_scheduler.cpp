#include "runtime/io_scheduler.h"

#include <algorithm>

namespace dcfs {

namespace {

constexpr auto kControlIndex = static_cast<size_t>(TrafficClass::kControl);
constexpr auto kClientReadIndex = static_cast<size_t>(TrafficClass::kClientRead);

// Indexed by TrafficClass. Client reads have the highest priority, so they get at least the remaining 18%.
constexpr std::array<double, kTrafficClassCount> kGuaranteedShares = {0, 0, 0.10, 0.15, 0.50, 0.05, 0.02};
// Idle capacity that a class used counts against its share for this long, so shorter client bursts run uninterrupted.
constexpr Duration kShareWindow = 50ms;
// Flash completes an operation in about the time of this many bytes, so a smaller one costs its class as much.
constexpr uint64_t kMinOperationCost = 8 * kKiB;

// Above the largest piece with its checksums, which a fast device therefore transfers in one operation.
constexpr uint64_t kMaxSliceBytes = 2 * kMiB;
constexpr size_t kMaxInFlightCount = 128;
// Reads need not wait for the background slices on the device, and may overlap each other.
constexpr uint64_t kClientReadWindowQuanta = 8;
// A probe is small, so that an error in the bandwidth barely affects the latency that it reports.
constexpr uint64_t kMaxProbeBytes = 16 * kKiB;
constexpr Duration kMinProbeInterval = 100ms;
constexpr int kMinQuantaPerProbe = 64;

}  // namespace

TimePoint Throttle::reserve(uint64_t bytes) {
  if (bytes_per_second_ == 0) return TimePoint::min();
  const std::chrono::duration<double> service_time(static_cast<double>(bytes) / static_cast<double>(bytes_per_second_));
  busy_until_ = std::max(busy_until_, get_time()) + std::chrono::ceil<Duration>(service_time);
  return busy_until_;
}

Task<> Throttle::transfer(uint64_t bytes) {
  if (bytes_per_second_ != 0) co_await sleep_until(reserve(bytes));
}

// Accounts for one slice on the device, from its dispatch until it completes or is cancelled.
class IoScheduler::Slice {
 public:
  Slice(IoScheduler& scheduler, size_t class_index, uint64_t length)
      : scheduler_(&scheduler), length_(length), start_time_(get_time()) {
    if (scheduler.in_flight_count_++ == 0) {
      scheduler.estimator_.start_busy_period(start_time_);
      is_probe_ = scheduler.probe_state_ == ProbeState::kDraining && length <= kMaxProbeBytes;
      if (is_probe_) scheduler.probe_state_ = ProbeState::kRunning;
    }
    scheduler.in_flight_bytes_ += length;
    scheduler.charge_class(class_index, length);
  }

  Slice(Slice&& other) noexcept
      : scheduler_(std::exchange(other.scheduler_, nullptr)),
        length_(other.length_),
        start_time_(other.start_time_),
        is_probe_(other.is_probe_) {}

  ~Slice() { release(); }

  uint64_t get_length() const { return length_; }

  void complete(const Status& status) {
    if (status.is_ok()) {
      const TimePoint now = get_time();
      BandwidthEstimator& estimator = scheduler_->estimator_;
      if (is_probe_) {
        estimator.record_probe(length_, now - start_time_);
        scheduler_->next_probe_time_ =
            now + std::max(kMinProbeInterval, kMinQuantaPerProbe * estimator.get_quantum_duration());
      }
      estimator.record_completion(length_, now);
    }
    release();
  }

 private:
  void release() {
    IoScheduler* scheduler = std::exchange(scheduler_, nullptr);
    if (scheduler == nullptr) return;
    --scheduler->in_flight_count_;
    scheduler->in_flight_bytes_ -= length_;
    if (is_probe_) scheduler->probe_state_ = ProbeState::kNone;
    scheduler->dispatch_slices();
  }

  IoScheduler* scheduler_;
  uint64_t length_;
  TimePoint start_time_;
  bool is_probe_ = false;
};

// Lives in the frame of run(). It is in its class's queue exactly while `remaining_bytes` is not 0.
struct IoScheduler::Request {
  ~Request() { scheduler.dequeue_request(*this); }

  IoScheduler& scheduler;
  const SliceFunction& transfer_slice;
  size_t class_index;
  Precedence precedence;
  uint64_t remaining_bytes;
  uint64_t next_offset = 0;
  size_t running_count = 0;
  std::list<Request*>::iterator position;
  Status status;
  Condition finished;
  TaskScope slices;
};

Task<Status> IoScheduler::run(TrafficClass traffic_class, uint64_t length, SliceFunction transfer_slice,
                              Precedence precedence) {
  if (length == 0) co_return Status();
  const auto class_index = static_cast<size_t>(traffic_class);
  if (class_index == kControlIndex ||
      (!select_class() && has_capacity(class_index) && get_slice_length(class_index, length) == length)) {
    Slice slice(*this, class_index, length);
    Status status = co_await transfer_slice(0, length);
    slice.complete(status);
    co_return status;
  }

  Request request{*this, transfer_slice, class_index, precedence, length};
  ClassQueue& queue = queues_[class_index];
  const auto successor = precedence == Precedence::kHigh
                             ? std::ranges::find(queue.requests, Precedence::kNormal, &Request::precedence)
                             : queue.requests.end();
  request.position = queue.requests.insert(successor, &request);
  queue.queued_bytes += length;
  dispatch_slices();
  while (request.remaining_bytes > 0 || request.running_count > 0) co_await request.finished.wait();
  co_return request.status;
}

Duration IoScheduler::estimate_queue_delay(TrafficClass traffic_class) const {
  const auto class_index = static_cast<size_t>(traffic_class);
  double bytes_ahead = 0;
  for (size_t index = 0; index <= class_index; ++index) bytes_ahead += static_cast<double>(queues_[index].queued_bytes);
  if (const double share = kGuaranteedShares[class_index]; share > 0) {
    const uint64_t class_bytes = queues_[class_index].queued_bytes + estimator_.get_quantum_bytes();
    bytes_ahead = std::min(bytes_ahead, static_cast<double>(class_bytes) / share);
  }
  const double seconds = (bytes_ahead + static_cast<double>(in_flight_bytes_)) / estimator_.get_bandwidth();
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, to_seconds(1h))));
}

bool IoScheduler::has_background_requests() const {
  return std::any_of(queues_.begin() + kClientReadIndex + 1, queues_.end(),
                     [](const ClassQueue& queue) { return !queue.requests.empty(); });
}

bool IoScheduler::has_capacity(size_t class_index) const {
  if (in_flight_count_ == 0) return true;
  if (in_flight_count_ >= kMaxInFlightCount) return false;
  const uint64_t quantum = estimator_.get_quantum_bytes();
  const bool is_probing = probe_state_ != ProbeState::kNone;
  // The margin admits a second slice even if the quantum has shrunk since the first.
  if (class_index != kClientReadIndex) return !is_probing && in_flight_bytes_ <= quantum * 5 / 4;
  // A probe delays reads only if no other class can supply it.
  if (is_probing && !has_background_requests()) return false;
  return in_flight_count_ == 1 || in_flight_bytes_ <= kClientReadWindowQuanta * quantum;
}

uint64_t IoScheduler::get_slice_length(size_t class_index, uint64_t remaining_bytes) const {
  if (probe_state_ == ProbeState::kDraining && in_flight_count_ == 0) return std::min(remaining_bytes, kMaxProbeBytes);
  const uint64_t quantum = std::min(kMaxSliceBytes, estimator_.get_quantum_bytes());
  if (class_index != kClientReadIndex) {
    const uint64_t slice_count = divide_round_up(remaining_bytes, quantum);
    return std::min(remaining_bytes, align_up(divide_round_up(remaining_bytes, slice_count), kBlockSize));
  }
  // While other classes wait, the last quantum of a read is a slice of its own. The completion before it starts the
  // next background slice: early enough to keep the device busy, and too late to get ahead of most later reads.
  const bool is_split = has_background_requests() && remaining_bytes >= 2 * quantum;
  return std::min(kMaxSliceBytes, is_split ? align_up(remaining_bytes - quantum, kBlockSize) : remaining_bytes);
}

std::optional<size_t> IoScheduler::select_class() const {
  std::optional<size_t> highest_priority;
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    if (queues_[index].requests.empty()) continue;
    if (queues_[index].credit > 0) return index;
    if (!highest_priority) highest_priority = index;
  }
  return highest_priority;
}

void IoScheduler::charge_class(size_t class_index, uint64_t bytes) {
  const auto cost = static_cast<double>(std::max(bytes, kMinOperationCost));
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    if (!queues_[index].requests.empty()) queues_[index].credit += kGuaranteedShares[index] * cost;
  }
  const double window_bytes = estimator_.get_bandwidth() * to_seconds(kShareWindow);
  const double max_debt =
      std::max(kGuaranteedShares[class_index] * window_bytes, static_cast<double>(estimator_.get_quantum_bytes()));
  queues_[class_index].credit = std::max(queues_[class_index].credit - cost, -max_debt);
}

void IoScheduler::dispatch_slices() {
  while (const std::optional<size_t> class_index = select_class()) {
    if (!has_capacity(*class_index)) {
      if (probe_state_ == ProbeState::kNone && get_time() >= next_probe_time_) probe_state_ = ProbeState::kDraining;
      return;
    }
    ClassQueue& queue = queues_[*class_index];
    Request& request = *queue.requests.front();
    const uint64_t length = get_slice_length(*class_index, request.remaining_bytes);
    request.slices.spawn(run_slice(request, request.next_offset, Slice(*this, *class_index, length)));
    ++request.running_count;
    request.next_offset += length;
    request.remaining_bytes -= length;
    queue.queued_bytes -= length;
    if (request.remaining_bytes == 0) queue.requests.pop_front();
  }
}

void IoScheduler::dequeue_request(Request& request) {
  if (request.remaining_bytes == 0) return;
  ClassQueue& queue = queues_[request.class_index];
  queue.requests.erase(request.position);
  queue.queued_bytes -= std::exchange(request.remaining_bytes, 0);
}

Task<> IoScheduler::run_slice(Request& request, uint64_t offset, Slice slice) {
  const Status status = co_await request.transfer_slice(offset, slice.get_length());
  if (!status.is_ok() && request.status.is_ok()) {
    request.status = status;
    dequeue_request(request);
  }
  slice.complete(status);
  if (--request.running_count == 0 && request.remaining_bytes == 0) request.finished.notify_all();
}

}  // namespace dcfs
