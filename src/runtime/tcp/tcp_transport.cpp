#include "common/log.h"
#include "runtime/tcp/tcp_connection.h"
#include "runtime/tcp/tls_stream.h"
#include "runtime/tcp/wire_format.h"

namespace dcfs {
namespace tcp {
namespace {

// Together they bound the descriptors and the memory that unauthenticated peers can hold.
constexpr Duration kHandshakeTimeout = 3s;
constexpr uint64_t kMaxConcurrentHandshakes = 1024;
constexpr Duration kAcceptRetryDelay = 250ms;

struct SecurityOptions {
  Hello make_hello(TrafficClass traffic_class) const {
    return {traffic_class, encrypt_piece_traffic || traffic_class == TrafficClass::kControl};
  }

  Credential credential;
  bool encrypt_piece_traffic;
};

Task<Status> send_hello(TlsStream& stream, Hello hello) {
  return stream.write_all({Buffer::copy_from(encode_hello(hello))});
}

Task<Result<Hello>> receive_hello(TlsStream& stream) {
  std::array<uint8_t, kHelloSize> bytes;
  for (size_t offset = 0; offset < bytes.size();) {
    DCFS_CO_ASSIGN_OR_RETURN(const size_t size, co_await stream.read_some(std::span(bytes).subspan(offset), {}));
    offset += size;
  }
  co_return decode_hello(bytes);
}

std::unique_ptr<Connection> create_connection(std::unique_ptr<TlsStream> stream, Role peer_role, Hello own_hello,
                                              Hello peer_hello) {
  if (!own_hello.requires_encryption && !peer_hello.requires_encryption) {
    return std::make_unique<TcpConnection>(stream->release_socket(), peer_role, own_hello.traffic_class);
  }
  stream->enable_read_ahead();
  return std::make_unique<TcpConnection>(std::move(stream), peer_role, own_hello.traffic_class);
}

class TcpListener : public Listener {
 public:
  TcpListener(Address address, std::unique_ptr<Socket> socket, const SecurityOptions& options,
              Semaphore& handshake_step_lock, AcceptFunction on_accept)
      : address_(std::move(address)),
        socket_(std::move(socket)),
        options_(options),
        handshake_step_lock_(handshake_step_lock),
        on_accept_(std::move(on_accept)) {
    scope_.spawn(accept_connections());
  }

 private:
  Task<> accept_connections() {
    while (true) {
      Semaphore::Permit permit = co_await handshake_slots_.acquire();
      Result<std::unique_ptr<Socket>> socket = co_await socket_->accept();
      if (socket.is_ok()) {
        scope_.spawn(admit_connection(std::move(*socket), std::move(permit)));
        co_await yield_now();
      } else {
        DCFS_LOG_WARNING("listener {}: {}", address_, socket.get_status().get_message());
        co_await sleep_for(kAcceptRetryDelay);
      }
    }
  }

  // Failures are logged only at debug level, because anyone who can reach the port can cause them.
  Task<> admit_connection(std::unique_ptr<Socket> socket, Semaphore::Permit /*permit*/) {
    // A silent peer costs no TLS state.
    if (!co_await run_with_deadline(wait_for_first_bytes(*socket), get_deadline(kHandshakeTimeout))) co_return;
    co_await wait_for_turn();
    if (socket->has_peer_closed()) co_return;
    auto outcome = co_await run_with_deadline(authenticate_peer(std::move(socket)), get_deadline(kHandshakeTimeout));
    if (outcome && outcome->is_ok()) co_return on_accept_(std::move(**outcome));
    DCFS_LOG_DEBUG("listener {}: handshake failed: {}", address_,
                   outcome ? outcome->get_status().to_string() : "timeout");
  }

  static Task<Status> wait_for_first_bytes(Socket& socket) {
    co_await socket.get_watcher().wait_readable();
    co_return Status();
  }

