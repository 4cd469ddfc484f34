#include "metadata/state/update.h"

#include <algorithm>
#include <vector>
#include "cluster/files/volumes.h"
#include "metadata/state/volumes.h"

namespace dcfs::metadata {

Update::Update(ShardId shard_id, uint64_t log_index, const proto::ShardCommand& command,
               KeyValueTransaction& transaction, const WriteObserver& observer)
    : shard_id_(shard_id),
      log_index_(log_index),
      command_(command),
      transaction_(transaction),
      observer_(observer),
      stored_shard_record_(transaction.get(make_key(Table::kShard)).value_or("")),
      shard_record_(parse_record<proto::ShardRecord>(stored_shard_record_)) {}

void Update::put(std::string_view key, std::string_view value) {
  transaction_.put(key, value);
  if (observer_) observer_(key, value);
}

void Update::put(std::string_view key, const google::protobuf::MessageLite& record) {
  put(key, record.SerializeAsString());
}

void Update::erase(std::string_view key) {
  transaction_.erase(key);
  if (observer_) observer_(key, std::nullopt);
}

void Update::erase_range(std::string_view begin, std::string_view end) {
  std::vector<std::string> keys;
  transaction_.scan(begin, end, [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return true;
  });
  for (const std::string& key : keys) erase(key);
}

void Update::erase_prefix(const std::string& prefix) { erase_range(prefix, make_prefix_end(prefix)); }

void Update::put_inode(proto::InodeRecord& inode) {
  proto::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_allocated_bytes(std::min(inode.extent_bytes(), attributes.size()));
  const std::string key = make_key(Table::kInodes, attributes.inode_id());
  if (attributes.volume_id() != 0) {
    subtract_stored_usage(key);
    change_usage(attributes.volume_id(), attributes.user_id(), get_inode_usage(inode));
  }
  put(key, inode);
}

void Update::erase_inode(const proto::InodeRecord& inode) {
  const std::string key = make_key(Table::kInodes, inode.attributes().inode_id());
  if (inode.attributes().volume_id() != 0) subtract_stored_usage(key);
  erase(key);
}

void Update::change_usage(VolumeId volume_id, uint32_t user_id, const proto::Usage& usage, int factor) {
  add_usage(usage_changes_[make_key(Table::kUsage, volume_id, user_id)], usage, factor);
}

void Update::subtract_stored_usage(std::string_view inode_key) {
  if (const auto inode = read_record<proto::InodeRecord>(transaction_, inode_key)) {
    change_usage(inode->attributes().volume_id(), inode->attributes().user_id(), get_inode_usage(*inode), -1);
  }
}

void Update::store_usage_changes() {
  for (auto& [key, usage] : usage_changes_) {
    if (usage.ByteSizeLong() == 0) continue;
    add_usage(usage, parse_record<proto::Usage>(transaction_.get(key).value_or("")));
    if (usage.ByteSizeLong() == 0) {
      erase(key);
    } else {
      put(key, usage);
    }
  }
}

void Update::publish_inode(proto::InodeRecord& inode, int64_t change_time_ns) {
  proto::Attributes& attributes = *inode.mutable_attributes();
  attributes.set_version(attributes.version() + 1);
  attributes.set_change_time_ns(change_time_ns);
  put_inode(inode);
  *outcome_.mutable_changes()->add_inodes() = attributes;
}

void Update::finish() {
  store_usage_changes();
  const std::string value = shard_record_.SerializeAsString();
  if (value != stored_shard_record_) put(make_key(Table::kShard), value);
}

}  // namespace dcfs::metadata
