#include "simulation/simulated_drive.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <random>
#include <ranges>
#include <set>

#include "runtime/async/executor.h"

namespace dcfs {

namespace {

constexpr Duration kMinOperationDelay = 20us;
constexpr Duration kMaxOperationDelay = 200us;

void check_alignment(uint64_t offset, const Buffer& buffer) {
  DCFS_CHECK(offset % kBlockSize == 0 && buffer.size() % kBlockSize == 0);
  DCFS_CHECK(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockSize == 0);
}

}  // namespace

class SimulatedDrive::Device final : public BlockDevice {
 public:
  explicit Device(SimulatedDrive& drive) : drive_(drive), size_(drive.size_) {}
  ~Device() override { apply_writes_until(TimePoint::max()); }

  uint64_t get_size() const override { return size_; }

  Task<Status> read(uint64_t offset, Buffer destination) override {
    check_alignment(offset, destination);
    DCFS_CO_RETURN_IF_ERROR(
        co_await complete_at(draw_completion_time(destination.size()), offset + destination.size()));
    for (uint64_t position = 0; position < destination.size(); position += kBlockSize) {
      if (drive_.unreadable_blocks_.contains((offset + position) / kBlockSize) ||
          (offset + position >= drive_.unreadable_range_.first &&
           offset + position < drive_.unreadable_range_.second)) {
        co_return make_error(ErrorCode::kIoError, "the simulated drive cannot read offset {}", offset + position);
      }
      std::memcpy(destination.data() + position, drive_.get_block((offset + position) / kBlockSize).data(), kBlockSize);
    }
    co_return Status();
  }

  Task<Status> write(uint64_t offset, BufferChain source) override {
    for (const Buffer& buffer : source) check_alignment(offset, buffer);
    const uint64_t end_offset = offset + get_total_size(source);
    for (uint64_t position = offset; drive_.is_out_of_space_ && position < end_offset; position += kBlockSize) {
      if (drive_.blocks_.contains(position / kBlockSize)) continue;
      co_return make_error(ErrorCode::kNoSpace, "the simulated drive has no space for offset {}", position);
    }
    const TimePoint completion_time = draw_completion_time(end_offset - offset);
    // The write takes effect at its completion time even if this task is cancelled.
    in_flight_writes_.emplace(completion_time, InFlightWrite{offset, std::move(source)});
    co_return co_await complete_at(completion_time, end_offset);
  }

  Task<Status> sync() override {
    // Writes that complete during the sync are not covered by it.
    const uint64_t covered_write_count = drive_.next_write_number_;
    TimePoint completion_time = draw_completion_time(0);
    if (!in_flight_writes_.empty()) completion_time = std::max(completion_time, in_flight_writes_.rbegin()->first);
    DCFS_CO_RETURN_IF_ERROR(co_await complete_at(completion_time, 0));
    auto& unsynced_writes = drive_.unsynced_writes_;
    unsynced_writes.erase(unsynced_writes.begin(), unsynced_writes.lower_bound(covered_write_count));
    co_return Status();
  }

  Status check_identity() override {
    if (drive_.size_ >= size_) return {};
    return make_error(ErrorCode::kIoError, "the simulated drive's size changed from {} to {}", size_, drive_.size_);
  }

 private:
  struct InFlightWrite {
    uint64_t offset = 0;
    BufferChain source;
  };

  TimePoint draw_completion_time(uint64_t byte_count) {
    const auto [bandwidth, operations_per_second] = drive_.speed_;
    Duration service_time{};
    if (bandwidth > 0) service_time = Duration(1s) * byte_count / bandwidth;
    if (operations_per_second > 0)
      service_time = std::max<Duration>(service_time, Duration(1s) / operations_per_second);
    idle_time_ = std::max(idle_time_, get_time()) + service_time;
    const Duration jitter(get_random()() % (kMaxOperationDelay - kMinOperationDelay).count());
    return idle_time_ + kMinOperationDelay + jitter + drive_.extra_delay_;
  }

