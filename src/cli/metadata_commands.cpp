#include "admin/recovery/backup.h"
#include "admin/recovery/recovery.h"
#include "cli/command.h"
#include "client/client_runtime.h"

namespace dcfs {
namespace {

struct MetadataArguments {
  std::string backup_path;
  bool is_dry_run = false;
  bool discards_lost_shards = false;
  bool is_forced = false;
};

Result<std::unique_ptr<ClientRuntime>> create_administrator(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(auto client, ClientRuntime::create(config_path, Role::kAdministrator));
  if (client->get_credential().get_role() >= Role::kAdministrator) return client;
  return make_error(ErrorCode::kPermissionDenied, "administrator_credential {} is a client credential",
                    client->get_config().administrator_credential.string());
}

Status run_backup(const std::filesystem::path& config_path, const std::string& backup_path) {
  DCFS_ASSIGN_OR_RETURN(const auto client, create_administrator(config_path));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  DCFS_ASSIGN_OR_RETURN(const recovery::BackupSummary summary, client->get_loop().run_task([&] {
    return recovery::back_up_metadata(client->get_cluster(), client->get_credential().get_cluster_id(), backup_path);
  }));
  fmt::print("Wrote the manager and {} shards to {}: {} records, {}\n", summary.shard_count, backup_path,
             summary.record_count, format_size(summary.byte_count));
  return {};
}

Status run_release(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(const auto client, create_administrator(config_path));
  DCFS_RETURN_IF_ERROR(client->connect_cluster());
  DCFS_RETURN_IF_ERROR(client->get_loop().run_task([&] { return recovery::release_backup(client->get_cluster()); }));
  fmt::print("Released the pinned stripes. Files that are compacted can no longer be restored from any backup.\n");
  return {};
}

// An output error does not stop the recovery. main() reports it.
void print_line(const std::string& line) {
  std::ignore = std::fputs((line + '\n').c_str(), stdout);
  std::ignore = std::fflush(stdout);
}

Status run_recovery(const std::filesystem::path& config_path, std::optional<std::filesystem::path> backup_path,
                    const MetadataArguments& arguments) {
  DCFS_ASSIGN_OR_RETURN(const auto client, create_administrator(config_path));
  const recovery::RecoveryOptions options{.servers = client->get_config().servers,
                                          .cluster_id = client->get_credential().get_cluster_id(),
                                          .backup_path = std::move(backup_path),
                                          .is_dry_run = arguments.is_dry_run,
                                          .discards_lost_shards = arguments.discards_lost_shards,
                                          .is_forced = arguments.is_forced,
                                          .report = print_line};
  DCFS_RETURN_IF_ERROR(
      client->get_loop().run_task([&] { return recovery::recover_metadata(client->get_cluster(), options); }));
  print_line(arguments.is_dry_run ? "Nothing was changed."
                                  : "The metadata is recovered. Garbage collection is off until `dcfs fsck` has run.");
  return {};
}

}  // namespace

void add_metadata_commands(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("metadata", "Back up and recover the namespace and the group table")->require_subcommand(1);
  const auto arguments = std::make_shared<MetadataArguments>();
  CLI::App& backup = add_client_command(parent, "backup", "Write a consistent backup of a running cluster",
                                        [=](const auto& path) { return run_backup(path, arguments->backup_path); });
  add_client_command(parent, "release-backup", "Free the space that the latest backup pins", run_release);
  CLI::App& restore =
      add_client_command(parent, "restore", "Recover Raft groups that have lost all of their replicas",
                         [=](const auto& path) { return run_recovery(path, arguments->backup_path, *arguments); });
  CLI::App& recover =
      add_client_command(parent, "recover-quorum", "Recover Raft groups from their surviving replicas",
                         [=](const auto& path) { return run_recovery(path, std::nullopt, *arguments); });
  recover.add_flag("--discard-lost-shards", arguments->discards_lost_shards,
                   "Found a shard empty if no replica is left, which loses its files");
  for (CLI::App* command : {&backup, &restore}) {
    command->add_option("file", arguments->backup_path, "The backup file")->required();
  }
  for (CLI::App* command : {&restore, &recover}) {
    command->add_flag("--dry-run", arguments->is_dry_run, "Only print the plan and what may be lost");
    command->add_flag("--force", arguments->is_forced,
                      "Proceed although most failure domains are silent: they must not run behind a partition");
  }
}

}  // namespace dcfs
