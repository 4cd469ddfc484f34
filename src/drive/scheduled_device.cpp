#include "drive/scheduled_device.h"

#include "common/log.h"

namespace dcfs::drive {

namespace {

// The timeout is counted in intervals, because a pause of the process must not expire it.
constexpr Duration kTimeoutInterval = 1s;
constexpr int kTimeoutIntervalCount = 30;

Task<Status> run_concurrently(std::vector<Task<Status>> tasks) {
  if (tasks.size() == 1) co_return co_await tasks.front();
  for (const Status& status : co_await when_all(std::move(tasks))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace

Task<Status> ScheduledDevice::read(ExtentList extents, Buffer destination, TrafficClass traffic_class) {
  return transfer(
      std::move(extents), traffic_class, statistics_.read_bytes[static_cast<size_t>(traffic_class)],
      [this, destination = std::move(destination)](uint64_t device_offset, uint64_t offset, uint64_t length) {
        return run_with_timeout(device_.read(device_offset, destination.slice(offset, length)));
      });
}

Task<Buffer> ScheduledDevice::map(Extent extent, TrafficClass traffic_class) {
  const Buffer mapping = device_.get_mapping();
  if (mapping.empty()) co_return Buffer();
  std::ignore = co_await transfer({extent}, traffic_class, statistics_.read_bytes[static_cast<size_t>(traffic_class)],
                                  [](uint64_t, uint64_t, uint64_t) -> Task<Status> { co_return Status(); });
  co_return mapping.slice(extent.first_block * kBlockSize, extent.block_count * kBlockSize);
}

Task<Status> ScheduledDevice::write(ExtentList extents, BufferChain source, TrafficClass traffic_class,
                                    std::shared_ptr<void> pin) {
  // A rebuilt piece has cost several reads and holds its worker's window, so it goes before the reads of its class.
  const bool is_rebuild =
      traffic_class == TrafficClass::kUrgentRebuild || traffic_class == TrafficClass::kGentleRebuild;
  return transfer(
      std::move(extents), traffic_class, statistics_.written_bytes[static_cast<size_t>(traffic_class)],
      [this, source = std::move(source), pin = std::move(pin)](uint64_t device_offset, uint64_t offset,
                                                               uint64_t length) {
        return write_detached(device_offset, slice_chain(source, offset, length), pin);
      },
      is_rebuild ? IoScheduler::Precedence::kHigh : IoScheduler::Precedence::kNormal);
}

Task<Status> ScheduledDevice::sync() {
  DCFS_CO_RETURN_IF_ERROR(failure_);
  co_return record_status(co_await run_with_timeout(device_.sync()));
}

Status ScheduledDevice::record_status(const Status& status) {
  if (failure_.is_ok() && !status.is_ok()) {
    // An error such as ENOSPC from the file system below must not look like a drive that is merely full.
    failure_ = status.get_code() == ErrorCode::kCorruption ? status : Status(ErrorCode::kIoError, status.get_message());
    DCFS_LOG_WARNING("drive failure: {}", failure_.to_string());
  }
  return failure_;
}

Task<Status> ScheduledDevice::transfer(ExtentList extents, TrafficClass traffic_class, uint64_t& byte_counter,
                                       ExtentFunction transfer_extent, IoScheduler::Precedence precedence) {
  const auto transfer_slice = [&](uint64_t offset, uint64_t length) -> Task<Status> {
    byte_counter += length;
    const TimePoint throttled_completion = throttle_.reserve(length);
    std::vector<Task<Status>> parts;
    for (const Extent& extent : slice_extents(extents, offset / kBlockSize, length / kBlockSize)) {
      parts.push_back(transfer_extent(extent.first_block * kBlockSize, offset, extent.block_count * kBlockSize));
      offset += extent.block_count * kBlockSize;
    }
    Status status = co_await run_concurrently(std::move(parts));
    if (throttled_completion > get_time()) co_await sleep_until(throttled_completion);
    co_return status;
  };
  co_return co_await scheduler_.run(traffic_class, count_blocks(extents) * kBlockSize, std::cref(transfer_slice),
                                    precedence);
}

Task<Status> ScheduledDevice::write_detached(uint64_t device_offset, BufferChain source, std::shared_ptr<void> pin) {
  DCFS_CO_RETURN_IF_ERROR(failure_);
  const Future<Status> result;
  detached_writes_.spawn([this, device_offset, source = std::move(source), pin = std::move(pin), result]() -> Task<> {
    result.set(record_status(co_await run_with_timeout(device_.write(device_offset, source))));
  });
  co_return co_await result.wait();
}

Task<Status> ScheduledDevice::run_with_timeout(Task<Status> operation) {
  std::optional<Status> status;
  Condition finished;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    status = co_await operation;
    finished.notify_all();
  });
  for (int count = 0; count < kTimeoutIntervalCount && !has_timed_out_; ++count) {
    co_await finished.wait_until(get_deadline(kTimeoutInterval));
    if (status) co_return *std::move(status);
  }
  has_timed_out_ = true;
  if (failure_.is_ok()) {
    failure_ = make_error(ErrorCode::kUnavailable, "an operation did not complete within {}",
                          format_duration(kTimeoutIntervalCount * kTimeoutInterval));
    DCFS_LOG_WARNING("drive failure: {}", failure_.to_string());
  }
  co_return failure_;
}

}  // namespace dcfs::drive