  // A handshake starts only after the pending steps of the earlier ones. If a burst of them all advanced together,
  // they would all reach their timeout together, and be repeated.
  Task<> wait_for_turn() {
    const Semaphore::Permit admission = co_await admission_lock_.acquire();
    const Semaphore::Permit step = co_await handshake_step_lock_.acquire();
    co_await yield_now();
  }

  Task<Result<std::unique_ptr<Connection>>> authenticate_peer(std::unique_ptr<Socket> socket) {
    auto stream = std::make_unique<TlsStream>(std::move(socket), options_.credential, TlsStream::Side::kAccepting);
    DCFS_CO_ASSIGN_OR_RETURN(const Role peer_role, co_await stream->run_handshake(handshake_step_lock_));
    const Result<Hello> peer_hello = co_await receive_hello(*stream);
    // Even an unsupported hello is answered, so that the peer can report both versions.
    const Hello own_hello = peer_hello.is_ok() ? options_.make_hello(peer_hello->traffic_class) : Hello();
    if (peer_hello.get_code() == ErrorCode::kUnreachable) co_return peer_hello.get_status();
    DCFS_CO_RETURN_IF_ERROR(co_await send_hello(*stream, own_hello));
    DCFS_CO_RETURN_IF_ERROR(peer_hello);
    co_return create_connection(std::move(stream), peer_role, own_hello, *peer_hello);
  }

  Address address_;
  std::unique_ptr<Socket> socket_;
  const SecurityOptions& options_;
  Semaphore& handshake_step_lock_;
  AcceptFunction on_accept_;
  Semaphore admission_lock_{1};
  Semaphore handshake_slots_{kMaxConcurrentHandshakes};
  TaskScope scope_;
};

class TcpTransport : public Transport {
 public:
  explicit TcpTransport(SecurityOptions options) : options_(std::move(options)) {}

  Task<Result<std::unique_ptr<Connection>>> connect(Address address, TrafficClass traffic_class) override {
    DCFS_CO_ASSIGN_OR_RETURN(const SocketAddress socket_address, co_await resolve_address(address));
    DCFS_CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, co_await Socket::connect(socket_address));
    auto stream = std::make_unique<TlsStream>(std::move(socket), options_.credential, TlsStream::Side::kConnecting);
    DCFS_CO_ASSIGN_OR_RETURN(const Role peer_role, co_await stream->run_handshake(handshake_step_lock_));
    DCFS_CO_RETURN_IF_ERROR(check_listener_role(peer_role));
    const Hello own_hello = options_.make_hello(traffic_class);
    DCFS_CO_RETURN_IF_ERROR(co_await send_hello(*stream, own_hello));
    DCFS_CO_ASSIGN_OR_RETURN(const Hello peer_hello, co_await receive_hello(*stream));
    co_return create_connection(std::move(stream), peer_role, own_hello, peer_hello);
  }

  // Resolves a host name on the loop, which is acceptable because a process listens once, at its start.
  Result<std::unique_ptr<Listener>> listen(const Address& address, Listener::AcceptFunction on_accept) override {
    DCFS_ASSIGN_OR_RETURN(const SocketAddress socket_address, resolve_address_blocking(address));
    Result<std::unique_ptr<Socket>> socket = Socket::listen(socket_address);
    if (!socket.is_ok()) return socket.get_status().add_context("cannot listen on " + address);
    return {std::make_unique<TcpListener>(address, std::move(*socket), options_, handshake_step_lock_,
                                          std::move(on_accept))};
  }

 private:
  SecurityOptions options_;
  Semaphore handshake_step_lock_{1};
};

}  // namespace
}  // namespace tcp

std::unique_ptr<Transport> create_tcp_transport(const Credential& credential, bool encrypt_piece_traffic) {
  return std::make_unique<tcp::TcpTransport>(tcp::SecurityOptions{credential, encrypt_piece_traffic});
}

}  // namespace dcfs
