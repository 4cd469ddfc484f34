#pragma once

#include <memory>

#include "codec/coding_program.h"

namespace dcfs {

// Returns the program of the layout's codec that computes `targets` from `sources`. Each thread has its own cache.
std::shared_ptr<const CodingProgram> get_program(const StripeLayout& layout, PieceMask sources, PieceMask targets);

}  // namespace dcfs
