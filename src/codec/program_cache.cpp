#include "codec/program_cache.h"

#include <bit>
#include <map>
#include <tuple>

#include "codec/clay.h"
#include "codec/reed_solomon.h"

namespace dcfs {
namespace {

CodingProgram make_program(const StripeLayout& layout, PieceMask sources, PieceMask targets) {
  if (layout.codec == CodecId::kReedSolomon) return make_reed_solomon_program(sources, targets);
  return targets == 0 ? make_clay_decoder(layout.parity_count, sources)
                      : make_clay_repairer(layout.parity_count, sources, std::countr_zero(targets));
}

}  // namespace

std::shared_ptr<const CodingProgram> get_program(const StripeLayout& layout, PieceMask sources, PieceMask targets) {
  constexpr size_t kCapacity = 512;
  // The depth of a codeword identifies the code.
  thread_local std::map<std::tuple<uint32_t, PieceMask, PieceMask>, std::shared_ptr<const CodingProgram>> programs;
  if (programs.size() > kCapacity) programs.clear();
  // One Clay decoder serves all targets.
  if (layout.codec == CodecId::kClay && std::popcount(sources) == layout.data_count) targets = 0;
  auto& program = programs[{layout.get_codeword_depth(), sources, targets}];
  if (!program) program = std::make_shared<CodingProgram>(make_program(layout, sources, targets));
  return program;
}

}  // namespace dcfs
