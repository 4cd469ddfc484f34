#include "codec/clay.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "codec/reed_solomon.h"

// Pieces form pairs, and the blocks of a codeword are its layers. In each layer, one piece of every pair is coupled
// with its partner's block in another layer. The stored value C and the uncoupled value U of a block and of its
// companion block * are related by U = C + gamma C*. The uncoupled values of a layer are a Reed-Solomon codeword.
//
// With an odd piece count, the partner of the last piece is a virtual data piece, whose stored values are zero.
namespace dcfs {
namespace {

using Operand = CodingProgram::Operand;

constexpr uint8_t kGamma = 2;
constexpr uint8_t kDeterminant = 5;  // 1 + gamma^2, of the pairwise transform.

struct Block {
  bool is_coupled() const { return (layer >> piece / 2 & 1) != piece % 2; }
  Block get_companion() const { return {piece ^ 1, layer ^ 1U << piece / 2}; }

  uint32_t piece;
  uint32_t layer;
};

// Builds the programs for a set of pieces whose uncoupled values determine those of `parity_count` erased pieces.
class ProgramBuilder {
 public:
  ProgramBuilder(uint32_t parity_count, PieceMask erased)
      : piece_count_(kClayDataCount + parity_count),
        depth_(get_clay_depth(parity_count)),
        erased_(list_in_code_order(erased)),
        sources_(list_in_code_order(make_piece_mask(align_up(piece_count_, 2)) & ~erased)),
        matrix_(compute_reed_solomon_matrix(get_code_mask(sources_), get_code_mask(erased_))) {}

  CodingProgram build_decoder() {
    for (const uint32_t layer : list_layers_in_dependency_order()) {
      const LayerEquations equations = solve_layer(layer);
      std::vector<Operand> outputs(erased_.size());
      std::ranges::transform(erased_, outputs.begin(), [&](uint32_t piece) { return get_uncoupled({piece, layer}); });
      add_step(equations.inputs, outputs, equations.rows);
    }
    for (uint32_t layer = 0; layer < depth_; ++layer) {
      for (const uint32_t piece : erased_) add_coupling_step({piece, layer});
    }
    return std::move(program_);
  }

  // The erased pieces are `lost_piece`, its partner, and any piece that is not read. The layers in which the lost block
  // is not coupled are closed under the other pairs' coupling. Each yields that block, and through the partner also the
  // partner's companion.
  CodingProgram build_repairer(uint32_t lost_piece) {
    for (const uint32_t layer : list_layers_in_dependency_order()) {
      const Block lost{lost_piece, layer};
      const Block partner{lost_piece ^ 1, layer};
      if (lost.is_coupled()) continue;
      auto [inputs, erased_rows] = solve_layer(layer);
      std::vector<Operand> outputs{get_stored(lost), get_stored(partner.get_companion())};
      Rows rows{erased_rows[get_erased_index(lost.piece)], erased_rows[get_erased_index(partner.piece)]};
      for (const uint32_t piece : erased_) {
        const Block unread{piece, layer};
        if (piece / 2 == lost_piece / 2 || !unread.is_coupled()) continue;
        outputs.push_back(get_uncoupled(unread));
        rows.push_back(erased_rows[get_erased_index(piece)]);
      }
      if (!is_virtual(partner.piece)) {
        inputs.push_back(get_stored(partner));
        for (size_t row = 0; row < rows.size(); ++row) rows[row].push_back(row == 1 ? 1 : 0);
      }
      for (uint8_t& coefficient : rows[1]) coefficient = gf_mul(coefficient, gf_inv(kGamma));
      add_step(inputs, outputs, rows);
    }
    return std::move(program_);
  }

 private:
  using Rows = std::vector<std::vector<uint8_t>>;

  // The uncoupled values of the erased pieces in one layer, as linear combinations of `inputs`.
  struct LayerEquations {
    std::vector<Operand> inputs;
    Rows rows;
  };

  bool is_virtual(uint32_t piece) const { return piece == piece_count_; }
  bool is_erased(uint32_t piece) const { return get_erased_index(piece) < erased_.size(); }
  uint32_t get_erased_index(uint32_t piece) const { return std::ranges::find(erased_, piece) - erased_.begin(); }

  // Returns the index of `piece` in the Reed-Solomon code of a layer, where the virtual piece precedes the parity.
  uint32_t get_code_index(uint32_t piece) const {
    if (piece < kClayDataCount) return piece;
    return is_virtual(piece) ? kClayDataCount : piece + piece_count_ % 2;
  }

