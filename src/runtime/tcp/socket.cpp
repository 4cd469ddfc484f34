#include "runtime/tcp/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace dcfs::tcp {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr size_t kMaxWriteVectorCount = 256;
// The kernel first retransmits a SYN after 1 s and then backs off. Overlapping attempts notice a healed partition
// sooner, and still allow for a long round trip.
constexpr Duration kConnectAttemptInterval = 250ms;
constexpr Duration kConnectAttemptLifetime = 950ms;

// Accepted sockets inherit the options. None is required for correctness, so failures are ignored.
Result<std::unique_ptr<Socket>> create_socket(const SocketAddress& address) {
  const int descriptor = socket(address.storage.ss_family, SOCK_STREAM | kSocketFlags, 0);
  if (descriptor < 0) return make_connection_error(errno, "socket");
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  // BBR's pacing doubles the CPU cost per byte on a fast link.
  constexpr std::string_view kCongestionControl = "cubic";
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
  return std::make_unique<Socket>(descriptor);
}

// Sends the buffers before the first that is in a file. Its pages are attached to the socket without a copy.
ssize_t send_buffers(int descriptor, std::span<const Buffer> buffers, SplicePipe* pipe) {
  if (const std::optional<FilePosition> file = buffers.front().find_file_position()) {
    auto offset = static_cast<off_t>(file->offset);
    return sendfile(descriptor, file->descriptor, &offset, buffers.front().size());
  }
  std::array<iovec, kMaxWriteVectorCount> vectors;
  msghdr message{.msg_iov = vectors.data()};
  for (const Buffer& buffer : buffers.first(std::min(buffers.size(), vectors.size()))) {
    if (buffer.find_file_position()) break;
    vectors[message.msg_iovlen++] = {buffer.data(), buffer.size()};
  }
  if (pipe != nullptr) return pipe->send(descriptor, {vectors.data(), message.msg_iovlen});
  return sendmsg(descriptor, &message, MSG_NOSIGNAL | (message.msg_iovlen < buffers.size() ? MSG_MORE : 0));
}

}  // namespace

Status make_connection_error(int error_number, std::string_view operation) {
  return {ErrorCode::kUnreachable, make_system_error(error_number, operation).get_message()};
}

Socket::Socket(int descriptor) : descriptor_(descriptor), watcher_(std::in_place, descriptor) {}

Socket::~Socket() {
  watcher_.reset();
  close(descriptor_);
}

Task<Result<std::unique_ptr<Socket>>> Socket::connect(SocketAddress address) {
  std::optional<Result<std::unique_ptr<Socket>>> first_outcome;
  Condition finished;
  TaskScope attempts;
  while (!first_outcome) {
    attempts.spawn([&]() -> Task<> {
      auto outcome = co_await run_with_deadline(attempt_connection(address), get_deadline(kConnectAttemptLifetime));
      if (!outcome || first_outcome) co_return;
      first_outcome = std::move(outcome);
      finished.notify_all();
    });
    co_await finished.wait_until(get_deadline(kConnectAttemptInterval));
  }
  co_return std::move(*first_outcome);
}

Task<Result<std::unique_ptr<Socket>>> Socket::attempt_connection(SocketAddress address) {
  DCFS_CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, create_socket(address));
  // Repeating connect returns the outcome of the attempt that is in progress.
  while (::connect(socket->descriptor_, address.get_pointer(), address.length) != 0 && errno != EISCONN) {
    if (errno != EINPROGRESS && errno != EALREADY) co_return make_connection_error(errno, "connect");
    co_await socket->watcher_->wait_writable();
  }
  co_return std::move(socket);
}

Result<std::unique_ptr<Socket>> Socket::listen(const SocketAddress& address) {
  DCFS_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, create_socket(address));
  if (bind(socket->descriptor_, address.get_pointer(), address.length) != 0) return make_system_error(errno, "bind");
  if (::listen(socket->descriptor_, SOMAXCONN) != 0) return make_system_error(errno, "listen");
  return socket;
}

Task<Result<std::unique_ptr<Socket>>> Socket::accept() {
  while (true) {
    const int descriptor = accept4(descriptor_, nullptr, nullptr, kSocketFlags);
    if (descriptor >= 0) co_return std::make_unique<Socket>(descriptor);
    if (errno != EAGAIN && errno != ECONNABORTED) co_return make_system_error(errno, "accept");
    co_await watcher_->wait_readable();
  }
}

bool Socket::has_peer_closed() const {
  pollfd request{.fd = descriptor_, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

Task<Result<size_t>> Socket::read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) {
  std::array<iovec, 2> vectors{{{destination.data(), destination.size()}, {overflow.data(), overflow.size()}}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  while (true) {
    if (is_drained_) co_await watcher_->wait_readable();
    const ssize_t size = recvmsg(descriptor_, &message, 0);
    is_drained_ = std::cmp_less(size, destination.size() + overflow.size());
    if (size > 0) co_return static_cast<size_t>(size);
    if (size == 0) co_return make_closed_error();
    if (errno != EAGAIN) co_return make_connection_error(errno, "receive");
  }
}

Task<Status> Socket::write_all(BufferChain chain) { return write_chain(std::move(chain), nullptr); }

Task<Status> Socket::write_by_reference(BufferChain chain) {
  if (!std::exchange(has_written_by_reference_, true)) {
    // Closing must discard the unsent bytes, whose memory is then reused.
    const linger reset{.l_onoff = 1, .l_linger = 0};
    setsockopt(descriptor_, SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
  }
  return write_chain(std::move(chain), SplicePipe::get_for_current_thread());
}

Task<Status> Socket::write_chain(BufferChain chain, SplicePipe* pipe) {
  ChainCursor cursor(chain);
  while (!cursor.get_remaining().empty()) {
    const ssize_t size = send_buffers(descriptor_, cursor.get_remaining(), pipe);
    if (size < 0 && errno != EAGAIN) co_return make_connection_error(errno, "send");
    if (size == 0) co_return Status(ErrorCode::kUnreachable, "the file of a payload was truncated");
    if (size > 0) {
      cursor.advance(size);
    } else {
      co_await watcher_->wait_writable();
    }
  }
  co_return Status();
}

}  // namespace dcfs::tcp
