#include "cluster/recovery/generation.h"
#include "common/timeouts.h"
#include "metadata/leader/handlers/coordinator.h"
#include "metadata/leader/handlers/handlers.h"

namespace dcfs::metadata {
namespace {

constexpr int kMaxRepairStepCount = 1024;

Status check_steps(const proto::RepairNamespace::Request& request) {
  if (request.steps_size() > kMaxRepairStepCount) {
    return make_error(ErrorCode::kInvalidArgument, "steps has {} elements, expected at most {}", request.steps_size(),
                      kMaxRepairStepCount);
  }
  for (const proto::NamespaceStep& step : request.steps()) {
    if (step.has_set_entry()) {
      DCFS_RETURN_IF_ERROR(check_name(step.set_entry().name()));
    } else if (step.change_links().link_delta() != 0 && !step.change_links().has_expected_link_count()) {
      // A repeated request would change the link count twice.
      return make_error(ErrorCode::kInvalidArgument, "the step for inode {} has link_delta without expected_link_count",
                        step.inode_id());
    }
  }
  return {};
}

Task<Status> execute_repair(Leadership& leadership, const proto::RepairNamespace::Request& request) {
  NamespacePlan plan;
  for (const proto::NamespaceStep& step : request.steps()) plan.add_step(step.inode_id()) = step;
  if (request.has_new_inode()) *plan.changes[leadership.shard_id].mutable_new_inode() = request.new_inode();
  plan.changes.try_emplace(leadership.shard_id);
  for (auto& [shard_id, change] : plan.changes) change.set_is_repair(true);
  co_return (co_await execute_plan(leadership, proto::RequestHeader(), std::move(plan))).get_status();
}

}  // namespace

Response<proto::RepairNamespace> handle_request(Leadership& leadership,
                                                const proto::RepairNamespace::Request& request) {
  proto::RepairNamespace::Response response;
  if (request.begins_audit()) {
    response.set_audit_id(co_await leadership.namespace_audits.begin_audit());
    co_return response;
  }
  DCFS_CO_RETURN_IF_ERROR(check_steps(request));
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.namespace_audits.run_repair(request.audit_id(), request.repair_id(),
                                                                          execute_repair(leadership, request)));
  co_return response;
}

Response<proto::PurgeUnlinkedInode> handle_request(Leadership& leadership,
                                                   const proto::PurgeUnlinkedInode::Request& request) {
  proto::PurgeUnlinkedInode::Response response;
  if (!leadership.orphans.contains(request.inode_id())) co_return response;
  proto::ShardCommand command;
  command.mutable_purge_orphans()->add_ids(request.inode_id());
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  // The extents of a large file are released over several log entries.
  while (leadership.discarding_inode_ids.contains(request.inode_id())) co_await sleep_for(timeouts::kRetryDelay);
  response.set_is_purged(true);
  co_return response;
}

Response<proto::EndNamespaceRepair> handle_request(Leadership& leadership,
                                                   const proto::EndNamespaceRepair::Request& request) {
  if (request.first_term() != 0 && request.first_term() != get_first_term(leadership.term)) {
    co_return make_error(ErrorCode::kStaleVersion, "shard {} was recovered again after the audit", leadership.shard_id);
  }
  proto::ShardCommand command;
  command.set_end_repair(true);
  if (read_shard_record(leadership.get_state()).awaits_repair()) {
    command.set_placeholder_session_id(leadership.sessions.make_session_id());
  }
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  co_return proto::EndNamespaceRepair::Response();
}

}  // namespace dcfs::metadata
