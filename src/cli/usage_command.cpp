#include <nlohmann/json.hpp>

#include "cli/client_tasks.h"
#include "client/volume/usage.h"

namespace dcfs {
namespace {

struct UsageArguments {
  std::string path;
  bool is_json = false;
  bool is_by_user = false;
};

nlohmann::ordered_json describe_usage(const proto::Usage& usage) {
  return {{"bytes", usage.file_bytes()}, {"inodes", usage.inode_count()}};
}

void print_row(const proto::Usage& usage, const std::string& label) {
  fmt::print("{:>12}{:>14} inodes  {}\n", format_size(usage.file_bytes()), usage.inode_count(), label);
}

void print_usage(const UsageByUser& usages, const UsageArguments& arguments) {
  std::vector<std::pair<uint32_t, proto::Usage>> users;
  if (arguments.is_by_user) {
    std::ranges::copy_if(usages, std::back_inserter(users),
                         [](const auto& user) { return user.second.inode_count() > 0; });
  }
  std::ranges::sort(users, std::greater(), [](const auto& user) { return user.second.file_bytes(); });
  const proto::Usage total = sum_usage(usages);
  if (!arguments.is_json) {
    for (const auto& [user_id, usage] : users) print_row(usage, get_user_name(user_id));
    print_row(total, arguments.path);
    return;
  }
  nlohmann::ordered_json json = describe_usage(total);
  if (arguments.is_by_user) json["users"] = nlohmann::ordered_json::array();
  for (const auto& [user_id, usage] : users) {
    json["users"].push_back({{"uid", user_id}, {"name", get_user_name(user_id)}});
    json["users"].back().update(describe_usage(usage));
  }
  print_json(json);
}

Status run_usage(const std::filesystem::path& config_path, const UsageArguments& arguments) {
  UsageByUser usages;
  DCFS_RETURN_IF_ERROR(run_user_task(config_path, [&](UserContext context) -> Task<Status> {
    library::PathOperations paths(context.file_system, context.identity);
    const Result<proto::Attributes> root = co_await paths.get_attributes(arguments.path);
    DCFS_CO_RETURN_IF_ERROR(add_path_context(root.get_status(), arguments.path));
    DCFS_CO_ASSIGN_OR_RETURN(usages, co_await measure_usage(context.cluster, root->inode_id()));
    co_return Status();
  }));
  print_usage(usages, arguments);
  return {};
}

}  // namespace

void add_usage_command(CLI::App& app) {
  const auto arguments = std::make_shared<UsageArguments>();
  CLI::App& command = add_client_command(app, "usage", "Show the bytes and inodes of a volume or a directory",
                                         [arguments](const auto& path) { return run_usage(path, *arguments); });
  add_path_argument(command, arguments->path);
  command.add_flag("--json", arguments->is_json, "Print JSON");
  command.add_flag("--by-user", arguments->is_by_user, "Also show the share of each owner");
}

}  // namespace dcfs
