#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace dcfs {

// Returns the bits of `mode` that an unprivileged change of the file clears.
constexpr uint32_t get_set_id_bits(uint32_t mode) { return mode & (mode & S_IXGRP ? S_ISUID | S_ISGID : S_ISUID); }

}  // namespace dcfs
