#include <fmt/format.h>

#include <algorithm>

#include "admin/check/file_system_check.h"
#include "admin/check/unlinked_file_purge.h"
#include "admin/status/status_report.h"
#include "cli/command.h"
#include "client/client_runtime.h"
#include "common/inode_number.h"

namespace dcfs {
namespace {

bool is_utf8(const std::string& text) {
  using Handler = nlohmann::json::error_handler_t;
  const nlohmann::json value = text;
  return value.dump(-1, ' ', false, Handler::ignore) == value.dump(-1, ' ', false, Handler::replace);
}

// Writes each byte above 0x7f of a path that is not UTF-8 as a null character, which no path has, and two hex digits.
std::string mark_raw_bytes(const std::string& path) {
  if (is_utf8(path)) return path;
  std::string marked;
  for (const unsigned char byte : path)
    marked += byte < 0x80 ? std::string(1, static_cast<char>(byte)) : fmt::format("{}{:02x}", '\0', byte);
  return marked;
}

// Turns the marked bytes into the lone surrogates of PEP 383, which the JSON library cannot write.
std::string escape_raw_bytes(std::string json) {
  for (size_t index = json.find('\\'); index != std::string::npos; index = json.find('\\', index + 2)) {
    if (json.compare(index, 6, "\\u0000") == 0) json.replace(index, 6, "\\udc");
  }
  return json;
}

void print_json_report(const CheckReport& report) {
  auto files = nlohmann::ordered_json::array();
  for (const AffectedFile& file : report.affected_files) {
    files.push_back(
        {{"path", mark_raw_bytes(file.path)},
         {"path_hex", fmt::format("{:02x}", fmt::join(std::vector<uint8_t>(file.path.begin(), file.path.end()), ""))},
         {"inode", to_inode_number(file.inode)},
         {"degraded_stripes", file.degraded_stripe_count},
         {"unavailable_stripes", file.unavailable_stripe_count}});
  }
  const nlohmann::ordered_json json({{"clean", report.is_clean()},
                                     {"quick", report.is_quick},
                                     {"verified_bytes", report.verified_bytes},
                                     {"stripes",
                                      {{"total", report.stripe_count},
                                       {"degraded", report.degraded_stripe_count},
                                       {"unavailable", report.unavailable_stripe_count},
                                       {"unavailable_pinned", report.unavailable_pinned_stripe_count},
                                       {"not_checked", report.unchecked_stripe_count}}},
                                     {"pieces",
                                      {{"total", report.piece_count},
                                       {"missing", report.missing_piece_count},
                                       {"corrupt", report.corrupt_piece_count},
                                       {"unreachable", report.unreachable_piece_count}}},
                                     {"metadata", {{"fully_replicated", report.is_metadata_fully_replicated}}},
                                     {"corrected_usage_records", report.corrected_usage_count},
                                     {"name_repairs", report.name_repairs},
                                     {"garbage_collection", report.is_garbage_collection_off() ? "off" : "on"},
                                     {"affected_files", files},
                                     {"errors", report.errors}});
  fmt::print("{}\n", escape_raw_bytes(dump_json(json, 2)));
}

void print_text_report(const CheckReport& report) {
  fmt::print("Verified  {}{}\n", format_size(report.verified_bytes),
             report.is_quick ? " (--quick reads only the stripes that lack a piece or are known to be corrupt)" : "");
  fmt::print("Stripes   {}: {} degraded, {} unavailable\n", report.stripe_count, report.degraded_stripe_count,
             report.unavailable_stripe_count);
  fmt::print("Pieces    {}: {} missing, {} corrupt, {} unreachable\n", report.piece_count, report.missing_piece_count,
             report.corrupt_piece_count, report.unreachable_piece_count);
  fmt::print("Metadata  {}\n", report.is_metadata_fully_replicated ? "fully replicated" : "not fully replicated");
  for (const AffectedFile& file : report.affected_files) {
    fmt::print(
        "{:<12}{}\n", file.unavailable_stripe_count > 0 ? "unavailable" : "degraded",
        file.path.empty() ? fmt::format("inode {}", to_inode_number(file.inode)) : fmt::format("{:?}", file.path));
  }
  if (report.unavailable_stripe_count > 0 && report.unreachable_piece_count > 0) {
    fmt::print(
        "Drives that are down may have pieces of the unavailable files. Delete those only if the drives are lost.\n");
  }
  const auto is_unnamed_and_unavailable = [](const AffectedFile& file) {
    return file.path.empty() && file.unavailable_stripe_count > 0;
  };
  if (std::ranges::any_of(report.affected_files, is_unnamed_and_unavailable))
    fmt::print("`dcfs fsck --purge-unlinked` deletes the unavailable files that have no name.\n");
  if (report.unavailable_pinned_stripe_count > 0) {
    fmt::print("{} stripes that only the latest backup refers to are unavailable: run `dcfs metadata backup`\n",
               report.unavailable_pinned_stripe_count);
  }
  if (report.corrected_usage_count > 0) {
    fmt::print("Corrected the usage of {} pairs of a volume and a user\n", report.corrected_usage_count);
  }
  for (const std::string& line : report.name_repairs) fmt::print("{}\n", line);
  for (const std::string& error : report.errors) fmt::print("Not checked: {}\n", error);
  if (report.is_garbage_collection_off()) {
    fmt::print("Garbage collection stays off: {}\n", report.recovery_status->get_message());
  } else if (report.recovery_status) {
    fmt::print("Garbage collection is on again\n");
  }
}

void print_check_progress(const CheckProgress& progress) {
  const std::string line = fmt::format("{} {} of about {} stripes\n", progress.is_quick ? "Located" : "Verified",
                                       progress.checked_stripe_count, progress.stripe_count);
  std::ignore = std::fputs(line.c_str(), stderr);
}

void print_recovery_end() {
  std::ignore = std::fputs("Garbage collection has resumed. Reading every piece now.\n", stderr);
}

struct FsckArguments {
  bool is_json = false;
  bool purges_unlinked_files = false;
  CheckOptions options{.report_progress = print_check_progress, .report_recovery_end = print_recovery_end};
};

Status run_fsck(const std::filesystem::path& config_path, const FsckArguments& arguments) {
  DCFS_ASSIGN_OR_RETURN(const auto client, ClientRuntime::create(config_path, Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(client->connect_file_system());
  const auto run_check = [&] {
    return check_file_system(client->get_cluster(), client->get_file_system(), arguments.options);
  };
  CheckReport report = client->get_loop().run_task(run_check);
  if (arguments.purges_unlinked_files) {
    DCFS_ASSIGN_OR_RETURN(const size_t purged_count, client->get_loop().run_task([&] {
      return purge_unlinked_files(client->get_cluster(), report);
    }));
    if (!arguments.is_json) fmt::print("Purged    {} unavailable files without a link\n", purged_count);
    if (purged_count > 0) {
      const CheckReport first = std::exchange(report, client->get_loop().run_task(run_check));
      report.name_repairs.insert(report.name_repairs.begin(), first.name_repairs.begin(), first.name_repairs.end());
    }
  }
  (arguments.is_json ? print_json_report : print_text_report)(report);
  if (report.is_clean()) return {};
  if (!report.errors.empty())
    return {ErrorCode::kUnavailable, "the check is incomplete; what can be repaired is queued"};
  return {ErrorCode::kCorruption, "the file system is not at full redundancy; what can be repaired is queued"};
}

}  // namespace

void add_fsck_command(CLI::App& app) {
  const auto arguments = std::make_shared<FsckArguments>();
  CLI::App& command = add_client_command(app, "fsck", "Verify every piece, and queue repairs",
                                         [arguments](const auto& path) { return run_fsck(path, *arguments); });
  command.add_flag("--json", arguments->is_json, "Print JSON");
  command.add_flag("--quick", arguments->options.is_quick,
                   "Check that every piece exists, and read only the stripes that lack one or are known to be corrupt");
  command
      .add_option("--state-file", arguments->options.state_path, "Save the progress in this file, and resume from it")
      ->option_text("FILE");
  command.add_flag("--purge-unlinked", arguments->purges_unlinked_files,
                   "Delete the unavailable files that have no link, even if they may be open");
}

}  // namespace dcfs
