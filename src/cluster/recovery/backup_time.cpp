#include "cluster/recovery/backup_time.h"

#include "proto/monitoring.pb.h"

namespace dcfs {

Task<Status> clear_backup_time(ClusterClient& cluster, Duration timeout) {
  if (!cluster.get_map().has_feature(features::kBackupTime)) co_return Status();
  proto::RecordBackup::Request request;
  request.set_age_ms(kReleasedBackupAge);
  co_return (co_await cluster.call_leader<proto::RecordBackup>(kManagerRaftGroup, request, timeout)).get_status();
}

}  // namespace dcfs
