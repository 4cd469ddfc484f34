#include "admin/status/overdue_servers.h"

namespace dcfs {

proto::GetClusterStatus::Response mark_overdue_servers_down(proto::GetClusterStatus::Response status) {
  for (proto::GetClusterStatus::Server& server : *status.mutable_servers()) {
    if (server.record().state() != proto::UP || server.remaining_grace_ms() == 0) continue;
    server.mutable_record()->set_state(proto::DOWN);
    for (proto::GetClusterStatus::Drive& drive : *server.mutable_drives()) {
      if (drive.state() == proto::UP) drive.set_state(proto::DOWN);
    }
  }
  return status;
}

}  // namespace dcfs
