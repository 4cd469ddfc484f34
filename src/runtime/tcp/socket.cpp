#include "runtime/tcp/socket.h"

#include <linux/pkt_sched.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "common/descriptor_limit.h"
#include "common/log.h"

namespace dcfs::tcp {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr size_t kMaxWriteVectorCount = 256;
// The kernel first retransmits a SYN after 1 s and then backs off. Overlapping attempts notice a healed partition
// sooner, and still allow for a long round trip.
constexpr Duration kConnectAttemptInterval = 250ms;
constexpr Duration kConnectAttemptLifetime = 950ms;
// The caller then resolves the host again.
constexpr int kMaxConnectAttemptCount = 12;

// Accepted sockets inherit the options. None is required for correctness, so failures are ignored.
Result<std::unique_ptr<Socket>> create_socket(const SocketAddress& address, const SocketOptions& options) {
  const int descriptor = socket(address.storage.ss_family, SOCK_STREAM | kSocketFlags, 0);
  if (descriptor < 0 && errno == EMFILE) {
    // Callers retry, so the error of a call may never reach the user.
    static std::atomic_flag was_logged;
    if (!was_logged.test_and_set()) DCFS_LOG_ERROR("cannot connect to a server: {}", describe_descriptor_limit());
    return Status(ErrorCode::kUnreachable, describe_descriptor_limit());
  }
  if (descriptor < 0) return make_connection_error(errno, "socket");
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  // DCTCP negotiates ECN in the first packet.
  set_congestion_control(descriptor, options.congestion_control);
  return std::make_unique<Socket>(descriptor);
}

ssize_t send_buffers(int descriptor, std::span<const Buffer> buffers, SplicePipe* pipe, int flags) {
  std::array<iovec, kMaxWriteVectorCount> vectors;
  msghdr message{.msg_iov = vectors.data()};
  for (const Buffer& buffer : buffers.first(std::min(buffers.size(), vectors.size()))) {
    vectors[message.msg_iovlen++] = {buffer.data(), buffer.size()};
  }
  if (pipe != nullptr) return pipe->send(descriptor, {vectors.data(), message.msg_iovlen});
  return sendmsg(descriptor, &message, flags | MSG_NOSIGNAL | (message.msg_iovlen < buffers.size() ? MSG_MORE : 0));
}

void enable_reset_on_close(int descriptor) {
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
}

}  // namespace

bool set_congestion_control(int descriptor, std::string_view algorithm) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) == 0;
}

Status make_connection_error(int error_number, std::string_view operation) {
  return {ErrorCode::kUnreachable, make_system_error(error_number, operation).get_message()};
}

Socket::Socket(int descriptor) : descriptor_(descriptor), watcher_(std::in_place, descriptor) {}

Socket::~Socket() {
  watcher_.reset();
  // The end of the stream would wait for the next retransmission.
  if (Socket::get_delivery_state() == DeliveryState::kStalled) enable_reset_on_close(descriptor_);
  close(descriptor_);
}

Task<Result<std::unique_ptr<Socket>>> Socket::connect(SocketAddress address, SocketOptions options) {
  std::optional<Result<std::unique_ptr<Socket>>> first_outcome;
  Condition finished;
  TaskScope attempts;
  for (int attempt_count = 0; !first_outcome; ++attempt_count) {
    if (attempt_count == kMaxConnectAttemptCount) co_return Status(ErrorCode::kTimeout, "the host does not answer");
    attempts.spawn([&]() -> Task<> {
      Result<std::unique_ptr<Socket>> outcome = co_await attempt_connection(address, options);
      if (outcome.get_code() == ErrorCode::kTimeout || first_outcome) co_return;
      first_outcome = std::move(outcome);
      finished.notify_all();
    });
    co_await finished.wait_until(get_deadline(kConnectAttemptInterval));
  }
  co_return std::move(*first_outcome);
}

