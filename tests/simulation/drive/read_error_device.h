#pragma once

#include <functional>

#include "drive/block_device.h"

namespace dcfs {

// A device whose reads fail with kIoError if `should_fail` returns true for their byte range.
class ReadErrorDevice final : public BlockDevice {
 public:
  using Predicate = std::function<bool(uint64_t offset, uint64_t end_offset)>;

  ReadErrorDevice(std::unique_ptr<BlockDevice> device, Predicate should_fail)
      : device_(std::move(device)), should_fail_(std::move(should_fail)) {}

  uint64_t get_size() const override { return device_->get_size(); }
  Task<Status> read(uint64_t offset, Buffer destination) override {
    DCFS_CO_RETURN_IF_ERROR(co_await device_->read(offset, destination));
    if (!should_fail_(offset, offset + destination.size())) co_return Status();
    co_return make_error(ErrorCode::kIoError, "the read at offset {} has an injected error", offset);
  }
  Task<Status> write(uint64_t offset, BufferChain source) override { return device_->write(offset, std::move(source)); }
  Task<Status> sync() override { return device_->sync(); }
  Status check_identity() override { return device_->check_identity(); }

 private:
  std::unique_ptr<BlockDevice> device_;
  Predicate should_fail_;
};

}  // namespace dcfs
