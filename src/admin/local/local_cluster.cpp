#include "admin/local/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <numeric>

#include "admin/bootstrap.h"
#include "admin/recovery/lineage/move_confirmation.h"
#include "admin/root_directory.h"
#include "admin/upgrade/rolling_restart.h"
#include "client/client_runtime.h"
#include "common/core_count.h"
#include "server/server_config.h"

namespace dcfs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalClusterShape, server_count, drives_per_server, rack_count, base_port,
                                   drive_size, drive_bandwidth, network_bandwidth)

namespace {

namespace fs = std::filesystem;

constexpr int kDescriptionVersion = 1;
constexpr uint32_t kPortsPerServer = 4;
constexpr uint32_t kMaxSeedsPerServer = 64;
constexpr Duration kStartTimeout = 3min;

std::vector<ServerId> make_id_range(ServerId begin, ServerId end) {
  std::vector<ServerId> ids(end - begin);
  std::iota(ids.begin(), ids.end(), begin);
  return ids;
}

// Defers SIGHUP, SIGINT and SIGTERM in this thread, so that cluster.json describes whatever an interruption leaves.
class SignalDeferral {
 public:
  SignalDeferral() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, signal_number);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
  }
  SignalDeferral(const SignalDeferral&) = delete;
  SignalDeferral& operator=(const SignalDeferral&) = delete;
  ~SignalDeferral() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

Status check_drive_size(uint64_t drive_size) {
  if (drive_size >= kMinDriveSize) return {};
  return make_error(ErrorCode::kInvalidArgument, "the drive size {} is below the minimum of {}",
                    format_size(drive_size), format_size(kMinDriveSize));
}

}  // namespace

LocalCluster::LocalCluster(const fs::path& directory, const LocalClusterShape& shape)
    : directory_(fs::absolute(directory).lexically_normal()), shape_(shape) {}

bool LocalCluster::is_present(const fs::path& directory) {
  std::error_code error;
  return fs::exists(directory / "cluster.json", error);
}

Result<LocalCluster> LocalCluster::create(const fs::path& directory, const LocalClusterShape& shape,
                                          const std::vector<proto::SettingRecord>& settings) {
  DCFS_ASSIGN_OR_RETURN(const ClusterSettings parsed_settings, parse_settings(settings));
  LocalCluster cluster(directory, shape);
  cluster.shape_.has_placement_racks = shape.rack_count > 0 && parsed_settings.max_pieces_per_rack > 0;
  DCFS_RETURN_IF_ERROR(check_domain_count(parsed_settings, shape.server_count, false));
  if (shape.rack_count > 0 && !cluster.shape_.has_placement_racks)
    DCFS_RETURN_IF_ERROR(check_domain_count(parsed_settings, shape.rack_count, true));
  DCFS_RETURN_IF_ERROR(cluster.validate_shape());

  std::vector<fs::path> new_paths;
  for (const char* name : {"cluster.json", "client.toml", "credentials", "config", "logs"}) {
    new_paths.push_back(cluster.directory_ / name);
  }
  for (ServerId id = 0; id < shape.server_count; ++id) new_paths.push_back(cluster.get_server_directory(id));
  std::error_code error;
  for (const fs::path& path : new_paths) {
    if (!fs::exists(path, error)) continue;
    return make_error(ErrorCode::kAlreadyExists, "{} already exists, but there is no cluster.json beside it",
                      path.string());
  }
  Status status = cluster.create_files();
  if (status.is_ok()) status = cluster.check_free_space(shape.server_count, shape.drive_size);
  if (status.is_ok()) status = cluster.start_all(settings);
  if (!status.is_ok()) {
    cluster.stop_all();
    for (const fs::path& path : new_paths) fs::remove_all(path, error);
    return status;
  }
  return cluster;
}

Result<LocalCluster> LocalCluster::open(const fs::path& directory) {
  const fs::path path = directory / "cluster.json";
  DCFS_ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  try {
    const auto description = nlohmann::json::parse(text);
    if (description.at("version") != kDescriptionVersion) {
      return make_error(ErrorCode::kUnsupported, "{} has version {}, but this release reads version {}", path.string(),
                        description.at("version").dump(), kDescriptionVersion);
    }
    LocalCluster cluster(directory, description.at("shape"));
    cluster.shape_.has_placement_racks = description.value("placement_racks", false);
    cluster.shape_.has_sparse_drives = description.value("sparse_drives", false);
    DCFS_RETURN_IF_ERROR(cluster.validate_shape());
    cluster.is_initialized_ = description.value("initialized", true);
    for (ServerId id = 0; id < cluster.shape_.server_count; ++id) {
      const auto& server = description.at("servers").at(id);
      cluster.processes_.push_back(
          {server.at("pids").empty() ? 0 : server.at("pids")[0].get<pid_t>(), server.at("process_start_time")});
    }
    return cluster;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", path.string(), error.what());
  }
}

