#pragma once

#include <array>
#include <list>
#include <memory>

#include "runtime/async/task_scope.h"
#include "runtime/rpc/transport.h"
#include "runtime/tcp/byte_stream.h"

namespace dcfs::tcp {

// Frames over an authenticated byte stream. Each read goes straight to its destination, and whatever follows lands in
// a small read-ahead buffer. One system call therefore fetches many small frames, or a payload and the next header.
//
// A large payload is sent without a copy, so it must stay unchanged until the peer has read it. TCP's acknowledgement
// does not show that for a peer on the same host, so the peer's connection acknowledges it as well.
class TcpConnection : public Connection {
 public:
  TcpConnection(std::unique_ptr<ByteStream> stream, Role peer_role, TrafficClass traffic_class)
      : Connection(peer_role, traffic_class), stream_(std::move(stream)) {}
  ~TcpConnection() override;

  DeliveryState get_delivery_state() const override { return stream_->get_delivery_state(); }

  Task<Status> send(std::vector<Frame> frames) override;
  Task<Result<Frame>> receive() override;
  void detach_executor() override { stream_->detach_executor(); }
  void attach_executor() override { stream_->attach_executor(); }

 private:
  static constexpr size_t kReadAheadSize = 2 * kKiB;

  struct ReferencedPayload {
    uint64_t index = 0;  // Among the large payloads that were sent.
    BufferChain buffers;
  };

  // Only the last of `frames` may have a large payload.
  Task<Status> write_frames(std::vector<Frame> frames);
  Task<Result<Frame>> read_frame();
  Task<Status> read_exactly(std::span<uint8_t> destination);
  Task<> send_acknowledgements();

  std::list<ReferencedPayload> referenced_payloads_;
  // Of large payloads.
  uint64_t sent_count_ = 0;
  uint64_t acknowledged_count_ = 0;
  uint64_t pending_acknowledgement_count_ = 0;
  Semaphore write_lock_{1};
  std::unique_ptr<ByteStream> stream_;
  std::array<uint8_t, kReadAheadSize> read_ahead_buffer_;
  std::span<uint8_t> buffered_bytes_;
  TaskScope acknowledgement_task_;
};

}  // namespace dcfs::tcp
