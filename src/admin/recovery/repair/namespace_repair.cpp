#include "admin/recovery/repair/namespace_repair.h"

#include <sys/stat.h>

#include <algorithm>

#include "admin/recovery/repair/namespace_audit.h"
#include "admin/recovery/repair/trash_check.h"
#include "cluster/files/trash.h"
#include "cluster/recovery/generation.h"
#include "common/inode_number.h"
#include "common/timeouts.h"

namespace dcfs::recovery {
namespace {

constexpr int kMaxRoundCount = 8;
constexpr size_t kConcurrentRepairCount = 32;

// A recovery audits only while a shard awaits its repair, and fsck only while none does.
enum class Caller : uint8_t { kRecovery, kFsck };

struct Findings {
  std::set<ShardId> unrepaired_shards;
  std::vector<Repair> repairs;
  bool has_trash_entries = false;
  std::vector<uint64_t> first_terms;  // By shard.
};

// The root's shard accepts the repairs of an audit until the next one begins.
struct Audit {
  ClusterClient& cluster;
  uint64_t id = 0;
};

struct LostAndFound {
  InodeId id = 0;
  std::string path;
};

template <typename Method>
Task<Result<typename Method::Response>> call_shard(ClusterClient& cluster, ShardId shard,
                                                   typename Method::Request request) {
  request.mutable_header()->set_shard_id(shard);
  auto response = co_await cluster.call_leader<Method>(get_raft_group_of_shard(shard), std::move(request),
                                                       timeouts::kRecoveryStepTimeout);
  if (!response.is_ok()) co_return convert_inode_ids(response.get_status());
  co_return response;
}

Task<Result<uint64_t>> begin_audit(ClusterClient& cluster) {
  proto::RepairNamespace::Request request;
  request.set_begins_audit(true);
  DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                           co_await call_shard<proto::RepairNamespace>(cluster, kRootShard, request));
  co_return response.audit_id();
}

Task<Status> send_repair(const Audit& audit, proto::RepairNamespace::Request request) {
  request.set_audit_id(audit.id);
  request.set_repair_id(get_random()());
  co_return (co_await call_shard<proto::RepairNamespace>(audit.cluster, kRootShard, std::move(request))).get_status();
}

Task<Result<Findings>> audit_shards(std::span<const RemoteExport> shards, Caller caller) {
  Findings findings;
  for (const RemoteExport& shard : shards) findings.first_terms.push_back(get_first_term(shard.position.term()));
  DCFS_CO_ASSIGN_OR_RETURN(findings.unrepaired_shards, co_await list_unrepaired_shards(shards));
  const std::string prefix = make_trash_prefix();
  const auto visit_page = [&](proto::StatePage page) -> Task<Status> {
    findings.has_trash_entries |= !page.pairs().empty();
    co_return Status();
  };
  DCFS_CO_RETURN_IF_ERROR(
      co_await shards[kRootShard].visit_pages(visit_page, prefix, metadata::make_prefix_end(prefix)));
  if (caller == Caller::kRecovery && (findings.unrepaired_shards.empty() || shards.size() == 1)) co_return findings;
  if (caller == Caller::kFsck && !findings.unrepaired_shards.empty()) {
    co_return Status(ErrorCode::kUnavailable, describe_unfinished_recovery(*findings.unrepaired_shards.begin()));
  }
  DCFS_CO_ASSIGN_OR_RETURN(findings.repairs, co_await audit_namespace(shards, findings.unrepaired_shards));
  co_return findings;
}

template <typename Value>
Task<Result<Value>> read_shards(ClusterClient& cluster,
                                std::function<Task<Result<Value>>(std::span<const RemoteExport>)> read) {
  DCFS_CO_ASSIGN_OR_RETURN(const std::vector<RemoteExport> exports, co_await open_consistent_exports(cluster));
  TaskScope renewals;
  renewals.spawn(keep_exports_open(exports));
  Result<Value> value = co_await read(std::span(exports).subspan(1));
  co_await close_exports(exports);
  co_return value;
}

Task<Result<Findings>> audit_cluster(ClusterClient& cluster, Caller caller) {
  return read_shards<Findings>(cluster, [caller](auto shards) { return audit_shards(shards, caller); });
}

// Only the owner of the root may look into it, because its inodes have lost the protection of their directories.
Task<Status> create_lost_and_found(const Audit& audit, const std::string& name, const proto::Attributes& root) {
  proto::RepairNamespace::Request request;
  proto::EntryRecord entry;
  entry.set_file_type(S_IFDIR);
  *request.add_steps() = make_entry_step(root.inode_id(), name, 0, entry);
  proto::Attributes& attributes = *request.mutable_new_inode()->mutable_attributes();
  attributes.set_mode(S_IFDIR | S_IRWXU);
  attributes.set_user_id(root.user_id());
  attributes.set_group_id(root.group_id());
  attributes.set_parent_id(root.inode_id());
  attributes.set_volume_id(root.volume_id());
  const Status status = co_await send_repair(audit, std::move(request));
  co_return status.get_code() == ErrorCode::kStaleVersion ? Status() : status;
}

// Appends underscores to the name while something other than a directory has it. The inodes of a volume that the root's
// shard has lost go to the root.
Task<Result<LostAndFound>> find_lost_and_found(const Audit& audit, VolumeId volume_id) {
  ClusterClient& cluster = audit.cluster;
  proto::Lookup::Request lookup;
  lookup.set_directory_id(kRootInode);
  std::string parent_path = "/";
  if (volume_id != 0) {
    proto::ListVolumes::Request request;
    request.set_volume_id(volume_id);
    DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                             co_await call_shard<proto::ListVolumes>(cluster, kRootShard, request));
    for (const auto& volume : response.volumes()) {
      lookup.set_directory_id(volume_id);
      parent_path = fmt::format("/{}/", volume.record().name());
    }
  }
  lookup.set_name("lost+found");
  while (true) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto found,
                             co_await call_shard<proto::Lookup>(cluster, get_owner_shard(kRootInode), lookup));
    const InodeId id = found.inode_id();
    if (id == 0) {
      DCFS_CO_RETURN_IF_ERROR(co_await create_lost_and_found(audit, lookup.name(), found.directory().attributes()));
      continue;
    }
    proto::GetAttributes::Request request;
    request.set_inode_id(id);
    DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                             co_await call_shard<proto::GetAttributes>(cluster, get_owner_shard(id), request));
    if (S_ISDIR(response.inode().attributes().mode())) co_return LostAndFound{id, parent_path + lookup.name()};
    lookup.mutable_name()->push_back('_');
  }
}

