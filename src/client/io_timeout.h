#pragma once

#include <string_view>

#include "common/status.h"
#include "common/units.h"

namespace dcfs {

// The name of the client key and of the mount option.
inline constexpr std::string_view kIoTimeoutName = "io_timeout";

// Parses a duration or "unlimited", and returns by how much it exceeds the default.
Result<Duration> parse_io_timeout_extension(std::string_view text);

}  // namespace dcfs