Task<Result<std::unique_ptr<Socket>>> Socket::attempt_connection(SocketAddress address, SocketOptions options) {
  DCFS_CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, create_socket(address, options));
  const TimePoint deadline = get_deadline(kConnectAttemptLifetime);
  // Repeating connect returns the outcome of the attempt that is in progress. It precedes the test of the deadline, so
  // that a delay of this thread never discards an established connection.
  while (::connect(socket->descriptor_, address.get_pointer(), address.length) != 0 && errno != EISCONN) {
    if (errno != EINPROGRESS && errno != EALREADY) co_return make_connection_error(errno, "connect");
    if (get_time() >= deadline) co_return Status(ErrorCode::kTimeout, "the host does not answer");
    const auto wait_writable = [&]() -> Task<bool> {
      co_await socket->watcher_->wait_writable();
      co_return true;
    };
    co_await run_with_deadline(wait_writable(), deadline);
  }
  co_return std::move(socket);
}

Result<std::unique_ptr<Socket>> Socket::listen(const SocketAddress& address, const SocketOptions& options) {
  DCFS_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, create_socket(address, options));
  if (bind(socket->descriptor_, address.get_pointer(), address.length) != 0) return make_system_error(errno, "bind");
  if (::listen(socket->descriptor_, SOMAXCONN) != 0) return make_system_error(errno, "listen");
  return socket;
}

Task<Result<std::unique_ptr<Socket>>> Socket::accept() {
  while (true) {
    const int descriptor = accept4(descriptor_, nullptr, nullptr, kSocketFlags);
    if (descriptor >= 0) co_return std::make_unique<Socket>(descriptor);
    if (errno == EMFILE) co_return Status(ErrorCode::kUnavailable, describe_descriptor_limit());
    if (errno != EAGAIN && errno != ECONNABORTED) co_return make_system_error(errno, "accept");
    co_await watcher_->wait_readable();
  }
}

DeliveryState Socket::get_delivery_state() const {
  // One timeout is an ordinary loss. Each is at least 200 ms, and grows with the connection's round-trip time.
  constexpr uint8_t kStalledTimeoutCount = 2;
  tcp_info info{};
  socklen_t size = sizeof(info);
  // A Unix socket has no retransmissions.
  DCFS_CHECK(getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 || errno == EOPNOTSUPP);
  if (std::max(info.tcpi_retransmits, info.tcpi_probes) >= kStalledTimeoutCount) return DeliveryState::kStalled;
  return info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0 ? DeliveryState::kInFlight : DeliveryState::kAcknowledged;
}

void Socket::set_keepalive_interval(std::chrono::seconds interval) const {
  const int enabled = 1;
  const int probe_count = 3;
  const auto seconds = static_cast<int>(interval.count());
  setsockopt(descriptor_, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof(seconds));
  setsockopt(descriptor_, IPPROTO_TCP, TCP_KEEPINTVL, &seconds, sizeof(seconds));
  setsockopt(descriptor_, IPPROTO_TCP, TCP_KEEPCNT, &probe_count, sizeof(probe_count));
  setsockopt(descriptor_, SOL_SOCKET, SO_KEEPALIVE, &enabled, sizeof(enabled));
}

void Socket::set_priority(TrafficClass traffic_class, const SocketOptions& options) const {
  constexpr int kEcnBitCount = 2;
  int dscp = traffic_class == TrafficClass::kControl ? options.control_dscp : options.read_dscp;
  if (is_paced(traffic_class)) dscp = options.bulk_dscp;
  // The socket's address family decides which one applies. IP_TOS resets SO_PRIORITY, so it comes first.
  const int type_of_service = dscp << kEcnBitCount;
  setsockopt(descriptor_, IPPROTO_IP, IP_TOS, &type_of_service, sizeof(type_of_service));
  setsockopt(descriptor_, IPPROTO_IPV6, IPV6_TCLASS, &type_of_service, sizeof(type_of_service));
  // On the host no class is below the default, because other programs could then starve it.
  const int priority = traffic_class == TrafficClass::kControl ? TC_PRIO_INTERACTIVE : TC_PRIO_BESTEFFORT;
  setsockopt(descriptor_, SOL_SOCKET, SO_PRIORITY, &priority, sizeof(priority));
}