// Appends underscores to the name while it is taken.
Task<Status> link_to_lost_and_found(ClusterClient& cluster, const LostAndFound& directory, Repair& repair) {
  const InodeId inode = repair.lost_entry.inode_id();
  proto::Lookup::Request lookup;
  lookup.set_directory_id(directory.id);
  for (lookup.set_name(make_lost_name(inode));; lookup.mutable_name()->push_back('_')) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto found,
                             co_await call_shard<proto::Lookup>(cluster, get_owner_shard(directory.id), lookup));
    if (found.inode_id() == 0 || found.inode_id() == inode) break;
  }
  repair.steps.insert(repair.steps.begin(), make_entry_step(directory.id, lookup.name(), 0, repair.lost_entry));
  if (S_ISDIR(repair.lost_entry.file_type())) repair.steps.push_back(make_parent_step(inode, directory.id));
  repair.description = fmt::format("created \"{}/{}\": {}", directory.path, lookup.name(), repair.description);
  co_return Status();
}

Task<Status> apply_steps(const Audit& audit, const std::vector<proto::NamespaceStep>& steps) {
  proto::RepairNamespace::Request request;
  request.mutable_steps()->Assign(steps.begin(), steps.end());
  return send_repair(audit, std::move(request));
}

Task<Status> apply_repair(const Audit& audit, const LostAndFound& directory, Repair& repair) {
  if (repair.lost_entry.inode_id() != 0)
    DCFS_CO_RETURN_IF_ERROR(co_await link_to_lost_and_found(audit.cluster, directory, repair));
  co_return co_await apply_steps(audit, repair.steps);
}

// Returns false if the former name is taken, or its directory does not exist.
Task<Result<bool>> restore_former_link(const Audit& audit, Repair repair, const Reporter& report) {
  const Link& link = repair.former_link;
  if (link.directory == 0) co_return false;
  repair.steps.insert(repair.steps.begin(), make_entry_step(link.directory, link.name, 0, repair.lost_entry));
  const Status status = co_await apply_steps(audit, repair.steps);
  const ErrorCode code = status.get_code();
  if (code == ErrorCode::kStaleVersion || code == ErrorCode::kStaleInode || code == ErrorCode::kNotFound)
    co_return false;
  DCFS_CO_RETURN_IF_ERROR(status);
  report(
      fmt::format("  created {:?} in directory {}: it had left the trash", link.name, to_inode_number(link.directory)));
  co_return true;
}

// A repair that fails is found again by the next audit, unless a client has made it unnecessary.
Task<> apply_repairs(const Audit& audit, const LostAndFound& directory, std::span<Repair> repairs,
                     const Reporter& report, Status& failure) {
  size_t next_index = 0;
  TaskScope workers;
  for (size_t count = 0; count < kConcurrentRepairCount; ++count) {
    workers.spawn([&]() -> Task<> {
      while (next_index < repairs.size()) {
        Repair& repair = repairs[next_index++];
        const Status status = co_await apply_repair(audit, directory, repair);
        if (status.is_ok()) {
          report("  " + repair.description);
        } else {
          failure = status.add_context(fmt::format("not applied: {}", repair.description));
        }
      }
    });
  }
  co_await workers.join();
}

