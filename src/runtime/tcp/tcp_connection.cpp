#include "runtime/tcp/tcp_connection.h"

#include <algorithm>

#include "runtime/executor.h"
#include "runtime/tcp/wire_format.h"

namespace dcfs::tcp {
namespace {

// A busy connection must not starve the others, and a payload is best processed while it is still in the cache.
constexpr size_t kMaxBytesWithoutYield = 64 * kKiB;
// Copying less than this is cheaper than the additional system call.
constexpr size_t kMinReferencedPayloadSize = 128 * kKiB;

// A response shows that the peer has read a request. Nothing shows that for a response.
bool is_large_request(const Frame& frame) {
  return frame.method_id != 0 && get_total_size(frame.payload) >= kMinReferencedPayloadSize;
}

// A damaged frame says nothing about the stored data or about whether a request ran, so callers see a lost connection.
Status make_protocol_error(const Status& cause) {
  return {ErrorCode::kUnreachable, "invalid frame: " + cause.get_message()};
}

}  // namespace

Task<Status> TcpConnection::send(std::vector<Frame> frames) {
  for (auto next = frames.begin(); next != frames.end();) {
    const auto first = next;
    const bool is_referenced = is_large_request(*first);
    next = is_referenced ? first + 1 : std::find_if(first, frames.end(), is_large_request);
    const uint64_t call_id = first->call_id;
    BufferChain chain = encode_frames({std::make_move_iterator(first), std::make_move_iterator(next)});
    if (is_referenced) referenced_requests_[call_id] = chain;
    DCFS_CO_RETURN_IF_ERROR(co_await (is_referenced ? stream_->write_by_reference(std::move(chain))
                                                    : stream_->write_all(std::move(chain))));
  }
  co_return Status();
}

Task<Result<Frame>> TcpConnection::receive() {
  if (bytes_since_yield_ >= kMaxBytesWithoutYield) {
    bytes_since_yield_ = 0;
    co_await yield_now();
  }
  std::array<uint8_t, kFrameHeaderSize> header_bytes;
  DCFS_CO_RETURN_IF_ERROR(co_await read_exactly(header_bytes));
  const Result<FrameHeader> header = decode_frame_header(header_bytes);
  if (!header.is_ok()) co_return make_protocol_error(header.get_status());
  referenced_requests_.erase(header->call_id);

  std::string message(header->message_size, '\0');
  DCFS_CO_RETURN_IF_ERROR(co_await read_exactly({reinterpret_cast<uint8_t*>(message.data()), message.size()}));
  Buffer payload = Buffer::allocate(header->payload_size);
  if (!payload.empty()) DCFS_CO_RETURN_IF_ERROR(co_await read_exactly(payload.get_span()));
  Result<Frame> frame = decode_frame(*header, std::move(message), std::move(payload));
  if (!frame.is_ok()) co_return make_protocol_error(frame.get_status());
  co_return frame;
}

Task<Status> TcpConnection::read_exactly(std::span<uint8_t> destination) {
  bytes_since_yield_ += destination.size();
  size_t offset = std::min(destination.size(), buffered_bytes_.size());
  std::copy_n(buffered_bytes_.data(), offset, destination.data());
  buffered_bytes_ = buffered_bytes_.subspan(offset);
  while (offset < destination.size()) {
    DCFS_CO_ASSIGN_OR_RETURN(const size_t size,
                             co_await stream_->read_some(destination.subspan(offset), read_ahead_buffer_));
    offset += size;
  }
  if (offset > destination.size()) buffered_bytes_ = std::span(read_ahead_buffer_).first(offset - destination.size());
  co_return Status();
}

}  // namespace dcfs::tcp
