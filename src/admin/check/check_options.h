#pragma once

#include <filesystem>
#include <functional>

#include "common/units.h"

namespace dcfs {

struct CheckProgress {
  bool is_quick = false;
  uint64_t checked_stripe_count = 0;
  uint64_t stripe_count = 0;  // An estimate, because clients may write and delete meanwhile.
};

struct CheckOptions {
  // Reads only the stripes with a piece that is missing or known to be corrupt, and corrects no counters.
  bool is_quick = false;
  // Unless empty, the file from which the check resumes, and to which it saves its progress.
  std::filesystem::path state_path;
  std::function<void(const CheckProgress&)> report_progress;
  // Called if the check ends a recovery and then continues.
  std::function<void()> report_recovery_end;
  // Between reports of progress, and between writes of the state file.
  Duration progress_interval = 10s;
  // For how long a server that has failed to check a page gets no other.
  Duration server_exclusion_duration = 1min;
  uint32_t stripes_per_page = 8192;
};

}  // namespace dcfs
