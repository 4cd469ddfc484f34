#include "runtime/rpc/credentials.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <span>

#include "common/files.h"
#include "common/units.h"
#include "runtime/rpc/openssl.h"
#include "runtime/rpc/session_tickets.h"

namespace dcfs {
namespace {

using openssl::Pointer;

constexpr size_t kMaxPeerCertificateBytes = 8 * kKiB;
constexpr size_t kClusterIdBytes = 16;
constexpr mode_t kFileMode = 0600;

struct Identity {
  Pointer<EVP_PKEY> key;
  Pointer<X509> certificate;
};

bool add_extension(X509* certificate, int extension_id, const char* value) {
  const Pointer<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

// Without an `authority`, the identity signs itself. The validity period covers every date, so that a wrong clock
// cannot disconnect a cluster.
Result<Identity> create_identity(std::string_view name, long serial_number, const Identity* authority) {
  Identity identity{Pointer<EVP_PKEY>(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519")), Pointer<X509>(X509_new())};
  const Identity& issuer = authority == nullptr ? identity : *authority;
  X509* certificate = identity.certificate.get();
  const bool is_created =
      identity.key && certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set(X509_get_serialNumber(certificate), serial_number) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC,
                                 reinterpret_cast<const uint8_t*>(name.data()), name.size(), -1, 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
      X509_set_pubkey(certificate, identity.key.get()) == 1 &&
      add_extension(certificate, NID_basic_constraints,
                    authority == nullptr && name != get_role_name(Role::kTeam) ? "critical,CA:TRUE,pathlen:0"
                                                                               : "critical,CA:FALSE") &&
      X509_sign(certificate, issuer.key.get(), nullptr) > 0;
  if (is_created) return identity;
  return make_error(ErrorCode::kInternal, "cannot create the {} certificate: {}", name, openssl::take_error_text());
}

Status write_credential_file(const std::filesystem::path& path, const Identity& identity, const X509* authority) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kFileMode);
  if (descriptor < 0) return make_system_error(errno, "cannot create " + path.string());
  const Pointer<BIO> file(BIO_new_fd(descriptor, BIO_CLOSE));
  const bool is_written =
      PEM_write_bio_PrivateKey(file.get(), identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1 &&
      PEM_write_bio_X509(file.get(), identity.certificate.get()) == 1 &&
      PEM_write_bio_X509(file.get(), authority) == 1 && fsync(descriptor) == 0;
  if (is_written) return {};
  const Status error = make_system_error(errno, "cannot write " + path.string());
  unlink(path.c_str());
  return error;
}

// Access for the group is allowed, so that several users of a machine can share a client credential.
Status check_file_mode(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & S_IRWXO) == 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "every user can access it (mode {:04o}); run `chmod 600 {}`",
                    status.st_mode & ALLPERMS, path.string());
}

// Makes an encrypted PEM block fail instead of prompting on the terminal.
int refuse_password(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) { return -1; }

ClusterId compute_cluster_id(const X509* authority) {
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  DCFS_CHECK(X509_digest(authority, EVP_sha256(), digest.data(), nullptr) == 1);
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(kClusterIdBytes), ""));
}

bool is_team_certificate(const X509* certificate) {
  const Result<PeerIdentity> identity = openssl::get_certificate_identity(certificate);
  const EVP_PKEY* key = X509_get0_pubkey(certificate);
  return identity.is_ok() && identity->role == Role::kTeam && key != nullptr &&
         EVP_PKEY_get_id(key) == EVP_PKEY_ED25519;
}

// The authority's key no longer exists, so a team's certificate signs itself. The handshake proves the possession of
// its key, and the RPC server then requires that the key is registered.
int verify_certificate(int is_valid, X509_STORE_CTX* context) {
  if (is_valid == 1 || X509_STORE_CTX_get_error(context) != X509_V_ERR_DEPTH_ZERO_SELF_SIGNED_CERT ||
      !is_team_certificate(X509_STORE_CTX_get0_cert(context))) {
    return is_valid;
  }
  X509_STORE_CTX_set_error(context, X509_V_OK);
  return 1;
}

Result<std::shared_ptr<SSL_CTX>> create_tls_context(const Identity& identity, X509* authority) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  // OpenSSL's own tickets are disabled because they would arrive after a connection has left TLS.
  // The key exchange is part of the protocol, like the cipher: with P-384, a handshake takes five times the CPU time.
  const bool is_configured =
      context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 && SSL_CTX_set_num_tickets(context, 0) == 1 &&
      SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
      SSL_CTX_use_certificate(context, identity.certificate.get()) == 1 &&
      SSL_CTX_use_PrivateKey(context, identity.key.get()) == 1 && SSL_CTX_check_private_key(context) == 1 &&
      X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority) == 1;
  if (!is_configured) return Status(ErrorCode::kInvalidArgument, openssl::take_error_text());
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify_certificate);
  SSL_CTX_set_max_cert_list(context, kMaxPeerCertificateBytes);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);  // Frames carry their own lengths.
  // openssl.cnf can set it. The kernel would then keep encrypting after the connection has left TLS.
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_KTLS);
  return owner;
}

