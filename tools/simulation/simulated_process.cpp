#include <algorithm>
#include <cmath>
#include <span>

#include "simulation/simulated_transport.h"
#include "simulation/simulator.h"

namespace dcfs {
namespace {

constexpr Duration kInitialWallTime = 1'700'000'000s;
constexpr Duration kMaxBlockingDelay = 100us;
// A post between threads takes as long as a wakeup, and sometimes as long as another program's time slice.
constexpr Duration kMaxWakeupDelay = 50us;
constexpr Duration kMaxPreemptionDelay = 4ms;
constexpr uint64_t kPostsPerPreemption = 256;
// Computation may take no simulated time, so a loop around yield_now would stop the clock without this limit.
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

std::unique_ptr<Transport> SimulatedProcess::create_transport(Role role, const KeyDigest& key_digest) {
  return create_simulated_transport(*simulator_.network_, *this, {role, key_digest});
}

void SimulatedProcess::run_function(const std::function<void()>& function) {
  const Activation activation(*this);
  const LogPrefixFunction* previous_prefix = exchange_log_prefix(&get_log_prefix_);
  SimulatedProcess* previous_process = std::exchange(simulator_.running_process_, this);
  function();
  simulator_.running_process_ = previous_process;
  exchange_log_prefix(previous_prefix);
}

std::vector<EndpointGroup::Thread> SimulatedProcess::get_other_threads(size_t count) {
  while (threads_.size() < count) threads_.push_back(&create_thread());
  std::vector<EndpointGroup::Thread> threads;
  for (SimulatedProcess* thread : std::span(threads_).first(count)) {
    threads.push_back({thread, [thread] { return thread->create_transport(Role::kServer); }});
  }
  return threads;
}

SimulatedProcess& SimulatedProcess::create_thread() {
  SimulatedProcess& thread = simulator_.create_process(host_);
  thread.main_thread_ = this;
  thread.is_paused_ = is_paused_;
  thread.turn_interval_ = turn_interval_;
  thread.simulated_origin_ = simulated_origin_;
  thread.local_origin_ = local_origin_;
  thread.clock_rate_ = clock_rate_;
  return thread;
}

void SimulatedProcess::pause() {
  for (SimulatedProcess* thread : threads_) thread->pause();
  is_paused_ = true;
}

void SimulatedProcess::resume() {
  for (SimulatedProcess* thread : threads_) thread->resume();
  is_paused_ = false;
  request_turn();
}

void SimulatedProcess::set_turn_interval(Duration interval) {
  for (SimulatedProcess* thread : threads_) thread->set_turn_interval(interval);
  turn_interval_ = interval;
  request_turn();
}

void SimulatedProcess::consume_cpu(Duration duration) {
  busy_until_ = get_simulated_time() + duration;
  cpu_time_ += duration;
}

TimePoint SimulatedProcess::get_simulated_time() const { return std::max(simulator_.get_time(), busy_until_); }

void SimulatedProcess::set_clock_rate(double rate) {
  DCFS_CHECK(rate > 0);
  for (SimulatedProcess* thread : threads_) thread->set_clock_rate(rate);
  local_origin_ = get_time();
  simulated_origin_ = get_simulated_time();
  clock_rate_ = rate;
  request_turn();
}

void SimulatedProcess::step_wall_clock(Duration offset) { wall_clock_offset_ += offset; }

TimePoint SimulatedProcess::get_time() const {
  return local_origin_ + std::chrono::floor<Duration>((get_simulated_time() - simulated_origin_) * clock_rate_);
}

int64_t SimulatedProcess::get_wall_time() const {
  return (get_time().time_since_epoch() + main_thread_->wall_clock_offset_).count();
}

void SimulatedProcess::post(std::function<void()> function) {
  const SimulatedProcess* sender = simulator_.running_process_;
  if (sender != nullptr && sender != this && sender->main_thread_ == main_thread_) {
    const Duration max_delay = random_() % kPostsPerPreemption == 0 ? kMaxPreemptionDelay : kMaxWakeupDelay;
    const Duration delay(random_() % max_delay.count());
    last_delivery_time_ = std::max(last_delivery_time_, sender->get_simulated_time() + delay);
    simulator_.schedule_event(last_delivery_time_, [this, function = std::move(function)] { post(function); });
    return;
  }
  posted_functions_.push_back(std::move(function));
  request_turn();
}

void SimulatedProcess::submit_blocking(std::function<void()> work, std::function<void()> on_completion) {
  work();
  const Duration delay(random_() % kMaxBlockingDelay.count());
  simulator_.schedule_event(get_simulated_time() + delay,
                            [this, on_completion = std::move(on_completion)] { post(on_completion); });
}

void SimulatedProcess::request_turn() {
  if (is_paused_ || is_in_turn_) return;
  const TimePoint local_time = posted_functions_.empty() ? get_next_turn_time() : TimePoint::min();
  if (local_time == TimePoint::max()) return;
  TimePoint time = convert_to_simulated_time(local_time);
  time = std::max(time, last_turn_time_ + turn_interval_);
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
  if (local_time <= now) return get_simulated_time();
  return get_simulated_time() + std::chrono::ceil<Duration>(std::min(local_time - now, kMaxTurnInterval) / clock_rate_);
}

}  // namespace dcfs
