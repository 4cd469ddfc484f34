#include "drive/scheduled_device.h"

#include <algorithm>

#include "common/log.h"

namespace dcfs::drive {

namespace {

// The timeout is counted in intervals, because a pause of the process must not expire it.
constexpr Duration kTimeoutInterval = 1s;
constexpr int kTimeoutIntervalCount = 30;
// About the processor time of one direct read. A gap is read if the device transfers it in less.
constexpr Duration kOperationCost = 15us;

// Returns the blocks of `extents`. `source` holds those of `spans`, the result of fill_gaps().
BufferChain drop_gaps(const ExtentList& spans, const Buffer& source, const ExtentList& extents) {
  BufferChain blocks;
  blocks.reserve(extents.size());
  auto span = spans.begin();
  uint64_t span_offset = 0;
  for (const Extent& extent : extents) {
    blocks.push_back(source.slice(span_offset + (extent.first_block - span->first_block) * kBlockSize,
                                  extent.block_count * kBlockSize));
    if (extent.get_end_block() == span->get_end_block()) span_offset += (span++)->block_count * kBlockSize;
  }
  return blocks;
}

Task<Status> run_concurrently(std::vector<Task<Status>> tasks) {
  if (tasks.size() == 1) co_return co_await tasks.front();
  for (const Status& status : co_await when_all(std::move(tasks))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

}  // namespace

Task<Result<BufferChain>> ScheduledDevice::read_scattered(ExtentList extents, IoOrigin origin) {
  const double gap_bytes = scheduler_.get_peak_read_bandwidth() * to_seconds(kOperationCost);
  const ExtentList spans = fill_gaps(extents, static_cast<uint64_t>(gap_bytes) / kBlockSize);
  if (const Buffer contents = device_.get_mapped_contents(); !contents.empty()) {
    DCFS_CO_RETURN_IF_ERROR(co_await transfer(spans, origin, IoScheduler::Direction::kRead,
                                              [this, contents](uint64_t device_offset, uint64_t, uint64_t length) {
                                                return device_.read(device_offset,
                                                                    contents.slice(device_offset, length));
                                              }));
    co_return drop_gaps({{0, get_block_count()}}, contents, extents);
  }
  const Buffer blocks = Buffer::allocate(count_blocks(spans) * kBlockSize);
  DCFS_CO_RETURN_IF_ERROR(co_await read(spans, blocks, origin));
  co_return spans.size() == extents.size() ? BufferChain{blocks} : drop_gaps(spans, blocks, extents);
}

Task<Status> ScheduledDevice::read(ExtentList extents, Buffer destination, IoOrigin origin) {
  return transfer(
      std::move(extents), origin, IoScheduler::Direction::kRead,
      [this, destination = std::move(destination)](uint64_t device_offset, uint64_t offset, uint64_t length) {
        return device_.read(device_offset, destination.slice(offset, length));
      });
}

Task<Status> ScheduledDevice::write(ExtentList extents, BufferChain source, IoOrigin origin,
                                    std::shared_ptr<void> pin) {
  return transfer(std::move(extents), origin, IoScheduler::Direction::kWrite,
                  [this, source = std::move(source), pin = std::move(pin)](uint64_t device_offset, uint64_t offset,
                                                                           uint64_t length) -> Task<Status> {
                    DCFS_CO_RETURN_IF_ERROR(failure_);
                    const Status status = co_await device_.write(device_offset, slice_chain(source, offset, length));
                    co_return status.get_code() == ErrorCode::kNoSpace ? status : record_status(status);
                  });
}

Task<Status> ScheduledDevice::sync() {
  DCFS_CO_RETURN_IF_ERROR(failure_);
  co_return record_status(co_await run_with_timeout(device_.sync()));
}

Task<Status> ScheduledDevice::change_allocation(ExtentList extents,
                                                Task<Status> (BlockDevice::*change)(uint64_t, uint64_t)) {
  for (const Extent& extent : extents) {
    DCFS_CO_RETURN_IF_ERROR(failure_);
    DCFS_CO_RETURN_IF_ERROR(
        co_await run_with_timeout((device_.*change)(extent.first_block * kBlockSize, extent.block_count * kBlockSize)));
  }
  co_return Status();
}

Status ScheduledDevice::record_status(const Status& status) {
  if (failure_.is_ok() && !status.is_ok()) {
    // A failure must not look like a drive that is merely full.
    failure_ = status.get_code() == ErrorCode::kCorruption ? status : Status(ErrorCode::kIoError, status.get_message());
    DCFS_LOG_WARNING("drive failure: {}", failure_.to_string());
  }
  return failure_;
}

Task<Status> ScheduledDevice::transfer(ExtentList extents, IoOrigin origin, IoScheduler::Direction direction,
                                       ExtentFunction transfer_extent) {
  const uint64_t total_length = count_blocks(extents) * kBlockSize;
  auto& byte_counters = direction == IoScheduler::Direction::kRead ? statistics_.read_bytes : statistics_.written_bytes;
  uint64_t& byte_counter = byte_counters[static_cast<size_t>(origin.traffic_class)];
  auto transfer_slice = [this, origin, &byte_counter, extents = std::move(extents),
                         transfer_extent = std::move(transfer_extent)](uint64_t offset,
                                                                       uint64_t length) -> Task<Status> {
    byte_counter += length;
    const TimePoint throttled_completion = throttle_.reserve(length);
    std::vector<Task<Status>> parts;
    for (const Extent& extent : slice_extents(extents, offset / kBlockSize, length / kBlockSize)) {
      parts.push_back(transfer_extent(extent.first_block * kBlockSize, offset, extent.block_count * kBlockSize));
      offset += extent.block_count * kBlockSize;
    }
    Status status = co_await run_with_timeout(run_concurrently(std::move(parts)));
    if (throttled_completion > get_time()) co_await sleep_until(throttled_completion);
    if (status.is_ok() && origin.traffic_class != TrafficClass::kControl) completed_bytes_ += length;
    co_return status;
  };
  return scheduler_.run(origin.traffic_class, total_length, std::move(transfer_slice), origin.flow_id, direction);
}

Task<Status> ScheduledDevice::run_with_timeout(Task<Status> operation) {
  if (operations_.empty()) progress_time_ = get_time();
  OperationEntry entry;
  operations_.push_back(entry);
  std::optional<Status> status;
  Condition finished;
  TaskScope scope;
  scope.spawn([&]() -> Task<> {
    status = co_await operation;
    progress_time_ = get_time();
    finished.notify_all();
  });
  for (int count = 0; count < kTimeoutIntervalCount && !has_timed_out_;) {
    co_await finished.wait_until(get_deadline(kTimeoutInterval));
    if (status) co_return *std::move(status);
    if (&operations_.front() == &entry) ++count;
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
