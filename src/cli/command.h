#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>

#include "admin/local/local_cluster.h"
#include "common/units.h"
#include "proto/cluster_map.pb.h"

namespace dcfs {

// Runs `action` when `command` was selected. An error is printed, and the process exits with status 1.
void set_action(CLI::App& command, std::function<Status()> action);

// Adds a subcommand with --config, whose value it passes to `action`.
CLI::App& add_client_command(CLI::App& parent, const std::string& name, const std::string& description,
                             std::function<Status(const std::filesystem::path&)> action);
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& size,
                             const std::string& description);
CLI::Option* add_bandwidth_option(CLI::App& command, const std::string& name, uint64_t& bandwidth,
                                  const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description);
void add_shape_options(CLI::App& command, LocalClusterShape& shape);
// Adds the repeatable option --set KEY=VALUE.
void add_settings_option(CLI::App& command, std::vector<proto::SettingRecord>& settings);

// Omits the subcommands that only packages and shells use.
std::vector<const CLI::App*> list_visible_subcommands(const CLI::App& command);

// Bytes that are not UTF-8, as file names may contain, become U+FFFD.
void print_json(const nlohmann::ordered_json& value);
// Writes `line` to standard error, and ignores a failure.
void print_progress(const std::string& line);

void add_cluster_commands(CLI::App& app);
void add_deployment_commands(CLI::App& app);
void add_mount_command(CLI::App& app);
void add_manual_command(CLI::App& app);
// Adds the command that prints the manual page's section about the commands of dcfs-bench.
void add_tools_manual_command(CLI::App& app);
void add_complete_command(CLI::App& app);
void add_status_commands(CLI::App& app);
void add_monitor_command(CLI::App& app);
void add_client_management_commands(CLI::App& app);
void add_top_command(CLI::App& app);
void add_config_commands(CLI::App& app);
void add_operations_commands(CLI::App& app);
void add_upgrade_commands(CLI::App& app);
void add_metadata_commands(CLI::App& app);
void add_fsck_command(CLI::App& app);
void add_volume_commands(CLI::App& app);
void add_usage_command(CLI::App& app);
void add_trash_commands(CLI::App& app);
void add_credential_commands(CLI::App& app);
void add_locate_command(CLI::App& app);

}  // namespace dcfs
