#pragma once

#include <boost/icl/interval_set.hpp>

#include "drive/block_device.h"
#include "runtime/async/executor.h"

namespace dcfs {

// A device that needs discards. A discard zeroes its range at its end.
class FlashDevice final : public BlockDevice {
 public:
  struct Controller {
    Duration discard_duration{};
    uint64_t discard_count = 0;
    boost::icl::interval_set<uint64_t> mapped_bytes;  // Written, and not discarded since.
  };

  FlashDevice(std::unique_ptr<BlockDevice> device, Controller& controller)
      : device_(std::move(device)), controller_(controller) {}

  uint64_t get_size() const override { return device_->get_size(); }
  Task<Status> read(uint64_t offset, Buffer destination) override {
    return device_->read(offset, std::move(destination));
  }
  Task<Status> write(uint64_t offset, BufferChain source) override {
    controller_.mapped_bytes += Interval::right_open(offset, offset + get_total_size(source));
    return device_->write(offset, std::move(source));
  }
  Task<Status> sync() override { return device_->sync(); }
  Task<Status> discard(uint64_t offset, uint64_t length) override {
    ++controller_.discard_count;
    co_await sleep_for(controller_.discard_duration);
    controller_.mapped_bytes -= Interval::right_open(offset, offset + length);
    co_return co_await device_->write(offset, {Buffer::allocate_zeroed(length)});
  }
  bool needs_discards() const override { return true; }
  Status check_identity() override { return device_->check_identity(); }

 private:
  using Interval = boost::icl::interval<uint64_t>;

  std::unique_ptr<BlockDevice> device_;
  Controller& controller_;
};

}  // namespace dcfs
