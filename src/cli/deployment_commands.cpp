#include <boost/algorithm/string/replace.hpp>

#include "admin/bootstrap.h"
#include "admin/local/background_process.h"
#include "admin/root_directory.h"
#include "admin/status/loss_report.h"
#include "cli/command.h"
#include "cli/stop_signals.h"
#include "client/client_runtime.h"
#include "common/log.h"
#include "drive/blank_device.h"
#include "server/server_runtime.h"

namespace dcfs {
namespace {

struct ServerArguments {
  std::string config_path;
  std::map<std::string_view, std::vector<std::string>> flags;
};

Result<ServerConfig> load_server_config(const ServerArguments& arguments) {
  ConfigValues values;
  if (!arguments.config_path.empty()) {
    DCFS_ASSIGN_OR_RETURN(values, ConfigValues::load(arguments.config_path, kServerConfigKeys));
  }
  for (const auto& [key, flag_values] : arguments.flags) {
    if (!flag_values.empty()) values.set(key, flag_values);
  }
  return parse_server_config(std::move(values));
}

void reload_throttles(const ServerArguments& arguments, ServerRuntime& server) {
  const Result<ServerConfig> config = load_server_config(arguments);
  if (config.is_ok()) {
    server.set_throttles(*config);
    DCFS_LOG_INFO("drive_bandwidth is now {}, and network_bandwidth {}", format_size(config->drive_bandwidth),
                  format_size(config->network_bandwidth));
  } else {
    DCFS_LOG_WARNING("cannot reload the configuration: {}", config.get_status().get_message());
  }
}

Status run_server(const ServerArguments& arguments) {
  DCFS_ASSIGN_OR_RETURN(const ServerConfig config, load_server_config(arguments));
  configure_logging(LogLevel::kInfo);
  const StopSignals stop_signals;
  DCFS_ASSIGN_OR_RETURN(const auto server, ServerRuntime::start(config));
  report_start({});
  stop_signals.wait([&] { reload_throttles(arguments, *server); });
  return {};
}

// A cluster that was initialized before keeps its settings.
Status check_settings_are_applied(const ClusterSettings& current, const std::vector<proto::SettingRecord>& records) {
  ClusterSettings requested = current;
  for (const auto& record : records) DCFS_RETURN_IF_ERROR(apply_setting(requested, record.key(), record.value()));
  const std::vector<SettingDescription> actual = describe_settings(current);
  const std::vector<SettingDescription> expected = describe_settings(requested);
  for (size_t index = 0; index < actual.size(); ++index) {
    if (actual[index].value == expected[index].value) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "the cluster is already initialized with {0}={1}; to change that, run `dcfs config set {0} {2}`",
                      actual[index].key, actual[index].value, expected[index].value);
  }
  return {};
}

Status initialize(const std::filesystem::path& config_path, const std::vector<proto::SettingRecord>& settings) {
  constexpr Duration kInitializationTimeout = 3min;
  DCFS_ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(config_path));
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config, Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(client->get_loop().run_task(
      [&] { return initialize_cluster(client->get_cluster(), config.servers, settings, kInitializationTimeout); }));
  DCFS_RETURN_IF_ERROR(assign_root_directory(*client));
  DCFS_RETURN_IF_ERROR(client->get_loop().run_task([&]() -> Task<Status> {
    co_return check_settings_are_applied(client->get_cluster().get_map().get_settings(), settings);
  }));
  fmt::print("The cluster of {} servers accepts writes.\n", config.servers.size());
  DCFS_ASSIGN_OR_RETURN(const ClusterStatus status, client->get_loop().run_task([&] {
    return get_cluster_status(client->get_cluster(), kInitializationTimeout);
  }));
  fmt::print("It survives the loss of {}.\n", describe_survivable_losses(status));
  for (const std::string& warning : list_rack_warnings(status)) fmt::print("Warning: {}.\n", warning);
  return {};
}

Status erase_drive(const std::filesystem::path& path) {
  return EventLoop("dcfs-erase").run_task([&]() -> Task<Status> {
    DCFS_CO_ASSIGN_OR_RETURN(const auto device, open_block_device(path, /*create_size=*/0));
    co_return co_await erase_device(*device);
  });
}

}  // namespace

void add_deployment_commands(CLI::App& app) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& credentials = *app.add_subcommand("credentials", "Generate the credential files of a new cluster");
  credentials.add_option("--dir", *directory, "The directory to write them to")->required();
  set_action(credentials, [directory] { return generate_credentials(*directory); });

  const auto drive_path = std::make_shared<std::string>();
  CLI::App& erase = *app.add_subcommand("erase-drive", "Make a used device blank, so that a server accepts it");
  erase.add_option("DEVICE", *drive_path, "A block device or file that is not in use")->required();
  erase.add_flag("--yes")->description("Confirms that its data is destroyed")->required();
  set_action(erase, [drive_path] { return erase_drive(*drive_path); });

  const auto arguments = std::make_shared<ServerArguments>();
  CLI::App& server = *app.add_subcommand("server", "Run one server in the foreground");
  server.add_option("--config", arguments->config_path, "A TOML file with the keys below. Flags override it.");
  for (const ConfigKey& key : kServerConfigKeys) {
    CLI::Option* option = server.add_option("--" + boost::replace_all_copy(std::string(key.name), "_", "-"),
                                            arguments->flags[key.name], std::string(key.description));
    if (key.is_list) {
      option->delimiter(',');
    } else {
      option->expected(1)->allow_extra_args(false);
    }
  }
  set_action(server, [arguments] { return run_server(*arguments); });

  const auto settings = std::make_shared<std::vector<proto::SettingRecord>>();
  CLI::App& init =
      add_client_command(app, "init", "Form a cluster from the running servers that the configuration lists",
                         [settings](const auto& path) { return initialize(path, *settings); });
  add_settings_option(init, *settings);
}

}  // namespace dcfs
