#include "common/processor_times.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

namespace dcfs {

ProcessorTimes read_processor_times() {
  timespec process_time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &process_time);
  std::string label;
  struct {
    int64_t user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal;
  } ticks{};
  std::ifstream("/proc/stat") >> label >> ticks.user >> ticks.nice >> ticks.system >> ticks.idle >> ticks.io_wait >>
      ticks.interrupt >> ticks.soft_interrupt >> ticks.steal;
  static const Duration mean_tick = Duration(1s) / (::sysconf(_SC_CLK_TCK) * ::sysconf(_SC_NPROCESSORS_ONLN));
  return {.process = process_time.tv_sec * 1s + process_time.tv_nsec * 1ns,
          .host_busy = (ticks.user + ticks.nice + ticks.system + ticks.interrupt + ticks.soft_interrupt) * mean_tick,
          .host_steal = ticks.steal * mean_tick};
}

}  // namespace dcfs
