#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/async/task.h"
#include "runtime/async/traffic_class.h"
#include "runtime/rpc/credentials.h"
#include "runtime/rpc/frame.h"
#include "runtime/tcp/socket_options.h"

namespace dcfs {

using Address = std::string;  // "host:port"

// What the peer's kernel has confirmed of the bytes that were sent. A slow or paused process still acknowledges.
enum class DeliveryState {
  kAcknowledged,
  kInFlight,
  kStalled,  // Consecutive retransmissions got no acknowledgement, and the interval between them is growing.
};

// Whether connections of `traffic_class` yield the link to those of the classes before it: see PacedConnection.
constexpr bool is_paced(TrafficClass traffic_class) { return traffic_class > TrafficClass::kClientRead; }

// An authenticated, ordered stream of frames of one traffic class. One send and one receive may run at a time. After
// either has failed or been cancelled, the connection can only be destroyed, which closes it.
class Connection {
 public:
  Connection(Role peer_role, TrafficClass traffic_class) : peer_role_(peer_role), traffic_class_(traffic_class) {}
  virtual ~Connection() = default;

  Role get_peer_role() const { return peer_role_; }
  // A Listener sets the digest of the connections that it accepts.
  void set_peer_key_digest(const KeyDigest& key_digest) { peer_key_digest_ = key_digest; }
  PeerIdentity get_peer_identity() const { return {peer_role_, peer_key_digest_}; }
  TrafficClass get_traffic_class() const { return traffic_class_; }

  virtual DeliveryState get_delivery_state() const = 0;

  // Returns when the frames are in the bounded send buffer.
  virtual Task<Status> send(std::vector<Frame> frames) = 0;
  virtual Task<Result<Frame>> receive() = 0;
  // On a connection that a Transport has returned, receive() calls `handler` whenever it has read any bytes. A frame
  // can take longer to cross a saturated link than any timeout.
  void set_arrival_handler(std::function<void()> handler) { arrival_handler_ = std::move(handler); }

  // Move a connection that a Listener has just accepted to another executor: call the first on the old one, and the
  // second on the new one. In between, any thread may destroy it.
  virtual void detach_executor() {}
  virtual void attach_executor() {}

 protected:
  void report_arrival() const {
    if (arrival_handler_) arrival_handler_();
  }

 private:
  std::function<void()> arrival_handler_;
  Role peer_role_;
  KeyDigest peer_key_digest_{};
  TrafficClass traffic_class_;
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  using AcceptFunction = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Listener() = default;
};

// Creates connections: over TCP in production, in memory in a simulation. It must outlive its listeners.
class Transport {
 public:
  virtual ~Transport() = default;

  // Fails with kUnreachable if the connection is refused, and with kPermissionDenied if either side rejects the
  // other's credential. Waits without limit for a slow process. After kTimeout, another attempt may succeed.
  virtual Task<Result<std::unique_ptr<Connection>>> connect(Address address, TrafficClass traffic_class) = 0;
  // Whether the kernel at `address` accepts a connection, as it does for a process that is paused or starting.
  virtual Task<bool> probe_listener(Address address) = 0;
  // Whether the process at `address` accepts one too. It needs no handshake, and waits without limit for a slow
  // process.
  virtual Task<bool> probe_accept(Address address) { return probe_listener(std::move(address)); }
  // The handshakes of pending and later calls of connect() to `address` precede those of all other connections.
  virtual void prioritize_peer(const Address& /*address*/) {}
  // Returns a secret that only the servers of the cluster know. Only a server may call it. Zeros in a simulation.
  virtual std::array<uint8_t, 32> derive_server_secret() const { return {}; }
  // Calls `on_accept` with each connection that has been authenticated.
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address, Listener::AcceptFunction on_accept) = 0;
};

// Requires an EventLoop as current executor. Every connection starts with a mutual TLS 1.3 handshake. Connections for
// piece traffic continue in plain text unless either side sets `encrypt_piece_traffic`. A process needs several
// sockets per server, so this raises its soft limit on descriptors.
std::unique_ptr<Transport> create_tcp_transport(const Credential& credential, bool encrypt_piece_traffic,
                                                const SocketOptions& socket_options = {});

}  // namespace dcfs
