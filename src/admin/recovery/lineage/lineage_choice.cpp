#include "admin/recovery/lineage/lineage_choice.h"

#include <algorithm>

namespace dcfs::recovery {
namespace {

std::set<uint64_t> list_format_ids(const ClusterMap& map) {
  std::set<uint64_t> format_ids;
  for (const auto& [id, drive] : map.get_drives().get_records()) format_ids.insert(drive.format_id());
  return format_ids;
}

bool has_metadata(const LineageEvidence& evidence) {
  const auto has_replica = [](const ClusterSurvey::Server& server) { return !server.replicas().empty(); };
  return evidence.surveyed_lineage || std::ranges::any_of(evidence.survey.get_servers(), has_replica);
}

// True if a server has both its address in the map and a drive of the map's cluster. Drives at other addresses may be
// copies.
bool has_original_server(const LineageEvidence& evidence) {
  const std::set<uint64_t> format_ids = list_format_ids(evidence.map);
  return std::ranges::any_of(evidence.survey.get_servers(), [&](const ClusterSurvey::Server& server) {
    const proto::ServerRecord* known = evidence.map.get_servers().find(server.server().id());
    return known != nullptr && known->address() == server.server().address() &&
           std::ranges::any_of(evidence.drives.at(known->id()).drives(), [&](const auto& drive) {
             return format_ids.contains(drive.format_id()) || drive.lineage_id() == find_lineage_id(evidence.map);
           });
  });
}

// Returns the lineages of the drives that have pieces of a copy which `lineage` does not descend from.
Result<std::set<uint64_t>> check_drives(const LineageEvidence& evidence, const Lineage& lineage, bool trusts_backup) {
  const std::set<uint64_t> format_ids = list_format_ids(evidence.map);
  std::set<uint64_t> copy_ids;
  for (const auto& [server, survey] : evidence.drives) {
    for (const proto::SurveyDrives::Drive& drive : survey.drives()) {
      const uint64_t id = drive.lineage_id();
      if (drive.slots().empty() || id == 0 || lineage.descends_from(id)) continue;
      const std::string name = describe_drive(server, drive.index(), "");
      const bool is_copy = lineage.shares_init_with(id);
      if (is_copy) copy_ids.insert(id);
      if (!is_copy && format_ids.contains(drive.format_id())) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} has pieces of another `dcfs init` than the metadata to recover. Restore a backup of that "
                          "`init`, or stop the server",
                          name);
      }
      if (trusts_backup || has_metadata(evidence) || lineage.is_known_ancestor_of(id)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has pieces of another {} than the backup, and no server has metadata that shows which is "
                        "current. Restore a backup of that one, or pass --trust-backup if this backup is the right one",
                        name, is_copy ? "copy of the cluster" : "`dcfs init`");
    }
  }
  return copy_ids;
}

// The manager is activated last, so a copy without a generation of it has never served a client.
bool is_unfinished_copy(const LineageEvidence& evidence, bool is_rehearsal) {
  const std::optional<Lineage>& lineage = evidence.surveyed_lineage;
  return lineage && !lineage->ancestor_ids.empty() && lineage->is_rehearsal == is_rehearsal &&
         evidence.survey.get_generation(kManagerRaftGroup).first_term() == 0;
}

}  // namespace

Result<Lineage> choose_lineage(const LineageEvidence& evidence, const RecoveryOptions& options) {
  Lineage lineage = get_lineage(evidence.map);
  if (evidence.surveyed_lineage && evidence.surveyed_lineage->id != lineage.id) lineage = *evidence.surveyed_lineage;
  DCFS_ASSIGN_OR_RETURN(std::set<uint64_t> copy_ids, check_drives(evidence, lineage, options.trusts_backup));
  if (options.target == RecoveryTarget::kSameCluster) {
    if (has_metadata(evidence) || (copy_ids.empty() && has_original_server(evidence))) return lineage;
    return make_error(ErrorCode::kInvalidArgument,
                      "no server that answers has metadata, and {}. Pass --rehearsal to create a copy beside the "
                      "backup's cluster, or --move if these servers replace that cluster",
                      copy_ids.empty() ? "none has both its address and a drive from the backup"
                                       : "their drives have since belonged to a copy of the backup's cluster");
  }
  const bool is_rehearsal = options.target == RecoveryTarget::kRehearsal;
  if (is_unfinished_copy(evidence, is_rehearsal)) return lineage;
  if (has_metadata(evidence)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{0} needs servers with empty directories, but some that answer have metadata. Remove them from "
                      "every list of `servers`, empty their directories, or omit {0} to recover their own cluster",
                      is_rehearsal ? "--rehearsal" : "--move");
  }
  lineage.ancestor_ids.merge(copy_ids);
  return make_copy_lineage(lineage, is_rehearsal);
}

}  // namespace dcfs::recovery
