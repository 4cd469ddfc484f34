#pragma once

#include "codec/coding_program.h"

// The Clay codes with n = 10 or 11, k = 8 and d = 9 (Vajha et al., "Clay Codes", FAST 2018). docs/design/formats.md
// defines them.
namespace dcfs {

// Returns the program that computes every piece outside the eight `sources`. It encodes or decodes.
CodingProgram make_clay_decoder(uint32_t parity_count, PieceMask sources);
// Returns the program that computes `lost_piece` from half of the blocks of nine `sources`. They include the other
// piece of its pair, if it has one.
CodingProgram make_clay_repairer(uint32_t parity_count, PieceMask sources, uint32_t lost_piece);

}  // namespace dcfs
