#pragma once

#include <memory>

#include "runtime/credentials.h"
#include "runtime/openssl.h"
#include "runtime/synchronization.h"
#include "runtime/tcp/socket.h"

namespace dcfs::tcp {

// A TLS session on a socket. Until enable_read_ahead, it reads no further than the record that it needs, so that the
// connection can continue in plain text.
class TlsStream : public ByteStream {
 public:
  enum class Side { kConnecting, kAccepting };

  // RFC 8446 allows 2^24.5 records for an AES-GCM key, and OpenSSL never updates a key by itself.
  static constexpr uint64_t kRecordsPerKey = 1 << 24;

  TlsStream(std::unique_ptr<Socket> socket, const Credential& credential, Side side,
            uint64_t records_per_key = kRecordsPerKey);

  // Returns the peer's role, or kPermissionDenied if either side rejects the other's certificate. Handshakes that
  // share `step_lock` run one step per turn of the event loop, so a burst of them barely delays other connections.
  Task<Result<Role>> run_handshake(Semaphore& step_lock);
  void enable_read_ahead();
  // Ends the use of this object.
  std::unique_ptr<Socket> release_socket() { return std::move(socket_); }

  Task<Result<size_t>> read_some(std::span<uint8_t> destination, std::span<uint8_t> overflow) override;
  Task<Status> write_all(BufferChain chain) override;

 private:
  // Repeats `operation`, an OpenSSL call that returns 1 on success, whenever the socket is ready for it.
  template <typename Operation>
  Task<Status> run_operation(Operation operation, Semaphore* step_lock = nullptr);
  Status take_protocol_error();

  std::unique_ptr<Socket> socket_;
  openssl::Pointer<SSL> session_;
  uint64_t records_per_key_;
  uint64_t sent_record_count_ = 0;
  bool is_drained_ = false;  // The last read was short and OpenSSL has buffered nothing.
};

}  // namespace dcfs::tcp
