#pragma once

#include "runtime/tcp/byte_stream.h"

namespace dcfs::tcp {

// Delivers fixed bytes, at most `read_size` at a time, and keeps the written ones.
class MemoryStream : public ByteStream {
 public:
  MemoryStream(Buffer bytes, size_t read_size) : bytes_(std::move(bytes)), read_size_(read_size) {}

  Task<Result<size_t>> read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) override {
    if (bytes_.empty()) co_return make_closed_error();
    const size_t size = std::min({read_size_, bytes_.size(), destination.size() + overflow.size()});
    const size_t direct_size = std::min(size, destination.size());
    std::copy_n(bytes_.data(), direct_size, destination.data());
    std::copy_n(bytes_.data() + direct_size, size - direct_size, overflow.data());
    bytes_ = bytes_.slice(size, bytes_.size() - size);
    co_return size;
  }
  DeliveryState get_delivery_state() const override { return DeliveryState::kAcknowledged; }
  Task<Status> write_all(BufferChain chain) override {
    for (const Buffer& buffer : chain) written_bytes += buffer.get_string_view();
    co_return Status();
  }

  std::string written_bytes;

 private:
  Buffer bytes_;
  size_t read_size_;
};

// Returns the frames before the first error.
inline Task<std::vector<Frame>> receive_all_frames(Connection& connection) {
  std::vector<Frame> frames;
  for (auto frame = co_await connection.receive(); frame.is_ok(); frame = co_await connection.receive()) {
    frames.push_back(*std::move(frame));
  }
  co_return frames;
}

}  // namespace dcfs::tcp
