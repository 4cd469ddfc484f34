#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "admin/credential_calls.h"
#include "cli/client_tasks.h"
#include "client/volume/volume_calls.h"
#include "common/files.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

using Json = nlohmann::ordered_json;

struct CredentialArguments {
  std::string name;
  std::vector<std::string> volumes;
  std::string directory;
  std::optional<Duration> lifetime;  // 0 means unlimited.
  bool squashes_root = false;
  bool is_json = false;
};

// The key's path is relative, so that the directory can be copied to other hosts.
Status write_team_config(const ClientConfig& config, const std::filesystem::path& path,
                         const std::filesystem::path& key_path) {
  ConfigValues values;
  values.set("servers", config.servers);
  values.set("credential", {key_path.filename()});
  return values.save(path, kClientConfigKeys);
}

Status run_credential_create(const std::filesystem::path& config_path, const CredentialArguments& arguments) {
  DCFS_RETURN_IF_ERROR(check_resource_name("credential", arguments.name));
  const std::filesystem::path directory = arguments.directory;
  const std::filesystem::path key_path = directory / (arguments.name + ".pem");
  const std::filesystem::path team_config_path = directory / "client.toml";
  std::error_code error;
  for (const auto& path : {key_path, team_config_path}) {
    if (std::filesystem::exists(path, error))
      return make_error(ErrorCode::kAlreadyExists, "{} already exists", path.string());
  }
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  DCFS_RETURN_IF_ERROR(ensure_directory(directory));
  DCFS_ASSIGN_OR_RETURN(const KeyDigest key_digest, client->get_credential().generate_team_credential(key_path));
  proto::CreateCredential::Request request;
  request.mutable_credential()->set_name(arguments.name);
  request.mutable_credential()->set_squashes_root(arguments.squashes_root);
  request.set_lifetime_ms(arguments.lifetime.value_or(0s) / 1ms);
  Status status = write_team_config(client->get_config(), team_config_path, key_path);
  if (status.is_ok()) {
    status = client->get_loop().run_task(
        [&] { return create_credential(client->get_cluster(), request, key_digest, arguments.volumes); });
  }
  // After a timeout, the key may be registered.
  if (status.is_ok() || status.get_code() == ErrorCode::kTimeout) return status;
  for (const auto& path : {key_path, team_config_path}) std::filesystem::remove(path, error);
  return status;
}

Status run_update(const std::filesystem::path& config_path, const CredentialArguments& arguments, bool revokes) {
  proto::UpdateCredential::Request request;
  request.set_name(arguments.name);
  request.set_revokes(revokes);
  request.set_lifetime_ms(arguments.lifetime.value_or(0s) / 1ms);
  request.set_removes_expiry(arguments.lifetime == 0s);
  return run_cluster_task(config_path, Role::kAdministrator,
                          [&](ClusterClient& cluster) { return update_credential(cluster, request); });
}

Json describe_credential(const proto::CredentialRecord& credential, const proto::ListVolumes::Response& volumes) {
  std::vector<std::string> grants;
  for (const auto& volume : volumes.volumes()) {
    const ErrorCode code = check_grant(credential, volume.record().id(), /*is_write=*/true).get_code();
    if (code != ErrorCode::kPermissionDenied)
      grants.push_back(volume.record().name() + (code == ErrorCode::kOk ? ":rw" : ":ro"));
  }
  return {
      {"name", credential.name()},
      {"state", boost::to_lower_copy(proto::CredentialRecord::State_Name(credential.state()))},
      {"volumes", grants},
      {"squash_root", credential.squashes_root()},
      {"expiry_time", credential.expiry_time_ns() == 0 ? Json() : Json(format_wall_time(credential.expiry_time_ns()))}};
}

Status run_credential_list(const std::filesystem::path& config_path, bool is_json) {
  Json rows = Json::array();
  DCFS_RETURN_IF_ERROR(run_cluster_task(config_path, Role::kAdministrator, [&](ClusterClient& cluster) -> Task<Status> {
    DCFS_CO_ASSIGN_OR_RETURN(auto listing, co_await list_credentials(cluster));
    DCFS_CO_ASSIGN_OR_RETURN(const auto volumes, co_await list_volumes(cluster, timeouts::kLongCallTimeout));
    std::ranges::sort(*listing.mutable_credentials(), {},
                      [](const auto& record) { return std::pair(record.name(), record.epoch()); });
    for (const auto& credential : listing.credentials()) rows.push_back(describe_credential(credential, volumes));
    co_return Status();
  }));
  if (is_json) {
    print_json({{"credentials", rows}});
    return {};
  }
  constexpr std::string_view kRowFormat = "{:<24} {:<10} {:<21} {:<9} {}\n";
  fmt::print(kRowFormat, "credential", "state", "expires", "root", "volumes");
  for (const Json& row : rows) {
    fmt::print(kRowFormat, row["name"].get<std::string>(), row["state"].get<std::string>(),
               row["expiry_time"].is_null() ? "never" : row["expiry_time"].get<std::string>(),
               row["squash_root"].get<bool>() ? "squashed" : "trusted",
               boost::join(row["volumes"].get<std::vector<std::string>>(), " "));
  }
  return {};
}

void add_lifetime_option(CLI::App& command, std::optional<Duration>& lifetime) {
  const auto parse_lifetime = [&lifetime](const std::string& text) {
    lifetime = 0s;
    if (boost::iequals(text, "unlimited")) return;
    const Result<Duration> parsed = parse_duration(text);
    if (!parsed.is_ok()) throw CLI::ValidationError("--lifetime", parsed.get_status().get_message());
    if (*parsed < 1ms) throw CLI::ValidationError("--lifetime", fmt::format("'{}' is below 1 ms", text));
    lifetime = *parsed;
  };
  command
      .add_option_function<std::string>("--lifetime", parse_lifetime,
                                        "The time from now until it expires, or 'unlimited'")
      ->type_name("DURATION");
}

}  // namespace

void add_credential_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("credential", "Manage the credentials of teams")->require_subcommand(1);
  const auto arguments = std::make_shared<CredentialArguments>();
  CLI::App& create =
      add_client_command(parent, "create", "Create a key that has access to some volumes",
                         [arguments](const auto& path) { return run_credential_create(path, *arguments); });
  CLI::App& extend =
      add_client_command(parent, "extend", "Change the lifetime of a credential, or end its suspension",
                         [arguments](const auto& path) { return run_update(path, *arguments, /*revokes=*/false); });
  CLI::App& revoke =
      add_client_command(parent, "revoke", "End all access of a credential",
                         [arguments](const auto& path) { return run_update(path, *arguments, /*revokes=*/true); });
  for (CLI::App* command : {&create, &extend, &revoke}) command->add_option("NAME", arguments->name)->required();
  for (CLI::App* command : {&create, &extend}) add_lifetime_option(*command, arguments->lifetime);
  create.add_option("--volume", arguments->volumes, "A volume that it may access. Repeatable.")
      ->type_name("VOLUME:rw|ro")
      ->allow_extra_args(false)
      ->required();
  create.add_option("--dir", arguments->directory, "The directory for NAME.pem and client.toml")->required();
  create.add_flag("--squash-root", arguments->squashes_root, "Treat root on its hosts as the user nobody");
  add_client_command(parent, "list", "Show the credentials", [arguments](const auto& path) {
    return run_credential_list(path, arguments->is_json);
  }).add_flag("--json", arguments->is_json, "Print JSON");
}

}  // namespace dcfs
