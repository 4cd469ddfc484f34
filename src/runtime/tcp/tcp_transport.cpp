#include <set>

#include "common/descriptor_limit.h"
#include "common/log.h"
#include "common/timeouts.h"
#include "runtime/tcp/record_connection.h"
#include "runtime/tcp/tcp_connection.h"
#include "runtime/tcp/tls_stream.h"
#include "runtime/tcp/wire_format.h"

namespace dcfs {
namespace tcp {
namespace {

// These bound the descriptors and the memory that unauthenticated peers can hold. A handshake that has begun may take
// longer than kMinHandshakeTimeout for as long as no other needs its slot, because the peer may only lack CPU time.
constexpr Duration kMinHandshakeTimeout = timeouts::kMaxSilenceTimeout;
constexpr Duration kMaxHandshakeTimeout = 2 * timeouts::kIoErrorDeadline;
constexpr uint64_t kMaxConcurrentHandshakes = 1024;
// The other slots are closed to a peer that keeps the listener waiting for kStallTimeout, and may have no credential.
constexpr uint64_t kMaxStalledHandshakes = kMaxConcurrentHandshakes / 2;
// A caller that waits for the listener's next step sends nothing else that would reveal a partition.
constexpr auto kHandshakeKeepaliveInterval = 1s;
// Idle connections stay open. This closes those of hosts that have gone.
constexpr auto kKeepaliveInterval = 60s;
constexpr Duration kWarningInterval = 1min;

struct TransportOptions {
  Hello make_hello(TrafficClass traffic_class) const {
    return {traffic_class, encrypt_piece_traffic || traffic_class == TrafficClass::kControl,
            RecordCipher::is_available()};
  }

  Credential credential;
  bool encrypt_piece_traffic;
  SocketOptions socket;
};

Task<Status> read_exactly(TlsStream& stream, std::span<uint8_t> bytes) {
  while (!bytes.empty()) {
    DCFS_CO_ASSIGN_OR_RETURN(const size_t size, co_await stream.read_some(bytes, {}));
    bytes = bytes.subspan(size);
  }
  co_return Status();
}

std::span<uint8_t> get_bytes(SessionTicket& ticket) { return {reinterpret_cast<uint8_t*>(&ticket), sizeof(ticket)}; }

Task<Status> send_hello(TlsStream& stream, Hello hello, std::optional<SessionTicket> ticket = std::nullopt) {
  return stream.write_all(
      {Buffer::copy_from(encode_hello(hello)), ticket ? Buffer::copy_from(get_bytes(*ticket)) : Buffer()});
}

Task<Result<Hello>> receive_hello(TlsStream& stream) {
  std::array<uint8_t, kHelloSize> bytes;
  DCFS_CO_RETURN_IF_ERROR(co_await read_exactly(stream, bytes));
  co_return decode_hello(bytes);
}

std::unique_ptr<Connection> create_connection(std::unique_ptr<TlsStream> stream, Role peer_role, Hello own_hello,
                                              Hello peer_hello, const SocketOptions& socket_options) {
  stream->get_socket().set_keepalive_interval(kKeepaliveInterval);
  stream->get_socket().set_priority(own_hello.traffic_class, socket_options);
  if (is_paced(own_hello.traffic_class)) stream->get_socket().enable_arrival_times();
  if (!own_hello.requires_encryption && !peer_hello.requires_encryption) {
    return std::make_unique<TcpConnection>(stream->release_socket(), peer_role, own_hello.traffic_class);
  }
  if (own_hello.offers_records && peer_hello.offers_records) {
    const RecordSecrets secrets = stream->export_record_secrets();
    return std::make_unique<RecordConnection>(stream->release_socket(), secrets, peer_role, own_hello.traffic_class);
  }
  stream->enable_read_ahead();
  return std::make_unique<TcpConnection>(std::move(stream), peer_role, own_hello.traffic_class);
}

// The last descriptors of a server are for its stores, its drives and other servers. Only the first half of them may be
// used by accepted connections, and none by those of clients.
enum class DescriptorUse { kClients, kServers, kFiles };

// The kernel assigns the lowest free number, so all descriptors below that of `socket` were in use.
DescriptorUse classify_descriptor(const Socket& socket) {
  constexpr uint64_t kMaxReservedCount = 8192;
  const uint64_t limit = get_descriptor_limit();
  const uint64_t reserved_count = std::min(limit / 4, kMaxReservedCount);
  const auto descriptor = static_cast<uint64_t>(socket.get_descriptor());
  if (descriptor < limit - reserved_count) return DescriptorUse::kClients;
  return descriptor < limit - reserved_count / 2 ? DescriptorUse::kServers : DescriptorUse::kFiles;
}

class TcpListener : public Listener {
 public:
  TcpListener(Address address, std::unique_ptr<Socket> socket, const TransportOptions& options,
              HandshakeScheduler& handshakes, AcceptFunction on_accept)
      : address_(std::move(address)),
        socket_(std::move(socket)),
        options_(options),
        handshakes_(handshakes),
        on_accept_(std::move(on_accept)) {
    scope_.spawn(accept_connections());
  }

