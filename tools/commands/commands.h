#pragma once

#include "cli/command.h"

namespace dcfs {

inline void add_plain_text_flag(CLI::App& command, bool& is_network_trusted) {
  command.add_flag("--plain-text", is_network_trusted, "Turn encrypt_piece_traffic off in the benchmark's own cluster");
}

inline void add_scratch_cluster_options(CLI::App& command, LocalClusterShape& shape) {
  add_shape_options(command, shape);
  add_plain_text_flag(command, shape.is_network_trusted);
}

void add_simulate_command(CLI::App& app);
void add_bench_commands(CLI::App& app);
void add_growth_command(CLI::App& bench_command);
void add_full_server_command(CLI::App& bench_command);
void add_fault_commands(CLI::App& bench_command);
void add_throughput_command(CLI::App& bench_command);
void add_metadata_bench_commands(CLI::App& bench_command);

}  // namespace dcfs
