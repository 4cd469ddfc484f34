#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "common/units.h"

namespace dcfs {

// Raises the process's soft limit on open descriptors to its hard limit, and returns the resulting limit.
uint64_t raise_descriptor_limit();
uint64_t get_descriptor_limit();
// Occupies those of the descriptors 0 to 2 that are closed. Otherwise a file or socket would get one, and then receive
// the process's output or be replaced by its dup2(). Reading or writing them still gives EBADF.
void reserve_standard_descriptors();
// The error message for EMFILE, with the limit and how to raise it.
std::string describe_descriptor_limit();
// Notes that the process has refused a connection for lack of descriptors. Both functions are thread-safe.
void record_connection_refusal();
// Returns the time since the last of them, if there was one.
std::optional<Duration> get_connection_refusal_age();

}  // namespace dcfs
