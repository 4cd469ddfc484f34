#include "codec/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include "common/check.h"

namespace dcfs {

namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

// A row-major matrix with one column per data piece.
using Matrix = std::vector<uint8_t>;

// Returns the rows of the generator matrix that produce `piece_indexes` from the data pieces.
Matrix make_generator_rows(std::span<const uint32_t> piece_indexes, uint32_t data_count) {
  Matrix rows;
  rows.reserve(piece_indexes.size() * data_count);
  for (const uint32_t row : piece_indexes) {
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

bool is_identity_selection(std::span<const uint32_t> indexes) {
  for (uint32_t position = 0; position < indexes.size(); ++position) {
    if (indexes[position] != position) return false;
  }
  return true;
}

}  // namespace

ReedSolomonTransform::ReedSolomonTransform(std::span<const uint32_t> source_indexes,
                                           std::span<const uint32_t> target_indexes)
    : source_count_(source_indexes.size()),
      target_count_(target_indexes.size()),
      tables_(kTableBytesPerCoefficient * source_count_ * target_count_) {
  Matrix coefficients = make_generator_rows(target_indexes, source_count_);
  if (!is_identity_selection(source_indexes)) {
    const Matrix inverse = invert_matrix(make_generator_rows(source_indexes, source_count_), source_count_);
    coefficients = multiply_matrices(coefficients, inverse, source_count_);
  }
  ec_init_tables(source_count_, target_count_, coefficients.data(), tables_.data());
}

void ReedSolomonTransform::apply(uint8_t** sources, uint8_t** targets, uint32_t length) {
  if (target_count_ > 0) ec_encode_data(length, source_count_, target_count_, tables_.data(), sources, targets);
}

}  // namespace dcfs
