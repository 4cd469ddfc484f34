#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "common/status.h"

namespace dcfs {

// What the holder of a credential may do. Each role includes the ones before it.
// kTeam proves only the possession of a key, whose rights are in the cluster map. The values are part of session
// tickets.
enum class Role : int8_t { kTeam = -1, kClient = 0, kAdministrator = 1, kServer = 2 };

inline constexpr std::array kAllRoles = {Role::kTeam, Role::kClient, Role::kAdministrator, Role::kServer};
// The cluster's authority has signed one certificate for each of these.
inline constexpr std::array kCertifiedRoles = {Role::kClient, Role::kAdministrator, Role::kServer};

using KeyDigest = std::array<uint8_t, 32>;  // SHA-256 of a public key.
using CredentialId = uint64_t;              // Of a team credential. 0 stands for none.

// What a handshake has established about a peer.
struct PeerIdentity {
  CredentialId get_credential_id() const {
    return role == Role::kTeam ? std::bit_cast<std::array<CredentialId, 4>>(key_digest).front() : 0;
  }

  Role role = Role::kClient;
  KeyDigest key_digest{};  // Zeros for a listener that has accepted a ticket.
};

// The names are part of the certificate format.
constexpr std::string_view get_role_name(Role role) {
  constexpr std::array<std::string_view, kAllRoles.size()> kNames = {"team", "client", "administrator", "server"};
  return kNames[static_cast<int>(role) - static_cast<int>(kAllRoles.front())];
}

// Only a server may accept connections. Otherwise the holder of a client credential could impersonate the cluster.
inline Status check_listener_role(Role role) {
  if (role == Role::kServer) return {};
  return make_error(ErrorCode::kPermissionDenied, "the listener has the {} role, expected the server role",
                    get_role_name(role));
}

}  // namespace dcfs
