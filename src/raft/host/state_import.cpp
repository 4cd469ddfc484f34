#include "raft/host/state_import.h"

#include "raft/core/membership.h"
#include "raft/core/raft_storage.h"

namespace dcfs::raft {

Status StateImport::check_progress(ReplicaId replica_id, uint64_t page_count) const {
  if (replica_id == replica_id_ && page_count == page_count_) return {};
  return make_error(ErrorCode::kStaleVersion,
                    "the import has {} pages for replica {}, not {} for replica {}: another recovery may be running",
                    page_count_, replica_id_, page_count, replica_id);
}

Task<Status> StateImport::add_page(const proto::ImportState::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(check_progress(request.replica_id(), request.page_index()));
  RaftStorage::import_page(*store_, request.page());
  ++page_count_;
  co_return co_await store_->sync();
}

Task<Status> StateImport::finish(const proto::ActivateImport::Request& request, ServerId server_id) {
  DCFS_CO_RETURN_IF_ERROR(check_progress(request.replica_id(), request.page_count()));
  proto::RaftLogBase base;
  base.set_term(request.generation().first_term());
  base.set_index(request.log_index());
  base.set_membership_index(request.log_index());
  *base.mutable_membership()->mutable_members() = request.members();
  DCFS_CO_RETURN_IF_ERROR(validate_membership(base.membership()));
  const proto::RaftMember* member = find_member(base.membership(), replica_id_);
  if (member == nullptr || member->server_id() != server_id || base.index() == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "log_index is {}, or members has no replica {} on server {}",
                         base.index(), replica_id_, server_id);
  }
  RaftStorage::finish_import(*store_, base);
  const Status status = co_await store_->sync();
  store_.reset();
  co_return status;
}

}  // namespace dcfs::raft
