#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "runtime/async/synchronization.h"
#include "runtime/rpc/transport.h"
#include "simulation/simulator.h"

namespace dcfs {

class SimulatedListener;

// One side of a simulated connection.
struct NetworkNode {
  std::string host;
  Address address = host;  // With the port, for the side that listens.
};

// One direction of a simulated connection.
struct SimulatedPipe : ListHook, std::enable_shared_from_this<SimulatedPipe> {
  struct Segment {
    std::optional<Frame> frame;  // Empty for the end of the stream.
    TimePoint send_time;
    TimePoint arrival_time = TimePoint::max();  // Known once its last packet has left the links' queues.
    uint64_t end_offset = 0;                    // In the bytes that the pipe sends through limited links.
  };

  NetworkNode source;
  NetworkNode destination;
  std::array<SimulatedLink*, 2> links{};  // The source's output and the destination's input.
  std::deque<Segment> segments;
  size_t arrived_count = 0;                  // The receiver may read this many segments from the front.
  size_t untransmitted_count = 0;            // This many segments at the back have no arrival time yet.
  uint64_t enqueued_offset = 0;              // The bytes before it have entered the links' queues.
  uint64_t transmitted_offset = 0;           // The bytes before it have left them.
  TimePoint retransmission_time;             // Of a packet that a full queue dropped.
  std::optional<TimePoint> first_loss_time;  // Set while the sender backs off for a blocked link.
  uint64_t congestion_window = 0;            // In bytes.
  TimePoint last_send_time;
  size_t buffered_bytes = 0;
  bool has_unread_packet = false;  // Of a segment that has not arrived whole.
  bool is_reset = false;
  Condition changed;
};

// The links between simulated hosts, with their delays and faults. See Simulator for the meaning of the faults.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  void set_delay(Duration minimum, Duration maximum);
  void set_host_conditions(const std::string& host, HostConditions conditions);
  void set_link_capacity(const std::string& host, LinkCapacity capacity);
  uint64_t get_received_bytes(const std::string& host) { return input_links_[host].get_total_bytes(); }
  void hold_packets(const std::string& host, Duration duration);
  void enable_slow_start() { has_slow_start_ = true; }
  // `source` and `destination` are hosts, or a host and a listener's address.
  void set_link_blocked(const std::string& source, const std::string& destination, bool is_blocked);
  void set_connects_blocked(const Address& address, bool is_blocked);
  void set_host_isolated(const std::string& host, bool is_isolated);
  bool is_link_blocked(const NetworkNode& source, const NetworkNode& destination) const;
  void enable_retransmission_backoff() { has_retransmission_backoff_ = true; }
  void unblock_all_links();
  void reset_connections(const std::string& host);

  std::shared_ptr<SimulatedPipe> create_pipe(NetworkNode source, NetworkNode destination);
  void send_segment(SimulatedPipe& pipe, std::optional<Frame> frame, TimePoint send_time);
  // Takes as long as a packet between the hosts that is retransmitted while the link is blocked.
  Task<> cross_link(NetworkNode source, NetworkNode destination);

  // Like cross_link(), for the first packet of a connection.
  Task<> send_connect_packet(NetworkNode source, NetworkNode destination);

  std::map<Address, SimulatedListener*>& get_listeners() { return listeners_; }

 private:
  Duration draw_delay(const std::string& from_host, const std::string& to_host);
  // Returns how long the last of `size` bytes waits for the congestion window of `pipe`, which grows meanwhile.
  Duration run_slow_start(SimulatedPipe& pipe, uint64_t size, TimePoint send_time);
  void enqueue_packets(SimulatedPipe& pipe);
  void complete_packet(SimulatedPipe& pipe, uint64_t packet_size);
  void propagate_segment(SimulatedPipe& pipe, SimulatedPipe::Segment& segment);
  void schedule_delivery(SimulatedPipe& pipe, TimePoint time);
  void schedule_retransmission(SimulatedPipe& pipe, Duration timeout);
  void retransmit_held_segments();

  Simulator& simulator_;
  Duration minimum_delay_ = 50us;
  Duration maximum_delay_ = 250us;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::string> isolated_hosts_;
  std::set<Address> closed_addresses_;
  std::map<std::string, HostConditions> host_conditions_;
  std::map<std::string, SimulatedLink> output_links_;  // By host.
  std::map<std::string, SimulatedLink> input_links_;
  bool has_retransmission_backoff_ = false;
  bool has_slow_start_ = false;
  Condition links_changed_;
  IntrusiveList<SimulatedPipe> pipes_;
  std::map<Address, SimulatedListener*> listeners_;
};

}  // namespace dcfs
