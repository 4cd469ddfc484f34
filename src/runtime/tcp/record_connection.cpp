#include "runtime/tcp/record_connection.h"

#include "runtime/async/executor.h"
#include "runtime/tcp/record_encoder.h"

namespace dcfs::tcp {
namespace {

// A cell with its header and message needs one system call, and the buffer stays in the core's cache.
constexpr size_t kCiphertextBufferSize = 132 * kKiB;

// The connections of a thread share it. One that waits for its socket takes it along, and the next allocates another.
thread_local Buffer spare_ciphertext_buffer;

}  // namespace

RecordConnection::RecordConnection(std::unique_ptr<ByteStream> stream, const RecordSecrets& secrets, Role peer_role,
                                   TrafficClass traffic_class)
    : Connection(peer_role, traffic_class),
      stream_(std::move(stream)),
      sending_cipher_(secrets.sending, secrets.bytes_per_key),
      receiving_cipher_(secrets.receiving, secrets.bytes_per_key) {}

Task<Status> RecordConnection::send(std::vector<Frame> frames) {
  // This clock stops while the socket is full, because that delay may come from the link.
  const auto get_processing_clock = [this] { return get_time() - stream_->get_total_write_wait(); };
  const TimePoint start_time = get_processing_clock();
  RecordEncoder encoder(sending_cipher_, frames);
  for (Duration processing_time{};; processing_time = get_processing_clock() - start_time) {
    // Unsafe: the ring is reused without an acknowledgement.
    if (DCFS_EXPERIMENT(RING_MIB, 0) && frames.front().get_size() >= 64 * kKiB) {
      thread_local Buffer ring = Buffer::allocate(DCFS_EXPERIMENT(RING_MIB, 0) * kMiB);
      thread_local size_t ring_offset = 0;
      const size_t size = DCFS_EXPERIMENT(WRITE_KIB, 132) * kKiB;
      if (ring_offset + size > ring.size()) ring_offset = 0;
      const Buffer part = ring.slice(ring_offset, encoder.encode_next(ring.get_span().subspan(ring_offset, size), processing_time));
      ring_offset += align_up(part.size(), kBlockSize);
      const Status status = co_await stream_->write_by_reference({part}, 0);
      if (encoder.is_finished() || !status.is_ok()) co_return status;
      co_await yield_if_due();
      continue;
    }
    if (DCFS_EXPERIMENT(NO_TRAILER, 0)) processing_time = {};
    Buffer buffer = std::exchange(spare_ciphertext_buffer, {});
    if (buffer.empty()) buffer = Buffer::allocate(DCFS_EXPERIMENT(WRITE_KIB, kCiphertextBufferSize / kKiB) * kKiB);
    BufferChain ciphertext{buffer.slice(0, encoder.encode_next(buffer.get_span(), processing_time))};
    const bool is_finished = encoder.is_finished();
    const Status status =
        co_await (is_finished ? stream_->write_all(std::move(ciphertext)) : stream_->write_part(std::move(ciphertext)));
    spare_ciphertext_buffer = std::move(buffer);
    if (is_finished || !status.is_ok()) co_return status;
    co_await yield_if_due();
  }
}

Task<Result<Frame>> RecordConnection::receive() {
  Result<Frame> frame = co_await reader_.read_frame();
  if (frame.is_ok() && frame->kind == FrameKind::kAcknowledgement) {
    co_return Status(ErrorCode::kUnreachable, "invalid frame: a connection with records has no acknowledgements");
  }
  co_return frame;
}

}  // namespace dcfs::tcp
