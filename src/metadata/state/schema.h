#pragma once

#include <concepts>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/feature_level.h"
#include "common/ids.h"
#include "kv/key_value_store.h"
#include "proto/metadata_state.pb.h"

namespace dcfs::metadata {

// Of the keys, the records and the commands. Every record of an earlier version is valid, and every command of one has
// the effect that it had then. The first command of a version raises the store to it.
inline constexpr uint32_t kSchemaVersion = kMaxFeatureLevel.number;

// A key is the table's byte, then its ids as big-endian 64-bit integers, then a name if it has one.
enum class Table : char {
  kShard = 'H',               // () -> ShardRecord
  kInodes = 'I',              // (inode) -> InodeRecord
  kEntries = 'E',             // (directory, name) -> EntryRecord
  kExtents = 'X',             // (extent map, end offset) -> Extent. A forward scan from an offset finds its extent.
  kExtendedAttributes = 'A',  // (inode, name) -> the value
  kOrphans = 'O',             // (inode) -> OrphanRecord
  kDiscards = 'T',            // (inode) -> nothing. The inodes with discarded ranges or pending extents.
  kStripes = 'S',             // (stripe) -> StripeRecord
  kStripeRanges = 'R',        // (last stripe id) -> StripeRangeRecord
  kDeletions = 'Q',           // (queue index) -> Stripe
  kBackupPins = 'B',          // (log index, stripe) -> nothing. The stripes without live bytes.
  kCompactions = 'M',         // (inode) -> CompactionRecord
  kSessions = 'C',            // (session) -> SessionRecord
  kEvictedClients = 'e',      // (client) -> nothing
  kOutcomes = 'D',            // (session, request) -> Outcome
  kWriteLeases = 'W',         // (session, inode) -> WriteLeaseList
  kRevocations = 'V',         // (session, inode, kind) -> Revocation
  kLocks = 'L',               // (inode) -> LockList
  kOverflowLocks = 'J',       // (inode, length class, first byte, session, owner, is flock) -> HeldLock
  kSessionLocks = 'K',        // (session, inode) -> nothing. An index of kLocks.
  kPrepared = 'P',            // (coordinator, term, sequence) -> PreparedRecord
  kDecisions = 'Y',           // (coordinator, term, sequence) -> DecisionRecord
  kUsage = 'U',               // (volume, user) -> Usage
  kVolumes = 'v',             // (volume) -> VolumeRecord
};

void append_id(std::string& key, uint64_t id);

template <std::integral... Ids>
std::string make_key(Table table, Ids... ids) {
  std::string key(1, static_cast<char>(table));
  (append_id(key, ids), ...);
  return key;
}

std::string make_name_key(Table table, InodeId inode_id, std::string_view name);
std::string make_transaction_key(Table table, const proto::TransactionId& id);
// Returns the first key after all those that start with `prefix`.
std::string make_prefix_end(std::string prefix);

inline Table get_key_table(std::string_view key) { return static_cast<Table>(key.front()); }
uint64_t get_key_id(std::string_view key, size_t id_index);
// For a key from make_name_key.
std::string_view get_key_name(std::string_view key);

// The store verifies checksums, so a value that does not parse is a bug.
template <typename Record>
Record parse_record(std::string_view value) {
  Record record;
  DCFS_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())));
  return record;
}

template <typename Record>
std::optional<Record> read_record(const KeyValueReader& state, std::string_view key) {
  const std::optional<std::string> value = state.get(key);
  if (!value) return std::nullopt;
  return parse_record<Record>(*value);
}

// Calls `visitor(key, value)` for every key that starts with `prefix`.
void scan_prefix(const KeyValueReader& state, const std::string& prefix,
                 const std::function<void(std::string_view, std::string_view)>& visitor);

proto::ShardRecord read_shard_record(const KeyValueReader& state);
// Returns kStaleInode if the inode does not exist or was purged.
Result<proto::InodeRecord> read_inode(const KeyValueReader& state, InodeId inode_id);
Result<proto::InodeRecord> read_directory(const KeyValueReader& state, InodeId inode_id);
Result<proto::InodeRecord> read_regular_file(const KeyValueReader& state, InodeId inode_id);
// The result's `inode_id` is 0 if there is no such entry.
proto::EntryRecord read_entry(const KeyValueReader& state, InodeId directory_id, std::string_view name);

proto::Outcome make_failure_outcome(const Status& error);
Result<proto::Outcome> to_result(proto::Outcome outcome);
// True for the errors that are a request's answer, and false for those after which it may be executed again.
bool is_final_error(ErrorCode code);

}  // namespace dcfs::metadata
