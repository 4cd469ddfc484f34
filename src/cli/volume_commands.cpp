#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

#include "cli/client_tasks.h"
#include "client/volume/volume_calls.h"
#include "cluster/files/trash.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint32_t kRootPermissions = 0755;

struct VolumeArguments {
  std::string name;
  proto::VolumeSettings settings;
  bool is_json = false;
};

Result<uint64_t> parse_count(std::string_view text) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc() && end == text.end()) return count;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a positive integer", text);
}

// Passes 0 to `set_limit` for "unlimited". A literal 0 is refused, because it could mean that too.
CLI::Option* add_limit_option(CLI::App& command, const std::string& name, Result<uint64_t> (*parse)(std::string_view),
                              const std::function<void(uint64_t)>& set_limit, const std::string& description) {
  const auto parse_limit = [=](const std::string& text) {
    if (boost::iequals(text, "unlimited") || boost::iequals(text, "none")) return set_limit(0);
    const Result<uint64_t> limit = parse(text);
    if (!limit.is_ok()) throw CLI::ValidationError(name, limit.get_status().get_message());
    if (*limit == 0)
      throw CLI::ValidationError(name, fmt::format("'{}' is not positive; 'unlimited' removes the limit", text));
    set_limit(*limit);
  };
  return command.add_option_function<std::string>(name, parse_limit, description + ", or 'unlimited'");
}

void add_volume_options(CLI::App& command, VolumeArguments& arguments) {
  proto::VolumeSettings& settings = arguments.settings;
  command.add_option("NAME", arguments.name, "The volume, whose directory is /NAME")->required();
  add_limit_option(
      command, "--byte-limit", parse_size, [&settings](uint64_t limit) { settings.set_byte_limit(limit); },
      "The maximum of file bytes")
      ->type_name("SIZE");
  add_limit_option(
      command, "--inode-limit", parse_count, [&settings](uint64_t limit) { settings.set_inode_limit(limit); },
      "The maximum number of files, directories and links")
      ->type_name("N");
  const auto parse_retention = [&settings](const std::string& text) {
    const Result<Duration> retention = parse_duration(text);
    if (!retention.is_ok()) throw CLI::ValidationError("--trash-retention", retention.get_status().get_message());
    settings.set_trash_retention_ms(*retention / 1ms);
  };
  command
      .add_option_function<std::string>("--trash-retention", parse_retention,
                                        "How long the trash keeps an entry. Initially 7d.")
      ->type_name("DURATION");
}

Json describe_limit(uint64_t limit) { return limit == 0 ? Json() : Json(limit); }

void print_volumes_as_json(const proto::ListVolumes::Response& response) {
  Json volumes = Json::array();
  for (const auto& volume : response.volumes()) {
    const proto::VolumeSettings& settings = volume.record().settings();
    volumes.push_back({{"name", volume.record().name()},
                       {"bytes", volume.usage().file_bytes()},
                       {"unlinked_bytes", volume.usage().unlinked_bytes()},
                       {"inodes", volume.usage().inode_count()},
                       {"byte_limit", describe_limit(settings.byte_limit())},
                       {"inode_limit", describe_limit(settings.inode_limit())},
                       {"trash_retention_seconds", to_seconds(get_trash_retention(settings))}});
  }
  print_json({{"volumes", volumes}});
}

void print_volume_table(const proto::ListVolumes::Response& response) {
  constexpr std::string_view kRowFormat = "{:<24} {:>12} {:>12} {:>14} {:>14}\n";
  fmt::print(kRowFormat, "volume", "bytes", "byte limit", "inodes", "inode limit");
  for (const auto& volume : response.volumes()) {
    const proto::VolumeSettings& settings = volume.record().settings();
    fmt::print(kRowFormat, volume.record().name(), format_size(volume.usage().file_bytes()),
               settings.byte_limit() == 0 ? "unlimited" : format_size(settings.byte_limit()),
               volume.usage().inode_count(),
               settings.inode_limit() == 0 ? "unlimited" : std::to_string(settings.inode_limit()));
  }
}

Status run_volume_list(const std::filesystem::path& config_path, bool is_json) {
  proto::ListVolumes::Response response;
  DCFS_RETURN_IF_ERROR(run_cluster_task(config_path, Role::kClient, [&](ClusterClient& cluster) -> Task<Status> {
    const TimePoint deadline = get_time() + timeouts::kCallTimeout;
    do {
      DCFS_CO_ASSIGN_OR_RETURN(response, co_await list_volumes(cluster, timeouts::kLongCallTimeout));
    } while (!response.silent_shard_ids().empty() && get_time() < deadline);
    co_return Status();
  }));
  for (const ShardId shard_id : response.silent_shard_ids()) {
    print_progress(fmt::format("Metadata shard {} does not answer, so the usage may be outdated or too low", shard_id));
  }
  std::ranges::sort(*response.mutable_volumes(), {}, [](const auto& volume) { return volume.record().name(); });
  (is_json ? print_volumes_as_json : print_volume_table)(response);
  return {};
}

Task<Status> run_volume_create(ClusterClient& cluster, const VolumeArguments& arguments) {
  proto::Ownership root;
  root.set_mode(kRootPermissions);
  root.set_user_id(geteuid());
  root.set_group_id(getegid());
  return create_volume(cluster, arguments.name, arguments.settings, root);
}

Task<Status> run_set(ClusterClient& cluster, const VolumeArguments& arguments) {
  if (arguments.settings.ByteSizeLong() == 0) {
    co_return Status(ErrorCode::kInvalidArgument, "expected at least one setting, such as --byte-limit");
  }
  co_return co_await change_volume(cluster, arguments.name, arguments.settings);
}

Task<Status> run_delete(ClusterClient& cluster, const VolumeArguments& arguments) {
  return delete_volume(cluster, arguments.name);
}

}  // namespace

void add_volume_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("volume", "Manage volumes and their limits")->require_subcommand(1);
  const auto arguments = std::make_shared<VolumeArguments>();
  const auto add_change = [&](const std::string& name, const std::string& description, auto* run) -> CLI::App& {
    return add_client_command(parent, name, description, [arguments, run](const auto& path) {
      return run_cluster_task(path, Role::kAdministrator,
                              [&](ClusterClient& cluster) { return run(cluster, *arguments); });
    });
  };
  add_volume_options(add_change("create", "Create a volume", run_volume_create), *arguments);
  add_volume_options(add_change("set", "Change the settings of a volume", run_set), *arguments);
  add_change("delete", "Delete an empty volume", run_delete).add_option("NAME", arguments->name)->required();
  add_client_command(parent, "list", "Show the volumes, their usage and their limits", [arguments](const auto& path) {
    return run_volume_list(path, arguments->is_json);
  }).add_flag("--json", arguments->is_json, "Print JSON");
}

}  // namespace dcfs
