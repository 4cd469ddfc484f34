#pragma once

#include <openssl/ssl.h>

#include <array>
#include <memory>
#include <span>
#include <string>

#include "runtime/rpc/session_tickets.h"

// Helpers shared by the code that calls OpenSSL.
namespace dcfs::openssl {

struct Deleter {
  void operator()(BIO* bio) const { BIO_free(bio); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(SSL* session) const { SSL_free(session); }
  void operator()(X509* certificate) const { X509_free(certificate); }
  void operator()(X509_EXTENSION* extension) const { X509_EXTENSION_free(extension); }
};

template <typename T>
using Pointer = std::unique_ptr<T, Deleter>;

// Returns the reason of the first error in this thread's error queue, and clears the queue.
std::string take_error_text();
// Returns the first block of HKDF-Expand (RFC 5869) with SHA-256.
std::array<uint8_t, SHA256_DIGEST_LENGTH> expand_secret(std::span<const uint8_t> secret, std::string info);
// The role is the common name of the certificate's subject.
Result<PeerIdentity> get_certificate_identity(const X509* certificate);

}  // namespace dcfs::openssl
