#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "common/units.h"

namespace dcfs::bench {

// Figures of different modes are not comparable.
enum class FullServerMode {
  kRelay,  // An unmodified `dcfs server`. Its drives are files, and its peers relay each byte of the rebuild.
  kFair,   // Without the copies that a real cluster does not make on the server's machine: see run_fair_server().
};

// The defaults are one server's share of the target deployment.
struct FullServerOptions {
  FullServerMode mode = FullServerMode::kRelay;
  std::filesystem::path directory = "/dev/shm";
  uint32_t base_port = 7000;
  uint32_t core_count = 10;
  uint32_t drive_count = 24;
  uint32_t server_count = 240;  // With the real one and the lost one.
  uint32_t client_count = 2000;
  uint32_t stripes_per_task = 128;
  uint64_t read_rate = 1'670'000'000;
  uint64_t read_size = 128 * kKiB;
  uint64_t rebuild_rate = 0;  // Paces the starts of tasks. 0 means unlimited.
  uint64_t checkpoint_rate = 0;
  Duration connect_timeout = 1min;
  Duration warm_up_duration = 5s;
  Duration phase_duration = 10s;
  uint64_t seed = 1;
  bool is_network_trusted = false;  // Turns `encrypt_piece_traffic` off.
};

// Runs one `dcfs server` process as a survivor of a large cluster, whose other members are synthetic, and returns the
// report. Fails at the first wrong byte or failed call.
Result<nlohmann::ordered_json> run_full_server(const FullServerOptions& options);
std::string format_full_server(const nlohmann::ordered_json& report);

}  // namespace dcfs::bench