std::shared_ptr<const TicketIssuer> create_ticket_issuer(const EVP_PKEY* key) {
  std::array<uint8_t, 32> bytes{};
  size_t size = bytes.size();
  const bool has_bytes = EVP_PKEY_get_raw_private_key(key, bytes.data(), &size) == 1 && size == bytes.size();
  auto issuer = has_bytes ? std::make_shared<const TicketIssuer>(bytes) : nullptr;
  OPENSSL_cleanse(bytes.data(), bytes.size());
  return issuer;
}

}  // namespace

Result<Credential> Credential::load(const std::filesystem::path& path) {
  const Result<std::string> pem = read_text_file(path);
  DCFS_RETURN_IF_ERROR(pem.get_status().add_context("credential"));
  Result<Credential> credential = parse(*pem);
  ERR_clear_error();
  if (const Status status = check_file_mode(path); credential.is_ok() && !status.is_ok()) credential = status;
  if (credential.is_ok()) return credential;
  return credential.get_status().add_context("invalid credential " + path.string());
}

Result<Credential> Credential::parse(const std::string& pem) {
  const Pointer<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  Identity identity;
  identity.certificate.reset(PEM_read_bio_X509(input.get(), nullptr, refuse_password, nullptr));
  Pointer<X509> authority(PEM_read_bio_X509(input.get(), nullptr, refuse_password, nullptr));
  BIO_reset(input.get());
  identity.key.reset(PEM_read_bio_PrivateKey(input.get(), nullptr, refuse_password, nullptr));
  if (!identity.key || !identity.certificate || !authority) {
    return Status(ErrorCode::kInvalidArgument,
                  "expected a private key, its certificate and the authority's certificate in PEM format");
  }
  if (!is_team_certificate(identity.certificate.get()) &&
      X509_verify(identity.certificate.get(), X509_get0_pubkey(authority.get())) != 1) {
    return Status(ErrorCode::kInvalidArgument, "the certificate was not issued by the authority in the file");
  }
  Credential credential;
  DCFS_ASSIGN_OR_RETURN(const PeerIdentity holder, openssl::get_certificate_identity(identity.certificate.get()));
  credential.identity_ = holder;
  credential.pem_ = std::make_shared<const std::string>(pem);
  DCFS_ASSIGN_OR_RETURN(credential.tls_context_, create_tls_context(identity, authority.get()));
  credential.cluster_id_ = compute_cluster_id(authority.get());
  credential.authority_ = std::move(authority);
  credential.ticket_cache_ = std::make_shared<TicketCache>();
  if (holder.role == Role::kServer) credential.ticket_issuer_ = create_ticket_issuer(identity.key.get());
  if (credential.ticket_issuer_) credential.ticket_cache_->set_ticket(credential.ticket_issuer_->issue_ticket(holder));
  return credential;
}

Result<KeyDigest> Credential::generate_team_credential(const std::filesystem::path& path) const {
  DCFS_ASSIGN_OR_RETURN(const Identity identity, create_identity(get_role_name(Role::kTeam), 1, nullptr));
  DCFS_ASSIGN_OR_RETURN(const PeerIdentity holder, openssl::get_certificate_identity(identity.certificate.get()));
  DCFS_RETURN_IF_ERROR(write_credential_file(path, identity, authority_.get()));
  return holder.key_digest;
}

Status generate_credentials(const std::filesystem::path& directory) {
  const auto get_path = [&](Role role) { return directory / fmt::format("{}.pem", get_role_name(role)); };
  DCFS_RETURN_IF_ERROR(ensure_directory(directory));
  std::error_code error;
  for (const Role role : kCertifiedRoles) {
    if (std::filesystem::exists(get_path(role), error)) {
      return make_error(ErrorCode::kAlreadyExists, "credential {} already exists", get_path(role).string());
    }
  }
  long serial_number = 1;
  DCFS_ASSIGN_OR_RETURN(const Identity authority, create_identity("dcfs cluster authority", serial_number, nullptr));
  for (const Role role : kCertifiedRoles) {
    DCFS_ASSIGN_OR_RETURN(const Identity identity, create_identity(get_role_name(role), ++serial_number, &authority));
    DCFS_RETURN_IF_ERROR(write_credential_file(get_path(role), identity, authority.certificate.get()));
  }
  return sync_directory(directory);
}

}  // namespace dcfs
