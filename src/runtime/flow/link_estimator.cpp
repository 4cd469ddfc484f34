#include "runtime/flow/link_estimator.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

// journal/link-estimator.md has the measurements behind the rules and constants in this file.
namespace dcfs {
namespace {

constexpr double kMinBytesPerSecond = 128 * kKiB;
constexpr double kServerInitialBytesPerSecond = 4 * kMiB;
constexpr double kClientInitialBytesPerSecond = 128 * kMiB;
constexpr double kMaxBytesPerSecond = 128 * kGiB;

constexpr Duration kFragmentTime = 750us;
// A fragment's cost falls as 1 / size, and a client read's wait for it grows as size / rate. So on a slow link, the
// size is the square root of the rate times this: 16 KiB at 10 MiB/s.
constexpr double kFragmentCostByteSeconds = 40;

// A sample is late if its excess delay is above one of these.
constexpr Duration kServerLateDelay = 250us;
constexpr Duration kClientLateDelay = 2ms;
constexpr int kSamplesPerJitter = 64;

// A group of late samples ends at either count. A client's ends only at the second.
constexpr size_t kConnectionsPerGroup = 4;
constexpr int kMaxSamplesPerGroup = 16;
constexpr int kDelayDifferenceDivisor = 8;
// A queue is tolerated for this many samples, to measure the throughput, unless it exceeds this many fragments.
constexpr int kSamplesPerMeasurement = 48;
constexpr uint64_t kMaxQueuedFragmentCount = 2;
// The times at the ends of a measurement are uncertain by this many fragments.
constexpr double kUncertainFragmentCount = 1.5;
// A link that is overloaded more than twice queues at least this. A few small frames that jitter has delayed do not.
constexpr double kMinOverloadBytes = 64 * kKiB;
// The rate over the highest capacity that a measurement allows. After a full one, it is 96% of the throughput.
constexpr double kTargetUtilization = 0.93;

// A trial ends at either limit, divided by 1 plus its tolerance.
constexpr uint64_t kTrialSize = kMiB;
constexpr Duration kMaxTrialTime = 50ms;
// A trial fails if its bytes take longer than at the rate, by its tolerance, which rises with the growth.
constexpr double kMinTrialTolerance = 0.1;
constexpr double kMaxTrialTolerance = 3;
constexpr double kMaxGrowthPerTrial = 0.25;

// In this time of successful trials, the growth itself grows by the factor e.
constexpr Duration kGrowthTime = 200ms;
// From the minimum, the rate needs 4 x kGrowthTime to reach the capacity again.
constexpr double kMinGrowth = 0.0005;
constexpr double kMaxGrowth = 1000;

}  // namespace

LinkEstimator::LinkEstimator(bool is_server)
    : is_server_(is_server),
      bytes_per_second_(is_server ? kServerInitialBytesPerSecond : kClientInitialBytesPerSecond),
      growth_(kMaxGrowth) {}

uint64_t LinkEstimator::compute_fragment_size(double bytes_per_second) {
  const double size =
      std::max(bytes_per_second * to_seconds(kFragmentTime), std::sqrt(bytes_per_second * kFragmentCostByteSeconds));
  // With powers of two, the grants of one side are whole fragments of the other.
  return std::clamp<uint64_t>(std::bit_floor(static_cast<uint64_t>(size)), kBlockSize, kMaxFragmentSize);
}

Duration LinkEstimator::get_transfer_time(uint64_t byte_count) const {
  return std::chrono::ceil<Duration>(static_cast<double>(byte_count) / bytes_per_second_ * 1s);
}

Duration LinkEstimator::record_sample(const Sample& sample) {
  const Duration delay = sample.excess_delay;
  // One long stall must not hide the queues after it.
  const Duration difference = std::min(abs(delay - std::exchange(last_delay_, delay)), 4 * (jitter_ + kFragmentTime));
  jitter_ += (difference - jitter_) / kSamplesPerJitter;
  foreign_delay_ = std::min(foreign_delay_, delay);
  // Reports of different peers arrive out of order.
  if (late_run_ && sample.delivery.offset < late_run_->first.offset) return 0s;
  const Duration late_delay = is_server_ ? kServerLateDelay : kClientLateDelay;
  if (delay > foreign_delay_ + late_delay) return extend_late_run(sample);
  drained_delay_ = 0s;
  late_run_.reset();
  extend_trial(sample);
  return 0s;
}

void LinkEstimator::extend_trial(const Sample& sample) {
  const Delivery& end = sample.delivery;
  if (trial_start_ && end.offset <= trial_start_->offset) return;
  const double tolerance = std::min(kMinTrialTolerance * (1 + growth_), kMaxTrialTolerance);
  const uint64_t uncertain_bytes = kMaxQueuedFragmentCount * compute_fragment_size(bytes_per_second_);
  if (!trial_start_ || end.time - trial_start_->time >
                           (1 + tolerance) * get_transfer_time(end.offset - trial_start_->offset + uncertain_bytes)) {
    trial_start_ = {end.offset - sample.byte_count, end.time};
  }
  const uint64_t byte_count = end.offset - trial_start_->offset;
  const Duration duration = get_transfer_time(byte_count);
  if ((1 + tolerance) * duration < std::min(get_transfer_time(kTrialSize), kMaxTrialTime)) return;

  const Duration elapsed = end.time - trial_start_->time;
  const bool was_rate_used = elapsed <= (1 + kMinTrialTolerance) * get_transfer_time(byte_count + uncertain_bytes);
  // Client reads do not wait for the rate, and can prove a far higher one.
  if (byte_count > 2 * kTrialSize && elapsed > kMaxTrialTime / 4) {
    bytes_per_second_ = std::max(bytes_per_second_, static_cast<double>(byte_count) / 2 / to_seconds(elapsed));
  }
  trial_start_ = end;
  const double progress = to_seconds(std::min(duration, kMaxTrialTime)) / to_seconds(kGrowthTime);
  bytes_per_second_ *= 1 + std::min(growth_ * progress, kMaxGrowthPerTrial);
  tested_bytes_per_second_ = bytes_per_second_ = std::min(bytes_per_second_, kMaxBytesPerSecond);
  if (was_rate_used) growth_ = std::min(growth_ * std::exp(progress), kMaxGrowth);
}

Duration LinkEstimator::extend_late_run(const Sample& sample) {
  const Delivery& delivery = sample.delivery;
  const bool is_last = !late_run_ || delivery.offset > late_run_->last.offset;
  const auto was_link_idle = [&](const Delivery& last) {
    return delivery.time - sample.queue_delay > last.time + get_transfer_time(delivery.offset - last.offset);
  };
  // One queue delays consecutive fragments alike. The queues of several peers do not.
  const auto is_other_queue = [&](Duration last_delay) {
    return !is_server_ && abs(sample.queue_delay - last_delay) > sample.queue_delay / kDelayDifferenceDivisor +
                                                                     get_transfer_time(sample.byte_count) + jitter_;
  };
  if (!late_run_ || (is_last && was_link_idle(late_run_->last)) || is_other_queue(late_run_->last_delay)) {
    late_run_ = LateRun{.first = delivery, .last = delivery};
  }
  LateRun& run = *late_run_;
  run.last_delay = sample.queue_delay;
  if (is_last) run.last = delivery;
  ++run.sample_count;
  run.max_sample_size = std::max(run.max_sample_size, sample.byte_count);
  run.group_delay = std::min(run.group_delay, sample.excess_delay);
  std::vector<const void*>& connections = run.group_connections;
  if (std::ranges::count(connections, sample.connection) == 0) connections.push_back(sample.connection);
  const bool has_enough_connections = is_server_ && connections.size() == kConnectionsPerGroup;
  if (++run.group_sample_count < kMaxSamplesPerGroup && !has_enough_connections) return 0s;

  trial_start_.reset();
  connections.clear();
  run.group_sample_count = 0;
  const Duration delay = std::exchange(run.group_delay, Duration::max());
  const Duration tolerated_delay =
      get_transfer_time(kMaxQueuedFragmentCount * compute_fragment_size(bytes_per_second_));
  if (delay <= foreign_delay_ + jitter_ + tolerated_delay && run.sample_count < kSamplesPerMeasurement) return 0s;
  limit_to_throughput(run);
  foreign_delay_ = std::max(foreign_delay_, std::min(std::exchange(drained_delay_, delay), delay));
  late_run_.reset();
  // The excess omits the fragment that is always expected, and a traffic shaper has also used up its burst.
  return delay + tolerated_delay;
}

void LinkEstimator::limit_to_throughput(const LateRun& run) {
  if (run.last.time <= run.first.time) return;
  const auto bytes = static_cast<double>(run.last.offset - run.first.offset);
  const double seconds = to_seconds(run.last.time - run.first.time);
  double capacity = (bytes + kUncertainFragmentCount * static_cast<double>(run.max_sample_size)) / seconds;
  // However short the measurement, a queue that grew shows that the rate is above the capacity.
  if (bytes / seconds < bytes_per_second_) capacity = std::min(capacity, bytes_per_second_);
  capacity = std::max(capacity, std::min(bytes_per_second_ / 2, kMinOverloadBytes / to_seconds(run.last_delay)));
  const double limit = std::max(kTargetUtilization * capacity, kMinBytesPerSecond);
  if (limit >= bytes_per_second_) return;
  // A large decrease may be an error, so it is tested again at once.
  growth_ = std::clamp(std::pow(std::log(tested_bytes_per_second_ / limit), 3), kMinGrowth, kMaxGrowth);
  bytes_per_second_ = limit;
}

}  // namespace dcfs
