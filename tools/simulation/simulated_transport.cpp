#include "simulation/simulated_transport.h"

#include "runtime/async/task_scope.h"
#include "runtime/tcp/handshake_scheduler.h"

namespace dcfs {
namespace {

// Corresponds to the socket buffers of both sides.
constexpr size_t kMaxBufferedBytes = 4 * kMiB;
// The first two retransmission timeouts of TCP.
constexpr Duration kStallDelay = 600ms;
// As in the TCP transport, keepalives reveal a partition during a handshake.
constexpr Duration kHandshakeKeepaliveInterval = 1s;
constexpr int kMaxLostKeepaliveCount = 2;

Status make_reset_error() { return {ErrorCode::kUnreachable, "the connection was reset"}; }

// As on a real network, the receiver gets an aligned allocation of its own.
BufferChain copy_payload(const BufferChain& payload) {
  const Buffer copy = Buffer::allocate(get_total_size(payload));
  copy_chain(payload, copy.get_span());
  return copy.empty() ? BufferChain() : BufferChain{copy};
}

// Spends the processor time of handshakes as the TCP transport does: one at a time, between the process's other work.
class HandshakeProcessor {
 public:
  explicit HandshakeProcessor(SimulatedProcess& process) : process_(process) {}

  void prioritize_peer(const Address& address) {
    if (!scheduler_) scheduler_.emplace();
    scheduler_->prioritize_peer(address);
  }

  Task<> run_handshake(Address peer_address = "") {
    if (process_.get_cpu_costs().per_handshake == 0s) co_return;
    if (!scheduler_) scheduler_.emplace();
    const tcp::HandshakeScheduler::HandshakeId id = co_await scheduler_->start_handshake(std::move(peer_address));
    co_await scheduler_->run_step(id, [this] { process_.consume_cpu(process_.get_cpu_costs().per_handshake); });
  }

 private:
  SimulatedProcess& process_;
  std::optional<tcp::HandshakeScheduler> scheduler_;  // Needs a current executor.
};

class SimulatedConnection : public Connection {
 public:
  SimulatedConnection(SimulatedNetwork& network, SimulatedProcess& process, Role peer_role, TrafficClass traffic_class,
                      std::shared_ptr<SimulatedPipe> outbound, std::shared_ptr<SimulatedPipe> inbound)
      : Connection(peer_role, traffic_class),
        network_(network),
        process_(&process),
        outbound_(std::move(outbound)),
        inbound_(std::move(inbound)) {}

  ~SimulatedConnection() override {
    // The TCP transport resets a stalled connection.
    if (is_backing_off() && !is_path_blocked()) {
      inbound_->is_reset = outbound_->is_reset = true;
      outbound_->changed.notify_all();
    }
    network_.send_segment(*outbound_, std::nullopt, process_->get_simulated_time());
  }

  // The first frame that a client receives stands for the server's side of the handshake.
  void confirm_handshake() { network_.send_segment(*outbound_, Frame(), process_->get_simulated_time()); }

  DeliveryState get_delivery_state() const override {
    if (is_backing_off()) return DeliveryState::kStalled;
    if (!first_lost_send_time_ || !is_path_blocked()) {
      const bool has_arrived = outbound_->arrived_count == outbound_->segments.size();
      if (has_arrived || !is_path_blocked())
        return has_arrived ? DeliveryState::kAcknowledged : DeliveryState::kInFlight;
    }
    const bool is_stalled = get_time() >= first_lost_send_time_.value_or(last_send_time_) + kStallDelay;
    return is_stalled ? DeliveryState::kStalled : DeliveryState::kInFlight;
  }

  Task<Status> send(std::vector<Frame> frames) override {
    // A closed socket answers data with a reset, which overtakes an end of stream that waits for a retransmission.
    const auto& segments = inbound_->segments;
    if (inbound_->arrived_count < segments.size() && !segments.back().frame && !is_path_blocked() &&
        process_->get_simulated_time() >= segments.back().send_time + kStallDelay) {
      inbound_->is_reset = outbound_->is_reset = true;
      inbound_->changed.notify_all();
    }
    last_send_time_ = get_time();
    first_lost_send_time_ =
        is_path_blocked() ? std::optional(first_lost_send_time_.value_or(last_send_time_)) : std::nullopt;
    for (Frame& frame : frames) {
      frame.payload = copy_payload(frame.payload);
      charge_frame(frame);
      network_.send_segment(*outbound_, std::move(frame), process_->get_simulated_time());
    }
    while (!outbound_->is_reset && outbound_->buffered_bytes > kMaxBufferedBytes) co_await outbound_->changed.wait();
    co_return outbound_->is_reset ? make_reset_error() : Status();
  }

  Task<Result<Frame>> receive() override {
    while (!inbound_->is_reset && inbound_->arrived_count == 0) {
      if (std::exchange(inbound_->has_unread_packet, false)) report_arrival();
      co_await inbound_->changed.wait();
    }
    if (inbound_->is_reset || !inbound_->segments.front().frame) co_return make_reset_error();
    report_arrival();
    Frame frame = std::move(*inbound_->segments.front().frame);
    frame.first_byte_wait = frame.last_byte_wait =
        process_->get_simulated_time() - inbound_->segments.front().arrival_time;
    inbound_->segments.pop_front();
    --inbound_->arrived_count;
    inbound_->buffered_bytes -= frame.get_size();
    inbound_->changed.notify_all();
    charge_frame(frame);
    co_return frame;
  }

  void attach_executor() override { process_ = &dynamic_cast<SimulatedProcess&>(Executor::get_current()); }

