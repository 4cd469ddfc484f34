#include "admin/check/unlinked_file_purge.h"

#include "common/timeouts.h"
#include "proto/recovery.pb.h"

namespace dcfs {

Task<Result<size_t>> purge_unlinked_files(ClusterClient& cluster, const CheckReport& report) {
  if (!cluster.get_map().has_feature(features::kUnlinkedInodePurge))
    co_return Status(ErrorCode::kUnsupported, "--purge-unlinked requires `dcfs upgrade finalize`");
  size_t purged_count = 0;
  for (const AffectedFile& file : report.affected_files) {
    if (!file.path.empty() || file.unavailable_stripe_count == 0) continue;
    const ShardId shard = get_owner_shard(file.inode);
    proto::PurgeUnlinkedInode::Request request;
    request.mutable_header()->set_shard_id(shard);
    request.set_inode_id(file.inode);
    DCFS_CO_ASSIGN_OR_RETURN(const auto response,
                             co_await cluster.call_leader<proto::PurgeUnlinkedInode>(
                                 get_raft_group_of_shard(shard), request, timeouts::kRecoveryStepTimeout));
    purged_count += response.is_purged() ? 1 : 0;
  }
  co_return purged_count;
}

}  // namespace dcfs
