#include "client/client_config.h"

#include <sys/utsname.h>

#include "client/io_timeout.h"
#include "cluster/address.h"
#include "common/files.h"

namespace dcfs {

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  DCFS_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return parse_client_config(path, text);
}

Result<ClientConfig> parse_client_config(const std::filesystem::path& path, const std::string& text) {
  constexpr uint64_t kMinMemoryLimit = 64 * kMiB;
  constexpr uint32_t kMaxTransferThreadCount = 64;
  DCFS_ASSIGN_OR_RETURN(ConfigValues values, ConfigValues::parse(path, text, kClientConfigKeys));
  ClientConfig config;
  config.text = text;
  config.servers = get_addresses(values, "servers");
  config.credential = values.get_text("credential");
  if (values.contains("administrator_credential")) {
    config.administrator_credential = values.get_text("administrator_credential");
  }
  config.encrypt_piece_traffic = values.get_boolean("encrypt_piece_traffic", false);
  config.socket_options = parse_socket_options(values);
  config.file_system.memory_limit = values.get_size("memory_limit", config.file_system.memory_limit);
  if (config.file_system.memory_limit < kMinMemoryLimit) {
    values.record_error("memory_limit",
                        make_error(ErrorCode::kInvalidArgument, "{} is below the minimum of {}",
                                   format_size(config.file_system.memory_limit), format_size(kMinMemoryLimit)));
  }
  if (values.contains("transfer_threads")) config.transfer_thread_count = values.get_integer("transfer_threads");
  if (config.transfer_thread_count > kMaxTransferThreadCount) {
    values.record_error("transfer_threads", make_error(ErrorCode::kInvalidArgument, "{} is above the maximum of {}",
                                                       *config.transfer_thread_count, kMaxTransferThreadCount));
  }
  if (values.contains(kIoTimeoutName)) {
    const Result<Duration> extension = parse_io_timeout_extension(values.get_text(kIoTimeoutName));
    values.record_error(kIoTimeoutName, extension.get_status());
    if (extension.is_ok()) config.file_system.io_timeout_extension = *extension;
  }
  DCFS_RETURN_IF_ERROR(values.get_status());
  utsname system{};
  DCFS_CHECK(uname(&system) == 0);
  config.file_system.host_name = system.nodename;
  return config;
}

}  // namespace dcfs
