#pragma once

#include "common/ids.h"
#include "runtime/rpc/rpc.h"

namespace dcfs {

// A piece names no file, so a shard gives a team a token for each stripe that it may access, and storage servers
// require it. A token is a MAC under the servers' secret, and is valid for one credential.
class StripeTokens {
 public:
  explicit StripeTokens(const RpcEndpoint& server_endpoint) : secret_(server_endpoint.derive_server_secret()) {}

  std::string make_read_token(CredentialId credential_id, StripeId stripe_id) const;
  // Permits writing and reading the stripes in [first_id, first_id + count).
  std::string make_write_token(CredentialId credential_id, StripeId first_id, uint64_t count) const;

  // Succeeds for any token if `credential_id` is 0.
  Status check_token(CredentialId credential_id, StripeId stripe_id, std::string_view token, bool is_write) const;

 private:
  std::string compute_mac(std::initializer_list<uint64_t> fields) const;

  std::array<uint8_t, 32> secret_;
};

}  // namespace dcfs
