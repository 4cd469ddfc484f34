#include "cluster/address.h"

#include <charconv>

namespace dcfs {

Result<HostAndPort> parse_address(std::string_view text) {
  if (text.find_first_of(", ") != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      R"('{}' is not one HOST:PORT; a list is written ["HOST:PORT", "HOST:PORT"])", text);
  }
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos && colon > 0) {
    HostAndPort address{std::string(text.substr(0, colon))};
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
    if (error == std::errc() && end == text.end() && address.port > 0) return address;
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not HOST:PORT with a port from 1 to 65535", text);
}

std::vector<std::string> get_addresses(ConfigValues& values, std::string_view key) {
  std::vector<std::string> addresses = values.get_list(key);
  for (const std::string& address : addresses) values.record_error(key, parse_address(address).get_status());
  return addresses;
}

}  // namespace dcfs
