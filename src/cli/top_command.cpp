#include <unistd.h>

#include "admin/clients/client_report.h"
#include "admin/manager_query.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "client/volume/volume_calls.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

using Json = nlohmann::ordered_json;

struct TopArguments {
  std::string order;
  size_t row_count = 5;
  bool is_once = false;
  bool is_json = false;
};

Result<Json> fetch_ranking(ClientRuntime& client, const TopArguments& arguments) {
  DCFS_ASSIGN_OR_RETURN(const auto ranking, query_manager<proto::GetBusiestClients>(client));
  DCFS_RETURN_IF_ERROR(client.connect_cluster());
  // The command is needed most while a shard is overloaded, so it then shows the volumes by their inode numbers.
  const auto volumes =
      client.get_loop().run_task([&] { return list_volumes(client.get_cluster(), timeouts::kProgressCheckInterval); });
  LoadOrder order = LoadOrder::kShare;
  if (!arguments.order.empty()) order = arguments.order == "bytes" ? LoadOrder::kBytes : LoadOrder::kMetadata;
  return convert_ranking_to_json(ranking, volumes.is_ok() ? *volumes : proto::ListVolumes::Response(), order,
                                 arguments.row_count);
}

std::string format_byte_rate(const Json& rate) { return format_size(std::min(rate.get<double>(), 0x1p63)) + "/s"; }

std::string format_ranking(const Json& ranking) {
  const Json& total = ranking.at("total");
  std::string text = fmt::format(
      "Clients: {}. They read {}, write {}, and make {} metadata operations/s.\n",
      format_cell(ranking.at("client_count")), format_byte_rate(total.at("read_bytes_per_second")),
      format_byte_rate(total.at("written_bytes_per_second")), format_cell(total.at("metadata_operations_per_second")));
  const auto add_table = [&](const char* key, std::vector<Column> columns) {
    columns.insert(columns.end(), {{"READ", "read_bytes_per_second", format_byte_rate},
                                   {"WRITE", "written_bytes_per_second", format_byte_rate},
                                   {"METADATA/s", "metadata_operations_per_second"}});
    if (!ranking.at(key).empty()) text += '\n' + format_table(columns, ranking.at(key));
  };
  add_table("hosts", {{"HOST", "host"}, {"CLIENTS", "client_count"}});
  add_table("jobs", {{"JOB", "job_id"}, {"CLIENTS", "client_count"}});
  add_table("volumes", {{"VOLUME", "volume"}, {"CLIENTS", "client_count"}});
  add_table("clients",
            {{"CLIENT", "id"}, {"HOST", "host"}, {"PID", "pid"}, {"JOB", "job_id"}, {"MOUNT POINT", "mount_point"}});
  return text;
}

Status run_top(const std::filesystem::path& config_path, const TopArguments& arguments) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  if (!arguments.is_once && !arguments.is_json && ::isatty(STDOUT_FILENO) != 0) {
    print_repeatedly([&] {
      const Result<Json> ranking = fetch_ranking(*client, arguments);
      return std::string(kClearScreen) +
             (ranking.is_ok() ? format_ranking(*ranking) : ranking.get_status().get_message() + '\n');
    });
    return {};
  }
  DCFS_ASSIGN_OR_RETURN(const Json ranking, fetch_ranking(*client, arguments));
  if (arguments.is_json) {
    print_json(ranking);
  } else {
    fmt::print("{}", format_ranking(ranking));
  }
  return {};
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& command = add_client_command(app, "top", "Show the busiest hosts, jobs, volumes and clients",
                                         [arguments](const auto& path) { return run_top(path, *arguments); });
  command.add_option("--sort", arguments->order, "Default: by the greater share of bytes or of metadata operations")
      ->check(CLI::IsMember({"bytes", "metadata"}));
  command.add_option("--rows", arguments->row_count, "The rows of each table")
      ->check(CLI::Range(1, 20))
      ->capture_default_str();
  command.add_flag("--once", arguments->is_once, "Print once, as without a terminal");
  command.add_flag("--json", arguments->is_json, "Print JSON, once");
}

}  // namespace dcfs
