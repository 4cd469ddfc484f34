#include "runtime/tcp/tcp_connection.h"

#include <algorithm>

#include "runtime/async/executor.h"
#include "runtime/tcp/wire_format.h"

namespace dcfs::tcp {
namespace {

// Copying less than this is cheaper than the additional system calls. The value is part of the wire format.
constexpr size_t kMinLargePayloadSize = 256 * kKiB;
// Further payloads are copied, so that a peer that does not acknowledge cannot hold much memory.
constexpr size_t kMaxReferencedPayloadCount = 16;
// An acknowledgement waits this long for a frame that is sent anyway.
constexpr Duration kAcknowledgementDelay = 1ms;

bool has_large_payload(const Frame& frame) { return get_total_size(frame.payload) >= kMinLargePayloadSize; }

// A damaged frame says nothing about the stored data or about whether a request ran, so callers see a lost connection.
Status make_protocol_error(const Status& cause) {
  return {ErrorCode::kUnreachable, "invalid frame: " + cause.get_message()};
}

}  // namespace

TcpConnection::~TcpConnection() {
  for (const ReferencedPayload& payload : referenced_payloads_) {
    for (const Buffer& buffer : payload.buffers) buffer.prevent_page_reuse();
  }
}

Task<Status> TcpConnection::send(std::vector<Frame> frames) {
  for (auto next = frames.begin(); next != frames.end();) {
    const auto first = next;
    next = std::find_if(first, frames.end() - 1, has_large_payload) + 1;
    DCFS_CO_RETURN_IF_ERROR(co_await write_frames({std::make_move_iterator(first), std::make_move_iterator(next)}));
  }
  co_return Status();
}

Task<Status> TcpConnection::write_frames(std::vector<Frame> frames) {
  const Semaphore::Permit permit = co_await write_lock_.acquire();
  const uint8_t acknowledgement_count = std::min<uint64_t>(pending_acknowledgement_count_, UINT8_MAX);
  pending_acknowledgement_count_ -= acknowledgement_count;
  BufferChain chain = encode_frames(frames, acknowledgement_count);
  if (has_large_payload(frames.back())) {
    const uint64_t index = sent_count_++;
    if (referenced_payloads_.size() < kMaxReferencedPayloadCount) {
      const size_t copied_count = chain.size() - frames.back().payload.size();
      referenced_payloads_.push_back({index, std::move(frames.back().payload)});
      co_return co_await stream_->write_by_reference(std::move(chain), copied_count);
    }
  }
  frames.clear();
  co_return co_await stream_->write_all(std::move(chain));
}

Task<> TcpConnection::send_acknowledgements() {
  do {
    co_await sleep_for(kAcknowledgementDelay);
    if (pending_acknowledgement_count_ == 0) break;
    // The next send or receive reports an error.
    if (!(co_await write_frames({{.kind = FrameKind::kAcknowledgement}})).is_ok()) break;
  } while (pending_acknowledgement_count_ > 0);
}

Task<Result<Frame>> TcpConnection::receive() {
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(Frame frame, co_await read_frame());
    if (has_large_payload(frame)) {
      ++pending_acknowledgement_count_;
      if (acknowledgement_task_.get_task_count() == 0) acknowledgement_task_.spawn(send_acknowledgements());
    }
    if (frame.kind != FrameKind::kAcknowledgement) co_return frame;
  }
}

Task<Result<Frame>> TcpConnection::read_frame() {
  std::array<uint8_t, kFrameHeaderSize> header_bytes;
  DCFS_CO_RETURN_IF_ERROR(co_await read_exactly(header_bytes));
  const Result<FrameHeader> header = decode_frame_header(header_bytes);
  if (!header.is_ok()) co_return make_protocol_error(header.get_status());
  acknowledged_count_ += header->acknowledged_payload_count;
  referenced_payloads_.remove_if([&](const ReferencedPayload& payload) { return payload.index < acknowledged_count_; });
  const Duration first_byte_wait = stream_->get_read_delay();

  std::string message(header->message_size, '\0');
  DCFS_CO_RETURN_IF_ERROR(co_await read_exactly({reinterpret_cast<uint8_t*>(message.data()), message.size()}));
  Buffer payload = Buffer::allocate(header->payload_size);
  if (!payload.empty()) DCFS_CO_RETURN_IF_ERROR(co_await read_exactly(payload.get_span()));
  Result<Frame> frame = decode_frame(*header, std::move(message), std::move(payload));
  if (!frame.is_ok()) co_return make_protocol_error(frame.get_status());
  frame->first_byte_wait = first_byte_wait;
  frame->last_byte_wait = stream_->get_read_delay();
  co_return frame;
}

Task<Status> TcpConnection::read_exactly(std::span<uint8_t> destination) {
  size_t offset = std::min(destination.size(), buffered_bytes_.size());
  std::copy_n(buffered_bytes_.data(), offset, destination.data());
  buffered_bytes_ = buffered_bytes_.subspan(offset);
  while (offset < destination.size()) {
    co_await yield_if_due();
    DCFS_CO_ASSIGN_OR_RETURN(const size_t size,
                             co_await stream_->read_some(destination.subspan(offset), read_ahead_buffer_));
    offset += size;
    report_arrival();
  }
  if (offset > destination.size()) buffered_bytes_ = std::span(read_ahead_buffer_).first(offset - destination.size());
  co_return Status();
}

}  // namespace dcfs::tcp
