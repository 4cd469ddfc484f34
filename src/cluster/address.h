#pragma once

#include <string>
#include <vector>

#include "common/config_values.h"

namespace dcfs {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;

  std::string to_string() const { return fmt::format("{}:{}", host, port); }
};

Result<HostAndPort> parse_address(std::string_view text);
// Returns the required list `key`, and records an error unless every element is an address.
std::vector<std::string> get_addresses(ConfigValues& values, std::string_view key);

}  // namespace dcfs
