#pragma once

#include <map>
#include <memory>
#include <optional>

#include "runtime/network_throttle.h"
#include "runtime/send_queue.h"

namespace dcfs {

// The calling side of one connection: it matches responses to calls and watches the connection's health.
//
// When a call times out, the channel sends a Ping. If the connection stays silent, the channel is retired: new calls
// go to a new connection, which does not inherit TCP's retransmission back-off. The calls in flight keep their own
// deadlines, because the peer may only be slow, and the connection closes after the last of them.
class RpcChannel {
 public:
  RpcChannel(Address address, TrafficClass traffic_class);

  bool is_accepting_calls() const { return !is_retired_ && !close_reason_; }
  // Returns the response frame, kTimeout, or the connection's error. Requires is_accepting_calls().
  Task<Result<Frame>> call(Frame request, TimePoint deadline);
  // Connects, and runs the connection until it fails or is no longer needed.
  Task<> run(Transport& transport, NetworkThrottle& inbound_throttle);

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
  Task<Status> receive_responses(Connection& connection, NetworkThrottle& throttle);
  Task<> complete_after_throttle(Frame response, NetworkThrottle& throttle, Semaphore::Permit permit);
  void complete_call(Frame response);
  void request_probe();
  Task<> wait_until_unused();
  Task<> probe_connection();
  void close(Status reason);

  Executor& executor_;
  Address address_;
  TrafficClass traffic_class_;
  SendQueue send_queue_;
  std::map<uint64_t, PendingCall*> pending_calls_;
  uint64_t next_call_id_ = 1;
  TimePoint last_receive_time_;
  TimePoint last_call_end_time_;
  bool needs_probe_ = false;
  bool is_retired_ = false;
  std::optional<Status> close_reason_;
  Condition state_changed_;
};

}  // namespace dcfs