Status LocalCluster::start_all(const std::vector<proto::SettingRecord>& settings) {
  // The servers of an interrupted creation may not listen yet, and only their parent learns when they do.
  if (!is_initialized_) stop_all();
  std::vector<ServerId> ids = make_id_range(0, shape_.server_count);
  std::erase_if(ids, [&](ServerId id) { return is_process_running(processes_[id]); });
  DCFS_RETURN_IF_ERROR(start_servers(ids));
  if (!is_initialized_) return initialize(settings);
  // This command has started every server, so none is a copy. A failure matters only if addresses have changed.
  const Status confirmation = ids.size() == shape_.server_count ? confirm_addresses() : Status();
  const Status readiness = wait_for_servers(ids);
  return readiness.is_ok() || confirmation.is_ok() ? readiness : confirmation;
}

Status LocalCluster::confirm_addresses() const {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(get_client_config_path(), Role::kAdministrator));
  const auto new_addresses = client->get_loop().run_task(
      [&] { return recovery::confirm_moves(client->get_cluster().get_endpoint(), client->get_config().servers); });
  return new_addresses.get_status();
}

Status LocalCluster::restart_server(ServerId id) {
  if (id >= shape_.server_count) {
    return make_error(ErrorCode::kNotFound, "there is no server {}: the ids are 0 to {}", id, shape_.server_count - 1);
  }
  stop_processes({processes_[id]}, SIGTERM);
  return start_servers({id});
}

Status LocalCluster::restart_with_drive_bandwidth(ServerId id, uint64_t drive_bandwidth) {
  ConfigValues values = make_server_config(id);
  values.set("drive_bandwidth", {std::to_string(drive_bandwidth)});
  DCFS_RETURN_IF_ERROR(values.save(get_server_config_path(id), kServerConfigKeys));
  return restart_server(id);
}

Status LocalCluster::set_throttles(uint64_t drive_bandwidth, uint64_t network_bandwidth) {
  shape_.network_bandwidth = network_bandwidth;
  shape_.drive_bandwidth = drive_bandwidth;
  for (ServerId id = 0; id < shape_.server_count; ++id) {
    DCFS_ASSIGN_OR_RETURN(ConfigValues values, ConfigValues::load(get_server_config_path(id), kServerConfigKeys));
    values.set("drive_bandwidth", {std::to_string(drive_bandwidth)});
    values.set("network_bandwidth", {std::to_string(network_bandwidth)});
    DCFS_RETURN_IF_ERROR(values.save(get_server_config_path(id), kServerConfigKeys));
    send_signal(processes_[id], SIGHUP);
  }
  return write_description();
}

Status LocalCluster::restart_one_by_one(const std::function<void(const std::string&)>& report_progress) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(get_client_config_path(), Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  const auto restart_servers = [this](const std::vector<proto::ServerRecord>& servers) -> Status {
    for (const proto::ServerRecord& server : servers) DCFS_RETURN_IF_ERROR(restart_server(server.id()));
    return {};
  };
  return run_rolling_restart(
      *client, {.restart_servers = restart_servers, .report_progress = report_progress, .step_timeout = kStartTimeout});
}

Status LocalCluster::add_servers(uint32_t count, uint64_t drive_size) {
  if (drive_size == 0) drive_size = shape_.drive_size;
  DCFS_RETURN_IF_ERROR(check_drive_size(drive_size));
  DCFS_RETURN_IF_ERROR(check_free_space(count, drive_size));
  const ServerId first_id = shape_.server_count;
  shape_.server_count += count;
  DCFS_RETURN_IF_ERROR(validate_shape());
  processes_.resize(shape_.server_count);
  DCFS_RETURN_IF_ERROR(write_configs(first_id, drive_size));
  const std::vector<ServerId> ids = make_id_range(first_id, shape_.server_count);
  DCFS_RETURN_IF_ERROR(start_servers(ids));
  return wait_for_servers(ids);
}

