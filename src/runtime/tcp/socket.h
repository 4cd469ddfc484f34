#pragma once

#include <memory>
#include <optional>

#include "runtime/async/event_loop.h"
#include "runtime/tcp/byte_stream.h"
#include "runtime/tcp/socket_address.h"
#include "runtime/tcp/socket_options.h"
#include "runtime/tcp/splice_pipe.h"

namespace dcfs::tcp {

// A non-blocking TCP socket on the current EventLoop. Every error of a connection is kUnreachable.
class Socket : public ByteStream {
 public:
  explicit Socket(int descriptor);
  ~Socket() override;

  // Returns kTimeout if the host neither accepts nor refuses for a few seconds.
  static Task<Result<std::unique_ptr<Socket>>> connect(SocketAddress address, SocketOptions options = {});
  static Result<std::unique_ptr<Socket>> listen(const SocketAddress& address, const SocketOptions& options = {});
  Task<Result<std::unique_ptr<Socket>>> accept();

  Task<Result<size_t>> read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) override;
  Task<Status> write_all(BufferChain chain) override;
  Task<Status> write_part(BufferChain chain) override;
  Task<Status> write_by_reference(BufferChain chain, size_t first_index) override;

  DeliveryState get_delivery_state() const override;
  // Makes the kernel probe the peer after each `interval` of silence, and fail the connection if it stops answering.
  void set_keepalive_interval(std::chrono::seconds interval) const;
  // Selects the band of the interface's queue, if it has bands, and the DSCP by which switches select theirs.
  void set_priority(TrafficClass traffic_class, const SocketOptions& options) const;
  void enable_arrival_times();
  // Updates get_read_delay() for the next bytes, which the caller then reads from the descriptor itself.
  void peek_arrival_time();
  Duration get_read_delay() const override;
  Duration get_total_write_wait() const override { return total_write_wait_; }
  bool has_peer_closed() const;
  // Returns the time since the last write, or since the kernel accepted the connection. 0 while there are unread bytes.
  Duration get_answer_delay() const;
  // Returns the bytes of the peer's IP address.
  std::string get_peer_host() const;
  int get_descriptor() const { return descriptor_; }
  DescriptorWatcher& get_watcher() { return *watcher_; }
  void detach_executor() override { watcher_.reset(); }
  void attach_executor() override { watcher_.emplace(descriptor_); }

 private:
  static Task<Result<std::unique_ptr<Socket>>> attempt_connection(SocketAddress address, SocketOptions options);
  ssize_t receive_bytes(std::span<iovec> vectors, int flags);
  // Sends without a copy if `pipe` is set, and otherwise with the `flags` of sendmsg().
  Task<Status> write_chain(BufferChain chain, SplicePipe* pipe, int flags = 0);

  int descriptor_;
  std::optional<DescriptorWatcher> watcher_;
  bool is_drained_ = false;  // The last read was short, so another would only return EAGAIN.
  bool has_arrival_times_ = false;
  int64_t arrival_wall_time_ = 0;  // Of the bytes that were read last, or 0.
  Duration total_write_wait_{};
  bool has_written_by_reference_ = false;
};

// Returns false if the kernel does not offer `algorithm` to this process.
bool set_congestion_control(int descriptor, std::string_view algorithm);
Status make_connection_error(int error_number, std::string_view operation);

}  // namespace dcfs::tcp