void Socket::enable_arrival_times() {
  const int enabled = 1;
  setsockopt(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof(enabled));
  has_arrival_times_ = true;
}

void Socket::peek_arrival_time() {
  uint8_t byte = 0;
  iovec vector{&byte, 1};
  if (has_arrival_times_) receive_bytes({&vector, 1}, MSG_PEEK);
}

Duration Socket::get_read_delay() const {
  if (arrival_wall_time_ == 0) return {};
  return Duration(std::max<int64_t>(Executor::get_current().get_wall_time() - arrival_wall_time_, 0));
}

ssize_t Socket::receive_bytes(std::span<iovec> vectors, int flags) {
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec))> control;
  msghdr message{.msg_iov = vectors.data(),
                 .msg_iovlen = vectors.size(),
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(descriptor_, &message, flags);
  if (size <= 0) return size;
  timespec time{};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) std::memcpy(&time, CMSG_DATA(header), sizeof(time));
  arrival_wall_time_ = (time.tv_sec * 1s + time.tv_nsec * 1ns) / 1ns;
  return size;
}

bool Socket::has_peer_closed() const {
  pollfd request{.fd = descriptor_, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

Duration Socket::get_answer_delay() const {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (poll(&request, 1, 0) > 0 || getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return std::chrono::milliseconds(info.tcpi_last_data_sent);
}

std::string Socket::get_peer_host() const {
  sockaddr_in6 address{};
  socklen_t size = sizeof(address);
  if (getpeername(descriptor_, reinterpret_cast<sockaddr*>(&address), &size) != 0) return {};
  if (address.sin6_family == AF_INET6) return {reinterpret_cast<const char*>(&address.sin6_addr), sizeof(in6_addr)};
  return {reinterpret_cast<const char*>(&address) + offsetof(sockaddr_in, sin_addr), sizeof(in_addr)};
}

Task<Result<size_t>> Socket::read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) {
  std::array<iovec, 2> vectors{{{destination.data(), destination.size()}, {overflow.data(), overflow.size()}}};
  while (true) {
    if (is_drained_) co_await watcher_->wait_for_new_input();
    const ssize_t size = receive_bytes(vectors, 0);
    is_drained_ = std::cmp_less(size, destination.size() + overflow.size());
    if (size > 0) co_return static_cast<size_t>(size);
    if (size == 0) co_return make_closed_error();
    if (errno != EAGAIN) co_return make_connection_error(errno, "receive");
  }
}

Task<Status> Socket::write_all(BufferChain chain) { return write_chain(std::move(chain), nullptr); }

Task<Status> Socket::write_part(BufferChain chain) { return write_chain(std::move(chain), nullptr, MSG_MORE); }

Task<Status> Socket::write_by_reference(BufferChain chain, size_t first_index) {
  if (!std::exchange(has_written_by_reference_, true)) {
    // Closing must discard the unsent bytes, whose memory is then reused.
    enable_reset_on_close(descriptor_);
  }
  BufferChain referenced(chain.begin() + static_cast<ptrdiff_t>(first_index), chain.end());
  chain.resize(first_index);
  DCFS_CO_RETURN_IF_ERROR(co_await write_chain(std::move(chain), nullptr, MSG_MORE));
  co_return co_await write_chain(std::move(referenced), SplicePipe::get_for_current_thread());
}

Task<Status> Socket::write_chain(BufferChain chain, SplicePipe* pipe, int flags) {
  ChainCursor cursor(chain);
  while (!cursor.get_remaining().empty()) {
    const ssize_t size = send_buffers(descriptor_, cursor.get_remaining(), pipe, flags);
    if (size < 0 && errno != EAGAIN) co_return make_connection_error(errno, "send");
    if (size > 0) {
      cursor.advance(size);
    } else {
      const TimePoint start_time = get_time();
      co_await watcher_->wait_writable();
      total_write_wait_ += get_time() - start_time;
    }
  }
  co_return Status();
}

}  // namespace dcfs::tcp
