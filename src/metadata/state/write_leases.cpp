#include "metadata/state/write_leases.h"

namespace dcfs::metadata {
namespace {

proto::WriteLeaseList subtract_leases(const proto::WriteLeaseList& list, Range range, Order order) {
  proto::WriteLeaseList remainder;
  for (const proto::WriteLease& lease : list.leases()) {
    const Range released = to_order(lease.order()) <= order ? range : Range();
    for (const Range part : Range::from_proto(lease.range()).subtract(released)) {
      proto::WriteLease& kept = *remainder.add_leases();
      *kept.mutable_range() = part.to_proto();
      *kept.mutable_order() = lease.order();
    }
  }
  return remainder;
}

}  // namespace

Status grant_write_lease(Update& update, InodeId inode_id, const proto::WriteLease& lease) {
  DCFS_ASSIGN_OR_RETURN(const proto::InodeRecord inode, read_regular_file(update.get_state(), inode_id));
  proto::WriteLeaseList list = subtract_leases(read_write_leases(update.get_state(), update.get_session_id(), inode_id),
                                               Range::from_proto(lease.range()), to_order(lease.order()));
  *list.add_leases() = lease;
  std::sort(list.mutable_leases()->begin(), list.mutable_leases()->end(),
            [](const auto& left, const auto& right) { return left.range().begin() < right.range().begin(); });
  update.put(make_key(Table::kWriteLeases, update.get_session_id(), inode_id), list);
  *update.get_outcome().mutable_write_lease() = lease;
  *update.get_outcome().mutable_inode() = inode.attributes();
  return {};
}

void release_write_leases(Update& update, InodeId inode_id, Range range, Order order) {
  const proto::WriteLeaseList list = read_write_leases(update.get_state(), update.get_session_id(), inode_id);
  if (list.leases().empty()) return;
  const proto::WriteLeaseList remainder = subtract_leases(list, range, order);
  const std::string key = make_key(Table::kWriteLeases, update.get_session_id(), inode_id);
  if (remainder.leases().empty()) {
    update.erase(key);
  } else {
    update.put(key, remainder);
  }
}

proto::WriteLeaseList read_write_leases(const KeyValueReader& state, SessionId session_id, InodeId inode_id) {
  return read_record<proto::WriteLeaseList>(state, make_key(Table::kWriteLeases, session_id, inode_id))
      .value_or(proto::WriteLeaseList());
}

bool is_range_leased(const proto::WriteLeaseList& list, Range range) {
  for (const proto::WriteLease& lease : list.leases()) {
    if (lease.range().begin() <= range.begin) range.begin = std::max(range.begin, lease.range().end());
  }
  return range.is_empty();
}

}  // namespace dcfs::metadata
