#pragma once

#include <memory>

#include "runtime/rpc/credentials.h"
#include "runtime/rpc/openssl.h"
#include "runtime/tcp/handshake_scheduler.h"
#include "runtime/tcp/record_cipher.h"
#include "runtime/tcp/socket.h"

namespace dcfs::tcp {

// A TLS session on a socket. Until enable_read_ahead, it reads no further than the record that it needs, so that the
// connection can continue without TLS.
class TlsStream : public ByteStream {
 public:
  enum class Side { kConnecting, kAccepting };

  // RFC 8446 allows 2^24.5 records for an AES-GCM key, and OpenSSL never updates a key by itself.
  static constexpr uint64_t kRecordsPerKey = 1 << 24;

  // An accepting side's `credential` must outlive the handshake.
  TlsStream(std::unique_ptr<Socket> socket, const Credential& credential, Side side,
            uint64_t records_per_key = kRecordsPerKey);

  // Makes the connecting side offer `ticket` instead of its certificate. Call it before the handshake.
  void offer_ticket(const SessionTicket& ticket);
  // Whether the completed handshake has used a ticket.
  bool has_used_ticket() const { return SSL_session_reused(session_.get()) == 1; }
  // Returns the peer's identity, or kPermissionDenied if either side rejects the other's certificate.
  Task<Result<PeerIdentity>> run_handshake(HandshakeScheduler& scheduler, HandshakeScheduler::HandshakeId id);
  // Whether the accepting side has read a part of a ClientHello, and waits for the rest.
  bool has_incomplete_client_hello() const { return has_incomplete_client_hello_; }
  // Whether the handshake waits for this side's processor, and not for the peer.
  bool has_pending_step() const { return has_pending_step_; }
  void enable_read_ahead();
  // Requires a completed handshake.
  RecordSecrets export_record_secrets() const;
  Socket& get_socket() { return *socket_; }
  // Ends the use of this object.
  std::unique_ptr<Socket> release_socket() { return std::move(socket_); }

  DeliveryState get_delivery_state() const override { return socket_->get_delivery_state(); }
  Duration get_read_delay() const override { return socket_->get_read_delay(); }
  void detach_executor() override { socket_->detach_executor(); }
  void attach_executor() override { socket_->attach_executor(); }
  Task<Result<size_t>> read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) override;
  Task<Status> write_all(BufferChain chain) override;

 private:
  enum class Progress { kComplete, kNeedsRead, kNeedsWrite };

  // The callbacks of OpenSSL for pre-shared keys.
  static int get_offered_session(SSL* session, const EVP_MD* digest, const uint8_t** name, size_t* name_size,
                                 SSL_SESSION** result);
  static int find_accepted_session(SSL* session, const uint8_t* name, size_t name_size, SSL_SESSION** result);

  // Calls `operation`, an OpenSSL function that returns 1 on success.
  template <typename Operation>
  Result<Progress> try_operation(Operation operation);
  // Repeats `operation` whenever the socket is ready for it.
  template <typename Operation>
  Task<Status> run_operation(Operation operation);
  Task<> wait_for_socket(Progress progress);
  Status take_protocol_error();

  std::unique_ptr<Socket> socket_;
  openssl::Pointer<SSL> session_;
  const TicketIssuer* ticket_issuer_;
  std::optional<SessionTicket> ticket_;  // The one that the connecting side has offered.
  uint64_t records_per_key_;
  uint64_t sent_record_count_ = 0;
  bool has_incomplete_client_hello_ = false;
  bool has_pending_step_ = false;
  bool is_drained_ = false;  // The last read was short and OpenSSL has buffered nothing.
};

}  // namespace dcfs::tcp