  std::vector<uint32_t> list_in_code_order(PieceMask mask) const {
    std::vector<uint32_t> pieces = list_pieces(mask);
    std::ranges::sort(pieces, {}, [this](uint32_t piece) { return get_code_index(piece); });
    return pieces;
  }

  PieceMask get_code_mask(const std::vector<uint32_t>& pieces) const {
    PieceMask mask = 0;
    for (const uint32_t piece : pieces) mask |= 1U << get_code_index(piece);
    return mask;
  }

  // A layer can depend on an erased piece's uncoupled value only in a layer where one more erased block is coupled.
  std::vector<uint32_t> list_layers_in_dependency_order() const {
    std::vector<uint32_t> layers;
    for (auto coupled_count = std::ssize(erased_); coupled_count >= 0; --coupled_count) {
      for (uint32_t layer = 0; layer < depth_; ++layer) {
        const auto is_coupled = [layer](uint32_t piece) { return Block{piece, layer}.is_coupled(); };
        if (std::ranges::count_if(erased_, is_coupled) == coupled_count) layers.push_back(layer);
      }
    }
    return layers;
  }

  Operand get_stored(Block block) const { return block.piece * depth_ + block.layer; }

  // Returns the operand that holds the uncoupled value of an erased block.
  Operand get_uncoupled(Block block) const {
    if (!block.is_coupled() || is_virtual(block.piece ^ 1)) return get_stored(block);
    return get_stored({piece_count_ + get_erased_index(block.piece), block.layer});
  }

  LayerEquations solve_layer(uint32_t layer) const {
    LayerEquations equations{.rows = Rows(erased_.size())};
    for (size_t column = 0; column < sources_.size(); ++column) {
      const auto add_term = [&](Operand input, uint8_t factor) {
        equations.inputs.push_back(input);
        for (size_t row = 0; row < equations.rows.size(); ++row) {
          equations.rows[row].push_back(gf_mul(matrix_[row * sources_.size() + column], factor));
        }
      };
      const auto add_stored_term = [&](Block input, uint8_t factor) {
        if (!is_virtual(input.piece)) add_term(get_stored(input), factor);
      };
      const Block block{sources_[column], layer};
      const Block companion = block.get_companion();
      if (!block.is_coupled()) {
        add_stored_term(block, 1);
      } else if (!is_erased(companion.piece)) {
        add_stored_term(block, 1);
        add_stored_term(companion, kGamma);
      } else {
        add_stored_term(block, kDeterminant);
        add_term(get_uncoupled(companion), kGamma);
      }
    }
    return equations;
  }

  // Computes the stored value of an erased block from its uncoupled value.
  void add_coupling_step(Block block) {
    if (get_uncoupled(block) == get_stored(block)) return;
    const Block companion = block.get_companion();
    if (!is_erased(companion.piece)) {
      program_.add_step({get_uncoupled(block), get_stored(companion)}, {get_stored(block)}, {1, kGamma});
    } else if (block.piece < companion.piece) {
      const uint8_t own = gf_inv(kDeterminant);
      const uint8_t other = gf_mul(own, kGamma);
      program_.add_step({get_uncoupled(block), get_uncoupled(companion)}, {get_stored(block), get_stored(companion)},
                        {own, other, other, own});
    }
  }

  void add_step(std::vector<Operand> inputs, std::vector<Operand> outputs, const Rows& rows) {
    std::vector<uint8_t> coefficients;
    for (const std::vector<uint8_t>& row : rows) coefficients.insert(coefficients.end(), row.begin(), row.end());
    program_.add_step(std::move(inputs), std::move(outputs), std::move(coefficients));
  }

  const uint32_t piece_count_;
  const uint32_t depth_;
  const std::vector<uint32_t> erased_;
  const std::vector<uint32_t> sources_;
  const std::vector<uint8_t> matrix_;
  CodingProgram program_;
};

}  // namespace

CodingProgram make_clay_decoder(uint32_t parity_count, PieceMask sources) {
  return ProgramBuilder(parity_count, make_piece_mask(kClayDataCount + parity_count) & ~sources).build_decoder();
}

CodingProgram make_clay_repairer(uint32_t parity_count, PieceMask sources, uint32_t lost_piece) {
  const PieceMask unread = make_piece_mask(kClayDataCount + parity_count) & ~sources;
  return ProgramBuilder(parity_count, unread | 1U << (lost_piece ^ 1)).build_repairer(lost_piece);
}

}  // namespace dcfs
