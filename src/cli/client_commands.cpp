#include <charconv>

#include "admin/clients/client_calls.h"
#include "admin/clients/client_report.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/client_runtime.h"

namespace dcfs {
namespace {

using Json = nlohmann::ordered_json;

struct ListArguments {
  std::optional<std::string> host;
  std::optional<std::string> job_id;
  bool lists_files = false;
  bool is_json = false;
};

Result<ClientId> parse_client_id(std::string_view text) {
  ClientId id = 0;
  if (std::from_chars(text.begin(), text.end(), id, 16).ptr == text.end() && id != 0) return id;
  return make_error(ErrorCode::kInvalidArgument,
                    "expected an ID of 16 hexadecimal digits from `dcfs client list`, got {:?}", text);
}

Task<Result<Json>> describe_clients(ClusterClient& cluster, const ListArguments& arguments) {
  DCFS_CO_ASSIGN_OR_RETURN(auto list, co_await list_clients(cluster));
  if (list.is_incomplete()) print_progress("The manager's leader is new, so some clients may be missing.");
  std::ranges::sort(*list.mutable_clients(), {}, [](const proto::ClientIdentity& client) {
    return std::pair<std::string_view, uint32_t>(client.host(), client.process_id());
  });
  Json clients = Json::array();
  for (const proto::ClientIdentity& client : list.clients()) {
    if ((arguments.host && arguments.host != client.host()) ||
        (arguments.job_id && arguments.job_id != client.job_id()))
      continue;
    clients.push_back(convert_client_to_json(client));
    if (!arguments.lists_files) continue;
    DCFS_CO_ASSIGN_OR_RETURN(const auto files, co_await list_client_files(cluster, client.id()));
    Json& objects = clients.back()["open_files"] = Json::array();
    for (const auto& file : files) objects.push_back(convert_file_to_json(file));
  }
  co_return clients;
}

void print_files(const Json& clients) {
  Json files = Json::array();
  for (const Json& client : clients) {
    for (const Json& file : client.at("open_files")) files.emplace_back(file)["id"] = client.at("id");
  }
  fmt::print(
      "\n{}",
      format_table(
          {{"CLIENT", "id"}, {"INODE", "inode"}, {"WRITING", "write_lease"}, {"LOCKED", "locked"}, {"PATH", "path"}},
          files));
}

Status print_clients(const std::filesystem::path& config_path, const ListArguments& arguments) {
  DCFS_ASSIGN_OR_RETURN(
      const auto client,
      ClientRuntime::create(config_path, arguments.lists_files ? Role::kAdministrator : Role::kClient));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  DCFS_ASSIGN_OR_RETURN(const Json clients, client->get_loop().run_task(
                                                [&] { return describe_clients(client->get_cluster(), arguments); }));
  if (arguments.is_json) {
    print_json({{"clients", clients}});
    return {};
  }
  const std::vector<Column> columns{
      {"ID", "id"},           {"HOST", "host"},       {"PID", "pid"},    {"UID", "uid"},
      {"PROGRAM", "program"}, {"VERSION", "version"}, {"JOB", "job_id"}, {"MOUNT POINT", "mount_point"}};
  fmt::print("{}", format_table(columns, clients));
  if (arguments.lists_files) print_files(clients);
  return {};
}

Status run_eviction(const std::filesystem::path& config_path, const std::string& id_text) {
  DCFS_ASSIGN_OR_RETURN(const ClientId id, parse_client_id(id_text));
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  DCFS_RETURN_IF_ERROR(client->get_loop().run_task([&] { return evict_client(client->get_cluster(), id); }));
  fmt::print("Evicted client {}. Its locks are released, and its unsynced writes are discarded.\n",
             format_client_id(id));
  return {};
}

}  // namespace

void add_client_management_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("client", "List and evict mounts and library clients")->require_subcommand(1);
  const auto arguments = std::make_shared<ListArguments>();
  CLI::App& list = add_client_command(parent, "list", "Show the connected clients",
                                      [arguments](const auto& path) { return print_clients(path, *arguments); });
  list.add_option("--host", arguments->host, "Only the clients on this host");
  list.add_option("--job", arguments->job_id, "Only the clients of this Slurm job");
  list.add_flag("--files", arguments->lists_files, "Also show their open files, write leases and locks");
  list.add_flag("--json", arguments->is_json, "Print JSON");

  const auto id = std::make_shared<std::string>();
  add_client_command(parent, "evict", "Fence a client permanently: release its locks and discard its unsynced writes",
                     [id](const auto& path) { return run_eviction(path, *id); })
      .add_option("ID", *id, "From `dcfs client list`")
      ->required();
}

}  // namespace dcfs
