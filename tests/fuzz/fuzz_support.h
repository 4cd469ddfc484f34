#pragma once

#include <fuzzer/FuzzedDataProvider.h>

namespace dcfs {

// Each fuzzer defines this. It must be a function of `input` alone, so that a saved input replays its failure.
void run_fuzz_input(FuzzedDataProvider& input);

// Returns mostly small values and those next to a power of two, where the mistakes in range checks are.
uint64_t consume_edge_integer(FuzzedDataProvider& input);

}  // namespace dcfs
