#include "runtime/flow/bandwidth_estimator.h"

#include <algorithm>

namespace dcfs {

namespace {

constexpr Duration kMinQuantumDuration = 500us;
constexpr uint64_t kMinQuantumBytes = 16 * kKiB;
constexpr uint64_t kMaxQuantumBytes = 16 * kMiB;
constexpr double kMaxBandwidth = 64.0 * kGiB;
constexpr double kSampleDecay = 31.0 / 32;
constexpr int kMaxProbeQuanta = 8;
constexpr int kProbeSmoothingFactor = 4;

}  // namespace

void BandwidthEstimator::start_busy_period(TimePoint now) {
  // The incomplete sample is discarded: isolated small transfers measure latency, not bandwidth.
  sample_bytes_ = 0;
  sample_start_ = now;
}

void BandwidthEstimator::record_completion(uint64_t bytes, TimePoint now) {
  sample_bytes_ += bytes;
  const Duration elapsed = now - sample_start_;
  if (sample_bytes_ < get_quantum_bytes() / 2 && elapsed < 2 * get_quantum_duration()) return;
  byte_sum_ = byte_sum_ * kSampleDecay + static_cast<double>(sample_bytes_);
  second_sum_ = second_sum_ * kSampleDecay + to_seconds(elapsed);
  start_busy_period(now);
}

void BandwidthEstimator::record_probe(uint64_t bytes, Duration latency) {
  const std::chrono::duration<double> service_time(static_cast<double>(bytes) / get_bandwidth());
  const Duration probe_latency = latency - std::chrono::duration_cast<Duration>(service_time);
  // The upper limit keeps one long preemption of the thread from inflating the quantum.
  const Duration sample = std::clamp(probe_latency, Duration(0), kMaxProbeQuanta * get_quantum_duration());
  completion_latency_ += (sample - completion_latency_) / kProbeSmoothingFactor;
  // Probes are rare while the quantum is long, so a device that has recovered is not left to the slow average.
  completion_latency_ = std::min(completion_latency_, kMaxProbeQuanta * (sample + kMinQuantumDuration));
}

double BandwidthEstimator::get_bandwidth() const {
  return std::max(1.0, byte_sum_ / std::max(second_sum_, byte_sum_ / kMaxBandwidth));
}

Duration BandwidthEstimator::get_quantum_duration() const {
  // One slice must keep the device busy until the completion of the previous one is noticed, also when that is late.
  return std::max(kMinQuantumDuration, 2 * completion_latency_);
}

uint64_t BandwidthEstimator::get_quantum_bytes() const {
  const auto bytes = static_cast<uint64_t>(get_bandwidth() * to_seconds(get_quantum_duration()));
  return std::clamp(align_up(bytes, kBlockSize), kMinQuantumBytes, kMaxQuantumBytes);
}

}  // namespace dcfs
