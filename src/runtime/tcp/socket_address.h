#pragma once

#include <sys/socket.h>

#include <map>

#include "runtime/async/task_scope.h"
#include "runtime/rpc/transport.h"

// An address is "host:port" or "[IPv6 address]:port". A name's IPv4 address is preferred.
namespace dcfs::tcp {

struct SocketAddress {
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t length = 0;
};

Result<SocketAddress> resolve_address_blocking(const Address& address);
// Asks the system's resolver, and blocks. The result has no port.
Result<SocketAddress> look_up_host(const std::string& host);
// Registers the fork handlers that the first lookup would. They block the event loops that resolve a name, so call it
// before registering a handler that waits for those.
void protect_resolvers_from_fork();

// Resolves host names on worker threads. If a lookup fails or is slow, the result is the last address that any resolver
// of this process has found for the host.
class AddressResolver {
 public:
  using LookupFunction = std::function<Result<SocketAddress>(const std::string& host)>;

  explicit AddressResolver(LookupFunction look_up = look_up_host) : look_up_(std::move(look_up)) {}

  Task<Result<SocketAddress>> resolve_address(Address address);

 private:
  // A lookup that gets no answer blocks a worker thread for seconds, and other work shares those threads.
  static constexpr uint64_t kMaxConcurrentLookups = 2;

  Task<> run_lookup(std::string host);

  LookupFunction look_up_;
  Semaphore lookup_slots_{kMaxConcurrentLookups};
  std::map<std::string, Future<Result<SocketAddress>>> pending_lookups_;
  TaskScope scope_;
};

}  // namespace dcfs::tcp
