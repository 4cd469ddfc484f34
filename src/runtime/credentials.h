#pragma once

#include <filesystem>
#include <memory>

#include "common/ids.h"
#include "common/status.h"
#include "runtime/role.h"

namespace dcfs {

// A private key, its certificate and the cluster's certificate authority, from one PEM file.
class Credential {
 public:
  static Result<Credential> load(const std::filesystem::path& path);

  Role get_role() const;
  const ClusterId& get_cluster_id() const;
};

// Creates a new cluster identity in `directory`: client.pem, administrator.pem and server.pem, each with mode 0600.
// Refuses to overwrite a file.
Status generate_credentials(const std::filesystem::path& directory);

}  // namespace dcfs
