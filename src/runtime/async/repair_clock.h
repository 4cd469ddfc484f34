#pragma once

#include <array>
#include <cstdint>

#include "common/units.h"

namespace dcfs {

class Executor;

// What a repair is waiting for.
enum class RepairStage : uint8_t {
  kSources,  // The reads of one stripe, or of one batch of stripes.
  kOwnDrive,
  kDestination,  // A store on another server.
  kCore,         // Work on another thread. The executor records the work and the queue of its own thread.
  kTask,         // Spans a whole task, and counts only while no other stage is open.
};

inline constexpr size_t kRepairStageCount = 5;

// The totals of one thread over some period.
struct RepairTimes {
  RepairTimes& operator+=(const RepairTimes& other);

  std::array<Duration, kRepairStageCount> stages{};  // Elapsed time, by RepairStage.
  // Sums over the completed reads. Their ratio divides kSources between the sources' drives and the network.
  Duration read_time{};
  Duration source_drive_time{};
  // Sums over the gaps between received fragments. Their ratios divide the network's part.
  Duration own_link_time{};
  Duration credit_time{};
  Duration source_link_time{};
};

// Divides one thread's elapsed time among the stages of its repairs, in proportion to the number of open RepairWait
// guards. Time during which rebuild coroutines run or are ready belongs to kCore, whatever else is open.
class RepairClock {
 public:
  // Returns the clock of the current executor.
  static RepairClock& get_current();

  bool has_open_stage() const { return open_count_ > 0; }
  void record_core_time(Duration duration) { unassigned_core_time_ += duration; }
  // Records a read that took `duration`, of which the source reports `drive_time`.
  void record_read(Duration duration, Duration drive_time);
  // Records the `gap` before a fragment that continues a payload. In it, grants waited `pacer_wait` for this server's
  // link. `grant_delay` is the round-trip time if the peer had no credit left, and otherwise 0.
  void record_fragment(Duration gap, Duration pacer_wait, Duration grant_delay);
  // Returns the times since the previous call.
  RepairTimes take_times(TimePoint now);

 private:
  friend class RepairWait;

  void change_count(RepairStage stage, int difference, TimePoint now);
  void assign_elapsed_time(TimePoint now);

  std::array<int64_t, kRepairStageCount> open_counts_{};
  int64_t open_count_ = 0;
  TimePoint assigned_until_;
  Duration unassigned_core_time_{};
  RepairTimes times_;
};

// Keeps a stage open on the current executor's RepairClock. Destroy it on the same executor.
class RepairWait {
 public:
  explicit RepairWait(RepairStage stage);
  RepairWait(const RepairWait&) = delete;
  RepairWait& operator=(const RepairWait&) = delete;
  ~RepairWait();

 private:
  Executor& executor_;
  const RepairStage stage_;
};

}  // namespace dcfs
