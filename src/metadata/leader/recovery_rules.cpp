#include "metadata/leader/recovery_rules.h"

#include "cluster/recovery/generation.h"

namespace dcfs::metadata {
namespace {

using Command = proto::ShardCommand;

bool is_allowed_before_repair(const Command& command) {
  switch (command.operation_case()) {
    case Command::OPERATION_NOT_SET:
    case Command::kFinishTransaction:
    case Command::kForgetTransaction:
    case Command::kEndRepair:
    case Command::kAdvanceRetentionClock:
      return true;
    case Command::kChangeNamespace:
      return command.change_namespace().change().is_repair();
    case Command::kPrepareTransaction:
      return command.prepare_transaction().change().is_repair();
    default:
      return false;
  }
}

}  // namespace

Status apply_recovery_rules(const Leadership& leadership, Command& command) {
  const uint64_t first_term = get_first_term(leadership.term);
  if (first_term == 0) return {};
  if (leadership.is_initialized) {
    if (is_allowed_before_repair(command) || !read_shard_record(leadership.get_state()).awaits_repair()) return {};
    return {ErrorCode::kUnavailable, describe_unfinished_recovery(leadership.shard_id)};
  }
  const auto* record =
      leadership.cluster.get_map().get_raft_groups().find(get_raft_group_of_shard(leadership.shard_id));
  if (record == nullptr || record->generation().first_term() != first_term) {
    return make_error(ErrorCode::kUnavailable, "the map lacks the generation of shard {}", leadership.shard_id);
  }
  command.set_id_floor(record->generation().id_floor());
  return {};
}

}  // namespace dcfs::metadata