 private:
  Task<> accept_connections() {
    while (true) {
      Semaphore::Permit permit = co_await handshake_slots_.acquire();
      Result<std::unique_ptr<Socket>> socket = co_await socket_->accept();
      if (socket.is_ok() && classify_descriptor(**socket) == DescriptorUse::kFiles) {
        log_refusal();
        socket->reset();
        co_await yield_if_due();
      } else if (socket.is_ok()) {
        scope_.spawn(admit_connection(std::move(*socket), std::move(permit)));
      } else {
        DCFS_LOG_WARNING("listener {}: {}", address_, socket.get_status().get_message());
        co_await sleep_for(timeouts::kRetryDelay);
      }
    }
  }

  Task<> admit_connection(std::unique_ptr<Socket> socket, Semaphore::Permit /*permit*/) {
    const TimePoint start_time = get_time();
    const std::string host = socket->get_peer_host();
    const Socket& peer_socket = *socket;  // Valid until `outcome` is set.
    bool has_begun = false;
    std::unique_ptr<TlsStream> stream;
    // A caller sends its ClientHello in one write, however little CPU time it gets.
    const auto may_continue = [&] {
      const bool has_hello = has_begun && !(stream && stream->has_incomplete_client_hello());
      if (handshake_slots_.get_used_units() > kMaxStalledHandshakes &&
          !(has_hello && authenticated_hosts_.contains(host)) && !(stream && stream->has_pending_step()) &&
          peer_socket.get_answer_delay() >= timeouts::kStallTimeout) {
        return false;
      }
      const Duration duration = get_time() - start_time;
      return duration < kMinHandshakeTimeout ||
             (has_hello && handshake_slots_.get_waiter_count() == 0 && duration < kMaxHandshakeTimeout);
    };
    const Future<Status> outcome;
    TaskScope scope;
    scope.spawn([&]() -> Task<> {
      // A silent peer costs no TLS state.
      co_await socket->get_watcher().wait_readable();
      has_begun = true;
      Result<std::unique_ptr<Connection>> connection = co_await authenticate_peer(std::move(socket), stream);
      outcome.set(connection.get_status());
      if (!connection.is_ok()) co_return;
      if ((*connection)->get_peer_role() != Role::kTeam) authenticated_hosts_.insert(host);
      on_accept_(std::move(*connection));
    });
    std::optional<Status> status;
    while (!status && (outcome.is_ready() || may_continue()))
      status = co_await run_with_deadline(outcome.wait(), get_deadline(timeouts::kMinSilenceTimeout));
    if (!status || !status->is_ok()) log_failure(status.value_or(Status(ErrorCode::kTimeout, "")));
  }

  // Anyone who can reach the port can cause a failure, but only a member of the cluster gets as far as the hello.
  void log_failure(const Status& error) {
    const bool is_warning = error.get_code() == ErrorCode::kUnsupported && get_time() >= next_warning_time_;
    if (is_warning) next_warning_time_ = get_deadline(kWarningInterval);
    log_message(is_warning ? LogLevel::kWarning : LogLevel::kDebug, "listener {}: handshake failed: {}", address_,
                error.to_string());
  }

