#pragma once

#include <functional>
#include <memory>
#include <random>
#include <string>

#include "runtime/task_scope.h"
#include "runtime/transport.h"

namespace dcfs {

// One simulated process: an executor with its own clock, on a named host. To crash it, destroy its service objects
// and its transport inside run_function; its connections are then reset.
class SimulatedProcess : public Executor {
 public:
  // The transport listens on addresses of the form "<host>:<port>".
  std::unique_ptr<Transport> create_transport(Role role);
  // Calls `function` at once, with this process as the current executor.
  void run_function(const std::function<void()>& function);

  // Like SIGSTOP and SIGCONT: the clock advances and messages queue up while nothing runs.
  void pause();
  void resume();
  // Sets the speed of the monotonic clock relative to simulated time, such as 1.01.
  void set_clock_rate(double rate);
  void step_wall_clock(Duration offset);
};

// Runs any number of processes in the calling thread, on simulated time. A run is a function of the seed.
class Simulator {
 public:
  explicit Simulator(uint64_t seed);
  ~Simulator();

  // The process lives as long as the simulator.
  SimulatedProcess& create_process(std::string host);
  // For the choices of a test. Processes have their own generators.
  std::mt19937_64& get_random();
  TimePoint get_time() const;

  void run_for(Duration duration);
  // Runs until `predicate` holds. Returns false if `timeout` of simulated time passed first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  // Runs the Task that `function` returns on `process`, and returns its result. Aborts after `timeout`.
  template <typename Function>
  auto run_task(SimulatedProcess& process, Function function, Duration timeout = 10min)
      -> decltype(function().await_resume());

  // Each frame takes a random time in this range. Frames of one connection stay in order.
  void set_network_delay(Duration minimum, Duration maximum);
  // While a direction is blocked, its frames are held, as TCP would retransmit them. New connections time out.
  void set_link_blocked(const std::string& from_host, const std::string& to_host, bool is_blocked);
  // Blocks or unblocks both directions between `host` and every other host.
  void set_host_isolated(const std::string& host, bool is_isolated);
  void unblock_all_links();
  // Resets the connections of `host` and drops their frames in flight.
  void reset_connections(const std::string& host);
};

}  // namespace dcfs
