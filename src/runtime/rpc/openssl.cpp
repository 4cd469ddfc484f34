#include "runtime/rpc/openssl.h"

#include <openssl/err.h>
#include <openssl/hmac.h>

#include "common/allocation.h"
#include "common/check.h"

namespace dcfs::openssl {

std::string take_error_text() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown OpenSSL error" : reason;
}

std::array<uint8_t, SHA256_DIGEST_LENGTH> expand_secret(std::span<const uint8_t> secret, std::string info) {
  info.push_back(1);  // The number of the block.
  std::array<uint8_t, SHA256_DIGEST_LENGTH> block;
  DCFS_CHECK(retry_allocation([&] {
    return HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                reinterpret_cast<const uint8_t*>(info.data()), info.size(), block.data(), nullptr) != nullptr;
  }));
  return block;
}

Result<PeerIdentity> get_certificate_identity(const X509* certificate) {
  std::array<char, ub_common_name + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  std::array<uint8_t, SHA256_DIGEST_LENGTH> key_digest{};
  DCFS_CHECK(
      retry_allocation([&] { return X509_pubkey_digest(certificate, EVP_sha256(), key_digest.data(), nullptr) == 1; }));
  for (const Role role : kAllRoles) {
    if (get_role_name(role) == name.data()) return PeerIdentity{role, key_digest};
  }
  return make_error(ErrorCode::kPermissionDenied, "the certificate has the unknown role \"{}\"", name.data());
}

}  // namespace dcfs::openssl
