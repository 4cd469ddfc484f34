#pragma once

#include <span>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/async/task.h"
#include "runtime/rpc/transport.h"

namespace dcfs::tcp {

// A socket, with or without TLS. One read and one write may run at a time.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  virtual DeliveryState get_delivery_state() const = 0;
  // The time since the kernel received the bytes that were read last. 0 if it records no arrival times.
  virtual Duration get_read_delay() const { return {}; }
  // The total time for which writes have waited for space in the socket.
  virtual Duration get_total_write_wait() const { return {}; }
  // As for a Connection.
  virtual void detach_executor() {}
  virtual void attach_executor() {}

  // Reads at least one byte into `destination`, and continues in `overflow` only if that is full. Returns the total.
  // The end of the stream is an error.
  virtual Task<Result<size_t>> read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) = 0;
  virtual Task<Status> write_all(BufferChain chain) = 0;
  // Like write_all(), but another write follows, for which an incomplete last packet may wait.
  virtual Task<Status> write_part(BufferChain chain) { return write_all(std::move(chain)); }
  // Like write_all(), but the stream may refer to the memory of the buffers from `first_index` on until the peer has
  // read it.
  virtual Task<Status> write_by_reference(BufferChain chain, size_t /*first_index*/) {
    return write_all(std::move(chain));
  }
};

// Tracks the part of a chain that remains to be written.
class ChainCursor {
 public:
  explicit ChainCursor(BufferChain& chain) : remaining_(chain) { advance(0); }

  // The first buffer is never empty.
  std::span<const Buffer> get_remaining() const { return remaining_; }

  // Releases the written buffers, so that the pool can reuse them while they are still in the cache.
  void advance(size_t length) {
    while (!remaining_.empty() && length >= remaining_.front().size()) {
      length -= std::exchange(remaining_.front(), {}).size();
      remaining_ = remaining_.subspan(1);
    }
    if (length > 0) remaining_.front() = remaining_.front().slice(length, remaining_.front().size() - length);
  }

 private:
  std::span<Buffer> remaining_;
};

inline Status make_closed_error() { return {ErrorCode::kUnreachable, "the peer closed the connection"}; }

}  // namespace dcfs::tcp
