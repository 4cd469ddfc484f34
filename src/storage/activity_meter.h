#pragma once

#include <array>
#include <map>
#include <vector>

#include "common/processor_times.h"
#include "proto/activity.pb.h"
#include "runtime/async/executor.h"

namespace dcfs::storage {

struct DriveThread;

// One data thread's part of a ServerActivity.
struct ThreadActivity {
  RepairTimes repairs;  // Since the previous sample. The other fields are totals.
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t rebuild_received_bytes = 0;
  uint64_t rebuild_sent_bytes = 0;
  std::map<uint32_t, Duration> drive_busy_times;  // By drive index, since each was opened.
};

Task<ThreadActivity> sample_thread_activity(DriveThread& thread);

// Accumulates the samples of a server's threads into the counters of its heartbeats. It does no I/O.
class ActivityMeter {
 public:
  ActivityMeter(TimePoint now, const ProcessorTimes& processors)
      : start_time_(now), sample_time_(now), start_processors_(processors) {}

  void set_rebuild_active(bool is_active) { is_rebuild_active_ = is_active; }
  // `threads` has one sample of each data thread.
  proto::ServerActivity record_sample(const std::vector<ThreadActivity>& threads, const ProcessorTimes& processors,
                                      TimePoint now);

 private:
  using WaitSeconds = std::array<double, proto::ServerActivity::WaitCause_ARRAYSIZE>;

  WaitSeconds divide_period(const std::vector<ThreadActivity>& threads, Duration period) const;
  void record_drive_times(const std::vector<ThreadActivity>& threads);
  void record_recent_shares(const WaitSeconds& waits, Duration period, proto::ServerActivity& activity);

  const TimePoint start_time_;
  TimePoint sample_time_;
  const ProcessorTimes start_processors_;
  bool is_rebuild_active_ = false;
  WaitSeconds total_waits_{};
  std::map<uint32_t, Duration> drive_busy_times_;
  Duration mean_drive_busy_time_{};
  uint64_t previous_bytes_ = 0;
  uint64_t previous_rebuild_bytes_ = 0;
  // Exponentially decaying sums.
  WaitSeconds recent_waits_{};
  double recent_bytes_ = 0;
  double recent_rebuild_bytes_ = 0;
};

}  // namespace dcfs::storage
