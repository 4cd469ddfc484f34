#include "runtime/flow/io_scheduler.h"

#include <algorithm>

namespace dcfs {

namespace {

constexpr auto kClientReadIndex = static_cast<size_t>(TrafficClass::kClientRead);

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
// Pacing costs some bandwidth, so it ends this long after the last client read.
constexpr Duration kPacingDuration = 10s;
constexpr Duration kThreadDelaySampleInterval = 5ms;

bool has_background_class(ClassArbiter::ClassSet classes) { return (classes >> (kClientReadIndex + 1)).any(); }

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

// Shared by run() and the running slices.
struct IoScheduler::Request : FairQueue::Request, std::enable_shared_from_this<Request> {
  SliceFunction transfer_slice;
  DirectionState* direction = nullptr;
  size_t class_index = 0;
  uint64_t next_offset = 0;
  size_t running_count = 0;
  Status status;
  Condition finished;
};

Task<Status> IoScheduler::run(TrafficClass traffic_class, uint64_t length, SliceFunction transfer_slice, FlowId flow_id,
                              Direction direction) {
  struct QueueGuard {
    ~QueueGuard() { queue.erase_request(request); }

    FairQueue& queue;
    Request& request;
  };

  if (length == 0) co_return Status();
  if (traffic_class == TrafficClass::kClientRead) {
    const std::chrono::duration<double> service_time(static_cast<double>(length) / estimator_.get_bandwidth());
    Executor::get_current().record_read_stage(std::chrono::duration_cast<Duration>(service_time));
  }
  const auto request = std::make_shared<Request>();
  request->transfer_slice = std::move(transfer_slice);
  request->class_index = static_cast<size_t>(traffic_class);
  request->direction = &directions_[static_cast<size_t>(direction)];
  const QueueGuard guard{request->direction->queues[request->class_index], *request};
  if (traffic_class == TrafficClass::kControl) {
    start_slice(*request, length);
  } else {
    request->flow_id = flow_id;
    request->remaining_bytes = length;
    guard.queue.push_request(*request);
    dispatch_slices();
  }
  co_await request->finished.wait();
  co_return request->status;
}

Duration IoScheduler::estimate_queue_delay(TrafficClass traffic_class) const {
  const double bandwidth = estimator_.get_bandwidth();
  const auto get_queued_seconds = [&](size_t index) {
    double seconds = 0;
    for (const DirectionState& direction : directions_) {
      seconds += static_cast<double>(direction.queues[index].get_queued_bytes()) /
                 std::min(bandwidth, direction.pacer.get_rate());
    }
    return seconds;
  };
  const auto class_index = static_cast<size_t>(traffic_class);
  double seconds = 0;
  for (size_t index = 0; index <= class_index; ++index) seconds += get_queued_seconds(index);
  if (const double share = ClassArbiter::get_guaranteed_share(class_index); share > 0) {
    const double quantum_seconds = static_cast<double>(estimator_.get_quantum_bytes()) / bandwidth;
    seconds = std::min(seconds, (get_queued_seconds(class_index) + quantum_seconds) / share);
  }
  seconds += static_cast<double>(in_flight_bytes_) / bandwidth;
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, to_seconds(1h))));
}

double IoScheduler::get_measured_bandwidth() const {
  return std::min(estimator_.get_bandwidth(), directions_[static_cast<size_t>(Direction::kRead)].pacer.get_rate());
}

ClassArbiter::ClassSet IoScheduler::DirectionState::get_waiting_classes() const {
  ClassArbiter::ClassSet classes;
  for (size_t index = 0; index < kTrafficClassCount; ++index) classes[index] = queues[index].get_queued_bytes() > 0;
  return classes;
}

ClassArbiter::ClassSet IoScheduler::get_waiting_classes() const {
  return directions_[0].get_waiting_classes() | directions_[1].get_waiting_classes();
}

ClassArbiter::ClassSet IoScheduler::get_startable_classes(const DirectionState& direction, TimePoint now) const {
  ClassArbiter::ClassSet classes = direction.get_waiting_classes();
  if (now >= std::min(pacing_end_time_, direction.pacer.get_next_start_time())) return classes;
  for (size_t index = kClientReadIndex + 1; index < kTrafficClassCount; ++index) {
    if (!arbiter_.has_credit(index)) classes.reset(index);
  }
  return classes;
}

bool IoScheduler::has_capacity(size_t class_index) const {
  if (in_flight_count_ == 0) return true;
  if (in_flight_count_ >= kMaxInFlightCount) return false;
  const uint64_t quantum = estimator_.get_quantum_bytes();
  const bool is_probing = probe_state_ != ProbeState::kNone;
  // The margin admits a second slice even if the quantum has shrunk since the first.
  if (class_index != kClientReadIndex) return !is_probing && in_flight_bytes_ <= quantum * 5 / 4;
  // A probe delays reads only if no other class can supply it.
  if (is_probing && !has_background_class(get_waiting_classes())) return false;
  return in_flight_count_ == 1 || in_flight_bytes_ <= kClientReadWindowQuanta * quantum;
}

