#include "runtime/tcp/socket_address.h"

#include <netdb.h>
#include <resolv.h>

#include <charconv>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <utility>

#include "common/timeouts.h"

namespace dcfs::tcp {
namespace {

// How long a connection to a known host waits for a newer address.
constexpr Duration kRefreshTimeout = 20ms;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Thread-safe.
class KnownHosts {
 public:
  // Never destroyed, because a library's threads can outlive the static objects of its host process.
  static KnownHosts& get_instance() {
    static auto* const instance = new KnownHosts();
    return *instance;
  }

  void set_address(const std::string& host, const SocketAddress& address) {
    const std::lock_guard lock(mutex_);
    addresses_[host] = address;
  }

  std::optional<SocketAddress> find_address(const std::string& host) {
    const std::lock_guard lock(mutex_);
    const auto position = addresses_.find(host);
    return position == addresses_.end() ? std::nullopt : std::optional(position->second);
  }

  // Delays fork() meanwhile.
  Result<SocketAddress> run_lookup(const AddressResolver::LookupFunction& look_up, const std::string& host) {
    std::unique_lock lock(mutex_);
    ++lookup_count_;
    lock.unlock();
    Result<SocketAddress> address = look_up(host);
    lock.lock();
    --lookup_count_;
    lookup_ended_.notify_all();
    return address;
  }

 private:
  KnownHosts() {
    const auto reset_child = [] {
      get_instance().lookup_count_ = 0;
      get_instance().mutex_.unlock();
    };
    pthread_atfork([] { get_instance().prepare_fork(); }, [] { get_instance().mutex_.unlock(); }, reset_child);
  }

  // A child process must inherit neither the mutex nor a lock of glibc's resolver in its locked state. A lookup that
  // outlasts the timeout waits for a name server, and holds no lock meanwhile.
  void prepare_fork() {
    std::unique_lock lock(mutex_);
    lookup_ended_.wait_for(lock, timeouts::kStallTimeout, [this] { return lookup_count_ == 0; });
    std::ignore = lock.release();
  }

  std::mutex mutex_;
  std::map<std::string, SocketAddress> addresses_;
  size_t lookup_count_ = 0;
  std::condition_variable lookup_ended_;
};

Result<HostAndPort> split_address(std::string_view address) {
  const size_t colon = address.rfind(':');
  const std::string_view port_text = address.substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_text.begin(), port_text.end(), port);
  if (colon == Address::npos || colon == 0 || error != std::errc() || end != port_text.end() || port == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid address \"{}\": expected host:port with a port from 1 to 65535", address);
  }
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostAndPort{std::string(host), port};
}

SocketAddress add_port(SocketAddress address, uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in*>(&address.storage)->sin_port = htons(port);
  return address;
}

Result<SocketAddress> query_resolver(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    return make_error(ErrorCode::kUnreachable, "cannot resolve host \"{}\": {}", host, gai_strerror(error));
  }
  const addrinfo* entry = entries;
  while (entry != nullptr && entry->ai_family != AF_INET) entry = entry->ai_next;
  if (entry == nullptr) entry = entries;
  SocketAddress result{.length = entry->ai_addrlen};
  std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  freeaddrinfo(entries);
  return result;
}

}  // namespace

void protect_resolvers_from_fork() { KnownHosts::get_instance(); }

// glibc waits 5 s for a silent name server before it asks the next, in every lookup, which is longer than any call
// waits. So the first attempt has the shortest timeout that it supports. `_res` belongs to the calling thread.
Result<SocketAddress> look_up_host(const std::string& host) {
  ::res_init();
  const int configured_timeout = std::exchange(_res.retrans, 1);
  const int configured_attempt_count = std::exchange(_res.retry, 1);
  Result<SocketAddress> address = query_resolver(host, 0);
  _res.retrans = configured_timeout;
  _res.retry = configured_attempt_count;
  return address.is_ok() ? address : query_resolver(host, 0);
}

Result<SocketAddress> resolve_address_blocking(const Address& address) {
  DCFS_ASSIGN_OR_RETURN(const HostAndPort parts, split_address(address));
  DCFS_ASSIGN_OR_RETURN(const SocketAddress host_address, look_up_host(parts.host));
  return add_port(host_address, parts.port);
}

Task<Result<SocketAddress>> AddressResolver::resolve_address(Address address) {
  DCFS_CO_ASSIGN_OR_RETURN(const HostAndPort parts, split_address(address));
  const Result<SocketAddress> numeric_address = query_resolver(parts.host, AI_NUMERICHOST);
  if (numeric_address.is_ok()) co_return add_port(*numeric_address, parts.port);

  const std::optional<SocketAddress> known_address = KnownHosts::get_instance().find_address(parts.host);
  const auto [lookup, is_new] = pending_lookups_.try_emplace(parts.host);
  if (is_new) scope_.spawn(run_lookup(parts.host));
  const auto outcome = co_await run_with_deadline(lookup->second.wait(),
                                                  known_address ? get_deadline(kRefreshTimeout) : TimePoint::max());
  if (outcome && outcome->is_ok()) co_return add_port(**outcome, parts.port);
  if (known_address) co_return add_port(*known_address, parts.port);
  co_return outcome->get_status();
}

Task<> AddressResolver::run_lookup(std::string host) {
  const Semaphore::Permit permit = co_await lookup_slots_.acquire();
  const auto result = std::make_shared<Result<SocketAddress>>(SocketAddress());
  co_await run_blocking(
      [result, host, look_up = look_up_] { *result = KnownHosts::get_instance().run_lookup(look_up, host); });
  if (result->is_ok()) KnownHosts::get_instance().set_address(host, **result);
  pending_lookups_.extract(host).mapped().set(*result);
}

}  // namespace dcfs::tcp
