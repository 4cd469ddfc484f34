#include "simulation/simulated_transport.h"

#include "runtime/task_scope.h"

namespace dcfs {
namespace {

// Corresponds to the socket buffers of both sides.
constexpr size_t kMaxBufferedBytes = 4 * kMiB;

Status make_reset_error() { return {ErrorCode::kUnreachable, "the connection was reset"}; }

// As on a real network, the receiver gets an aligned allocation of its own.
BufferChain copy_payload(const BufferChain& payload) {
  const Buffer copy = Buffer::allocate(get_total_size(payload));
  copy_chain(payload, copy.get_span());
  return copy.empty() ? BufferChain() : BufferChain{copy};
}

class SimulatedConnection : public Connection {
 public:
  SimulatedConnection(SimulatedNetwork& network, Role peer_role, TrafficClass traffic_class,
                      std::shared_ptr<SimulatedPipe> outbound, std::shared_ptr<SimulatedPipe> inbound)
      : Connection(peer_role, traffic_class),
        network_(network),
        outbound_(std::move(outbound)),
        inbound_(std::move(inbound)) {}

  ~SimulatedConnection() override { network_.send_segment(*outbound_, std::nullopt); }

  // The first frame that a client receives stands for the server's side of the handshake.
  void confirm_handshake() { network_.send_segment(*outbound_, Frame()); }

  Task<Status> send(std::vector<Frame> frames) override {
    for (Frame& frame : frames) {
      frame.payload = copy_payload(frame.payload);
      network_.send_segment(*outbound_, std::move(frame));
    }
    while (!outbound_->is_reset && outbound_->buffered_bytes > kMaxBufferedBytes) co_await outbound_->changed.wait();
    co_return outbound_->is_reset ? make_reset_error() : Status();
  }

  Task<Result<Frame>> receive() override {
    while (!inbound_->is_reset && inbound_->arrived_count == 0) co_await inbound_->changed.wait();
    if (inbound_->is_reset || !inbound_->segments.front().frame) co_return make_reset_error();
    Frame frame = std::move(*inbound_->segments.front().frame);
    inbound_->segments.pop_front();
    --inbound_->arrived_count;
    inbound_->buffered_bytes -= frame.get_size();
    inbound_->changed.notify_all();
    co_return frame;
  }

 private:
  SimulatedNetwork& network_;
  std::shared_ptr<SimulatedPipe> outbound_;
  std::shared_ptr<SimulatedPipe> inbound_;
};

}  // namespace

class SimulatedListener : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, Address address, Role role, AcceptFunction on_accept)
      : network_(network), address_(std::move(address)), role_(role), on_accept_(std::move(on_accept)) {
    network_.get_listeners()[address_] = this;
    scope_.spawn(accept_connections());
  }
  ~SimulatedListener() override { network_.get_listeners().erase(address_); }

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
        connection->confirm_handshake();
        on_accept_(std::move(connection));
      }
    }
  }

  SimulatedNetwork& network_;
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
  SimulatedTransport(SimulatedNetwork& network, std::string host, Role role)
      : network_(network), host_(std::move(host)), role_(role) {}

  Task<Result<std::unique_ptr<Connection>>> connect(Address address, TrafficClass traffic_class) override {
    const std::string peer_host = address.substr(0, address.rfind(':'));
    co_await network_.cross_link(host_, peer_host);
    const auto position = network_.get_listeners().find(address);
    if (position == network_.get_listeners().end()) {
      co_await network_.cross_link(peer_host, host_);
      co_return Status(ErrorCode::kUnreachable, "the connection was refused");
    }
    SimulatedListener& listener = *position->second;
    DCFS_CO_RETURN_IF_ERROR(check_listener_role(listener.get_role()));

    const auto requests = network_.create_pipe(host_, peer_host);
    const auto responses = network_.create_pipe(peer_host, host_);
    listener.add_to_backlog(std::make_unique<SimulatedConnection>(network_, role_, traffic_class, responses, requests));
    std::unique_ptr<Connection> connection =
        std::make_unique<SimulatedConnection>(network_, Role::kServer, traffic_class, requests, responses);
    DCFS_CO_RETURN_IF_ERROR(co_await connection->receive());
    co_return std::move(connection);
  }

  Result<std::unique_ptr<Listener>> listen(const Address& address, Listener::AcceptFunction on_accept) override {
    if (network_.get_listeners().contains(address)) return make_system_error(EADDRINUSE, "cannot listen on " + address);
    return {std::make_unique<SimulatedListener>(network_, address, role_, std::move(on_accept))};
  }

 private:
  SimulatedNetwork& network_;
  std::string host_;
  Role role_;
};

}  // namespace

std::unique_ptr<Transport> create_simulated_transport(SimulatedNetwork& network, std::string host, Role role) {
  return std::make_unique<SimulatedTransport>(network, std::move(host), role);
}

}  // namespace dcfs