 private:
  void charge_frame(const Frame& frame) {
    const CpuCosts& costs = process_->get_cpu_costs();
    process_->consume_cpu(costs.per_message + costs.per_mebibyte * frame.get_size() / kMiB);
  }

  bool is_backing_off() const {
    return outbound_->first_loss_time && process_->get_simulated_time() >= *outbound_->first_loss_time + kStallDelay;
  }

  bool is_path_blocked() const {
    return network_.is_link_blocked(outbound_->source, outbound_->destination) ||
           network_.is_link_blocked(outbound_->destination, outbound_->source);
  }

  SimulatedNetwork& network_;
  SimulatedProcess* process_;
  TimePoint last_send_time_;
  std::optional<TimePoint> first_lost_send_time_;
  std::shared_ptr<SimulatedPipe> outbound_;
  std::shared_ptr<SimulatedPipe> inbound_;
};

}  // namespace

class SimulatedListener : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, SimulatedProcess& process, HandshakeProcessor& handshakes,
                    Address address, Role role, AcceptFunction on_accept)
      : network_(network),
        process_(process),
        handshakes_(handshakes),
        address_(std::move(address)),
        role_(role),
        on_accept_(std::move(on_accept)) {
    network_.get_listeners()[address_] = this;
    scope_.spawn(accept_connections());
  }
  ~SimulatedListener() override { network_.get_listeners().erase(address_); }

  SimulatedProcess& get_process() const { return process_; }
  Role get_role() const { return role_; }

  void add_to_backlog(std::unique_ptr<SimulatedConnection> connection) {
    backlog_.push_back(std::move(connection));
    backlog_grew_.notify_all();
  }

 private:
  // Runs on the listening process, so that a paused process does not complete handshakes.
  Task<> accept_connections() {
    while (true) {
      while (backlog_.empty()) co_await backlog_grew_.wait();
      for (auto& connection : std::exchange(backlog_, {})) {
        co_await handshakes_.run_handshake();
        connection->confirm_handshake();
        on_accept_(std::move(connection));
      }
    }
  }

  SimulatedNetwork& network_;
  SimulatedProcess& process_;
  HandshakeProcessor& handshakes_;
  Address address_;
  Role role_;
  AcceptFunction on_accept_;
  std::vector<std::unique_ptr<SimulatedConnection>> backlog_;
  Condition backlog_grew_;
  TaskScope scope_;
};

namespace {

class SimulatedTransport : public Transport {
 public:
  SimulatedTransport(SimulatedNetwork& network, SimulatedProcess& process, const PeerIdentity& identity)
      : network_(network), process_(process), role_(identity.role), key_digest_(identity.key_digest) {}

  Task<Result<std::unique_ptr<Connection>>> connect(Address address, TrafficClass traffic_class) override {
    const NetworkNode local{process_.get_host()};
    const NetworkNode peer{address.substr(0, address.rfind(':')), address};
    co_await network_.send_connect_packet(local, peer);
    const auto position = network_.get_listeners().find(address);
    if (position == network_.get_listeners().end()) {
      co_await network_.cross_link(peer, local);
      co_return Status(ErrorCode::kUnreachable, "the connection was refused");
    }
    SimulatedListener& listener = *position->second;
    DCFS_CO_RETURN_IF_ERROR(check_listener_role(listener.get_role()));

    const auto requests = network_.create_pipe(local, peer);
    const auto responses = network_.create_pipe(peer, local);
    auto accepted = std::make_unique<SimulatedConnection>(network_, listener.get_process(), role_, traffic_class,
                                                          responses, requests);
    accepted->set_peer_key_digest(key_digest_);
    listener.add_to_backlog(std::move(accepted));
    std::unique_ptr<Connection> connection =
        std::make_unique<SimulatedConnection>(network_, process_, Role::kServer, traffic_class, requests, responses);
    for (int lost_count = 0; responses->arrived_count == 0 && !responses->is_reset;) {
      if (co_await responses->changed.wait_until(get_time() + kHandshakeKeepaliveInterval)) continue;
      const bool is_lost = network_.is_link_blocked(local, peer) || network_.is_link_blocked(peer, local);
      lost_count = is_lost ? lost_count + 1 : 0;
      if (lost_count > kMaxLostKeepaliveCount)
        co_return Status(ErrorCode::kTimeout, "the host stopped answering during the handshake");
    }
    DCFS_CO_RETURN_IF_ERROR(co_await connection->receive());
    co_await handshakes_.run_handshake(address);
    co_return std::move(connection);
  }

  void prioritize_peer(const Address& address) override { handshakes_.prioritize_peer(address); }

  Task<bool> probe_listener(Address address) override {
    const NetworkNode local{process_.get_host()};
    const NetworkNode peer{address.substr(0, address.rfind(':')), address};
    co_await network_.send_connect_packet(local, peer);
    const bool is_listening = network_.get_listeners().contains(address);
    co_await network_.cross_link(peer, local);
    co_return is_listening;
  }

  Result<std::unique_ptr<Listener>> listen(const Address& address, Listener::AcceptFunction on_accept) override {
    if (network_.get_listeners().contains(address)) return make_system_error(EADDRINUSE, "cannot listen on " + address);
    return {std::make_unique<SimulatedListener>(network_, process_, handshakes_, address, role_, std::move(on_accept))};
  }

 private:
  SimulatedNetwork& network_;
  SimulatedProcess& process_;
  Role role_;
  KeyDigest key_digest_;
  HandshakeProcessor handshakes_{process_};
};

}  // namespace

std::unique_ptr<Transport> create_simulated_transport(SimulatedNetwork& network, SimulatedProcess& process,
                                                      const PeerIdentity& identity) {
  return std::make_unique<SimulatedTransport>(network, process, identity);
}

}  // namespace dcfs
