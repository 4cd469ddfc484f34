#include "metadata/state/compaction_queue.h"

namespace dcfs::metadata {

void queue_compaction(Update& update, InodeId inode_id, Range range) {
  if (range.is_empty()) return;
  const std::string key = make_key(Table::kCompactions, inode_id);
  auto record = read_record<proto::CompactionRecord>(update.get_state(), key).value_or(proto::CompactionRecord());
  if (!record.has_changed_range()) record.set_first_change_time_ns(update.get_time_ns());
  record.set_last_change_time_ns(update.get_time_ns());
  *record.mutable_changed_range() = range.enclose(Range::from_proto(record.changed_range())).to_proto();
  update.put(key, record);
}

void begin_compaction_pass(Update& update, InodeId inode_id) {
  const std::string key = make_key(Table::kCompactions, inode_id);
  auto record = read_record<proto::CompactionRecord>(update.get_state(), key);
  if (!record) return;
  *record->mutable_pass_range() =
      Range::from_proto(record->pass_range()).enclose(Range::from_proto(record->changed_range())).to_proto();
  record->clear_changed_range();
  update.put(key, *record);
}

void end_compaction_pass(Update& update, const proto::ShardCommand::EndCompactionPass& command) {
  const std::string key = make_key(Table::kCompactions, command.inode_id());
  auto record = read_record<proto::CompactionRecord>(update.get_state(), key);
  if (!record) return;
  if (command.has_failed()) {
    record->set_failure_count(record->failure_count() + 1);
    record->set_failure_time_ns(update.get_time_ns());
  } else {
    record->clear_failure_count();
    record->clear_pass_range();
  }
  if (record->has_pass_range() || record->has_changed_range()) {
    update.put(key, *record);
  } else {
    update.erase(key);
  }
}

}  // namespace dcfs::metadata
