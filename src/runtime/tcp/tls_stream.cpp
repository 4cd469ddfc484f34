#include "runtime/tcp/tls_stream.h"

#include <openssl/err.h>

#include <algorithm>

#include "common/allocation.h"

namespace dcfs::tcp {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

// Each record costs a system call, so small buffers are copied together.
Buffer take_record(ChainCursor& cursor) {
  BufferChain parts;
  size_t size = 0;
  while (size < kRecordSize && !cursor.get_remaining().empty()) {
    const Buffer& buffer = cursor.get_remaining().front();
    parts.push_back(buffer.slice(0, std::min(buffer.size(), kRecordSize - size)));
    size += parts.back().size();
    cursor.advance(parts.back().size());
  }
  return flatten_chain(parts);
}

bool is_certificate_alert(int reason) {
  return reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA || reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR ||
         reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE;
}

// Returns null on an allocation failure, and the handshake then uses certificates.
SSL_SESSION* create_ticket_session(SSL* session, const SessionTicket& ticket) {
  constexpr std::array<uint8_t, 2> kCipherId{0x13, 0x01};  // TLS_AES_128_GCM_SHA256.
  SSL_SESSION* result = SSL_SESSION_new();
  if (result != nullptr && SSL_SESSION_set1_master_key(result, ticket.key.data(), ticket.key.size()) == 1 &&
      SSL_SESSION_set_cipher(result, SSL_CIPHER_find(session, kCipherId.data())) == 1 &&
      SSL_SESSION_set_protocol_version(result, TLS1_3_VERSION) == 1) {
    return result;
  }
  SSL_SESSION_free(result);
  return nullptr;
}

}  // namespace

TlsStream::TlsStream(std::unique_ptr<Socket> socket, const Credential& credential, Side side, uint64_t records_per_key)
    : socket_(std::move(socket)), ticket_issuer_(credential.get_ticket_issuer()), records_per_key_(records_per_key) {
  DCFS_CHECK(retry_allocation([&] {
    session_.reset(SSL_new(credential.get_tls_context()));
    return session_ && SSL_set_fd(session_.get(), socket_->get_descriptor()) == 1 &&
           SSL_set_app_data(session_.get(), this) == 1;
  }));
  if (side == Side::kConnecting) {
    SSL_set_connect_state(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
    // A listener that verifies its peers resumes no session without a context.
    constexpr uint8_t kContext = 0;
    DCFS_CHECK(SSL_set_session_id_context(session_.get(), &kContext, sizeof(kContext)) == 1);
    if (ticket_issuer_ != nullptr) SSL_set_psk_find_session_callback(session_.get(), find_accepted_session);
  }
}

void TlsStream::offer_ticket(const SessionTicket& ticket) {
  ticket_ = ticket;
  SSL_set_psk_use_session_callback(session_.get(), get_offered_session);
}

int TlsStream::get_offered_session(SSL* session, const EVP_MD* /*digest*/, const uint8_t** name, size_t* name_size,
                                   SSL_SESSION** result) {
  const SessionTicket& ticket = static_cast<TlsStream*>(SSL_get_app_data(session))->ticket_.value();
  *name = reinterpret_cast<const uint8_t*>(&ticket.name);
  *name_size = sizeof(ticket.name);
  *result = create_ticket_session(session, ticket);
  return 1;
}

// OpenSSL selects the first ticket for which this returns a session, and fails unless the peer has that ticket's key.
int TlsStream::find_accepted_session(SSL* session, const uint8_t* name, size_t name_size, SSL_SESSION** result) {
  TlsStream& stream = *static_cast<TlsStream*>(SSL_get_app_data(session));
  stream.ticket_ = stream.ticket_issuer_->find_ticket({name, name_size});
  *result = stream.ticket_ ? create_ticket_session(session, *stream.ticket_) : nullptr;
  return 1;
}

template <typename Operation>
Result<TlsStream::Progress> TlsStream::try_operation(Operation operation) {
  ERR_clear_error();
  errno = 0;
  const int result = operation();
  if (result == 1) return Progress::kComplete;
  const int error_number = errno;
  switch (SSL_get_error(session_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return Progress::kNeedsRead;
    case SSL_ERROR_WANT_WRITE:
      return Progress::kNeedsWrite;
    case SSL_ERROR_ZERO_RETURN:
      return make_closed_error();
    case SSL_ERROR_SYSCALL:
      return make_connection_error(error_number, "TLS");
    default:
      if (error_number != ENOMEM) return take_protocol_error();
      // The verification of a certificate may have failed for that reason, which says nothing about the credential.
      try_call_new_handler();
      return make_connection_error(error_number, "TLS");
  }
}

template <typename Operation>
Task<Status> TlsStream::run_operation(Operation operation) {
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const Progress progress, try_operation(operation));
    if (progress == Progress::kComplete) co_return Status();
    co_await wait_for_socket(progress);
  }
}

