#pragma once

#include "common/files.h"
#include "common/units.h"

namespace dcfs::fuse {

// Decides how long the mount polls for the next request before it sleeps (journal/fuse.md).
class PollPolicy {
 public:
  PollPolicy();

  // `transfer_size` is the length of the last request if that was a READ or WRITE, and otherwise 0.
  Duration get_poll_period(size_t transfer_size);

 private:
  bool has_idle_cores();

  UniqueDescriptor load_file_;
  int core_count_ = 0;
  bool had_idle_cores_ = false;
  TimePoint next_sample_time_ = TimePoint::min();
};

}  // namespace dcfs::fuse
