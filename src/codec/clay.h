#pragma once

#include "codec/coding_program.h"

// The Clay code with n = 10, k = 8 and d = 9 (Vajha et al., "Clay Codes", FAST 2018). docs/stripe-format.md defines it.
namespace dcfs {

// Returns the program that computes every piece outside `sources`. With 8 sources it encodes or decodes. With 9 it
// repairs the tenth piece from half of the blocks of each.
CodingProgram make_clay_program(PieceMask sources);

}  // namespace dcfs
