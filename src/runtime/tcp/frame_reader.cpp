#include "runtime/tcp/frame_reader.h"

#include <algorithm>

#include "runtime/async/executor.h"
#include "runtime/tcp/record_encoder.h"

namespace dcfs::tcp {
namespace {

// A record is decrypted after each read of at most this size, while its bytes are in the core's cache.
constexpr size_t kMaxEncryptedReadSize = 132 * kKiB;

// A damaged frame says nothing about the stored data or about whether a request ran, so callers see a lost connection.
Status make_protocol_error(const Status& cause) {
  return {ErrorCode::kUnreachable, "invalid frame: " + cause.get_message()};
}

}  // namespace

Task<Result<Frame>> FrameReader::read_frame() {
  std::array<uint8_t, kFrameHeaderSize> header_bytes;
  DCFS_CO_RETURN_IF_ERROR(co_await read_section(header_bytes));
  const Result<FrameHeader> header = decode_frame_header(header_bytes);
  if (!header.is_ok()) co_return make_protocol_error(header.get_status());
  acknowledged_payload_count_ += header->acknowledged_payload_count;
  const Duration first_byte_wait = stream_.get_read_delay();

  std::string message(header->message_size, '\0');
  if (!message.empty()) {
    DCFS_CO_RETURN_IF_ERROR(co_await read_section({reinterpret_cast<uint8_t*>(message.data()), message.size()}));
  }
  Buffer payload = Buffer::allocate(header->payload_size);
  PayloadTrailer trailer = 0;
  if (!payload.empty()) {
    DCFS_CO_RETURN_IF_ERROR(co_await read_section(payload.get_span()));
    if (cipher_ != nullptr) DCFS_CO_RETURN_IF_ERROR(co_await read_section({trailer.data(), sizeof(trailer)}));
  }
  Result<Frame> frame = decode_frame(*header, std::move(message), std::move(payload));
  if (!frame.is_ok()) co_return make_protocol_error(frame.get_status());
  // The sender encrypts while the link transmits, so the longer of the two times explains a delay, and not their sum.
  frame->flow.expected_delay = std::max<Duration>(frame->flow.expected_delay, trailer.value() * 1us);
  frame->first_byte_wait = first_byte_wait;
  frame->last_byte_wait = stream_.get_read_delay();
  co_return frame;
}

Task<Status> FrameReader::read_section(std::span<uint8_t> destination) {
  size_t decrypted_size = 0;
  for (size_t offset = take_buffered_bytes(destination); offset < destination.size();) {
    size_t max_size = destination.size() - offset;
    if (cipher_ != nullptr) {
      const size_t end = align_down(offset, RecordCipher::kCipherBlockSize);
      if (end > decrypted_size) cipher_->decrypt_part(destination.first(end).subspan(decrypted_size));
      decrypted_size = end;
      max_size = std::min<size_t>(max_size, DCFS_EXPERIMENT(READ_KIB, kMaxEncryptedReadSize / kKiB) * kKiB);
    }
    const bool reaches_end = offset + max_size == destination.size();
    DCFS_CO_ASSIGN_OR_RETURN(const size_t size,
                             co_await read_from_stream(destination.subspan(offset, max_size), reaches_end));
    offset += size;
  }
  if (cipher_ == nullptr) co_return Status();

  RecordCipher::Tag tag;
  for (size_t offset = take_buffered_bytes(tag); offset < tag.size();) {
    DCFS_CO_ASSIGN_OR_RETURN(const size_t size,
                             co_await read_from_stream(std::span(tag).subspan(offset), /*may_read_ahead=*/true));
    offset += size;
  }
  if (cipher_->decrypt_last_part(destination.subspan(decrypted_size), tag)) co_return Status();
  co_return make_protocol_error(
      make_error(ErrorCode::kCorruption, "a record of {} bytes has a wrong authentication tag", destination.size()));
}

size_t FrameReader::take_buffered_bytes(std::span<uint8_t> destination) {
  const size_t size = std::min(destination.size(), buffered_bytes_.size());
  std::copy_n(buffered_bytes_.data(), size, destination.data());
  buffered_bytes_ = buffered_bytes_.subspan(size);
  return size;
}

Task<Result<size_t>> FrameReader::read_from_stream(std::span<uint8_t> destination, bool may_read_ahead) {
  co_await yield_if_due();
  const auto overflow = std::span(read_ahead_buffer_).first(may_read_ahead ? kReadAheadSize : 0);
  DCFS_CO_ASSIGN_OR_RETURN(const size_t size, co_await stream_.read_some(destination, overflow));
  on_arrival_();
  if (size > destination.size()) buffered_bytes_ = overflow.first(size - destination.size());
  co_return std::min(size, destination.size());
}

}  // namespace dcfs::tcp
