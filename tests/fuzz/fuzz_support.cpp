#include "fuzz/fuzz_support.h"

#include <google/protobuf/stubs/logging.h>

namespace dcfs {

uint64_t consume_edge_integer(FuzzedDataProvider& input) {
  const auto selector = input.ConsumeIntegral<uint8_t>();
  if (selector < 160) return selector % 8;
  if (selector < 192) return input.ConsumeIntegral<uint8_t>();
  if (selector < 248) {
    const int exponent = input.ConsumeIntegralInRange(0, 64);
    return (exponent == 64 ? 0 : uint64_t{1} << exponent) + selector % 3 - 1;
  }
  return input.ConsumeIntegral<uint64_t>();
}

}  // namespace dcfs

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer sets the name.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer silencer;  // It reports every string that is not UTF-8.
  FuzzedDataProvider input(data, size);
  dcfs::run_fuzz_input(input);
  return 0;
}
