#include "admin/recovery/lineage_check.h"

#include <fmt/format.h>

#include "cluster/generation.h"

namespace dcfs::recovery {

Status check_single_lineage(const ClusterSurvey& survey, std::optional<uint64_t> backup_lineage_id) {
  std::map<uint64_t, std::set<std::string>> holders;  // By lineage.
  for (const ClusterSurvey::Server& server : survey.get_servers()) {
    const std::string name = fmt::format("server {}", server.server().id());
    for (const auto& replica : server.replicas()) {
      if (replica.has_lineage_id()) holders[replica.lineage_id()].insert(name);
    }
    // Those of format version 1 have no lineage.
    for (const proto::RaftGeneration& generation : server.generations()) {
      if (generation.lineage_id() != 0) holders[generation.lineage_id()].insert(name);
    }
  }
  if (const auto lineage_id = find_lineage_id(survey.get_map())) holders[*lineage_id].insert("the running cluster");
  if (backup_lineage_id && !holders.contains(get_copy_lineage_id(*backup_lineage_id)))
    holders[*backup_lineage_id].insert("the backup");
  if (holders.size() <= 1) return {};
  std::vector<std::string> lists;
  lists.reserve(holders.size());
  for (const auto& [lineage_id, names] : holders) lists.push_back(fmt::format("[{}]", fmt::join(names, ", ")));
  return make_error(ErrorCode::kInvalidArgument,
                    "{} have the metadata of different `dcfs init`s or rehearsals. Stop the servers, or leave out the "
                    "backup, whose metadata is not to be recovered",
                    fmt::join(lists, " and "));
}

Status check_drive_lineages(const DriveSurveys& drives, const ClusterMap& map) {
  std::set<uint64_t> format_ids;
  for (const auto& [id, drive] : map.get_drives().get_records()) format_ids.insert(drive.format_id());
  const uint64_t lineage_id = find_lineage_id(map).value_or(0);
  for (const auto& [server, survey] : drives) {
    for (const proto::SurveyDrives::Drive& drive : survey.drives()) {
      if (!format_ids.contains(drive.format_id()) || drive.slots().empty() || drive.lineage_id() == 0 ||
          descends_from(lineage_id, drive.lineage_id()) || descends_from(drive.lineage_id(), lineage_id)) {
        continue;
      }
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has pieces of another `dcfs init` than the metadata to recover. Restore a backup of that "
                        "`init`, or stop the server",
                        describe_drive(server, drive.index(), ""));
    }
  }
  return {};
}

}  // namespace dcfs::recovery
