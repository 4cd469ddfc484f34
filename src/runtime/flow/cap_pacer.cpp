#include "runtime/flow/cap_pacer.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

namespace dcfs {
namespace {

// A stall is a gap between completions that neither a late thread nor the transfer's size explains.
constexpr Duration kMinStallDuration = 8ms;
constexpr double kMaxServiceTimeFactor = 4;
constexpr int kThreadDelayDecayCount = 64;
constexpr double kBurstRateDecay = 255.0 / 256;

// Rarer stalls are noise, and the throughput of a device that is often idle is its load, not its cap.
constexpr int kMaxCycleTimePerStallTime = 6;
constexpr double kMaxIdleFraction = 0.25;
// Stalls of another cause rarely give this many cycles of one throughput.
constexpr size_t kRequiredCycleCount = 3;
constexpr double kMaxCycleRateError = 0.12;
constexpr double kTargetTransfersPerCycle = 24;
// A token bucket passes a burst between two stalls. On a device that is merely slow, or busy in the other direction,
// nearly every transfer looks like a stall.
constexpr double kMinTransfersPerCycle = kTargetTransfersPerCycle / 2;

// The rest of the cap refills the bucket, for bursts of client reads.
constexpr double kUtilization = 0.92;
constexpr Duration kMaxPacedTransferDuration = 5ms;
// Client reads are not paced, so they can exceed the rate for any time.
constexpr Duration kMaxDebt = 200ms;
constexpr double kHoldSeconds = 45;
// The probe's rate is exp((t / this)^2) times the held one: slow enough at first to overshoot a true cap by little.
constexpr double kProbeTimeScaleSeconds = 3;

}  // namespace

double CapPacer::get_rate() const {
  if (!cap_) return std::numeric_limits<double>::infinity();
  return kUtilization * cap_->rate * std::exp(std::pow(std::max(0.0, cap_->probe_seconds) / kProbeTimeScaleSeconds, 2));
}

double CapPacer::get_max_transfer_bytes() const {
  if (cap_) return get_rate() * to_seconds(kMaxPacedTransferDuration);
  return static_cast<double>(std::max(burst_bytes_, cycle_.bytes)) / kTargetTransfersPerCycle;
}

void CapPacer::record_start(uint64_t bytes, bool is_background, TimePoint now) {
  if (in_flight_count_++ == 0) {
    if (!had_backlog_) cycle_.idle_time += now - progress_time_;
    progress_time_ = now;
  }
  if (!cap_) return;
  const std::chrono::duration<double> duration(static_cast<double>(bytes) / get_rate());
  next_start_time_ = std::max(next_start_time_, now - kMaxPacedTransferDuration - catch_up_time_) +
                     std::chrono::ceil<Duration>(duration);
  next_start_time_ = std::min(next_start_time_, now + kMaxDebt);
  if (next_start_time_ > now) catch_up_time_ = {};
  if (is_background) cap_->probe_seconds += duration.count();
  if (!is_rate_held() && get_rate() > burst_rate_) cap_.reset();
}

void CapPacer::record_completion(uint64_t bytes, TimePoint start_time, bool has_backlog, TimePoint now) {
  --in_flight_count_;
  had_backlog_ = has_backlog;
  const Duration gap = now - std::exchange(progress_time_, now);
  const auto size = static_cast<double>(bytes);
  burst_rate_ = std::max(burst_rate_ * kBurstRateDecay, size / to_seconds(std::max<Duration>(now - start_time, 1us)));
  cycle_.bytes += bytes;
  ++cycle_.transfer_count;
  backlogged_bytes_ = has_backlog ? backlogged_bytes_ + bytes : 0;
  if (has_backlog &&
      to_seconds(gap - kMinStallDuration - 2 * thread_delay_) > kMaxServiceTimeFactor * size / burst_rate_)
    record_stall(gap, now);
}

void CapPacer::record_thread_delay(Duration delay) {
  thread_delay_ = std::max(delay, thread_delay_ - thread_delay_ / kThreadDelayDecayCount);
}

void CapPacer::record_stall(Duration duration, TimePoint now) {
  if (is_rate_held()) catch_up_time_ = std::min(duration, kMaxDebt);
  const Cycle cycle = std::exchange(cycle_, {.start_time = now});
  burst_bytes_ = std::exchange(backlogged_bytes_, 0);
  const Duration cycle_time = now - cycle.start_time;
  if (cycle_time > kMaxCycleTimePerStallTime * duration || cycle.idle_time > kMaxIdleFraction * cycle_time ||
      cycle.transfer_count < kMinTransfersPerCycle) {
    return cycle_rates_.clear();
  }
  const double rate = static_cast<double>(cycle.bytes) / to_seconds(cycle_time);
  const auto disagrees = [&](double other_rate) { return std::abs(other_rate / rate - 1) > kMaxCycleRateError; };
  while (std::ranges::any_of(cycle_rates_, disagrees)) cycle_rates_.erase(cycle_rates_.begin());
  cycle_rates_.push_back(rate);
  if (cycle_rates_.size() < kRequiredCycleCount) return;
  // The bucket is empty, and the margin below the cap would take many cycles to refill it.
  if (!is_rate_held()) next_start_time_ = now + std::min(cycle_time, kMaxDebt);
  record_measured_cap(std::reduce(cycle_rates_.begin(), cycle_rates_.end()) / kRequiredCycleCount);
  cycle_rates_.clear();
}

void CapPacer::record_measured_cap(double rate) {
  if (!is_rate_held()) {
    cap_ = Cap{cap_ ? std::max(rate, cap_->rate) : rate, -kHoldSeconds};
  } else if (rate < (1 - kMaxCycleRateError) * get_rate()) {
    // After stalls of another cause, the device would have caught up.
    cap_ = Cap{rate, -kHoldSeconds};
  }
}

}  // namespace dcfs
