#include <sys/stat.h>

#include "admin/bootstrap.h"
#include "cli/client_tasks.h"
#include "cli/command.h"
#include "client/client_runtime.h"
#include "client/path/path_operations.h"
#include "codec/stripe_layout.h"
#include "common/timeouts.h"

namespace dcfs {
namespace {

using Json = nlohmann::ordered_json;

struct LocateArguments {
  std::string path;
  bool is_json = false;
};

Task<Result<InodeId>> find_regular_file(FileSystem& file_system, std::filesystem::path path) {
  if (!path.is_absolute()) co_return Status(ErrorCode::kInvalidArgument, "the path must start with /");
  const Identity root(/*user_id=*/0, /*group_ids=*/{0}, Identity::kAllCapabilities);
  library::PathOperations paths(file_system, root);
  DCFS_CO_ASSIGN_OR_RETURN(const proto::Attributes attributes, co_await paths.get_attributes(path.native()));
  if (!S_ISREG(attributes.mode())) co_return Status(ErrorCode::kInvalidArgument, "not a regular file");
  co_return attributes.inode_id();
}

Result<Json> describe_extent(const ClusterMap& map, const proto::Extent& extent) {
  const proto::Stripe& stripe = extent.stripe();
  DCFS_ASSIGN_OR_RETURN(const StripeLayout layout, parse_layout(stripe.layout()));
  const auto* group = map.get_groups().find(stripe.group_id());
  if (group == nullptr || group->drive_ids_size() != layout.group_width) {
    return make_error(ErrorCode::kStaleVersion, "the map lacks placement group {}", stripe.group_id());
  }
  Json pieces;
  for (uint32_t index = 0; index < layout.get_piece_count(); ++index) {
    const auto& drive = map.get_drives().get_records().at(group->drive_ids(layout.get_slot(stripe.id(), index)));
    pieces.push_back({{"server", drive.server_id()},
                      {"drive", drive.index()},
                      {"role", layout.is_parity(index) ? "parity" : "data"},
                      {"size", layout.piece_size}});
  }
  return Json{{"file_offset", extent.file_offset()},
              {"length", extent.length()},
              {"stripe_id", stripe.id()},
              {"group", stripe.group_id()},
              {"pieces", pieces}};
}

Task<Result<Json>> locate_stripes(ClusterClient& cluster, FileSystem& file_system, std::string path) {
  DCFS_CO_ASSIGN_OR_RETURN(const InodeId inode, co_await find_regular_file(file_system, path));
  DCFS_CO_ASSIGN_OR_RETURN(const auto extents, co_await file_system.list_extents(inode));
  DCFS_CO_ASSIGN_OR_RETURN(const auto status, co_await get_cluster_status(cluster, timeouts::kCallTimeout));
  co_await cluster.wait_for_epoch(status.map_epoch(), get_time() + timeouts::kCallTimeout);
  Json stripes = Json::array();
  for (const proto::Extent& extent : extents) {
    const GroupId group_id = extent.stripe().group_id();
    DCFS_CO_RETURN_IF_ERROR(co_await cluster.load_groups(group_id, group_id + 1, timeouts::kCallTimeout));
    DCFS_CO_ASSIGN_OR_RETURN(stripes.emplace_back(), describe_extent(cluster.get_map(), extent));
  }
  co_return stripes;
}

void print_table(const Json& stripes) {
  fmt::print("{:>16}{:>10}  server/drive of each piece, parity in brackets\n", "offset", "length");
  for (const Json& stripe : stripes) {
    fmt::print("{:>16}{:>10} ", stripe["file_offset"].dump(), stripe["length"].dump());
    for (const Json& piece : stripe["pieces"]) {
      fmt::print(fmt::runtime(piece["role"] == "parity" ? " [{}/{}]" : " {}/{}"), piece["server"].dump(),
                 piece["drive"].dump());
    }
    fmt::print("\n");
  }
}

Status run_locate(const std::filesystem::path& config_path, const LocateArguments& arguments) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kClient));
  DCFS_RETURN_IF_ERROR(client->connect_file_system());
  const Result<Json> stripes = client->get_loop().run_task(
      [&] { return locate_stripes(client->get_cluster(), client->get_file_system(), arguments.path); });
  DCFS_RETURN_IF_ERROR(add_path_context(stripes.get_status(), arguments.path));
  if (arguments.is_json) {
    print_json({{"stripes", *stripes}});
  } else {
    print_table(*stripes);
  }
  return {};
}

}  // namespace

void add_locate_command(CLI::App& app) {
  const auto arguments = std::make_shared<LocateArguments>();
  CLI::App& command = add_client_command(app, "locate", "Show where the pieces of a file are",
                                         [arguments](const auto& path) { return run_locate(path, *arguments); });
  command.add_option("PATH", arguments->path, "An absolute path inside the file system")->required();
  command.add_flag("--json", arguments->is_json, "Print JSON");
}

}  // namespace dcfs
