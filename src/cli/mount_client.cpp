#include "cli/mount_client.h"

namespace dcfs {

void apply_mount_options(ClientConfig& config, const fuse::KernelOptions& fuse_options, std::string mount_point) {
  config.mount_point = std::move(mount_point);
  if (fuse_options.io_timeout_extension) config.file_system.io_timeout_extension = *fuse_options.io_timeout_extension;
}

Lineage read_lineage(ClientRuntime& client) {
  Lineage lineage;
  client.get_loop().run_function([&] { lineage = get_lineage(client.get_cluster().get_map()); });
  return lineage;
}

Status serve_mount(ClientRuntime& client, MountOptions options) {
  client.get_loop().run_function([&] { client.open_mount_connections(); });
  options.lineage_id = read_lineage(client).id;
  options.fuse_options.memory_limit = client.get_config().file_system.memory_limit;
  options.client_id = client.get_client_id();
  options.config_text = client.get_config().text;
  options.credential_pem = client.get_credential().get_pem();
  DCFS_RETURN_IF_ERROR(run_fuse_mount(client.get_loop(), client.get_file_system(), std::move(options)));
  return client.disconnect_file_system();
}

}  // namespace dcfs
