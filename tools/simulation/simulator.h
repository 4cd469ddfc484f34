#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "common/log.h"
#include "runtime/async/task_scope.h"
#include "runtime/rpc/endpoint_group.h"
#include "runtime/rpc/transport.h"
#include "simulation/simulated_link.h"

namespace dcfs {

class SimulatedNetwork;
class Simulator;

// Applies to every packet that a host sends or receives.
struct HostConditions {
  static constexpr Duration kMaxRetransmissionTimeout = 3200ms;  // The packet then arrives.

  Duration extra_delay{};
  uint32_t loss_percent = 0;  // A lost packet is retransmitted after 200 ms, and the timeout doubles with each loss.
};

// The processor time that a process spends on its traffic, which includes the work that the traffic causes.
struct CpuCosts {
  Duration per_message{};   // Sent or received.
  Duration per_mebibyte{};  // Sent or received.
  Duration per_handshake{};
};

// One simulated process: an executor with its own clock, on a named host. To crash it, destroy its service objects
// and its transport inside run_function; its connections are then reset.
class SimulatedProcess : public Executor {
 public:
  SimulatedProcess(Simulator& simulator, std::string host, uint64_t seed);

  const std::string& get_host() const { return host_; }
  // The transport listens on addresses of the form "<host>:<port>".
  std::unique_ptr<Transport> create_transport(Role role, const KeyDigest& key_digest = {});
  // Calls `function` at once, with this process as the current executor.
  void run_function(const std::function<void()>& function) override;
  // Returns `count` further executors of this process, each with a core of its own. They follow the pauses, the clocks,
  // the turn interval and the CPU costs of this one. A post from one thread to another takes a random time.
  std::vector<EndpointGroup::Thread> get_other_threads(size_t count);

  // Like SIGSTOP and SIGCONT: the clock advances and messages queue up while nothing runs.
  void pause();
  void resume();
  bool is_paused() const { return is_paused_; }
  // Like a process that is starved of CPU time: its event loop runs at most one turn per `interval`.
  void set_turn_interval(Duration interval);
  // Each thread has one core, and all costs are 0 at first.
  void set_cpu_costs(CpuCosts costs) { cpu_costs_ = costs; }
  const CpuCosts& get_cpu_costs() const { return main_thread_->cpu_costs_; }
  // Advances the clock of this process by `duration`. Its later messages and turns are delayed accordingly.
  void consume_cpu(Duration duration);
  Duration get_cpu_time() const override { return cpu_time_; }
  // The simulated time that this process has reached. It is ahead of the simulator's after consume_cpu.
  TimePoint get_simulated_time() const;
  // Sets the speed of the monotonic clock relative to simulated time, such as 1.01.
  void set_clock_rate(double rate);
  void step_wall_clock(Duration offset);

  TimePoint get_time() const override;
  int64_t get_wall_time() const override;
  std::mt19937_64& get_random() override { return random_; }
  void post(std::function<void()> function) override;
  // Runs `work` at once, so that it cannot outlive a crash, and completes after a random delay.
  void submit_blocking(std::function<void()> work, std::function<void()> on_completion) override;

 private:
  SimulatedProcess& create_thread();
  void request_turn() override;
  void run_scheduled_turn(TimePoint scheduled_time);
  TimePoint convert_to_simulated_time(TimePoint local_time) const;

  Simulator& simulator_;
  std::string host_;
  std::mt19937_64 random_;
  LogPrefixFunction get_log_prefix_;
  std::vector<std::function<void()>> posted_functions_;
  SimulatedProcess* main_thread_ = this;
  std::vector<SimulatedProcess*> threads_;  // Except the main one.
  TimePoint last_delivery_time_;            // Of the posts from other threads, which stay in order.
  bool is_paused_ = false;
  bool is_in_turn_ = false;
  TimePoint scheduled_turn_time_ = TimePoint::max();
  TimePoint last_turn_time_;
  Duration turn_interval_{};
  size_t turns_at_same_time_ = 0;
  CpuCosts cpu_costs_;
  Duration cpu_time_{};
  TimePoint busy_until_;

  // The local clock showed local_origin_ at the simulated time simulated_origin_.
  TimePoint simulated_origin_;
  TimePoint local_origin_;
  double clock_rate_ = 1;
  Duration wall_clock_offset_;
};

// Runs any number of processes in the calling thread, on simulated time. A run is a function of the seed.
class Simulator {
 public:
  explicit Simulator(uint64_t seed);
  ~Simulator();

  // The process lives as long as the simulator.
  SimulatedProcess& create_process(std::string host);
  // For the choices of a test. Processes have their own generators.
  std::mt19937_64& get_random() { return random_; }
  TimePoint get_time() const { return time_; }
  // A hash of the times of all events so far. It is equal in two runs only if they were the same.
  uint64_t get_trace_hash() const { return trace_hash_; }
  // Calls `function` at the simulated `time`, outside any process. Events of equal time run in the order of the calls.
  void schedule_event(TimePoint time, std::function<void()> function);

  void run_for(Duration duration);
  // Runs until `predicate` holds. Returns false if `timeout` of simulated time passed first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  // Runs the Task that `function` returns on `process`, and returns its result. Aborts after `timeout`.
  template <typename Function>
  auto run_task(SimulatedProcess& process, Function function, Duration timeout = 10min)
      -> decltype(function().await_resume()) {
    detail::TaskRunner<Function> runner(std::move(function));
    run_to_completion(process, runner.run(), timeout);
    return runner.take_result();
  }

  // Each frame takes a random time in this range. Frames of one connection stay in order.
  void set_network_delay(Duration minimum, Duration maximum);
  void set_host_conditions(const std::string& host, HostConditions conditions);
  // Limits the traffic between `host` and all other hosts.
  void set_link_capacity(const std::string& host, LinkCapacity capacity);
  // Returns the bytes of the frames, with their headers, that were sent to `host`.
  uint64_t get_received_bytes(const std::string& host) const;
  // Like a virtual machine whose processors are stolen: for `duration`, the kernel of `host` neither sends nor
  // receives.
  void hold_packets(const std::string& host, Duration duration);
  // As in TCP, a connection that is new or has been idle then needs several round trips for a large frame.
  void enable_slow_start();
  // While a direction is blocked, its frames are held, as TCP would retransmit them. New connections time out.
  void set_link_blocked(const std::string& from_host, const std::string& to_host, bool is_blocked);
  // Blocks or unblocks both directions between `host` and every other host, independently of blocked links.
  void set_host_isolated(const std::string& host, bool is_isolated);
  // As in TCP, held frames then arrive not when their link is unblocked, but with the next retransmission. The interval
  // between those doubles from 200 ms.
  void enable_retransmission_backoff();
  // Like a firewall rule: blocks or unblocks both directions of the connections from `host` to `address`.
  void set_address_blocked(const std::string& host, const Address& address, bool is_blocked);
  // Like a stateful firewall: drops the attempts to connect to `address`, but not its established connections.
  void set_connects_blocked(const Address& address, bool is_blocked);
  void unblock_all_links();
  // Resets the connections of `host` and drops their frames in flight.
  void reset_connections(const std::string& host);

 private:
  friend class SimulatedProcess;

  bool run_next_event(TimePoint deadline);
  void run_to_completion(SimulatedProcess& process, Task<> task, Duration timeout);

  std::mt19937_64 random_;
  TimePoint time_;
  uint64_t trace_hash_ = 0;
  std::unique_ptr<SimulatedNetwork> network_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
  SimulatedProcess* running_process_ = nullptr;
  std::multimap<TimePoint, std::function<void()>> events_;
};

}  // namespace dcfs
