#pragma once

#include "common/units.h"

namespace dcfs {

struct ProcessorTimes {
  Duration process{};  // The sum over this process's threads.
  // Both are means over the machine's cores, since it booted.
  Duration host_busy{};
  Duration host_steal{};
};

// The machine's times are 0 if /proc/stat cannot be read.
ProcessorTimes read_processor_times();

}  // namespace dcfs
