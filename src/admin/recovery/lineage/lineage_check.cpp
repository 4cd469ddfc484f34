#include "admin/recovery/lineage/lineage_check.h"

#include <fmt/format.h>

#include "admin/recovery/import/remote_export.h"
#include "cluster/recovery/generation.h"
#include "kv/memory_store.h"
#include "manager/state/manager_state.h"

namespace dcfs::recovery {
namespace {

// A shard's replica may be newer than every state, which then lists another of its members.
std::optional<uint64_t> find_replica_lineage_id(const ClusterSurvey::Server& server,
                                                const proto::SurveyServer::Replica& replica,
                                                const ReplicaLineages& known_lineages) {
  auto entry = known_lineages.find({server.server().id(), replica.status().replica_id()});
  for (const proto::RaftMember& member : replica.status().members()) {
    if (entry != known_lineages.end() || replica.raft_group_id() == kManagerRaftGroup) break;
    entry = known_lineages.find({member.server_id(), member.replica_id()});
  }
  if (entry != known_lineages.end()) return entry->second;
  return replica.has_lineage_id() ? std::optional(replica.lineage_id()) : std::nullopt;
}

Lineage describe_lineage(const ClusterSurvey& survey, uint64_t id) {
  if (find_lineage_id(survey.get_map()) == id) return get_lineage(survey.get_map());
  for (const ClusterSurvey::Server& server : survey.get_servers()) {
    for (const proto::RaftGeneration& generation : server.generations()) {
      if (generation.lineage_id() == id && !generation.ancestor_lineage_ids().empty()) return get_lineage(generation);
    }
  }
  return {.id = id};
}

}  // namespace

ReplicaLineages list_shard_lineages(const ClusterMap& map) {
  ReplicaLineages lineages;
  const std::optional<uint64_t> lineage_id = find_lineage_id(map);
  for (const auto& [id, record] : map.get_raft_groups().get_records()) {
    if (id == kManagerRaftGroup || !lineage_id) continue;
    for (const proto::RaftMember& member : record.members())
      lineages[{member.server_id(), member.replica_id()}] = *lineage_id;
  }
  return lineages;
}

Task<ReplicaLineages> read_survivor_lineages(RpcEndpoint& endpoint, const ClusterSurvey& survey) {
  ReplicaLineages lineages;
  for (const ClusterSurvey::Replica& replica : survey.list_replicas(kManagerRaftGroup)) {
    MemoryStore store;
    const auto add_page = [&](proto::StatePage page) -> Task<Status> {
      store.add_page(page);
      co_return Status();
    };
    if (!(co_await read_survivor(endpoint, replica.server->address(), kManagerRaftGroup, add_page)).is_ok()) continue;
    const manager::ManagerState state(store);
    if (const auto lineage_id = find_lineage_id(state.get_map()))
      lineages[{replica.server->id(), replica.state->status().replica_id()}] = *lineage_id;
    lineages.merge(list_shard_lineages(state.get_map()));
  }
  co_return lineages;
}

Result<std::optional<Lineage>> find_single_lineage(const ClusterSurvey& survey, const ReplicaLineages& known_lineages,
                                                   std::optional<uint64_t> backup_lineage_id) {
  std::map<uint64_t, std::set<std::string>> holders;  // By lineage.
  for (const ClusterSurvey::Server& server : survey.get_servers()) {
    const std::string name = fmt::format("server {}", server.server().id());
    for (const auto& replica : server.replicas()) {
      if (const auto lineage_id = find_replica_lineage_id(server, replica, known_lineages))
        holders[*lineage_id].insert(name);
    }
    // Those of format version 1 have no lineage.
    for (const proto::RaftGeneration& generation : server.generations()) {
      if (generation.lineage_id() != 0) holders[generation.lineage_id()].insert(name);
    }
  }
  if (const auto lineage_id = find_lineage_id(survey.get_map())) holders[*lineage_id].insert("the running cluster");
  if (holders.empty()) return std::optional<Lineage>();
  const auto descends_from_backup = [&](const auto& entry) {
    return describe_lineage(survey, entry.first).descends_from(*backup_lineage_id);
  };
  if (backup_lineage_id &&
      (holders.contains(*backup_lineage_id) || std::ranges::none_of(holders, descends_from_backup)))
    holders[*backup_lineage_id].insert("the backup");
  if (holders.size() == 1) return std::optional(describe_lineage(survey, holders.begin()->first));
  std::vector<std::string> lists;
  lists.reserve(holders.size());
  for (const auto& [lineage_id, names] : holders) lists.push_back(fmt::format("[{}]", fmt::join(names, ", ")));
  return make_error(ErrorCode::kInvalidArgument,
                    "{} have the metadata of different `dcfs init`s or rehearsals. Stop the servers, or leave out the "
                    "backup, whose metadata is not to be recovered",
                    fmt::join(lists, " and "));
}

}  // namespace dcfs::recovery
