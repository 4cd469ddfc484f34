#pragma once

#include <filesystem>

#include "common/status.h"

namespace dcfs::bench::full_server {

// The hidden subcommand of `dcfs-bench bench` that calls run_fair_server().
inline constexpr char kFairServerCommand[] = "fair-server";

// Runs the real server of the fair mode until a signal stops it. It differs from `dcfs server` in two devices:
//
// - Its drives are those of create_model_drive().
// - Each rebuild connection to a synthetic server leads to its own data address, and each read on it to the dataset.
//   So it supplies as much as it fetches, and no other process decrypts and encrypts those bytes again.
Status run_fair_server(const std::filesystem::path& config_path);

}  // namespace dcfs::bench::full_server
