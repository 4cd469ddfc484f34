#pragma once

#include <set>

#include "common/units.h"
#include "drive/block_device.h"

namespace dcfs {

// A sparse file on a file system that has space for only some of its blocks.
class QuotaDevice final : public BlockDevice {
 public:
  struct Quota {
    uint64_t max_block_count = 0;
    std::set<uint64_t> allocated_blocks;
    bool can_discard = true;
  };

  QuotaDevice(std::unique_ptr<BlockDevice> device, Quota& quota) : device_(std::move(device)), quota_(quota) {}

  uint64_t get_size() const override { return device_->get_size(); }
  Task<Status> read(uint64_t offset, Buffer destination) override {
    return device_->read(offset, std::move(destination));
  }
  Task<Status> write(uint64_t offset, BufferChain source) override {
    DCFS_CO_RETURN_IF_ERROR(co_await allocate(offset, get_total_size(source)));
    co_return co_await device_->write(offset, std::move(source));
  }
  Task<Status> sync() override { return device_->sync(); }
  Task<Status> allocate(uint64_t offset, uint64_t length) override {
    for (uint64_t block = offset / kBlockSize; block < (offset + length) / kBlockSize; ++block) {
      if (quota_.allocated_blocks.contains(block)) continue;
      if (quota_.allocated_blocks.size() >= quota_.max_block_count)
        co_return make_error(ErrorCode::kNoSpace, "block {} exceeds the quota", block);
      quota_.allocated_blocks.insert(block);
    }
    co_return Status();
  }
  Task<Status> discard(uint64_t offset, uint64_t length) override {
    if (!quota_.can_discard) co_return Status();
    for (uint64_t position = offset; position < offset + length; position += kBlockSize) {
      if (quota_.allocated_blocks.erase(position / kBlockSize) > 0)
        DCFS_CO_RETURN_IF_ERROR(co_await device_->write(position, {Buffer::allocate_zeroed(kBlockSize)}));
    }
    co_return Status();
  }
  bool can_discard() const override { return quota_.can_discard; }
  Status check_identity() override { return device_->check_identity(); }

 private:
  std::unique_ptr<BlockDevice> device_;
  Quota& quota_;
};

}  // namespace dcfs
