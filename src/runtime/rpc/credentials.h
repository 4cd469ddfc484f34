#pragma once

#include <filesystem>
#include <memory>

#include "common/ids.h"
#include "common/status.h"
#include "runtime/rpc/role.h"

struct ssl_ctx_st;
struct x509_st;

namespace dcfs {

class TicketCache;
class TicketIssuer;

// A private key, its certificate and the cluster's certificate authority, from one PEM file.
class Credential {
 public:
  static Result<Credential> load(const std::filesystem::path& path);
  static Result<Credential> parse(const std::string& pem);

  // Writes a new, unregistered key for this cluster to the new file `path`.
  Result<KeyDigest> generate_team_credential(const std::filesystem::path& path) const;

  // The argument of parse(). It has the private key.
  const std::string& get_pem() const { return *pem_; }
  Role get_role() const { return identity_.role; }
  CredentialId get_credential_id() const { return identity_.get_credential_id(); }
  const ClusterId& get_cluster_id() const { return cluster_id_; }
  // An OpenSSL context that presents this credential and trusts only its authority. Shared by all copies and threads.
  ssl_ctx_st* get_tls_context() const { return tls_context_.get(); }
  // Both are shared like the context. Only a server has an issuer.
  TicketCache& get_ticket_cache() const { return *ticket_cache_; }
  const TicketIssuer* get_ticket_issuer() const { return ticket_issuer_.get(); }

 private:
  Credential() = default;

  std::shared_ptr<const std::string> pem_;
  PeerIdentity identity_;
  std::shared_ptr<x509_st> authority_;
  ClusterId cluster_id_;
  std::shared_ptr<ssl_ctx_st> tls_context_;
  std::shared_ptr<TicketCache> ticket_cache_;
  std::shared_ptr<const TicketIssuer> ticket_issuer_;
};

// Creates a new cluster identity in `directory`: client.pem, administrator.pem and server.pem, each with mode 0600.
// Refuses to overwrite a file.
Status generate_credentials(const std::filesystem::path& directory);

}  // namespace dcfs
