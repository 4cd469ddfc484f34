#include "codec/program_cache.h"

#include <map>
#include <tuple>

#include "codec/clay.h"
#include "codec/reed_solomon.h"

namespace dcfs {

std::shared_ptr<const CodingProgram> get_program(const StripeLayout& layout, PieceMask sources, PieceMask targets) {
  constexpr size_t kCapacity = 512;
  thread_local std::map<std::tuple<CodecId, PieceMask, PieceMask>, std::shared_ptr<const CodingProgram>> programs;
  if (programs.size() > kCapacity) programs.clear();
  const bool is_clay = layout.codec == CodecId::kClay;
  auto& program = programs[{layout.codec, sources, is_clay ? 0 : targets}];
  if (!program) {
    program = std::make_shared<CodingProgram>(is_clay ? make_clay_program(sources)
                                                      : make_reed_solomon_program(sources, targets));
  }
  return program;
}

}  // namespace dcfs
