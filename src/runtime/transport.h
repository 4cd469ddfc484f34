#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/credentials.h"
#include "runtime/frame.h"
#include "runtime/task.h"
#include "runtime/traffic_class.h"

namespace dcfs {

using Address = std::string;  // "host:port"

// An authenticated, ordered stream of frames of one traffic class. One send and one receive may run at a time. After
// either has failed or been cancelled, the connection can only be destroyed, which closes it.
class Connection {
 public:
  Connection(Role peer_role, TrafficClass traffic_class) : peer_role_(peer_role), traffic_class_(traffic_class) {}
  virtual ~Connection() = default;

  Role get_peer_role() const { return peer_role_; }
  TrafficClass get_traffic_class() const { return traffic_class_; }

  // Returns when the frames are in the bounded send buffer.
  virtual Task<Status> send(std::vector<Frame> frames) = 0;
  virtual Task<Result<Frame>> receive() = 0;
  // Whether a payload may come from Buffer::map_file().
  virtual bool can_send_files() const { return false; }

 private:
  Role peer_role_;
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
  // other's credential. Keeps trying while the peer is silent, so the caller sets a deadline.
  virtual Task<Result<std::unique_ptr<Connection>>> connect(Address address, TrafficClass traffic_class) = 0;
  // Calls `on_accept` with each connection that has been authenticated.
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address, Listener::AcceptFunction on_accept) = 0;
};

// Requires an EventLoop as current executor. Every connection starts with a mutual TLS 1.3 handshake. Connections for
// piece traffic continue in plain text unless either side sets `encrypt_piece_traffic`.
std::unique_ptr<Transport> create_tcp_transport(const Credential& credential, bool encrypt_piece_traffic);

}  // namespace dcfs