  void log_refusal() {
    record_connection_refusal();
    if (get_time() < next_refusal_warning_time_) return;
    next_refusal_warning_time_ = get_deadline(kWarningInterval);
    DCFS_LOG_WARNING("listener {} refuses new clients: {}", address_, describe_descriptor_limit());
  }

  // `stream` owns the socket during the handshake.
  Task<Result<std::unique_ptr<Connection>>> authenticate_peer(std::unique_ptr<Socket> socket,
                                                              std::unique_ptr<TlsStream>& stream) {
    const HandshakeScheduler::HandshakeId id = co_await handshakes_.start_handshake();
    if (socket->has_peer_closed()) co_return make_closed_error();
    const DescriptorUse descriptor_use = classify_descriptor(*socket);
    stream = std::make_unique<TlsStream>(std::move(socket), options_.credential, TlsStream::Side::kAccepting);
    DCFS_CO_ASSIGN_OR_RETURN(const PeerIdentity peer, co_await stream->run_handshake(handshakes_, id));
    const Result<Hello> peer_hello = co_await receive_hello(*stream);
    if (peer.role <= Role::kClient && descriptor_use != DescriptorUse::kClients) {
      log_refusal();
      co_return Status(ErrorCode::kUnavailable, describe_descriptor_limit());
    }
    // Even an unsupported hello is answered, so that the peer can report both versions.
    Hello own_hello = peer_hello.is_ok() ? options_.make_hello(peer_hello->traffic_class) : Hello();
    own_hello.offers_records &= peer_hello.is_ok() && peer_hello->offers_records;
    if (peer_hello.get_code() == ErrorCode::kUnreachable) co_return peer_hello.get_status();
    const TicketIssuer* issuer = options_.credential.get_ticket_issuer();
    std::optional<SessionTicket> ticket;
    if (peer_hello.is_ok() && peer_hello->transfers_ticket && issuer != nullptr) ticket = issuer->issue_ticket(peer);
    own_hello.transfers_ticket = ticket.has_value();
    DCFS_CO_RETURN_IF_ERROR(co_await send_hello(*stream, own_hello, ticket));
    DCFS_CO_RETURN_IF_ERROR(peer_hello);
    std::unique_ptr<Connection> connection =
        create_connection(std::move(stream), peer.role, own_hello, *peer_hello, options_.socket);
    connection->set_peer_key_digest(peer.key_digest);
    co_return std::move(connection);
  }

  Address address_;
  std::unique_ptr<Socket> socket_;
  const TransportOptions& options_;
  HandshakeScheduler& handshakes_;
  AcceptFunction on_accept_;
  TimePoint next_warning_time_;
  TimePoint next_refusal_warning_time_;
  std::set<std::string> authenticated_hosts_;
  Semaphore handshake_slots_{kMaxConcurrentHandshakes};
  TaskScope scope_;
};

class TcpTransport : public Transport {
 public:
  explicit TcpTransport(TransportOptions options) : options_(std::move(options)) {}

  Task<Result<std::unique_ptr<Connection>>> connect(Address address, TrafficClass traffic_class) override {
    DCFS_CO_ASSIGN_OR_RETURN(const SocketAddress socket_address, co_await resolver_.resolve_address(address));
    const HandshakeScheduler::HandshakeId id = co_await handshakes_.start_handshake(address);
    const TimePoint earliest_timeout = get_deadline(kMinHandshakeTimeout);
    DCFS_CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, co_await Socket::connect(socket_address, options_.socket));
    socket->set_keepalive_interval(kHandshakeKeepaliveInterval);
    auto stream = std::make_unique<TlsStream>(std::move(socket), options_.credential, TlsStream::Side::kConnecting);
    const Hello own_hello = options_.make_hello(traffic_class);
    const Result<Hello> peer_hello = co_await run_until_stalled(*stream, authenticate_listener(*stream, id, own_hello));
    if (peer_hello.get_code() == ErrorCode::kUnreachable && get_time() >= earliest_timeout) {
      co_return Status(ErrorCode::kTimeout, "the handshake timed out: " + peer_hello.get_status().get_message());
    }
    DCFS_CO_RETURN_IF_ERROR(peer_hello);
    co_return create_connection(std::move(stream), Role::kServer, own_hello, *peer_hello, options_.socket);
  }

