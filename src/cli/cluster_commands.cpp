#include "admin/bootstrap.h"
#include "admin/local/local_cluster.h"
#include "admin/settings_change.h"
#include "cli/command.h"
#include "common/mount_privileges.h"

namespace dcfs {
namespace {

constexpr uint32_t kMaxServerCount = 16'000;
constexpr uint32_t kMaxDriveCount = 1'000;

struct ClusterArguments {
  std::string directory;
  LocalClusterShape shape;
  std::vector<proto::SettingRecord> settings;
  ServerId server = 0;
};

// A restart may repeat the flags of the first `up`, but not change them.
Status check_same_shape(const CLI::App& command, const LocalClusterShape& requested, const LocalClusterShape& stored) {
  const std::initializer_list<std::tuple<const char*, uint64_t, uint64_t>> fields{
      {"--servers", requested.server_count, stored.server_count},
      {"--drives", requested.drives_per_server, stored.drives_per_server},
      {"--racks", requested.rack_count, stored.rack_count},
      {"--base-port", requested.base_port, stored.base_port},
      {"--drive-size", requested.drive_size, stored.drive_size},
      {"--drive-bandwidth", requested.drive_bandwidth, stored.drive_bandwidth},
      {"--network-bandwidth", requested.network_bandwidth, stored.network_bandwidth}};
  for (const auto& [flag, requested_value, stored_value] : fields) {
    if (command.count(flag) == 0 || requested_value == stored_value) continue;
    return make_error(ErrorCode::kAlreadyExists, "the directory already holds a cluster with {} {}, not {}", flag,
                      stored_value, requested_value);
  }
  return {};
}

Result<LocalCluster> start_cluster(const CLI::App& command, const ClusterArguments& arguments) {
  if (!LocalCluster::is_present(arguments.directory)) {
    for (const char* flag : {"--servers", "--drive-size"}) {
      if (command.count(flag) > 0) continue;
      return make_error(ErrorCode::kInvalidArgument, "{} holds no cluster, and creating one requires {}",
                        arguments.directory, flag);
    }
    return LocalCluster::create(arguments.directory, arguments.shape, arguments.settings);
  }
  DCFS_ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments.directory));
  DCFS_RETURN_IF_ERROR(check_same_shape(command, arguments.shape, cluster.get_shape()));
  DCFS_RETURN_IF_ERROR(parse_settings(arguments.settings));
  if (arguments.shape.has_sparse_drives) cluster.enable_sparse_drives();
  DCFS_RETURN_IF_ERROR(cluster.start_all(arguments.settings));
  DCFS_RETURN_IF_ERROR(change_settings(cluster.get_client_config_path(), arguments.settings));
  return cluster;
}

}  // namespace

void add_shape_options(CLI::App& command, LocalClusterShape& shape) {
  command.add_option("--servers", shape.server_count, "The number of servers")->check(CLI::Range(0U, kMaxServerCount));
  command.add_option("--drives", shape.drives_per_server, "Drives per server")->check(CLI::Range(1U, kMaxDriveCount));
  command
      .add_option("--racks", shape.rack_count,
                  "Spread the servers over this many racks, which are the failure domains unless "
                  "layout.max_pieces_per_rack is set")
      ->check(CLI::Range(1U, kMaxServerCount));
  command.add_option("--base-port", shape.base_port, "The first of 4 ports per server")->check(CLI::Range(1, 65535));
  add_size_option(command, "--drive-size", shape.drive_size, "The size of each drive file");
  add_bandwidth_option(command, "--drive-bandwidth", shape.drive_bandwidth, "Bytes per second for each drive");
  add_bandwidth_option(command, "--network-bandwidth", shape.network_bandwidth,
                       "Bytes per second for each server and direction");
}

void add_cluster_commands(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("cluster", "Run a cluster of processes on this machine")->require_subcommand(1);
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto add_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    command.add_option("--dir", arguments->directory, "The directory that holds the cluster")->required();
    return command;
  };
  const auto add_command_on_cluster = [&](const char* name, const char* description,
                                          std::function<Status(LocalCluster&)> action) -> CLI::App& {
    CLI::App& command = add_command(name, description);
    set_action(command, [arguments, action = std::move(action)]() -> Status {
      DCFS_ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(arguments->directory));
      return action(cluster);
    });
    return command;
  };

  CLI::App& up = add_command("up", "Create a cluster, or restart the one in the directory");
  LocalClusterShape& shape = arguments->shape;
  add_shape_options(up, shape);
  up.add_flag("--sparse-drives", shape.has_sparse_drives,
              "For tests: drive files take space only as they fill, and a full file system loses unsynced writes");
  add_settings_option(up, arguments->settings);
  set_action(up, [&up, arguments]() -> Status {
    DCFS_ASSIGN_OR_RETURN(const LocalCluster cluster, start_cluster(up, *arguments));
    fmt::print("{} servers are up. Mount with: dcfs mount --config {} {}MOUNTPOINT\n", cluster.get_shape().server_count,
               cluster.get_client_config_path().string(),
               check_mount_privileges().is_ok() ? "" : fmt::format("-o {} ", kUnprivilegedMountOption));
    return {};
  });

  add_command_on_cluster("down", "Stop every server and keep the data", [](LocalCluster& cluster) {
    cluster.stop_all();
    return Status();
  });
  add_command_on_cluster("start", "Restart one server on what its directory now holds",
                         [arguments](LocalCluster& cluster) { return cluster.restart_server(arguments->server); })
      .add_option("--server", arguments->server, "The server's id")
      ->required();
  add_command_on_cluster("restart", "Restart every server in turn with this program, with no rebuild",
                         [](LocalCluster& cluster) { return cluster.restart_one_by_one(print_progress); });
  CLI::App& add = add_command_on_cluster("add", "Add empty servers", [arguments](LocalCluster& cluster) {
    return cluster.add_servers(arguments->shape.server_count, arguments->shape.drive_size);
  });
  add.add_option("--servers", shape.server_count, "The number of servers to add")
      ->check(CLI::Range(1U, kMaxServerCount))
      ->required();
  add_size_option(add, "--drive-size", shape.drive_size, "The size of their drives, if it differs");
}

}  // namespace dcfs
