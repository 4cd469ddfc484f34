#pragma once

#include <source_location>
#include <string_view>

namespace dcfs {

// Logs `message` with its source location and aborts the process.
[[noreturn]] void fail_check(std::string_view message, std::source_location location = std::source_location::current());

}  // namespace dcfs

// Asserts an invariant in every build type. Input from a peer, a drive or a user gets a Status instead.
#define DCFS_CHECK(...) ((__VA_ARGS__) ? void() : ::dcfs::fail_check("invariant violated: " #__VA_ARGS__))
