#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <vector>

#include "client/file_system.h"
#include "common/config_values.h"
#include "runtime/tcp/socket_options.h"

namespace dcfs {

inline constexpr auto kClientConfigKeys = std::to_array<ConfigKey>({
    {.name = "servers", .description = "Addresses of any servers of the cluster, as HOST:PORT.", .is_list = true},
    {.name = "credential", .description = "The client credential file.", .is_path = true},
    {.name = "administrator_credential",
     .description = "Needed by commands that change or check the cluster. Omit it on deployed clients.",
     .is_path = true},
    {.name = "memory_limit", .description = "Memory for buffered and cached data. Default 1GiB, at least 64MiB."},
    {.name = "io_timeout",
     .description = "How long a call waits during an outage before it fails. Default and minimum 30s, or unlimited."},
    {.name = "transfer_threads",
     .description = "The most threads for bulk network transfers, up to 64. Default half the cores, from 3 to 12."},
    {.name = "encrypt_piece_traffic",
     .description = "Whether file data is encrypted even if a server does not require it. Default false."},
    kCongestionControlKey,
    kControlDscpKey,
    kReadDscpKey,
    kBulkDscpKey,
});

struct ClientConfig {
  std::vector<Address> servers;
  std::filesystem::path credential;
  std::filesystem::path administrator_credential;  // May be empty.
  bool encrypt_piece_traffic = false;
  SocketOptions socket_options = {};
  std::optional<uint32_t> transfer_thread_count;
  FileSystemOptions file_system;
  std::string mount_point = {};  // For the list of clients. It is not read from the file.
  std::string text = {};         // The contents of the file.
};

Result<ClientConfig> load_client_config(const std::filesystem::path& path);
// Like load_client_config(), with `text` as the contents of the file.
Result<ClientConfig> parse_client_config(const std::filesystem::path& path, const std::string& text);

}  // namespace dcfs
