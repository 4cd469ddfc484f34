#include "metadata/state/schema.h"

#include <sys/stat.h>

namespace dcfs::metadata {
namespace {

constexpr size_t kIdSize = sizeof(uint64_t);

}  // namespace

void append_id(std::string& key, uint64_t id) {
  for (int shift = 56; shift >= 0; shift -= 8) key.push_back(static_cast<char>(id >> shift));
}

std::string make_name_key(Table table, InodeId inode_id, std::string_view name) {
  return make_key(table, inode_id).append(name);
}

std::string make_transaction_key(Table table, const proto::TransactionId& id) {
  return make_key(table, id.coordinator_shard_id(), id.order().term(), id.order().sequence());
}

std::string make_prefix_end(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

uint64_t get_key_id(std::string_view key, size_t id_index) {
  uint64_t id = 0;
  for (const char byte : key.substr(1 + id_index * kIdSize, kIdSize)) id = id << 8 | static_cast<uint8_t>(byte);
  return id;
}

std::string_view get_key_name(std::string_view key) { return key.substr(1 + kIdSize); }

void scan_prefix(const KeyValueReader& state, const std::string& prefix,
                 const std::function<void(std::string_view, std::string_view)>& visitor) {
  state.scan(prefix, make_prefix_end(prefix), [&](std::string_view key, std::string_view value) {
    visitor(key, value);
    return true;
  });
}

proto::ShardRecord read_shard_record(const KeyValueReader& state) {
  return read_record<proto::ShardRecord>(state, make_key(Table::kShard)).value_or(proto::ShardRecord());
}

Result<proto::InodeRecord> read_inode(const KeyValueReader& state, InodeId inode_id) {
  auto inode = read_record<proto::InodeRecord>(state, make_key(Table::kInodes, inode_id));
  if (!inode || inode->is_purged()) return make_error(ErrorCode::kStaleInode, "inode {} does not exist", inode_id);
  return *std::move(inode);
}

Result<proto::InodeRecord> read_directory(const KeyValueReader& state, InodeId inode_id) {
  auto inode = read_inode(state, inode_id);
  if (!inode.is_ok() || S_ISDIR(inode->attributes().mode())) return inode;
  return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", inode_id);
}

Result<proto::InodeRecord> read_regular_file(const KeyValueReader& state, InodeId inode_id) {
  auto inode = read_inode(state, inode_id);
  if (!inode.is_ok() || S_ISREG(inode->attributes().mode())) return inode;
  return make_error(S_ISDIR(inode->attributes().mode()) ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument,
                    "inode {} is not a regular file", inode_id);
}

proto::EntryRecord read_entry(const KeyValueReader& state, InodeId directory_id, std::string_view name) {
  return read_record<proto::EntryRecord>(state, make_name_key(Table::kEntries, directory_id, name))
      .value_or(proto::EntryRecord());
}

proto::Outcome make_failure_outcome(const Status& error) {
  proto::Outcome outcome;
  outcome.set_error_code(static_cast<uint32_t>(error.get_code()));
  outcome.set_error_message(error.get_message());
  return outcome;
}

Result<proto::Outcome> to_result(proto::Outcome outcome) {
  if (outcome.error_code() == 0) return outcome;
  return Status(static_cast<ErrorCode>(outcome.error_code()), outcome.error_message());
}

bool is_final_error(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOk:
    case ErrorCode::kTimeout:
    case ErrorCode::kUnreachable:
    case ErrorCode::kUnavailable:
    case ErrorCode::kNotLeader:
    case ErrorCode::kStaleVersion:
    case ErrorCode::kSessionClosed:
      return false;
    default:
      return true;
  }
}

}  // namespace dcfs::metadata
