#include "runtime/rpc/session_tickets.h"

#include <openssl/rand.h>

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "runtime/rpc/openssl.h"

namespace dcfs {

static_assert(sizeof(SessionTicket) == 89);

TicketIssuer::TicketIssuer(std::span<const uint8_t> private_key)
    : secret_(openssl::expand_secret(private_key, "dcfs ticket secret")) {
  std::copy_n(openssl::expand_secret(private_key, "dcfs ticket issuer").begin(), id_.size(), id_.begin());
}

SessionTicket TicketIssuer::issue_ticket(const PeerIdentity& holder) const {
  SessionTicket::Name name{
      .issuer_id = id_, .role = static_cast<uint8_t>(holder.role), .key_digest = holder.key_digest};
  DCFS_CHECK(RAND_bytes(name.nonce.data(), name.nonce.size()) == 1);
  return derive_ticket(name);
}

std::optional<SessionTicket> TicketIssuer::find_ticket(std::span<const uint8_t> name) const {
  SessionTicket::Name fields;
  if (name.size() != sizeof(fields)) return std::nullopt;
  std::memcpy(&fields, name.data(), sizeof(fields));
  if (fields.issuer_id != id_ || std::ranges::count(kAllRoles, static_cast<Role>(fields.role)) == 0)
    return std::nullopt;
  return derive_ticket(fields);
}

PeerIdentity TicketIssuer::get_holder(const SessionTicket& ticket) {
  return {static_cast<Role>(ticket.name.role), ticket.name.key_digest};
}

std::array<uint8_t, 32> TicketIssuer::derive_server_secret() const {
  return openssl::expand_secret(secret_, "dcfs server secret");
}

SessionTicket TicketIssuer::derive_ticket(const SessionTicket::Name& name) const {
  return {name, openssl::expand_secret(secret_, {reinterpret_cast<const char*>(&name), sizeof(name)})};
}

}  // namespace dcfs
