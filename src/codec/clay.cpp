#include "codec/clay.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <bit>

#include "codec/reed_solomon.h"

// Pieces form five pairs, and the 32 blocks of a codeword are its layers. In each layer, one piece of every pair is
// coupled with its partner's block in another layer. The stored value C and the uncoupled value U of a block and of
// its companion block * are related by U = C + gamma C*. The uncoupled values of a layer are a Reed-Solomon codeword.
namespace dcfs {
namespace {

using Operand = CodingProgram::Operand;

constexpr uint32_t kPieceCount = kClayDataCount + kClayParityCount;
constexpr PieceMask kAllPieces = make_piece_mask(kPieceCount);
constexpr uint8_t kGamma = 2;
constexpr uint8_t kDeterminant = 5;  // 1 + gamma^2, of the pairwise transform.

struct Block {
  bool is_coupled() const { return (layer >> piece / 2 & 1) != piece % 2; }
  Block get_companion() const { return {piece ^ 1, layer ^ 1U << piece / 2}; }
  Operand get_stored() const { return piece * kClayDepth + layer; }

  uint32_t piece;
  uint32_t layer;
};

// Builds the programs for a set of eight pieces whose uncoupled values determine those of the two erased pieces.
class ProgramBuilder {
 public:
  explicit ProgramBuilder(PieceMask erased)
      : erased_(list_pieces(erased)),
        sources_(list_pieces(kAllPieces & ~erased)),
        matrix_(compute_reed_solomon_matrix(kAllPieces & ~erased, erased)) {}

  CodingProgram build_decoder() {
    // A layer can depend on an erased piece's uncoupled value only in a layer where one more erased block is coupled.
    for (int coupled_count = 2; coupled_count >= 0; --coupled_count) {
      for (uint32_t layer = 0; layer < kClayDepth; ++layer) {
        const Block first{erased_[0], layer};
        const Block second{erased_[1], layer};
        if (first.is_coupled() + second.is_coupled() != coupled_count) continue;
        const LayerEquations equations = solve_layer(layer);
        add_step(equations.inputs, {get_uncoupled(first), get_uncoupled(second)}, equations.rows);
      }
    }
    for (uint32_t layer = 0; layer < kClayDepth; ++layer) {
      for (const uint32_t piece : erased_) add_coupling_step({piece, layer});
    }
    return std::move(program_);
  }

  // The erased pieces are `lost_piece` and its partner. The layers in which the lost block is not coupled are closed
  // under the other pairs' coupling. Each yields that block, and through the partner also the partner's companion.
  CodingProgram build_repairer(uint32_t lost_piece) {
    for (uint32_t layer = 0; layer < kClayDepth; ++layer) {
      const Block lost{lost_piece, layer};
      const Block partner{lost_piece ^ 1, layer};
      if (lost.is_coupled()) continue;
      auto [inputs, rows] = solve_layer(layer);
      if (lost_piece != erased_[0]) std::swap(rows[0], rows[1]);
      inputs.push_back(partner.get_stored());
      rows[0].push_back(0);
      rows[1].push_back(1);
      for (uint8_t& coefficient : rows[1]) coefficient = gf_mul(coefficient, gf_inv(kGamma));
      add_step(inputs, {lost.get_stored(), partner.get_companion().get_stored()}, rows);
    }
    return std::move(program_);
  }

 private:
  using Rows = std::array<std::vector<uint8_t>, 2>;

  // The uncoupled values of the erased pieces in one layer, as linear combinations of `inputs`.
  struct LayerEquations {
    std::vector<Operand> inputs;
    Rows rows;
  };

  bool is_erased(uint32_t piece) const { return piece == erased_[0] || piece == erased_[1]; }

  // Returns the operand that holds the uncoupled value of an erased block.
  Operand get_uncoupled(Block block) const {
    if (!block.is_coupled()) return block.get_stored();
    return Block{kPieceCount + (block.piece == erased_[1]), block.layer}.get_stored();
  }

  LayerEquations solve_layer(uint32_t layer) const {
    LayerEquations equations;
    for (size_t column = 0; column < sources_.size(); ++column) {
      const auto add_term = [&](Operand input, uint8_t factor) {
        equations.inputs.push_back(input);
        for (size_t row = 0; row < equations.rows.size(); ++row) {
          equations.rows[row].push_back(gf_mul(matrix_[row * sources_.size() + column], factor));
        }
      };
      const Block block{sources_[column], layer};
      const Block companion = block.get_companion();
      if (!block.is_coupled()) {
        add_term(block.get_stored(), 1);
      } else if (!is_erased(companion.piece)) {
        add_term(block.get_stored(), 1);
        add_term(companion.get_stored(), kGamma);
      } else {
        add_term(block.get_stored(), kDeterminant);
        add_term(get_uncoupled(companion), kGamma);
      }
    }
    return equations;
  }

  // Computes the stored value of an erased block from its uncoupled value.
  void add_coupling_step(Block block) {
    if (!block.is_coupled()) return;
    const Block companion = block.get_companion();
    if (!is_erased(companion.piece)) {
      program_.add_step({get_uncoupled(block), companion.get_stored()}, {block.get_stored()}, {1, kGamma});
    } else if (block.piece < companion.piece) {
      const uint8_t own = gf_inv(kDeterminant);
      const uint8_t other = gf_mul(own, kGamma);
      add_step({get_uncoupled(block), get_uncoupled(companion)}, {block.get_stored(), companion.get_stored()},
               {{{own, other}, {other, own}}});
    }
  }

  void add_step(std::vector<Operand> inputs, std::vector<Operand> outputs, Rows rows) {
    rows[0].insert(rows[0].end(), rows[1].begin(), rows[1].end());
    program_.add_step(std::move(inputs), std::move(outputs), std::move(rows[0]));
  }

  const std::vector<uint32_t> erased_;
  const std::vector<uint32_t> sources_;
  const std::vector<uint8_t> matrix_;
  CodingProgram program_;
};

}  // namespace

CodingProgram make_clay_program(PieceMask sources) {
  const PieceMask missing = kAllPieces & ~sources;
  if (std::popcount(missing) == kClayParityCount) return ProgramBuilder(missing).build_decoder();
  DCFS_CHECK(std::has_single_bit(missing));
  const uint32_t lost_piece = std::countr_zero(missing);
  return ProgramBuilder(missing | 1U << (lost_piece ^ 1)).build_repairer(lost_piece);
}

}  // namespace dcfs