uint64_t IoScheduler::get_slice_length(const Request& request) const {
  const uint64_t remaining_bytes = request.remaining_bytes;
  if (probe_state_ == ProbeState::kDraining && in_flight_count_ == 0) return std::min(remaining_bytes, kMaxProbeBytes);
  const uint64_t quantum = std::min(kMaxSliceBytes, estimator_.get_quantum_bytes());
  if (request.class_index != kClientReadIndex) {
    const double paced_length = request.direction->pacer.get_max_transfer_bytes();
    const auto max_length = static_cast<uint64_t>(std::clamp<double>(paced_length, kMaxProbeBytes, quantum));
    const uint64_t slice_count = divide_round_up(remaining_bytes, max_length);
    return std::min(remaining_bytes, align_up(divide_round_up(remaining_bytes, slice_count), kBlockSize));
  }
  // While other classes wait, the last quantum of a read is a slice of its own. The completion before it starts the
  // next background slice: early enough to keep the device busy, and too late to get ahead of most later reads.
  const bool is_split = has_background_class(get_waiting_classes()) && remaining_bytes >= 2 * quantum;
  return std::min(kMaxSliceBytes, is_split ? align_up(remaining_bytes - quantum, kBlockSize) : remaining_bytes);
}

void IoScheduler::dispatch_slices() {
  const TimePoint now = get_time();
  auto& [writes, reads] = directions_;
  while (true) {
    const ClassArbiter::ClassSet write_classes = get_startable_classes(writes, now);
    const ClassArbiter::ClassSet classes = write_classes | get_startable_classes(reads, now);
    if (classes.none()) break;
    const size_t class_index = arbiter_.select_class(classes);
    if (!has_capacity(class_index)) {
      if (probe_state_ == ProbeState::kNone && now >= next_probe_time_) probe_state_ = ProbeState::kDraining;
      // On a slow device, most wake-ups of the thread would otherwise be samples.
      const std::chrono::duration<double> transfer_time(2 * kMaxProbeBytes / estimator_.get_bandwidth());
      return schedule_dispatch(now + std::max(kThreadDelaySampleInterval, std::chrono::ceil<Duration>(transfer_time)));
    }
    FairQueue& queue = (write_classes[class_index] ? writes : reads).queues[class_index];
    auto& request = static_cast<Request&>(queue.get_next_request());
    const uint64_t length = get_slice_length(request);
    start_slice(request, length);
    queue.consume_bytes(length);
  }
  for (const DirectionState& direction : directions_) {
    if (direction.get_waiting_classes().any()) schedule_dispatch(direction.pacer.get_next_start_time());
  }
}

void IoScheduler::schedule_dispatch(TimePoint time) {
  if (time >= next_dispatch_time_) return;
  next_dispatch_time_ = time;
  const auto dispatch_later = [this, time]() -> Task<> {
    co_await sleep_until(time);
    if (time != next_dispatch_time_) co_return;
    next_dispatch_time_ = TimePoint::max();
    for (DirectionState& direction : directions_) direction.pacer.record_thread_delay(get_time() - time);
    dispatch_slices();
  };
  tasks_.spawn(dispatch_later, TrafficClass::kControl);
}

void IoScheduler::start_slice(Request& request, uint64_t length) {
  const TimePoint now = get_time();
  if (request.class_index == kClientReadIndex) pacing_end_time_ = now + kPacingDuration;
  const bool is_background = request.class_index > kClientReadIndex;
  if (is_background) ++request.direction->running_background_count;
  request.direction->pacer.record_start(length, is_background, now);
  const bool was_idle = in_flight_count_++ == 0;
  if (was_idle) {
    estimator_.start_busy_period(now);
    busy_start_time_ = now;
  }
  const bool is_probe = was_idle && probe_state_ == ProbeState::kDraining && length <= kMaxProbeBytes;
  if (is_probe) probe_state_ = ProbeState::kRunning;
  in_flight_bytes_ += length;
  arbiter_.charge_class(request.class_index, static_cast<double>(std::max(length, kMinOperationCost)),
                        get_waiting_classes(), estimator_.get_bandwidth());
  ++request.running_count;
  // In the request's class, the wait for the processor would count as the device's time.
  tasks_.spawn(run_slice(request.shared_from_this(), request.next_offset, length, is_probe), TrafficClass::kControl);
  request.next_offset += length;
}

Task<> IoScheduler::run_slice(std::shared_ptr<Request> request, uint64_t offset, uint64_t length, bool is_probe) {
  const TimePoint start_time = get_time();
  const Status status = co_await request->transfer_slice(offset, length);
  const TimePoint now = get_time();
  DirectionState& direction = *request->direction;
  if (request->class_index > kClientReadIndex) --direction.running_background_count;
  const bool has_backlog =
      direction.running_background_count > 0 || has_background_class(direction.get_waiting_classes());
  direction.pacer.record_completion(length, start_time, has_backlog, now);
  if (status.is_ok()) {
    if (is_probe) {
      estimator_.record_probe(length, now - start_time);
      next_probe_time_ = now + std::max(kMinProbeInterval, kMinQuantaPerProbe * estimator_.get_quantum_duration());
    }
    estimator_.record_completion(length, now);
  } else if (request->status.is_ok()) {
    request->status = status;
    direction.queues[request->class_index].erase_request(*request);
  }
  --in_flight_count_;
  busy_time_ += now - std::exchange(busy_start_time_, now);
  in_flight_bytes_ -= length;
  if (is_probe) probe_state_ = ProbeState::kNone;
  if (--request->running_count == 0 && request->remaining_bytes == 0) request->finished.notify_all();
  dispatch_slices();
}

}  // namespace dcfs
