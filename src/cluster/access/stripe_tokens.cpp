#include "cluster/access/stripe_tokens.h"

#include <openssl/crypto.h>

#include <cstring>

#include "runtime/rpc/openssl.h"

namespace dcfs {
namespace {

constexpr size_t kMacSize = 16;

// A write token is this range and a MAC of three fields. A read token is only a MAC, of two fields.
struct IdRange {
  StripeId first_id = 0;
  uint64_t count = 0;
};

}  // namespace

std::string StripeTokens::make_read_token(CredentialId credential_id, StripeId stripe_id) const {
  return compute_mac({credential_id, stripe_id});
}

std::string StripeTokens::make_write_token(CredentialId credential_id, StripeId first_id, uint64_t count) const {
  const IdRange range{first_id, count};
  return std::string(reinterpret_cast<const char*>(&range), sizeof(range)) +
         compute_mac({credential_id, first_id, count});
}

Status StripeTokens::check_token(CredentialId credential_id, StripeId stripe_id, std::string_view token,
                                 bool is_write) const {
  if (credential_id == 0) return {};
  std::string expected;
  if (token.size() == sizeof(IdRange) + kMacSize) {
    IdRange range;
    std::memcpy(&range, token.data(), sizeof(range));
    if (stripe_id - range.first_id < range.count)
      expected = make_write_token(credential_id, range.first_id, range.count);
  } else if (token.size() == kMacSize && !is_write) {
    expected = make_read_token(credential_id, stripe_id);
  }
  if (!expected.empty() && CRYPTO_memcmp(expected.data(), token.data(), token.size()) == 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "access_token does not permit {} stripe {:#x}",
                    is_write ? "writing" : "reading", stripe_id);
}

std::string StripeTokens::compute_mac(std::initializer_list<uint64_t> fields) const {
  const auto mac = openssl::expand_secret(
      secret_, {reinterpret_cast<const char*>(fields.begin()), fields.size() * sizeof(uint64_t)});
  return {mac.begin(), mac.begin() + kMacSize};
}

}  // namespace dcfs
