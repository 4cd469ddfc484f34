#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "runtime/synchronization.h"
#include "runtime/transport.h"
#include "simulation/simulator.h"

namespace dcfs {

class SimulatedListener;

// One direction of a simulated connection.
struct SimulatedPipe : ListHook, std::enable_shared_from_this<SimulatedPipe> {
  struct Segment {
    std::optional<Frame> frame;  // Empty for the end of the stream.
    TimePoint arrival_time;
  };

  std::string from_host;
  std::string to_host;
  std::deque<Segment> segments;
  size_t arrived_count = 0;  // The receiver may read this many segments from the front.
  size_t buffered_bytes = 0;
  bool is_reset = false;
  Condition changed;
};

// The links between simulated hosts, with their delays and faults. See Simulator for the meaning of the faults.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  void set_delay(Duration minimum, Duration maximum);
  void set_host_conditions(const std::string& host, HostConditions conditions);
  void set_link_blocked(const std::string& from_host, const std::string& to_host, bool is_blocked);
  void set_host_isolated(const std::string& host, bool is_isolated);
  void unblock_all_links();
  void reset_connections(const std::string& host);

  std::shared_ptr<SimulatedPipe> create_pipe(std::string from_host, std::string to_host);
  void send_segment(SimulatedPipe& pipe, std::optional<Frame> frame);
  // Takes as long as a packet between the hosts that is retransmitted while the link is blocked.
  Task<> cross_link(std::string from_host, std::string to_host);

  std::map<Address, SimulatedListener*>& get_listeners() { return listeners_; }

 private:
  bool is_link_blocked(const std::string& from_host, const std::string& to_host) const;
  Duration draw_delay(const std::string& from_host, const std::string& to_host);
  void schedule_delivery(SimulatedPipe& pipe, TimePoint time);
  void retransmit_held_segments();

  Simulator& simulator_;
  Duration minimum_delay_ = 50us;
  Duration maximum_delay_ = 250us;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::string> isolated_hosts_;
  std::map<std::string, HostConditions> host_conditions_;
  Condition links_changed_;
  IntrusiveList<SimulatedPipe> pipes_;
  std::map<Address, SimulatedListener*> listeners_;
};

}  // namespace dcfs
