#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/status.h"

namespace dcfs {

// What the holder of a credential may do. Each role includes the ones before it.
enum class Role : uint8_t { kClient, kAdministrator, kServer };

inline constexpr std::array kAllRoles = {Role::kClient, Role::kAdministrator, Role::kServer};

// The names are part of the certificate format.
constexpr std::string_view get_role_name(Role role) {
  constexpr std::array<std::string_view, kAllRoles.size()> kNames = {"client", "administrator", "server"};
  return kNames[static_cast<size_t>(role)];
}

// Only a server may accept connections. Otherwise the holder of a client credential could impersonate the cluster.
inline Status check_listener_role(Role role) {
  if (role == Role::kServer) return {};
  return make_error(ErrorCode::kPermissionDenied, "the listener has the {} role, expected the server role",
                    get_role_name(role));
}

}  // namespace dcfs
