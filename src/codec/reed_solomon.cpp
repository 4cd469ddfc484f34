#include "codec/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <bit>

namespace dcfs {

namespace {

// A row-major matrix with one column per data piece.
using Matrix = std::vector<uint8_t>;

// Returns the rows of the generator matrix that produce `piece_indexes` from the data pieces.
Matrix make_generator_rows(PieceMask pieces, uint32_t data_count) {
  Matrix rows;
  for (const uint32_t row : list_pieces(pieces)) {
    for (uint32_t column = 0; column < data_count; ++column) {
      rows.push_back(row < data_count ? row == column : gf_inv(row ^ column));
    }
  }
  return rows;
}

Matrix invert_matrix(Matrix matrix, uint32_t size) {
  Matrix inverse(matrix.size());
  // Every square selection of rows of a Cauchy generator matrix is invertible.
  DCFS_CHECK(gf_invert_matrix(matrix.data(), inverse.data(), size) == 0);
  return inverse;
}

Matrix multiply_matrices(const Matrix& left, const Matrix& right, uint32_t size) {
  Matrix product(left.size());
  for (size_t index = 0; index < product.size(); ++index) {
    const size_t column = index % size;
    for (size_t term = 0; term < size; ++term) {
      product[index] ^= gf_mul(left[index - column + term], right[term * size + column]);
    }
  }
  return product;
}

}  // namespace

std::vector<uint8_t> compute_reed_solomon_matrix(PieceMask sources, PieceMask targets) {
  const uint32_t data_count = std::popcount(sources);
  return multiply_matrices(make_generator_rows(targets, data_count),
                           invert_matrix(make_generator_rows(sources, data_count), data_count), data_count);
}

CodingProgram make_reed_solomon_program(PieceMask sources, PieceMask targets) {
  const auto list_operands = [](PieceMask pieces) {
    const std::vector<uint32_t> indexes = list_pieces(pieces);
    return std::vector<CodingProgram::Operand>(indexes.begin(), indexes.end());
  };
  CodingProgram program;
  program.add_step(list_operands(sources), list_operands(targets), compute_reed_solomon_matrix(sources, targets));
  return program;
}

}  // namespace dcfs
