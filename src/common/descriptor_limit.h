#pragma once

#include <cstdint>
#include <string>

namespace dcfs {

// Raises the process's soft limit on open descriptors to its hard limit, and returns the resulting limit.
uint64_t raise_descriptor_limit();
uint64_t get_descriptor_limit();
// The error message for EMFILE, with the limit and how to raise it.
std::string describe_descriptor_limit();

}  // namespace dcfs
