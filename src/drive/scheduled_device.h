#pragma once

#include <memory>

#include "drive/block_device.h"
#include "drive/extent.h"
#include "drive/piece_types.h"
#include "runtime/io_scheduler.h"

namespace dcfs::drive {

// The only path to a drive's device: it schedules, throttles and counts every transfer, and latches the first failure.
//
// An operation that the device does not complete within 30 s is a failure with the code kUnavailable. From then on all
// operations fail, reads included, so that no request holds its server's resources for a drive that hangs.
class ScheduledDevice {
 public:
  ScheduledDevice(BlockDevice& device, uint64_t bandwidth) : device_(device), throttle_(bandwidth) {}

  // A failed read does not set the failure.
  Task<Status> read(ExtentList extents, Buffer destination, TrafficClass traffic_class);
  // Like read(), but returns a part of the device's mapping. Returns an empty buffer at once if there is none.
  Task<Buffer> map(Extent extent, TrafficClass traffic_class);
  // If the task is cancelled, `pin` is held until the slices that had reached the device have completed.
  Task<Status> write(ExtentList extents, BufferChain source, TrafficClass traffic_class,
                     std::shared_ptr<void> pin = nullptr);
  Task<Status> sync();
  Status check_identity() { return record_status(device_.check_identity()); }

  // Makes `status` the failure if it is the first error, and returns the failure. Writes and syncs then return it.
  Status record_status(const Status& status);
  const Status& get_failure() const { return failure_; }

  uint64_t get_block_count() const { return device_.get_size() / kBlockSize; }
  // Only the byte counters are set.
  const DriveStatistics& get_statistics() const { return statistics_; }
  Duration estimate_queue_delay(TrafficClass traffic_class) const {
    return scheduler_.estimate_queue_delay(traffic_class);
  }
  void set_bandwidth(uint64_t bandwidth) { throttle_ = Throttle(bandwidth); }
  double get_measured_bandwidth() const { return scheduler_.get_measured_bandwidth(); }

 private:
  // Transfers one contiguous part, which starts at `request_offset` of its request.
  using ExtentFunction = std::function<Task<Status>(uint64_t device_offset, uint64_t request_offset, uint64_t length)>;

  Task<Status> transfer(ExtentList extents, TrafficClass traffic_class, uint64_t& byte_counter,
                        ExtentFunction transfer_extent,
                        IoScheduler::Precedence precedence = IoScheduler::Precedence::kNormal);
  Task<Status> write_detached(uint64_t device_offset, BufferChain source, std::shared_ptr<void> pin);
  Task<Status> run_with_timeout(Task<Status> operation);

  BlockDevice& device_;
  Throttle throttle_;
  IoScheduler scheduler_;
  DriveStatistics statistics_;
  Status failure_;
  bool has_timed_out_ = false;
  TaskScope detached_writes_;
};

}  // namespace dcfs::drive
