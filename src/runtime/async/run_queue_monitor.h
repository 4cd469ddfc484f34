#pragma once

#include <optional>

#include "common/files.h"
#include "common/units.h"

namespace dcfs {

// Tells which delays of a thread were caused by other threads on its core, from the kernel's scheduler statistics.
// Only those get shorter with less background work. A long step or a slow wake-up of an idle core does not.
class RunQueueMonitor {
 public:
  // Becomes the monitor of the calling thread, which must also destroy it.
  RunQueueMonitor();
  RunQueueMonitor(const RunQueueMonitor&) = delete;
  RunQueueMonitor& operator=(const RunQueueMonitor&) = delete;
  ~RunQueueMonitor();

  // Returns null on a thread without a monitor, as in a simulation.
  static RunQueueMonitor* find_current();

  // The statistics are read only for a second after each call.
  void record_background_work(TimePoint now);
  // Returns the part of `delay`, which ended at `now`, that the thread may have waited for a core. Returns all of it if
  // that is unknown. Call it at every turn, so that the samples stay recent.
  Duration attribute_delay(Duration delay, TimePoint now);

 private:
  std::optional<Duration> read_total_wait();

  std::optional<UniqueDescriptor> statistics_file_;
  std::optional<Duration> total_wait_;
  TimePoint sample_time_ = TimePoint::min();
  TimePoint sampling_end_time_ = TimePoint::min();
};

}  // namespace dcfs
