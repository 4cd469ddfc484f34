#include "metadata/leader/handlers/handlers.h"
#include "metadata/state/backup_pins.h"

namespace dcfs::metadata {

Response<proto::ProtectBackup> handle_request(Leadership& leadership, const proto::ProtectBackup::Request& request) {
  proto::ShardCommand command;
  command.set_protect_backup_log_index(request.backup_log_index());
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  co_return proto::ProtectBackup::Response();
}

Response<proto::ReleaseBackupPins> handle_request(Leadership& leadership,
                                                  const proto::ReleaseBackupPins::Request& request) {
  proto::ShardCommand command;
  *command.mutable_release_pins() = request.release();
  command.mutable_release_pins()->set_erases_stale_pins(true);
  do {
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(command));
  } while (has_pins(leadership.get_state(), request.release().last_log_index()));
  co_return proto::ReleaseBackupPins::Response();
}

}  // namespace dcfs::metadata
