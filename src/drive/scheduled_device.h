#pragma once

#include <memory>

#include "drive/block_device.h"
#include "drive/extent.h"
#include "drive/piece_types.h"
#include "runtime/flow/io_scheduler.h"

namespace dcfs::drive {

// The only path to a drive's device: it schedules, throttles and counts every transfer, and latches the first failure.
//
// An operation that has been the oldest on the device for 30 s is a failure with the code kUnavailable. From then on
// all operations fail, reads included, so that no request holds its server's resources for a drive that hangs.
class ScheduledDevice {
 public:
  ScheduledDevice(BlockDevice& device, uint64_t bandwidth) : device_(device), throttle_(bandwidth) {}

  // A failed read does not set the failure.
  Task<Status> read(ExtentList extents, Buffer destination, IoOrigin origin);
  // Like read(), but a fast device also reads short gaps between the extents, to save operations. The result omits
  // them.
  Task<Result<BufferChain>> read_scattered(ExtentList extents, IoOrigin origin);
  // If the task is cancelled, `pin` is held until the slices that had reached the device have completed.
  // kNoSpace does not set the failure.
  Task<Status> write(ExtentList extents, BufferChain source, IoOrigin origin, std::shared_ptr<void> pin = nullptr);
  Task<Status> sync();
  // Like those of BlockDevice. Their errors do not set the failure.
  Task<Status> allocate(ExtentList extents) { return change_allocation(std::move(extents), &BlockDevice::allocate); }
  Task<Status> discard(ExtentList extents) { return change_allocation(std::move(extents), &BlockDevice::discard); }
  Status check_identity() { return record_status(device_.check_identity()); }

  // Makes `status` the failure if it is the first error, and returns the failure. Writes and syncs then return it.
  Status record_status(const Status& status);
  const Status& get_failure() const { return failure_; }

  uint64_t get_block_count() const { return device_.get_size() / kBlockSize; }
  bool has_allocation_failed() const { return device_.has_allocation_failed(); }
  bool can_discard() const { return device_.can_discard(); }
  bool needs_discards() const { return device_.needs_discards(); }
  std::optional<SparseSpace> measure_sparse_space() const { return device_.measure_sparse_space(); }
  bool is_short_file() const { return device_.is_short_file(); }
  bool is_dedicated() const { return device_.is_dedicated(); }
  // Only the byte counters are set.
  const DriveStatistics& get_statistics() const { return statistics_; }
  Duration estimate_queue_delay(TrafficClass traffic_class) const {
    return scheduler_.estimate_queue_delay(traffic_class);
  }
  // Of every class but kControl, which also flows on a drive that serves no request.
  uint64_t get_completed_bytes() const { return completed_bytes_; }
  Duration get_stall_duration() const { return operations_.empty() ? Duration() : get_time() - progress_time_; }
  Duration get_busy_time() const { return scheduler_.get_busy_time(); }
  void set_bandwidth(uint64_t bandwidth) { throttle_ = Throttle(bandwidth); }
  double get_measured_bandwidth() const { return scheduler_.get_measured_bandwidth(); }

 private:
  struct OperationEntry : ListHook {};

  // Transfers one contiguous part, which starts at `request_offset` of its request.
  using ExtentFunction = std::function<Task<Status>(uint64_t device_offset, uint64_t request_offset, uint64_t length)>;

  Task<Status> read_exactly(ExtentList extents, Buffer destination, IoOrigin origin);
  Task<Status> transfer(ExtentList extents, IoOrigin origin, IoScheduler::Direction direction,
                        ExtentFunction transfer_extent);
  Task<Status> change_allocation(ExtentList extents, Task<Status> (BlockDevice::*change)(uint64_t, uint64_t));
  Task<Status> run_with_timeout(Task<Status> operation);

  BlockDevice& device_;
  Throttle throttle_;
  DriveStatistics statistics_;
  Status failure_;
  bool has_timed_out_ = false;
  uint64_t completed_bytes_ = 0;
  IntrusiveList<OperationEntry> operations_;  // Those on the device, the oldest first.
  TimePoint progress_time_;                   // When the device last completed an operation or ceased to be idle.
  IoScheduler scheduler_;
};

}  // namespace dcfs::drive
