#include "runtime/tcp/socket_address.h"

#include <netdb.h>

#include <charconv>
#include <cstring>

#include "runtime/executor.h"

namespace dcfs::tcp {
namespace {

bool is_valid_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end() && port != 0;
}

Result<SocketAddress> look_up_address(const Address& address, int flags) {
  const size_t colon = address.rfind(':');
  if (colon == Address::npos || colon == 0 || !is_valid_port(address.substr(colon + 1))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid address \"{}\": expected host:port with a port from 1 to 65535", address);
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), address.c_str() + colon + 1, &hints, &entries); error != 0) {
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

Result<SocketAddress> resolve_address_blocking(const Address& address) { return look_up_address(address, 0); }

Task<Result<SocketAddress>> resolve_address(Address address) {
  const auto result = std::make_shared<Result<SocketAddress>>(look_up_address(address, AI_NUMERICHOST));
  if (result->get_code() == ErrorCode::kUnreachable) {
    co_await run_blocking([result, address] { *result = resolve_address_blocking(address); });
  }
  co_return *result;
}

}  // namespace dcfs::tcp
