#pragma once

#include <memory>
#include <optional>

#include "runtime/event_loop.h"
#include "runtime/tcp/byte_stream.h"
#include "runtime/tcp/socket_address.h"
#include "runtime/tcp/splice_pipe.h"

namespace dcfs::tcp {

// A non-blocking TCP socket on the current EventLoop. Every error of a connection is kUnreachable.
class Socket : public ByteStream {
 public:
  explicit Socket(int descriptor);
  ~Socket() override;

  // Runs until the peer accepts or refuses.
  static Task<Result<std::unique_ptr<Socket>>> connect(SocketAddress address);
  static Result<std::unique_ptr<Socket>> listen(const SocketAddress& address);
  Task<Result<std::unique_ptr<Socket>>> accept();

  Task<Result<size_t>> read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) override;
  Task<Status> write_all(BufferChain chain) override;
  Task<Status> write_by_reference(BufferChain chain) override;
  bool can_send_files() const override { return true; }

  bool has_peer_closed() const;
  int get_descriptor() const { return descriptor_; }
  DescriptorWatcher& get_watcher() { return *watcher_; }

 private:
  static Task<Result<std::unique_ptr<Socket>>> attempt_connection(SocketAddress address);
  // Sends without a copy if `pipe` is set.
  Task<Status> write_chain(BufferChain chain, SplicePipe* pipe);

  int descriptor_;
  std::optional<DescriptorWatcher> watcher_;
  bool is_drained_ = false;  // The last read was short, so another would only return EAGAIN.
  bool has_written_by_reference_ = false;
};

Status make_connection_error(int error_number, std::string_view operation);

}  // namespace dcfs::tcp
