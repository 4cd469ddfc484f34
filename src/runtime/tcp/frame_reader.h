#pragma once

#include <functional>

#include "runtime/tcp/byte_stream.h"
#include "runtime/tcp/record_cipher.h"

namespace dcfs::tcp {

// Parses the frames of a byte stream. Each read goes straight to its destination, and whatever follows lands in a small
// read-ahead buffer. One system call therefore fetches many small frames, or a payload and the next header.
class FrameReader {
 public:
  // With a `cipher`, the stream consists of records. Both must outlive the reader. It calls `on_arrival` after each
  // read.
  FrameReader(ByteStream& stream, RecordCipher* cipher, std::function<void()> on_arrival)
      : stream_(stream), cipher_(cipher), on_arrival_(std::move(on_arrival)) {}

  // Must not be called again after an error.
  Task<Result<Frame>> read_frame();
  // The sum over all headers so far.
  uint64_t get_acknowledged_payload_count() const { return acknowledged_payload_count_; }

 private:
  static constexpr size_t kReadAheadSize = 2 * kKiB;

  // Reads a header, a message, a payload or a trailer. With a cipher, that is one record.
  Task<Status> read_section(std::span<uint8_t> destination);
  // Moves bytes from the read-ahead buffer to `destination`, and returns their number.
  size_t take_buffered_bytes(std::span<uint8_t> destination);
  // Requires an empty read-ahead buffer. Returns the number of bytes in `destination`.
  Task<Result<size_t>> read_from_stream(std::span<uint8_t> destination, bool may_read_ahead);

  ByteStream& stream_;
  RecordCipher* const cipher_;
  const std::function<void()> on_arrival_;
  uint64_t acknowledged_payload_count_ = 0;
  std::span<uint8_t> buffered_bytes_;
  std::array<uint8_t, kReadAheadSize> read_ahead_buffer_;
};

}  // namespace dcfs::tcp
