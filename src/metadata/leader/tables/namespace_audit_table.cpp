#include "metadata/leader/tables/namespace_audit_table.h"

#include "runtime/async/executor.h"

namespace dcfs::metadata {

Task<uint64_t> NamespaceAuditTable::begin_audit() {
  const uint64_t id = audit_id_ = get_random()() | 1;
  applied_repair_ids_.clear();
  while (audit_id_ == id && !running_repair_ids_.empty()) co_await repair_ended_.wait();
  co_return id;
}

Task<Status> NamespaceAuditTable::run_repair(uint64_t audit_id, uint64_t repair_id, Task<Status> repair) {
  while (audit_id != 0 && running_repair_ids_.contains(repair_id)) co_await repair_ended_.wait();
  if (audit_id == 0) audit_id_ = 0;
  if (audit_id != audit_id_)
    co_return Status(ErrorCode::kAlreadyExists, "another command or a new leader has ended the audit of the names");
  if (audit_id != 0 && applied_repair_ids_.contains(repair_id)) co_return Status();
  const auto position = running_repair_ids_.insert(repair_id);
  const Status status = co_await repair;
  running_repair_ids_.erase(position);
  if (status.is_ok() && audit_id == audit_id_) applied_repair_ids_.insert(repair_id);
  repair_ended_.notify_all();
  co_return status;
}

}  // namespace dcfs::metadata
