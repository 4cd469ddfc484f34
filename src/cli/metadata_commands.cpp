#include "admin/recovery/backup/backup.h"
#include "admin/recovery/backup/backup_location.h"
#include "admin/recovery/lineage/move_confirmation.h"
#include "admin/recovery/recovery.h"
#include "cli/command.h"
#include "client/client_runtime.h"

namespace dcfs {
namespace {

struct MetadataArguments {
  std::string backup_path;
  recovery::RecoveryOptions recovery;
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
  DCFS_RETURN_IF_ERROR(recovery::check_backup_location(*client, backup_path));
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

Status run_move_confirmation(const std::filesystem::path& config_path) {
  DCFS_ASSIGN_OR_RETURN(const auto client, create_administrator(config_path));
  DCFS_ASSIGN_OR_RETURN(const auto new_addresses, client->get_loop().run_task([&] {
    return recovery::confirm_moves(client->get_cluster().get_endpoint(), client->get_config().servers);
  }));
  for (const auto& [id, address] : new_addresses) fmt::print("Confirmed server {} at {}\n", id, address);
  if (new_addresses.empty()) fmt::print("No server that answers has a replica at a new address.\n");
  return {};
}

// An output error does not stop the recovery. main() reports it.
void print_line(const std::string& line) {
  std::ignore = std::fputs((line + '\n').c_str(), stdout);
  std::ignore = std::fflush(stdout);
}

Status run_recovery(const std::filesystem::path& config_path, std::optional<std::filesystem::path> backup_path,
                    recovery::RecoveryOptions options) {
  DCFS_ASSIGN_OR_RETURN(const auto client, create_administrator(config_path));
  options.servers = client->get_config().servers;
  options.cluster_id = client->get_credential().get_cluster_id();
  options.backup_path = std::move(backup_path);
  options.report = print_line;
  DCFS_RETURN_IF_ERROR(
      client->get_loop().run_task([&] { return recovery::recover_metadata(client->get_cluster(), options); }));
  print_line(options.is_dry_run ? "Nothing was changed."
                                : "The metadata is recovered. Garbage collection is off until `dcfs fsck` has run.");
  return {};
}

}  // namespace

void add_metadata_commands(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("metadata", "Back up and recover the namespace and the group table")->require_subcommand(1);
  const auto arguments = std::make_shared<MetadataArguments>();
  CLI::App& backup =
      add_client_command(parent, "backup", "Back up the metadata of a running cluster, without file data",
                         [=](const auto& path) { return run_backup(path, arguments->backup_path); });
  add_client_command(parent, "release-backup", "Free the space that the latest backup pins", run_release);
  add_client_command(parent, "confirm-addresses", "Confirm that servers at new addresses have moved, and are no copies",
                     run_move_confirmation);
  CLI::App& restore = add_client_command(
      parent, "restore", "Recover Raft groups that have lost all of their replicas",
      [=](const auto& path) { return run_recovery(path, arguments->backup_path, arguments->recovery); });
  CLI::App& recover =
      add_client_command(parent, "recover-quorum", "Recover Raft groups from their surviving replicas",
                         [=](const auto& path) { return run_recovery(path, std::nullopt, arguments->recovery); });
  const auto add_target_flag = [&](const char* name, recovery::RecoveryTarget target, const char* description) {
    return restore.add_flag_callback(name, [=] { arguments->recovery.target = target; }, description);
  };
  add_target_flag("--rehearsal", recovery::RecoveryTarget::kRehearsal, "Create a copy beside the backup's cluster")
      ->excludes(add_target_flag("--move", recovery::RecoveryTarget::kMove,
                                 "Create a copy that replaces the backup's cluster"));
  restore.add_flag("--trust-backup", arguments->recovery.trusts_backup,
                   "Proceed although drives have pieces of another `dcfs init` or copy, or a group was rolled back");
  restore
      .add_option("--prefer-backup", arguments->recovery.shards_from_backup,
                  "Take this lost or recovered shard from the backup, which loses its later changes")
      ->type_name("SHARD")
      ->allow_extra_args(false);
  recover.add_flag("--accept-former-member", arguments->recovery.accepts_former_member,
                   "Recover a shard from a replica that has left it or is older than the latest backup");
  for (CLI::App* command : {&backup, &restore}) {
    command->add_option("file", arguments->backup_path, "The backup file")
        ->required()
        ->check([](const std::string& path) {
          return path == "-"
                     ? "a backup must be a regular file, not a standard stream; write ./- for a file of that name"
                     : "";
        });
  }
  for (CLI::App* command : {&restore, &recover}) {
    command->add_flag("--dry-run", arguments->recovery.is_dry_run,
                      "Only check the sources, and print the plan and what may be lost");
    command->add_flag("--discard-lost-shards", arguments->recovery.discards_lost_shards,
                      "Create a shard empty if it has neither a replica nor a backup, which loses its files");
    command->add_flag(
        "--force", arguments->recovery.is_forced,
        "Proceed although half or most of the failure domains are silent: they must not run behind a partition");
  }
}

}  // namespace dcfs
