#include "manager/membership/rehearsal_rules.h"

#include "cluster/recovery/lineage.h"

namespace dcfs::manager {

Status check_rehearsal_admission(const ClusterMap& map, const proto::Heartbeat::Request& heartbeat) {
  const proto::ServerRecord& claimed = heartbeat.server();
  const proto::ServerRecord* known = map.get_servers().find(claimed.id());
  if (known != nullptr && known->address() == claimed.address()) return {};
  const Lineage lineage = get_lineage(map);
  if (!lineage.is_rehearsal) return {};
  for (const proto::DriveReport& report : heartbeat.drives()) {
    // A failed drive may report no pieces.
    const bool may_have_pieces = report.piece_count() > 0 || !report.failure().empty();
    if (!may_have_pieces || report.lineage_id() == lineage.id) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "this is a rehearsal, whose restore server {} took no part in, and {} may have pieces of the "
                      "original cluster; correct its `servers` and empty its `directory`, or erase the drive",
                      claimed.id(), describe_drive(claimed.id(), report.index(), report.path()));
  }
  return {};
}

}  // namespace dcfs::manager
