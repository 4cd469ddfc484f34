#include "admin/recovery/import/shard_rewriter.h"

#include <algorithm>

#include "kv/memory_store.h"
#include "metadata/state/apply.h"
#include "runtime/async/executor.h"

namespace dcfs::recovery {
namespace {

using metadata::Table;

// Covers the ids that left no piece behind: 2,000 clients need 23 hours of writing to be granted this many.
constexpr uint64_t kIdMargin = uint64_t{1} << 38;
// Separates two restores of one backup even if nothing remembers the first.
constexpr uint64_t kIdsPerSecond = uint64_t{1} << 20;
constexpr uint64_t kCounterLimit = uint64_t{1} << kShardShift;

bool is_pinned_stripe(const std::string& value) {
  proto::StripeRecord stripe;
  return stripe.ParseFromString(value) && stripe.live_bytes() == 0;
}

}  // namespace

uint64_t choose_id_floor(uint64_t own_counter, Duration age, uint64_t last_known_counter) {
  return std::max(last_known_counter, own_counter + std::max<Duration>(age, 0s) / 1s * kIdsPerSecond) + kIdMargin;
}

void add_evictions(const std::set<uint64_t>& client_ids, proto::StatePage& page) {
  for (const uint64_t id : client_ids) page.add_pairs()->set_key(metadata::make_key(Table::kEvictedClients, id));
}

ShardRewriter::ShardRewriter(ShardId shard, uint64_t first_term, uint64_t last_known_counter,
                             std::optional<Duration> backup_age)
    : shard_(shard),
      last_known_counter_(last_known_counter),
      age_(std::max<Duration>(backup_age.value_or(0s), 0s)),
      is_backup_(backup_age.has_value()) {
  generation_.set_raft_group_id(get_raft_group_of_shard(shard));
  generation_.set_first_term(first_term);
}

Result<proto::StatePage> ShardRewriter::rewrite_page(proto::StatePage page) {
  proto::StatePage rewritten;
  for (proto::StatePage::Pair& pair : *page.mutable_pairs()) {
    if (pair.key().empty()) return make_error(ErrorCode::kCorruption, "shard {} has an empty key", shard_);
    DCFS_ASSIGN_OR_RETURN(const bool is_kept,
                          rewrite_record(metadata::get_key_table(pair.key()), *pair.mutable_value()));
    if (is_kept) *rewritten.add_pairs() = std::move(pair);
  }
  return rewritten;
}

// It has no default, so a table without a decision does not compile.
Result<bool> ShardRewriter::rewrite_record(Table table, std::string& value) {
  switch (table) {
    // Kept, with some fields reset.
    case Table::kShard:
      DCFS_RETURN_IF_ERROR(rewrite_shard_record(value));
      return true;
    case Table::kInodes:
      DCFS_RETURN_IF_ERROR(rewrite_inode(value));
      return true;
    // Kept, and then merged with the other shards by repair_namespace() and by the end of each transaction.
    case Table::kEntries:
    case Table::kPrepared:
    case Table::kDecisions:
    // Kept, because they describe only this shard's inodes. No deletion reaches a piece until fsck has run, and a
    // placeholder session keeps the orphans for the sessions that are dropped.
    case Table::kExtents:
    case Table::kExtendedAttributes:
    case Table::kOrphans:
    case Table::kDiscards:
    case Table::kDeletions:
    case Table::kCompactions:
    case Table::kUsage:
    // Kept with the volumes' directories. The inodes of a later volume count as outside volumes.
    case Table::kVolumes:
    // Kept, because an eviction is final.
    case Table::kEvictedClients:
      return true;
    // The pins in a backup are for the previous backup, and were released when this one was complete.
    case Table::kStripes:
      return !is_backup_ || !is_pinned_stripe(value);
    case Table::kBackupPins:
      return !is_backup_;
    // Reset, because they belong to sessions.
    case Table::kSessions:
    case Table::kOutcomes:
    case Table::kWriteLeases:
    case Table::kRevocations:
    case Table::kLocks:
    case Table::kOverflowLocks:
    case Table::kSessionLocks:
    case Table::kStripeRanges:
      return false;
  }
  return make_error(ErrorCode::kUnsupported, "shard {} has table {:?}, which this release does not know", shard_,
                    static_cast<char>(table));
}

Result<proto::StatePage> ShardRewriter::make_last_page() {
  if (generation_.id_floor() != 0) return proto::StatePage();
  MemoryStore store;
  proto::ShardCommand command;
  command.set_time_ns(Executor::get_current().get_wall_time());
  metadata::apply_command(shard_, 1, command, store, nullptr);
  return rewrite_page(store.list_pages().front());
}

Status ShardRewriter::rewrite_shard_record(std::string& value) {
  proto::ShardRecord record;
  if (!record.ParseFromString(value) || record.schema_version() > metadata::kSchemaVersion) {
    return make_error(ErrorCode::kUnsupported, "shard {} has schema version {}, but this release supports up to {}",
                      shard_, record.schema_version(), metadata::kSchemaVersion);
  }
  const uint64_t own_counter = std::max(record.last_inode_counter(), record.last_stripe_counter());
  const uint64_t id_floor = choose_id_floor(own_counter, age_, last_known_counter_);
  if (id_floor >= kCounterLimit - kIdMargin) {
    return make_error(ErrorCode::kNoSpace, "shard {} has too few ids left for a state that is {} old", shard_,
                      format_duration(age_));
  }
  if (is_backup_) {
    record.set_last_protected_stripe_id(make_sharded_id(shard_, record.last_stripe_counter()));
    record.clear_pinned_raw_bytes();
    record.set_released_log_index(std::max(record.released_log_index(), backup_log_index_));
  }
  generation_.set_id_floor(id_floor);
  record.set_last_inode_counter(id_floor);
  record.set_last_stripe_counter(id_floor);
  record.set_awaits_repair(true);
  value = record.SerializeAsString();
  return {};
}

// A client that has a file open ignores attributes whose version is below one that it has seen.
Status ShardRewriter::rewrite_inode(std::string& value) const {
  proto::InodeRecord inode;
  if (!inode.ParseFromString(value)) return make_error(ErrorCode::kCorruption, "shard {} has an invalid inode", shard_);
  inode.mutable_attributes()->set_recovered_version(inode.attributes().version());
  inode.mutable_attributes()->set_version(std::max(inode.attributes().version(), generation_.first_term()));
  value = inode.SerializeAsString();
  return {};
}

}  // namespace dcfs::recovery
