#pragma once

#include <array>
#include <filesystem>
#include <vector>

#include "common/config_values.h"
#include "common/units.h"
#include "proto/cluster_map.pb.h"
#include "runtime/tcp/socket_options.h"

namespace dcfs {

inline constexpr uint64_t kMinDriveSize = 64 * kMiB;

inline constexpr auto kServerConfigKeys = std::to_array<ConfigKey>({
    {.name = "id", .description = "A number that is unique in the cluster."},
    {.name = "address", .description = "HOST:PORT at which others reach this server. It also uses PORT + 1."},
    {.name = "listen_host", .description = "The local address to listen on, if it is not HOST."},
    {.name = "rack", .description = "The number of its failure domain. Default: the server is its own."},
    {.name = "placement_rack",
     .description = "Instead of rack: the number of its rack for layout.max_pieces_per_rack. It may change."},
    {.name = "servers", .description = "Addresses of any servers of the cluster, as HOST:PORT.", .is_list = true},
    {.name = "credential", .description = "The server credential file.", .is_path = true},
    {.name = "directory", .description = "Where it keeps its Raft replicas.", .is_path = true},
    {.name = "drives", .description = "Block devices or files.", .is_list = true, .is_path = true},
    {.name = "drive_size", .description = "If set, a missing drive file is created with this size."},
    {.name = "sparse_drive_files",
     .description =
         "For tests: drive files take space only as they fill, so accepted writes can lack it. Default false."},
    {.name = "drive_bandwidth",
     .description = "Bytes per second for each drive, reread on SIGHUP. Default: unlimited."},
    {.name = "network_bandwidth",
     .description = "Bytes per second in each direction, reread on SIGHUP. Default: unlimited."},
    {.name = "data_threads",
     .description = "Threads that move pieces. It uses at most one per drive. Default: one per core, up to 32."},
    {.name = "encrypt_piece_traffic",
     .description = "Whether all file data to and from it is encrypted. Default true."},
    kCongestionControlKey,
    kControlDscpKey,
    kReadDscpKey,
    kBulkDscpKey,
});

struct ServerConfig {
  proto::ServerRecord record;
  std::string listen_address;
  std::string listen_data_address;
  std::vector<std::string> seeds;
  std::filesystem::path credential;
  std::filesystem::path directory;
  std::vector<std::string> drives;
  uint64_t drive_size = 0;
  bool has_sparse_drive_files = false;
  uint64_t drive_bandwidth = 0;
  uint64_t network_bandwidth = 0;
  uint32_t data_thread_count = 1;  // At most the number of drives.
  bool encrypt_piece_traffic = true;
  SocketOptions socket_options = {};
};

Result<ServerConfig> parse_server_config(ConfigValues values);

}  // namespace dcfs
