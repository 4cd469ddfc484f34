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
    DCFS_CO_ASSIGN_OR_RETURN(Frame frame, co_await reader_.read_frame());
    referenced_payloads_.remove_if(
        [&](const ReferencedPayload& payload) { return payload.index < reader_.get_acknowledged_payload_count(); });
    if (has_large_payload(frame)) {
      ++pending_acknowledgement_count_;
      if (acknowledgement_task_.get_task_count() == 0) acknowledgement_task_.spawn(send_acknowledgements());
    }
    if (frame.kind != FrameKind::kAcknowledgement) co_return frame;
  }
}

}  // namespace dcfs::tcp