Task<> TlsStream::wait_for_socket(Progress progress) {
  DescriptorWatcher& watcher = socket_->get_watcher();
  return progress == Progress::kNeedsRead ? watcher.wait_readable() : watcher.wait_writable();
}

Status TlsStream::take_protocol_error() {
  const bool is_rejected =
      SSL_get_verify_result(session_.get()) != X509_V_OK || is_certificate_alert(ERR_GET_REASON(ERR_peek_error()));
  const std::string text = openssl::take_error_text();
  if (!is_rejected) return make_error(ErrorCode::kUnreachable, "TLS: {}", text);
  return make_error(ErrorCode::kPermissionDenied, "the credential belongs to another cluster than the peer's ({})",
                    text);
}

Task<Result<PeerIdentity>> TlsStream::run_handshake(HandshakeScheduler& scheduler, HandshakeScheduler::HandshakeId id) {
  Result<Progress> progress = Progress::kComplete;
  const auto run_step = [&] { progress = try_operation([this] { return SSL_do_handshake(session_.get()); }); };
  const bool is_accepting = SSL_is_server(session_.get()) == 1;
  const auto schedule_step = [&]() -> Task<> {
    has_pending_step_ = true;
    // A client may fork, which it can do only while no other thread is in OpenSSL.
    co_await scheduler.run_step(id, run_step, /*may_use_worker=*/is_accepting);
    has_pending_step_ = false;
    BIO* socket = SSL_get_rbio(session_.get());
    has_incomplete_client_hello_ = BIO_number_read(socket) > 0 && BIO_number_written(socket) == 0;
  };
  // The caller's first step is cheap, and the listener does not wait long for it.
  if (!is_accepting) {
    run_step();
  } else {
    co_await schedule_step();
  }
  while (progress.is_ok() && *progress != Progress::kComplete) {
    co_await wait_for_socket(*progress);
    co_await schedule_step();
  }
  DCFS_CO_RETURN_IF_ERROR(progress);
  if (has_used_ticket() && ticket_) {
    co_return is_accepting ? TicketIssuer::get_holder(*ticket_) : PeerIdentity{.role = Role::kServer};
  }
  const X509* certificate = SSL_get0_peer_certificate(session_.get());
  if (certificate == nullptr) co_return Status(ErrorCode::kPermissionDenied, "the peer presented no certificate");
  co_return openssl::get_certificate_identity(certificate);
}

RecordSecrets TlsStream::export_record_secrets() const {
  const auto export_secret = [this](bool is_from_listener, RecordCipher::Secret& secret) {
    const std::string_view label = is_from_listener ? "EXPORTER-dcfs-listener-records" : "EXPORTER-dcfs-caller-records";
    DCFS_CHECK(retry_allocation([&] {
      return SSL_export_keying_material(session_.get(), secret.data(), secret.size(), label.data(), label.size(),
                                        nullptr, 0, 0) == 1;
    }));
  };
  const bool is_listener = SSL_is_server(session_.get()) == 1;
  RecordSecrets secrets;
  export_secret(is_listener, secrets.sending);
  export_secret(!is_listener, secrets.receiving);
  return secrets;
}

void TlsStream::enable_read_ahead() { SSL_set_read_ahead(session_.get(), 1); }

Task<Result<size_t>> TlsStream::read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) {
  SSL* session = session_.get();
  if (is_drained_) co_await socket_->get_watcher().wait_readable();
  if (SSL_pending(session) == 0) socket_->peek_arrival_time();
  size_t size = 0;
  DCFS_CO_RETURN_IF_ERROR(
      co_await run_operation([&] { return SSL_read_ex(session, destination.data(), destination.size(), &size); }));
  // The rest of the current record is already decrypted, so this read cannot block.
  size_t overflow_size = 0;
  if (size == destination.size() && !overflow.empty() && SSL_pending(session) > 0) {
    SSL_read_ex(session, overflow.data(), overflow.size(), &overflow_size);
  }
  is_drained_ = size < kRecordSize && SSL_has_pending(session) == 0;
  co_return size + overflow_size;
}

Task<Status> TlsStream::write_all(BufferChain chain) {
  ChainCursor cursor(chain);
  while (!cursor.get_remaining().empty()) {
    co_await yield_if_due();
    const Buffer record = take_record(cursor);
    if (++sent_record_count_ % records_per_key_ == 0) {
      // OpenSSL reads nothing while an update is unsent, so two peers with full sockets would wait for each other.
      co_await socket_->get_watcher().wait_writable();
      if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) co_return take_protocol_error();
    }
    size_t size = 0;
    DCFS_CO_RETURN_IF_ERROR(
        co_await run_operation([&] { return SSL_write_ex(session_.get(), record.data(), record.size(), &size); }));
  }
  co_return Status();
}

}  // namespace dcfs::tcp
