#include "admin/recovery/repair/recovery_check.h"

#include <fmt/format.h>

#include "common/timeouts.h"
#include "proto/recovery.pb.h"

namespace dcfs::recovery {

uint64_t find_unchecked_recovery(const ClusterMap& map) {
  uint64_t first_term = 0;
  for (const auto& [id, record] : map.get_raft_groups().get_records()) {
    if (record.awaits_check()) first_term = std::max(first_term, record.generation().first_term());
  }
  return first_term;
}

std::vector<ServerId> list_absent_servers(const ClusterMap& map) {
  std::vector<ServerId> absent_servers;
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.state() != proto::UP && server.mode() != proto::REMOVED) absent_servers.push_back(id);
  }
  return absent_servers;
}

Task<Status> end_recovery(ClusterClient& cluster, uint64_t first_term, const CheckReport& report) {
  if (!report.errors.empty()) co_return Status(ErrorCode::kUnavailable, "the check is incomplete");
  const std::vector<ServerId> absent_servers = list_absent_servers(cluster.get_map());
  if (report.is_quick && !absent_servers.empty()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "servers {} are absent. Start or remove them, or run fsck without --quick",
                         fmt::join(absent_servers, ", "));
  }
  if (report.unavailable_stripe_count > 0 && !absent_servers.empty()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "servers {} may have pieces of the unavailable files. Start or remove them, or delete the "
                         "files, and run fsck again",
                         fmt::join(absent_servers, ", "));
  }
  // A deleted stripe cannot be told from one whose pieces are all on servers that the manager has forgotten.
  if (report.unavailable_stripe_count > 0 &&
      cluster.get_map().get_raft_groups().find(kManagerRaftGroup)->awaits_check()) {
    co_return Status(ErrorCode::kUnavailable,
                     "servers that the recovered manager does not know may have pieces of the unavailable files. Start "
                     "every server, or delete the files, and run fsck again");
  }
  proto::RecordCheck::Request request;
  request.set_first_term(first_term);
  co_return (co_await cluster.call_leader<proto::RecordCheck>(kManagerRaftGroup, request, timeouts::kLongCallTimeout))
      .get_status();
}

Task<Result<proto::GetShardStatistics::Response>> fetch_shard_statistics(ClusterClient& cluster, ShardId shard) {
  proto::GetShardStatistics::Request request;
  request.mutable_header()->set_shard_id(shard);
  return cluster.call_leader<proto::GetShardStatistics>(get_raft_group_of_shard(shard), request,
                                                        timeouts::kLongCallTimeout);
}

}  // namespace dcfs::recovery
