#include "admin/recovery/lineage/copy_check.h"

#include <algorithm>

namespace dcfs::recovery {
namespace {

// Returns 0 if `server` shows no lineage.
uint64_t get_lineage_id(const ClusterSurvey::Server& server) {
  for (const proto::RaftGeneration& generation : server.generations()) {
    if (generation.lineage_id() != 0) return generation.lineage_id();
  }
  for (const proto::SurveyServer::Replica& replica : server.replicas()) {
    if (replica.has_lineage_id()) return replica.lineage_id();
  }
  return 0;
}

// Returns 0 unless `server` belongs to a rehearsal.
uint64_t get_rehearsal_lineage_id(const ClusterSurvey::Server& server) {
  const auto generation = std::ranges::find_if(server.generations(), &proto::RaftGeneration::is_rehearsal);
  return generation == server.generations().end() ? 0 : generation->lineage_id();
}

}  // namespace

// A copy's restore fences its servers, so a WitnessState alone does not count.
bool has_lineage(const ClusterSurvey::Server& server) { return get_lineage_id(server) != 0 || server.map_epoch() != 0; }

bool is_outside_rehearsal(const ClusterSurvey::Server& server, uint64_t rehearsal_lineage_id) {
  const uint64_t own_id = get_rehearsal_lineage_id(server);
  if (own_id != 0 || rehearsal_lineage_id == 0) return own_id != rehearsal_lineage_id;
  return has_lineage(server) && get_lineage_id(server) != rehearsal_lineage_id;
}

Result<uint64_t> find_common_rehearsal(const std::vector<const ClusterSurvey::Server*>& servers) {
  const auto member =
      std::ranges::find_if(servers, [](const auto* server) { return get_rehearsal_lineage_id(*server) != 0; });
  if (member == servers.end()) return uint64_t{0};
  const uint64_t lineage_id = get_rehearsal_lineage_id(**member);
  for (const ClusterSurvey::Server* server : servers) {
    if (!is_outside_rehearsal(*server, lineage_id)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "`servers` lists servers with the metadata of different `dcfs init`s or rehearsals: the one at "
                      "{} belongs to a rehearsal, and the one at {} does not belong to it. List only one of the "
                      "clusters",
                      (*member)->server().address(), server->server().address());
  }
  return lineage_id;
}

Status check_original_is_silent(const ClusterSurvey& survey, const std::set<Address>& initial_addresses) {
  for (const auto* servers : {&survey.get_servers(), &survey.get_duplicate_servers()}) {
    for (const ClusterSurvey::Server& server : *servers) {
      const proto::ServerRecord& record = server.server();
      if (initial_addresses.contains(record.address()) || !has_lineage(server)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "--move replaces the backup's cluster, but server {} at {} is running and has metadata. Stop "
                        "that cluster, or pass --rehearsal to create a copy beside it",
                        record.id(), record.address());
    }
  }
  return {};
}

}  // namespace dcfs::recovery