  Task<Status> complete_at(TimePoint completion_time, uint64_t end_offset) {
    co_await sleep_until(completion_time);
    apply_writes_until(completion_time);
    if (drive_.is_failing_) co_return make_error(ErrorCode::kIoError, "the simulated drive is failing");
    if (end_offset > drive_.size_) {
      co_return make_error(ErrorCode::kIoError, "offset {} exceeds the drive size {}", end_offset, drive_.size_);
    }
    co_return Status();
  }

  void apply_writes_until(TimePoint time) {
    while (!in_flight_writes_.empty() && in_flight_writes_.begin()->first <= time) {
      const auto node = in_flight_writes_.extract(in_flight_writes_.begin());
      if (!drive_.is_failing_) drive_.write_blocks(node.mapped().offset, node.mapped().source);
    }
  }

  SimulatedDrive& drive_;
  uint64_t size_;
  TimePoint idle_time_;  // When the queue of operations becomes empty.
  std::multimap<TimePoint, InFlightWrite> in_flight_writes_;
};

std::unique_ptr<BlockDevice> SimulatedDrive::open_device() { return std::make_unique<Device>(*this); }

void SimulatedDrive::lose_power(uint64_t seed) {
  std::mt19937_64 random(seed);
  // Undoes the writes from the newest to the oldest. A write that is kept hides the older ones of its block.
  std::set<uint64_t> kept_blocks;
  for (const auto& [number, write] : std::views::reverse(unsynced_writes_)) {
    if (kept_blocks.contains(write.block_index)) continue;
    if (random() % 2 == 0) {
      kept_blocks.insert(write.block_index);
    } else {
      blocks_[write.block_index] = write.previous_contents;
    }
  }
  unsynced_writes_.clear();
}

void SimulatedDrive::restore(const SimulatedDrive& snapshot) {
  size_ = snapshot.size_;
  blocks_ = snapshot.blocks_;
  unreadable_blocks_ = snapshot.unreadable_blocks_;
  unsynced_writes_.clear();
}

void SimulatedDrive::corrupt_random_block(uint64_t seed) {
  if (blocks_.empty()) return;
  std::mt19937_64 random(seed);
  const auto draw_block = [&] { return std::next(blocks_.begin(), static_cast<ptrdiff_t>(random() % blocks_.size())); };
  const auto block = draw_block();
  switch (random() % 3) {
    case 0:
      flip_bit(block->first * kBlockSize + random() % kBlockSize);
      break;
    case 1:
      block->second = Buffer::allocate_zeroed(kBlockSize);
      break;
    default:
      block->second = draw_block()->second;
  }
}

void SimulatedDrive::flip_bit(uint64_t offset) {
  const Buffer block = Buffer::copy_from(get_block(offset / kBlockSize).get_span());
  block.data()[offset % kBlockSize] ^= 1;
  blocks_[offset / kBlockSize] = block;
}

Buffer SimulatedDrive::get_block(uint64_t block_index) const {
  static const Buffer kZeroBlock = Buffer::allocate_zeroed(kBlockSize);
  const auto block = blocks_.find(block_index);
  return block == blocks_.end() ? kZeroBlock : block->second;
}

void SimulatedDrive::write_blocks(uint64_t offset, const BufferChain& source) {
  uint64_t block_index = offset / kBlockSize;
  for (const Buffer& buffer : source) {
    for (uint64_t position = 0; position < buffer.size(); position += kBlockSize, ++block_index) {
      unsynced_writes_.emplace(next_write_number_++, UnsyncedWrite{block_index, get_block(block_index)});
      unreadable_blocks_.erase(block_index);
      // The copy is unaligned, because an aligned allocation of one block can take the memory of two.
      const auto bytes = std::make_shared<std::array<uint8_t, kBlockSize>>();
      std::memcpy(bytes->data(), buffer.data() + position, kBlockSize);
      blocks_[block_index] = Buffer(std::shared_ptr<uint8_t>(bytes, bytes->data()), kBlockSize);
    }
  }
}

}  // namespace dcfs
