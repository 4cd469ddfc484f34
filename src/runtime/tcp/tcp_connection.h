#pragma once

#include <array>
#include <map>
#include <memory>

#include "runtime/tcp/byte_stream.h"
#include "runtime/transport.h"

namespace dcfs::tcp {

// Frames over an authenticated byte stream. Each read goes straight to its destination, and whatever follows lands in
// a small read-ahead buffer. One system call therefore fetches many small frames, or a payload and the next header.
class TcpConnection : public Connection {
 public:
  TcpConnection(std::unique_ptr<ByteStream> stream, Role peer_role, TrafficClass traffic_class)
      : Connection(peer_role, traffic_class), stream_(std::move(stream)) {}

  Task<Status> send(std::vector<Frame> frames) override;
  Task<Result<Frame>> receive() override;
  bool can_send_files() const override { return stream_->can_send_files(); }

 private:
  static constexpr size_t kReadAheadSize = 2 * kKiB;

  Task<Status> read_exactly(std::span<uint8_t> destination);

  // The large requests that have no response yet, by call id. The stream may refer to them, even if their calls were
  // cancelled, so it is destroyed first.
  std::map<uint64_t, BufferChain> referenced_requests_;
  std::unique_ptr<ByteStream> stream_;
  std::array<uint8_t, kReadAheadSize> read_ahead_buffer_;
  std::span<uint8_t> buffered_bytes_;
  size_t bytes_since_yield_ = 0;
};

}  // namespace dcfs::tcp
