#include "codec/coding_program.h"

#include <algorithm>

namespace dcfs {

bool CodingProgram::Step::produces_any(const OperandSet& operands) const {
  return std::ranges::any_of(outputs, [&](Operand output) { return operands[output]; });
}

void CodingProgram::add_step(std::vector<Operand> inputs, std::vector<Operand> outputs,
                             std::vector<uint8_t> coefficients) {
  DCFS_CHECK(inputs.size() <= kMaxGroupWidth && outputs.size() <= kMaxGroupWidth);
  DCFS_CHECK(coefficients.size() == inputs.size() * outputs.size());
  BlockMultiplier multiplier(inputs.size(), std::move(coefficients));
  steps_.push_back({std::move(inputs), std::move(outputs), std::move(multiplier)});
}

CodingProgram::OperandSet CodingProgram::find_dependencies(OperandSet targets) const {
  for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
    if (!step->produces_any(targets)) continue;
    for (const Operand input : step->inputs) targets.set(input);
  }
  return targets;
}

void CodingProgram::run(const OperandSet& dependencies, Addresses& addresses, std::vector<Buffer>& scratch) const {
  size_t scratch_count = 0;
  for (const Step& step : steps_) {
    if (!step.produces_any(dependencies)) continue;
    std::array<uint8_t*, kMaxGroupWidth> inputs;
    std::array<uint8_t*, kMaxGroupWidth> outputs;
    std::ranges::transform(step.inputs, inputs.begin(), [&](Operand input) {
      DCFS_CHECK(addresses[input] != nullptr);
      return addresses[input];
    });
    std::ranges::transform(step.outputs, outputs.begin(), [&](Operand output) {
      if (addresses[output] != nullptr) return addresses[output];
      if (scratch_count == scratch.size()) scratch.push_back(Buffer::allocate(kBlockSize));
      return addresses[output] = scratch[scratch_count++].data();
    });
    step.multiplier.multiply({inputs.data(), step.inputs.size()}, {outputs.data(), step.outputs.size()});
  }
}

}  // namespace dcfs
