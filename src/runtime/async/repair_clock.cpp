#include "runtime/async/repair_clock.h"

#include <algorithm>
#include <utility>

#include "runtime/async/executor.h"

namespace dcfs {

RepairTimes& RepairTimes::operator+=(const RepairTimes& other) {
  for (size_t index = 0; index < kRepairStageCount; ++index) stages[index] += other.stages[index];
  read_time += other.read_time;
  source_drive_time += other.source_drive_time;
  own_link_time += other.own_link_time;
  credit_time += other.credit_time;
  source_link_time += other.source_link_time;
  return *this;
}

RepairClock& RepairClock::get_current() { return Executor::get_current().get_repair_clock(); }

void RepairClock::record_read(Duration duration, Duration drive_time) {
  times_.read_time += duration;
  times_.source_drive_time += std::min(drive_time, duration);
}

void RepairClock::record_fragment(Duration gap, Duration pacer_wait, Duration grant_delay) {
  const Duration own_link_time = std::min(gap, pacer_wait);
  const Duration credit_time = std::min(gap - own_link_time, grant_delay);
  times_.own_link_time += own_link_time;
  times_.credit_time += credit_time;
  times_.source_link_time += gap - own_link_time - credit_time;
}

RepairTimes RepairClock::take_times(TimePoint now) {
  assign_elapsed_time(now);
  return std::exchange(times_, {});
}

void RepairClock::change_count(RepairStage stage, int difference, TimePoint now) {
  assign_elapsed_time(now);
  open_counts_[static_cast<size_t>(stage)] += difference;
  open_count_ += difference;
}

void RepairClock::assign_elapsed_time(TimePoint now) {
  constexpr auto kTaskIndex = static_cast<size_t>(RepairStage::kTask);
  Duration elapsed = now - std::exchange(assigned_until_, now);
  if (open_count_ == 0) {
    unassigned_core_time_ = {};
    return;
  }
  // The executor records a resumption after its end, so the rest of its time is assigned in later calls.
  const Duration core_time = std::min(elapsed, unassigned_core_time_);
  unassigned_core_time_ -= core_time;
  times_.stages[static_cast<size_t>(RepairStage::kCore)] += core_time;
  elapsed -= core_time;
  const int64_t transfer_count = open_count_ - open_counts_[kTaskIndex];
  if (transfer_count == 0) {
    times_.stages[kTaskIndex] += elapsed;
    return;
  }
  for (size_t index = 0; index < kTaskIndex; ++index) {
    times_.stages[index] += elapsed * open_counts_[index] / transfer_count;
  }
}

RepairWait::RepairWait(RepairStage stage) : executor_(Executor::get_current()), stage_(stage) {
  executor_.get_repair_clock().change_count(stage_, 1, executor_.get_time());
}

RepairWait::~RepairWait() { executor_.get_repair_clock().change_count(stage_, -1, executor_.get_time()); }

}  // namespace dcfs
