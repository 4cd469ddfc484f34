#pragma once

#include <memory>
#include <string>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/credentials.h"
#include "runtime/task.h"
#include "runtime/traffic_class.h"

namespace dcfs {

using Address = std::string;  // "host:port"

// An authenticated, ordered stream of frames.
class Connection;

// Creates connections: over TCP in production, in memory in a simulation.
class Transport {
 public:
  virtual ~Transport() = default;
};

// Requires an EventLoop as current executor. Every connection starts with a mutual TLS 1.3 handshake. Outgoing
// connections for piece traffic continue in plain text unless `encrypt_piece_traffic` is set.
std::unique_ptr<Transport> create_tcp_transport(const Credential& credential, bool encrypt_piece_traffic);

}  // namespace dcfs