void LocalCluster::stop_all() { stop_processes(processes_, SIGTERM); }

fs::path LocalCluster::get_server_directory(ServerId id) const { return directory_ / fmt::format("server-{}", id); }

std::vector<std::string> LocalCluster::list_drives(ServerId id) const {
  std::vector<std::string> drives;
  drives.reserve(shape_.drives_per_server);
  for (uint32_t index = 0; index < shape_.drives_per_server; ++index) {
    drives.push_back(get_server_directory(id) / fmt::format("drive-{}", index));
  }
  return drives;
}

Status LocalCluster::validate_shape() const {
  if (shape_.base_port + uint64_t{shape_.server_count} * kPortsPerServer > UINT16_MAX + 1) {
    return make_error(ErrorCode::kInvalidArgument, "{} servers with {} ports each from base port {} exceed port 65535",
                      shape_.server_count, kPortsPerServer, shape_.base_port);
  }
  if (shape_.rack_count > shape_.server_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} racks are more than the {} servers", shape_.rack_count,
                      shape_.server_count);
  }
  DCFS_RETURN_IF_ERROR(check_drive_size(shape_.drive_size));
  return parse_server_config(make_server_config(0)).get_status();
}

Status LocalCluster::check_free_space(uint32_t server_count, uint64_t drive_size) const {
  if (shape_.has_sparse_drives) return {};
  std::error_code error;
  const fs::space_info space = fs::space(directory_, error);
  const uint64_t drive_count = uint64_t{server_count} * shape_.drives_per_server;
  // A file system without a size limit has a capacity of 0. The servers report any other error.
  if (error || space.capacity == 0 || space.available / drive_count >= drive_size) return {};
  return make_error(ErrorCode::kNoSpace,
                    "{} drive files of {} exceed the {} that are free in {}; lower --drive-size, or for a disposable "
                    "cluster use `dcfs cluster up --sparse-drives`",
                    drive_count, format_size(drive_size), format_size(space.available), directory_.string());
}

Status LocalCluster::create_files() {
  const SignalDeferral deferral;
  processes_.resize(shape_.server_count);
  for (const char* name : {"credentials", "config"}) DCFS_RETURN_IF_ERROR(ensure_directory(directory_ / name));
  DCFS_RETURN_IF_ERROR(generate_credentials(directory_ / "credentials"));
  DCFS_RETURN_IF_ERROR(write_configs(0, shape_.drive_size));
  return write_description();
}

Status LocalCluster::initialize(const std::vector<proto::SettingRecord>& settings) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(get_client_config_path(), Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(client->get_loop().run_task([&] {
    return initialize_cluster(client->get_cluster(), list_addresses(shape_.server_count), settings, kStartTimeout);
  }));
  DCFS_RETURN_IF_ERROR(assign_root_directory(*client));
  is_initialized_ = true;
  return write_description();
}

Status LocalCluster::start_servers(const std::vector<ServerId>& ids) {
  DCFS_RETURN_IF_ERROR(ensure_directory(directory_ / "logs"));
  std::optional<SignalDeferral> deferral(std::in_place);
  std::vector<Result<BackgroundProcess>> children;
  for (const ServerId id : ids) {
    std::vector<std::string> arguments{"server", "--config", get_server_config_path(id)};
    // It is not in the configuration, which release 0.2.2 must be able to read.
    if (shape_.has_sparse_drives) arguments.emplace_back("--sparse-drive-files=true");
    const auto& child = children.emplace_back(
        BackgroundProcess::spawn(arguments, directory_ / "logs" / fmt::format("server-{}.log", id)));
    if (child.is_ok()) processes_[id] = child->get_identity();
  }
  // The file is read again, because a concurrent command may have restarted another server.
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor lock, open_descriptor(directory_, O_RDONLY | O_DIRECTORY));
  ::flock(lock.get(), LOCK_EX);
  if (const auto stored = open(directory_); stored.is_ok()) {
    shape_.server_count = std::max(shape_.server_count, stored->shape_.server_count);
    processes_.resize(shape_.server_count);
    is_initialized_ |= stored->is_initialized_;
    for (ServerId id = 0; id < stored->shape_.server_count; ++id) {
      if (!std::ranges::binary_search(ids, id)) processes_[id] = stored->processes_[id];
    }
  }
  Status first_failure = write_description();
  ::flock(lock.get(), LOCK_UN);
  deferral.reset();
  for (size_t index = 0; index < ids.size(); ++index) {
    auto& child = children[index];
    const Status status = child.is_ok() ? child->wait_until_started(kStartTimeout) : child.get_status();
    if (first_failure.is_ok()) first_failure = status.add_context(fmt::format("server {}", ids[index]));
  }
  return first_failure;
}

