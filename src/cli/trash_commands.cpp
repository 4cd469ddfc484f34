#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "admin/status/status_report.h"
#include "cli/client_tasks.h"
#include "client/volume/trash_client.h"
#include "client/volume/volume_calls.h"

namespace dcfs {
namespace {

using Entry = TrashClient::Entry;

// Without --wait, a purge that takes longer continues in the background.
constexpr Duration kDefaultPurgeWait = 3s;

struct TrashArguments {
  std::string path;
  std::string volume = "/";
  std::string id;
  bool is_json = false;
  bool is_all = false;
  bool should_wait = false;
};

// Each command returns its standard output.
using Output = Task<Result<std::string>>;

std::string get_state_name(const Entry& entry) {
  if (entry.is_partial() && entry.record().state() == proto::TrashRecord::RETAINED) return "partial";
  return boost::to_lower_copy(proto::TrashRecord::State_Name(entry.record().state()));
}

std::string format_entries_as_json(const std::vector<Entry>& entries) {
  auto list = nlohmann::ordered_json::array();
  for (const Entry& entry : entries) {
    list.push_back({{"id", entry.id()},
                    {"path", entry.record().path()},
                    {"uid", entry.record().user().user_id()},
                    {"state", get_state_name(entry)},
                    {"deletion_time", format_wall_time(entry.record().deletion_time_ns())},
                    {"expiry_time", format_wall_time(entry.expiry_time_ns())}});
  }
  return dump_json({{"entries", list}}, 2) + '\n';
}

std::string format_entry_table(const std::vector<Entry>& entries) {
  constexpr std::string_view kRowFormat = "{:<17} {:<9} {:<21} {:<21} {:<12} {}\n";
  std::string text = fmt::format(kRowFormat, "id", "state", "deleted", "expires", "user", "path");
  for (const Entry& entry : entries) {
    text += fmt::format(kRowFormat, entry.id(), get_state_name(entry),
                        format_wall_time(entry.record().deletion_time_ns()), format_wall_time(entry.expiry_time_ns()),
                        get_user_name(entry.record().user().user_id()), fmt::format("{:?}", entry.record().path()));
  }
  return text;
}

Output run_add(TrashClient& trash, VolumeId /*volume_id*/, const TrashArguments& arguments) {
  const Result<std::string> id = co_await trash.add_path(arguments.path);
  DCFS_CO_RETURN_IF_ERROR(add_path_context(id.get_status(), arguments.path));
  co_return *id + '\n';
}

Output run_list(TrashClient& trash, VolumeId volume_id, const TrashArguments& arguments) {
  DCFS_CO_ASSIGN_OR_RETURN(const std::vector<Entry> entries, co_await trash.list_entries(volume_id));
  co_return arguments.is_json ? format_entries_as_json(entries) : format_entry_table(entries);
}

Output run_restore(TrashClient& trash, VolumeId volume_id, const TrashArguments& arguments) {
  DCFS_CO_ASSIGN_OR_RETURN(const Entry entry, co_await trash.find_entry(volume_id, arguments.id));
  const std::string path = arguments.path.empty() ? entry.record().path() : arguments.path;
  const Status status = co_await trash.restore_entry(volume_id, entry.id(), path);
  if (status.is_ok() && (entry.is_partial() || entry.record().state() == proto::TrashRecord::BLOCKED))
    co_return fmt::format("Restored the remainder of {:?}: a purge may have deleted some of its files\n", path);
  if (status.is_ok()) co_return fmt::format("Restored {:?}\n", path);
  co_return make_error(status.get_code(), "cannot restore {:?}: {}{}", path, status.get_message(),
                       entry.record().state() == proto::TrashRecord::PURGING ? "" : "; --to PATH chooses another path");
}

Output run_purge(TrashClient& trash, VolumeId volume_id, const TrashArguments& arguments) {
  std::vector<Entry> entries;
  if (arguments.is_all) {
    DCFS_CO_ASSIGN_OR_RETURN(entries, co_await trash.list_entries(volume_id));
  } else if (arguments.id.empty()) {
    co_return Status(ErrorCode::kInvalidArgument, "expected an ID, or --all");
  } else {
    DCFS_CO_ASSIGN_OR_RETURN(entries.emplace_back(), co_await trash.find_entry(volume_id, arguments.id));
  }
  std::set<std::string> ids;
  for (const Entry& entry : entries) {
    const Status status = co_await trash.ensure_purge(volume_id, entry);
    if (!arguments.is_all || status.get_code() != ErrorCode::kNotFound) DCFS_CO_RETURN_IF_ERROR(status);
    ids.insert(entry.id());
  }
  const TimePoint deadline = arguments.should_wait ? TimePoint::max() : get_time() + kDefaultPurgeWait;
  DCFS_CO_ASSIGN_OR_RETURN(entries, co_await trash.wait_for_purges(volume_id, std::move(ids), deadline));
  for (const Entry& entry : entries) {
    if (entry.record().state() != proto::TrashRecord::BLOCKED) continue;
    co_return make_error(ErrorCode::kPermissionDenied, "entry {} keeps the files of {:?} that this user may not delete",
                         entry.id(), entry.record().path());
  }
  co_return std::string(entries.empty() ? "" : "The purge continues in the background\n");
}

Status run_trash_command(const std::filesystem::path& config_path, const TrashArguments& arguments, auto* run) {
  std::string output;
  DCFS_RETURN_IF_ERROR(run_user_task(config_path, [&](UserContext context) -> Task<Status> {
    DCFS_CO_ASSIGN_OR_RETURN(const VolumeId volume_id, co_await find_volume(context.cluster, arguments.volume));
    TrashClient trash(context.cluster, context.file_system, context.identity);
    DCFS_CO_ASSIGN_OR_RETURN(output, co_await run(trash, volume_id, arguments));
    co_return Status();
  }));
  fmt::print("{}", output);
  return {};
}

}  // namespace

void add_trash_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("trash", "Delete trees at once, and undo that")->require_subcommand(1);
  const auto arguments = std::make_shared<TrashArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description, auto* run) -> CLI::App& {
    return add_client_command(parent, name, description,
                              [arguments, run](const auto& path) { return run_trash_command(path, *arguments, run); });
  };
  add_path_argument(add_command("add", "Move a file or a tree to the trash, and print its id", run_add),
                    arguments->path);
  CLI::App& list = add_command("list", "Show the trash of a volume", run_list);
  CLI::App& restore = add_command("restore", "Move an entry back", run_restore);
  CLI::App& purge = add_command("purge", "Delete an entry permanently", run_purge);
  for (CLI::App* command : {&list, &restore, &purge}) {
    command->add_option("VOLUME", arguments->volume, "A volume, or / for the files outside volumes")->required();
  }
  list.add_flag("--json", arguments->is_json, "Print JSON");
  restore.add_option("ID", arguments->id)->required();
  restore.add_option("--to", arguments->path, "Another absolute path in the volume")->type_name("PATH");
  CLI::Option* id = purge.add_option("ID", arguments->id);
  purge.add_flag("--all", arguments->is_all, "Purge all entries that `dcfs trash list` shows")->excludes(id);
  purge.add_flag("--wait", arguments->should_wait, "Return only when the purge has ended");
}

}  // namespace dcfs