  void prioritize_peer(const Address& address) override { handshakes_.prioritize_peer(address); }

  std::array<uint8_t, 32> derive_server_secret() const override {
    DCFS_CHECK(options_.credential.get_ticket_issuer() != nullptr);
    return options_.credential.get_ticket_issuer()->derive_server_secret();
  }

  Task<bool> probe_listener(Address address) override {
    co_return (co_await connect_socket(std::move(address))).is_ok();
  }

  // A listener closes a connection whose caller has sent nothing but the end of the stream.
  Task<bool> probe_accept(Address address) override {
    const Result<std::unique_ptr<Socket>> socket = co_await connect_socket(std::move(address));
    if (!socket.is_ok() || shutdown((*socket)->get_descriptor(), SHUT_WR) != 0) co_return false;
    std::array<uint8_t, 1> byte;
    co_return !(co_await (*socket)->read_some(byte, {})).is_ok();
  }

  // Resolves a host name on the loop, which is acceptable because a process listens once, at its start.
  Result<std::unique_ptr<Listener>> listen(const Address& address, Listener::AcceptFunction on_accept) override {
    DCFS_ASSIGN_OR_RETURN(const SocketAddress socket_address, resolve_address_blocking(address));
    Result<std::unique_ptr<Socket>> socket = Socket::listen(socket_address, options_.socket);
    if (!socket.is_ok()) return socket.get_status().add_context("cannot listen on " + address);
    return {std::make_unique<TcpListener>(address, std::move(*socket), options_, handshakes_, std::move(on_accept))};
  }

 private:
  Task<Result<std::unique_ptr<Socket>>> connect_socket(Address address) {
    DCFS_CO_ASSIGN_OR_RETURN(const SocketAddress socket_address, co_await resolver_.resolve_address(address));
    co_return co_await Socket::connect(socket_address, options_.socket);
  }

  Task<Result<Hello>> authenticate_listener(TlsStream& stream, HandshakeScheduler::HandshakeId id, Hello own_hello) {
    TicketCache& ticket_cache = options_.credential.get_ticket_cache();
    if (const std::optional<SessionTicket> ticket = ticket_cache.get_ticket()) stream.offer_ticket(*ticket);
    DCFS_CO_ASSIGN_OR_RETURN(const PeerIdentity peer, co_await stream.run_handshake(handshakes_, id));
    DCFS_CO_RETURN_IF_ERROR(check_listener_role(peer.role));
    own_hello.transfers_ticket = !stream.has_used_ticket();
    DCFS_CO_RETURN_IF_ERROR(co_await send_hello(stream, own_hello));
    DCFS_CO_ASSIGN_OR_RETURN(const Hello peer_hello, co_await receive_hello(stream));
    if (peer_hello.transfers_ticket) {
      SessionTicket ticket{};
      DCFS_CO_RETURN_IF_ERROR(co_await read_exactly(stream, get_bytes(ticket)));
      ticket_cache.set_ticket(ticket);
    }
    co_return peer_hello;
  }

  static Task<Result<Hello>> run_until_stalled(const TlsStream& stream, Task<Result<Hello>> handshake) {
    const Future<Result<Hello>> outcome;
    TaskScope scope;
    scope.spawn([&]() -> Task<> { outcome.set(co_await Task<Result<Hello>>(std::move(handshake))); });
    do {
      const auto hello = co_await run_with_deadline(outcome.wait(), get_deadline(kHandshakeKeepaliveInterval));
      if (hello) co_return *hello;
    } while (stream.get_delivery_state() != DeliveryState::kStalled);
    co_return Status(ErrorCode::kTimeout, "the host stopped answering during the handshake");
  }

  TransportOptions options_;
  AddressResolver resolver_;
  HandshakeScheduler handshakes_;
};

}  // namespace
}  // namespace tcp

std::unique_ptr<Transport> create_tcp_transport(const Credential& credential, bool encrypt_piece_traffic,
                                                const SocketOptions& socket_options) {
  raise_descriptor_limit();
  return std::make_unique<tcp::TcpTransport>(tcp::TransportOptions{credential, encrypt_piece_traffic, socket_options});
}

}  // namespace dcfs