Status LocalCluster::wait_for_servers(const std::vector<ServerId>& ids) const {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(get_client_config_path(), Role::kClient));
  return client->get_loop().run_task([&] { return wait_until_ready(client->get_cluster(), ids, kStartTimeout); });
}

std::string LocalCluster::get_address(ServerId id) const {
  return fmt::format("127.0.0.1:{}", shape_.base_port + id * kPortsPerServer);
}

std::vector<std::string> LocalCluster::list_addresses(uint32_t max_count) const {
  std::vector<std::string> addresses(std::min(max_count, shape_.server_count));
  for (ServerId id = 0; id < addresses.size(); ++id) addresses[id] = get_address(id);
  return addresses;
}

fs::path LocalCluster::get_server_config_path(ServerId id) const {
  return directory_ / "config" / fmt::format("server-{}.toml", id);
}

ConfigValues LocalCluster::make_server_config(ServerId id) const {
  const auto make_relative = [&](const fs::path& path) {
    return path.lexically_relative(directory_ / "config").string();
  };
  std::vector<std::string> drives = list_drives(id);
  std::ranges::transform(drives, drives.begin(), make_relative);
  ConfigValues values;
  values.set("id", {std::to_string(id)});
  values.set("address", {get_address(id)});
  if (shape_.rack_count > 0)
    values.set(shape_.has_placement_racks ? "placement_rack" : "rack", {std::to_string(id % shape_.rack_count)});
  values.set("servers", list_addresses(kMaxSeedsPerServer));
  values.set("credential", {"../credentials/server.pem"});
  values.set("directory", {make_relative(get_server_directory(id))});
  values.set("drives", drives);
  values.set("drive_size", {std::to_string(shape_.drive_size)});
  values.set("drive_bandwidth", {std::to_string(shape_.drive_bandwidth)});
  values.set("network_bandwidth", {std::to_string(shape_.network_bandwidth)});
  if (shape_.is_network_trusted) values.set("encrypt_piece_traffic", {"false"});
  // The servers share this machine's cores.
  values.set("data_threads", {std::to_string(std::max(get_available_core_count() / shape_.server_count, 1U))});
  return values;
}

Status LocalCluster::write_configs(ServerId first_id, uint64_t drive_size) const {
  for (ServerId id = first_id; id < shape_.server_count; ++id) {
    ConfigValues values = make_server_config(id);
    values.set("drive_size", {std::to_string(drive_size)});
    DCFS_RETURN_IF_ERROR(values.save(get_server_config_path(id), kServerConfigKeys));
  }
  ConfigValues client;
  if (first_id > 0) {
    DCFS_ASSIGN_OR_RETURN(client, ConfigValues::load(get_client_config_path(), kClientConfigKeys));
  } else {
    // Absolute paths keep a copy of the file usable in another directory.
    client.set("credential", {directory_ / "credentials/client.pem"});
    client.set("administrator_credential", {directory_ / "credentials/administrator.pem"});
  }
  client.set("servers", list_addresses(shape_.server_count));
  return client.save(get_client_config_path(), kClientConfigKeys);
}

Status LocalCluster::write_description() const {
  nlohmann::json description{{"version", kDescriptionVersion}, {"shape", shape_}, {"initialized", is_initialized_}};
  if (shape_.has_placement_racks) description["placement_racks"] = true;
  if (shape_.has_sparse_drives) description["sparse_drives"] = true;
  for (ServerId id = 0; id < shape_.server_count; ++id) {
    description["servers"].push_back(
        {{"id", id},
         {"pids", processes_[id].pid == 0 ? std::vector<pid_t>() : std::vector{processes_[id].pid}},
         {"process_start_time", processes_[id].start_time},
         {"address", get_address(id)},
         {"rack", shape_.rack_count > 0 ? id % shape_.rack_count : id},
         {"directory", get_server_directory(id)},
         {"drives", list_drives(id)}});
  }
  return replace_text_file(directory_ / "cluster.json", description.dump(2) + '\n');
}

}  // namespace dcfs
