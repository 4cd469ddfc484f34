#pragma once

#include <map>
#include <memory>
#include <optional>

#include "runtime/rpc/network_interface.h"
#include "runtime/rpc/send_queue.h"

namespace dcfs {

class PeerHealth;

// The calling side of one connection: it matches responses to calls and watches the connection's health.
//
// A connection is never given up because its peer is slow or because it is idle. If TCP's retransmissions stay
// unacknowledged, the channel is retired: new calls go to a replacement, which does not inherit TCP's back-off. The
// calls in flight fail once the replacement is connected or refused, if the old connection is still stalled.
class RpcChannel {
 public:
  // Returns the channel that takes the new calls of a retired one, and creates it if there is none.
  using ReplacementFunction = std::function<std::shared_ptr<RpcChannel>()>;

  RpcChannel(Address address, TrafficClass traffic_class, ReplacementFunction get_replacement);

  bool is_accepting_calls() const { return !is_retired_ && !close_reason_; }
  // Returns the response frame, kTimeout, or the connection's error. Requires is_accepting_calls().
  Task<Result<Frame>> call(Frame request, TimePoint deadline);
  // Connects, and runs the connection until it fails or is no longer needed.
  Task<> run(Transport& transport, NetworkInterface& interface, PeerHealth& peer_health);

 private:
  // Registers a call and queues its request for as long as the caller waits.
  struct PendingCall {
    PendingCall(RpcChannel& owner, Frame request, TimePoint deadline);
    ~PendingCall();

    RpcChannel& channel;
    uint64_t call_id;
    TimePoint start_time;
    SendQueue::Ticket ticket;
    Waiter waiter;
    std::optional<Result<Frame>> result;
  };

  Task<Result<std::unique_ptr<Connection>>> connect(Transport& transport);
  Task<Status> receive_responses(Connection& connection, LinkMeter& meter);
  SendQueue::Ticket send_frame(Frame frame);
  Task<> wait_until_stalled(const Connection& connection);
  Task<> drain_calls(const Connection& connection);
  void close(Status reason);

  Address address_;
  TrafficClass traffic_class_;
  ReplacementFunction get_replacement_;
  SendQueue send_queue_;
  std::map<uint64_t, PendingCall*> pending_calls_;
  uint64_t next_call_id_ = 1;
  bool is_connected_ = false;
  // Since the last check of the connection.
  bool has_sent_ = false;
  bool has_received_ = false;
  bool is_retired_ = false;
  std::optional<Status> close_reason_;
  Condition frame_sent_;
  Condition closed_;
};

}  // namespace dcfs