// Stale entries go first, because /lost+found may be one of them.
Task<Status> apply_round(const Audit& audit, std::vector<Repair> repairs, const Reporter& report) {
  const auto lost_inodes =
      std::ranges::partition(repairs, [](const Repair& repair) { return repair.lost_entry.inode_id() == 0; });
  Status failure;
  co_await apply_repairs(audit, LostAndFound(), {repairs.begin(), lost_inodes.begin()}, report, failure);
  std::map<VolumeId, std::vector<Repair>> repairs_by_volume;
  for (Repair& repair : lost_inodes) {
    const Result<bool> is_restored = co_await restore_former_link(audit, repair, report);
    if (!is_restored.is_ok()) {
      failure = is_restored.get_status();
    } else if (!*is_restored) {
      repairs_by_volume[repair.volume_id].push_back(std::move(repair));
    }
  }
  for (auto& [volume_id, volume_repairs] : repairs_by_volume) {
    DCFS_CO_ASSIGN_OR_RETURN(const LostAndFound directory, co_await find_lost_and_found(audit, volume_id));
    co_await apply_repairs(audit, directory, volume_repairs, report, failure);
  }
  co_return failure;
}

// Returns the findings of the last audit, which has no repairs.
Task<Result<Findings>> apply_rounds(ClusterClient& cluster, Caller caller, const Reporter& report) {
  Status failure;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    // fsck ends the audit of another command only if something needs a repair. So one of two commands gets through.
    if (caller == Caller::kFsck) {
      DCFS_CO_ASSIGN_OR_RETURN(Findings findings, co_await audit_cluster(cluster, caller));
      if (findings.repairs.empty()) co_return findings;
    }
    Audit audit{cluster};
    DCFS_CO_ASSIGN_OR_RETURN(audit.id, co_await begin_audit(cluster));
    DCFS_CO_ASSIGN_OR_RETURN(Findings findings, co_await audit_cluster(cluster, caller));
    if (findings.repairs.empty()) co_return findings;
    report(fmt::format("Repairing {} differences between the shards:", findings.repairs.size()));
    failure = co_await apply_round(audit, std::move(findings.repairs), report);
  }
  co_return make_error(ErrorCode::kUnavailable, "the shards still disagree after {} rounds of repairs: {}",
                       kMaxRoundCount, failure.to_string());
}

// A recovered root shard can have an entry that was purged since. Its files then exist if their shards are recovered
// too.
Task<Status> mark_purged_trash_entries(ClusterClient& cluster, const Reporter& report) {
  Audit audit{cluster};
  DCFS_CO_ASSIGN_OR_RETURN(audit.id, co_await begin_audit(cluster));
  DCFS_CO_ASSIGN_OR_RETURN(std::vector<Repair> repairs,
                           co_await read_shards<std::vector<Repair>>(
                               cluster, std::bind_front(find_purged_trash_entries, std::ref(cluster))));
  co_return co_await apply_round(audit, std::move(repairs), report);
}

Task<Status> restart_trash_retention(ClusterClient& cluster, const Reporter& report) {
  for (proto::RestartTrashRetention::Request request;;) {
    DCFS_CO_ASSIGN_OR_RETURN(const auto page,
                             co_await call_shard<proto::RestartTrashRetention>(cluster, kRootShard, request));
    if (page.entries().empty()) co_return Status();
    if (request.after_name().empty()) {
      report(
          "These trash entries may have files that were in use, so their retention starts again. `dcfs trash restore "
          "VOLUME ID` restores one:");
    }
    for (const auto& entry : page.entries()) {
      report(fmt::format("  {} {} {:?}{}", entry.volume_name().empty() ? "/" : entry.volume_name(), entry.id(),
                         entry.path(), entry.was_purging() ? ", whose purge was stopped" : ""));
    }
    request.set_after_name(page.last_name());
  }
}

}  // namespace

Task<Result<bool>> repair_namespace(ClusterClient& cluster, Reporter report) {
  DCFS_CO_ASSIGN_OR_RETURN(const Findings findings, co_await apply_rounds(cluster, Caller::kRecovery, report));
  if (findings.unrepaired_shards.empty()) co_return false;
  if (findings.has_trash_entries && findings.unrepaired_shards.contains(kRootShard)) {
    // A new leader ends the audit, or its export.
    Status status = co_await mark_purged_trash_entries(cluster, report);
    for (int round = 1; round < kMaxRoundCount && !status.is_ok(); ++round)
      status = co_await mark_purged_trash_entries(cluster, report);
    DCFS_CO_RETURN_IF_ERROR(status);
  }
  // Servers before release 0.5.0 lack this method.
  if (findings.has_trash_entries) DCFS_CO_RETURN_IF_ERROR(co_await restart_trash_retention(cluster, report));
  for (const ShardId shard : findings.unrepaired_shards) {
    proto::EndNamespaceRepair::Request request;
    request.set_first_term(findings.first_terms[shard]);
    DCFS_CO_RETURN_IF_ERROR(co_await call_shard<proto::EndNamespaceRepair>(cluster, shard, request));
  }
  co_return true;
}

Task<Status> check_namespace(ClusterClient& cluster, Reporter report) {
  co_return (co_await apply_rounds(cluster, Caller::kFsck, report)).get_status();
}

}  // namespace dcfs::recovery
