#pragma once

#include <sys/socket.h>

#include "runtime/transport.h"

namespace dcfs::tcp {

struct SocketAddress {
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t length = 0;
};

// Both accept "host:port" and "[IPv6 address]:port", and prefer a name's IPv4 address.
Result<SocketAddress> resolve_address_blocking(const Address& address);
Task<Result<SocketAddress>> resolve_address(Address address);

}  // namespace dcfs::tcp
