#pragma once

#include <cstdint>
#include <vector>

#include "codec/coding_program.h"

// A systematic Cauchy Reed-Solomon code over GF(2^8): parity piece i is the sum over j of data piece j / (i xor j).
// The number of sources is the code's data piece count. Encoding is the case in which they are the data pieces.
namespace dcfs {

// Returns the matrix that computes `targets` (rows) from `sources` (columns), each in ascending order.
std::vector<uint8_t> compute_reed_solomon_matrix(PieceMask sources, PieceMask targets);
CodingProgram make_reed_solomon_program(PieceMask sources, PieceMask targets);

}  // namespace dcfs
