#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>

#include "runtime/rpc/role.h"

namespace dcfs {

// A pre-shared key of TLS, which replaces both certificates in a handshake with any server of the cluster. Only its
// holder and the servers know the key. The layout is part of the wire format.
struct SessionTicket {
  struct Name {
    std::array<uint8_t, 8> issuer_id;
    std::array<uint8_t, 16> nonce;
    uint8_t role;
    std::array<uint8_t, 32> key_digest;
  };

  Name name;  // Sent in plain text.
  std::array<uint8_t, 32> key;
};

// Derives each ticket's key from its name and the servers' private key, so that servers store nothing.
class TicketIssuer {
 public:
  explicit TicketIssuer(std::span<const uint8_t> private_key);

  SessionTicket issue_ticket(const PeerIdentity& holder) const;
  // Returns nothing for a name of another issuer or format. A forged name has a key that its sender does not know.
  std::optional<SessionTicket> find_ticket(std::span<const uint8_t> name) const;
  // For a result of find_ticket(), once the peer has proved that it has the key.
  static PeerIdentity get_holder(const SessionTicket& ticket);
  // Returns a secret that all servers share, and that is independent of every ticket.
  std::array<uint8_t, 32> derive_server_secret() const;

 private:
  SessionTicket derive_ticket(const SessionTicket::Name& name) const;

  std::array<uint8_t, 32> secret_;
  std::array<uint8_t, 8> id_{};
};

// The ticket of a credential's holder. Thread-safe.
class TicketCache {
 public:
  std::optional<SessionTicket> get_ticket() const {
    const std::lock_guard lock(mutex_);
    return ticket_;
  }
  void set_ticket(const SessionTicket& ticket) {
    const std::lock_guard lock(mutex_);
    ticket_ = ticket;
  }

 private:
  mutable std::mutex mutex_;
  std::optional<SessionTicket> ticket_;
};

}  // namespace dcfs
