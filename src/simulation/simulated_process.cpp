#include <algorithm>
#include <cmath>

#include "simulation/simulated_transport.h"
#include "simulation/simulator.h"

namespace dcfs {
namespace {

constexpr Duration kInitialWallTime = 1'700'000'000s;
constexpr Duration kMaxBlockingDelay = 100us;
// Computation takes no simulated time, so a loop around yield_now would stop the clock without this limit.
constexpr size_t kMaxTurnsAtSameTime = 1000;
constexpr Duration kBusyTurnDuration = 10us;
// Bounds the arithmetic on distant deadlines. The turn finds nothing due and schedules another.
constexpr Duration kMaxTurnInterval = 24h;

}  // namespace

SimulatedProcess::SimulatedProcess(Simulator& simulator, std::string host, uint64_t seed)
    : simulator_(simulator),
      host_(std::move(host)),
      random_(seed),
      get_log_prefix_(
          [this] { return fmt::format("{:.6f} {}", to_seconds(simulator_.get_time().time_since_epoch()), host_); }),
      simulated_origin_(simulator.get_time()),
      local_origin_(simulator.get_time()),
      wall_clock_offset_(kInitialWallTime) {}

std::unique_ptr<Transport> SimulatedProcess::create_transport(Role role) {
  return create_simulated_transport(*simulator_.network_, host_, role);
}

void SimulatedProcess::run_function(const std::function<void()>& function) {
  const Activation activation(*this);
  const LogPrefixFunction* previous_prefix = exchange_log_prefix(&get_log_prefix_);
  function();
  exchange_log_prefix(previous_prefix);
}

void SimulatedProcess::pause() { is_paused_ = true; }

void SimulatedProcess::resume() {
  is_paused_ = false;
  request_turn();
}

void SimulatedProcess::set_turn_interval(Duration interval) {
  turn_interval_ = interval;
  request_turn();
}

void SimulatedProcess::set_clock_rate(double rate) {
  DCFS_CHECK(rate > 0);
  local_origin_ = get_time();
  simulated_origin_ = simulator_.get_time();
  clock_rate_ = rate;
  request_turn();
}

void SimulatedProcess::step_wall_clock(Duration offset) { wall_clock_offset_ += offset; }

TimePoint SimulatedProcess::get_time() const {
  return local_origin_ + std::chrono::floor<Duration>((simulator_.get_time() - simulated_origin_) * clock_rate_);
}

int64_t SimulatedProcess::get_wall_time() const { return (get_time().time_since_epoch() + wall_clock_offset_).count(); }

void SimulatedProcess::post(std::function<void()> function) {
  posted_functions_.push_back(std::move(function));
  request_turn();
}

void SimulatedProcess::submit_blocking(std::function<void()> work, std::function<void()> on_completion) {
  work();
  const Duration delay(random_() % kMaxBlockingDelay.count());
  simulator_.schedule_event(simulator_.get_time() + delay,
                            [this, on_completion = std::move(on_completion)] { post(on_completion); });
}

void SimulatedProcess::request_turn() {
  if (is_paused_ || is_in_turn_) return;
  const TimePoint local_time = posted_functions_.empty() ? get_next_turn_time() : TimePoint::min();
  if (local_time == TimePoint::max()) return;
  TimePoint time = convert_to_simulated_time(local_time);
  if (time > last_turn_time_) time = std::max(time, last_turn_time_ + turn_interval_);
  if (turns_at_same_time_ >= kMaxTurnsAtSameTime) time = std::max(time, last_turn_time_ + kBusyTurnDuration);
  if (time >= scheduled_turn_time_) return;
  scheduled_turn_time_ = time;
  simulator_.schedule_event(time, [this, time] { run_scheduled_turn(time); });
}

void SimulatedProcess::run_scheduled_turn(TimePoint scheduled_time) {
  if (scheduled_time != scheduled_turn_time_) return;  // An earlier turn superseded this one.
  scheduled_turn_time_ = TimePoint::max();
  if (is_paused_) return;
  if (scheduled_time != last_turn_time_) turns_at_same_time_ = 0;
  ++turns_at_same_time_;
  last_turn_time_ = scheduled_time;

  is_in_turn_ = true;
  run_function([this] {
    for (const auto& function : std::exchange(posted_functions_, {})) function();
    run_turn();
  });
  is_in_turn_ = false;
  request_turn();
}

TimePoint SimulatedProcess::convert_to_simulated_time(TimePoint local_time) const {
  const TimePoint now = get_time();
  if (local_time <= now) return simulator_.get_time();
  return simulator_.get_time() +
         std::chrono::ceil<Duration>(std::min(local_time - now, kMaxTurnInterval) / clock_rate_);
}

}  // namespace dcfs
