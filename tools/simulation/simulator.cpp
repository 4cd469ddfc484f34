#include "simulation/simulator.h"

#include <algorithm>

#include "simulation/simulated_network.h"

namespace dcfs {
namespace {

// As on a real machine, the monotonic clock is well past TimePoint() when a process starts.
constexpr TimePoint kStartTime(1000s);
constexpr uint64_t kTraceHashMultiplier = 0x9e3779b97f4a7c15;

}  // namespace

Simulator::Simulator(uint64_t seed)
    : random_(seed), time_(kStartTime), network_(std::make_unique<SimulatedNetwork>(*this)) {}

Simulator::~Simulator() = default;

SimulatedProcess& Simulator::create_process(std::string host) {
  return *processes_.emplace_back(std::make_unique<SimulatedProcess>(*this, std::move(host), random_()));
}

void Simulator::schedule_event(TimePoint time, std::function<void()> function) {
  events_.emplace(std::max(time, time_), std::move(function));
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  while (!predicate()) {
    if (!run_next_event(deadline)) {
      time_ = std::max(time_, deadline);
      return predicate();
    }
  }
  return true;
}

void Simulator::set_network_delay(Duration minimum, Duration maximum) { network_->set_delay(minimum, maximum); }

void Simulator::set_host_conditions(const std::string& host, HostConditions conditions) {
  network_->set_host_conditions(host, conditions);
}

uint64_t Simulator::get_received_bytes(const std::string& host) const { return network_->get_received_bytes(host); }

void Simulator::set_link_capacity(const std::string& host, LinkCapacity capacity) {
  network_->set_link_capacity(host, capacity);
}

void Simulator::hold_packets(const std::string& host, Duration duration) { network_->hold_packets(host, duration); }

void Simulator::enable_slow_start() { network_->enable_slow_start(); }

void Simulator::set_link_blocked(const std::string& from_host, const std::string& to_host, bool is_blocked) {
  network_->set_link_blocked(from_host, to_host, is_blocked);
}

void Simulator::set_host_isolated(const std::string& host, bool is_isolated) {
  network_->set_host_isolated(host, is_isolated);
}

void Simulator::enable_retransmission_backoff() { network_->enable_retransmission_backoff(); }

void Simulator::set_connects_blocked(const Address& address, bool is_blocked) {
  network_->set_connects_blocked(address, is_blocked);
}

void Simulator::set_address_blocked(const std::string& host, const Address& address, bool is_blocked) {
  network_->set_link_blocked(host, address, is_blocked);
  network_->set_link_blocked(address, host, is_blocked);
}

void Simulator::unblock_all_links() { network_->unblock_all_links(); }

void Simulator::reset_connections(const std::string& host) { network_->reset_connections(host); }

bool Simulator::run_next_event(TimePoint deadline) {
  if (events_.empty() || events_.begin()->first > deadline) return false;
  const auto event = events_.extract(events_.begin());
  time_ = event.key();
  trace_hash_ = trace_hash_ * kTraceHashMultiplier + time_.time_since_epoch().count();
  event.mapped()();
  return true;
}

void Simulator::run_to_completion(SimulatedProcess& process, Task<> task, Duration timeout) {
  TaskScope scope;
  process.run_function([&] { scope.spawn(std::move(task)); });
  if (!run_until([&] { return scope.get_task_count() == 0; }, timeout)) {
    fail_check(fmt::format("a task on {} did not end within {}", process.get_host(), format_duration(timeout)));
  }
}

}  // namespace dcfs
