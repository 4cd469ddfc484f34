#include "metadata/state/recount.h"

#include <array>

#include "cluster/files/volumes.h"
#include "metadata/state/stripes.h"

namespace dcfs::metadata {
namespace {

constexpr std::array kCountedTables{Table::kInodes, Table::kStripes, Table::kExtents, Table::kUsage};
constexpr size_t kMaxRecordsPerPage = 256;
constexpr int kMaxLeakedStripesPerCommand = 1024;

bool is_leaked(const KeyValueReader& state, const proto::StripeRecord& record) {
  return record.live_bytes() > 0 && !state.get(make_key(Table::kInodes, record.inode_id()));
}

}  // namespace

ShardRecount::ShardRecount(const KeyValueReader& snapshot, uint64_t log_index) : snapshot_(snapshot) {
  const proto::ShardRecord shard = read_shard_record(snapshot);
  correction_.set_snapshot_log_index(log_index);
  correction_.set_file_byte_difference(static_cast<int64_t>(-shard.file_bytes()));
  correction_.set_stripe_count_difference(static_cast<int64_t>(-shard.stripe_count()));
  for (const proto::StripeShapeRecord& shape : shard.stripe_shapes()) {
    shape_differences_[{shape.group_width(), shape.parity_count()}] = static_cast<int64_t>(-shape.stripe_count());
  }
}

KeyValueReader::ReadFunction ShardRecount::make_prefetch_function() const {
  return [table_index = table_index_, next_key = next_key_](const KeyValueReader& reader) {
    ShardRecount dry_run(reader, /*log_index=*/0);
    dry_run.table_index_ = table_index;
    dry_run.next_key_ = next_key;
    dry_run.count_next_page();
  };
}

bool ShardRecount::count_next_page() {
  const Table table = kCountedTables.at(table_index_);
  const std::string first_key = next_key_.empty() ? make_key(table) : std::exchange(next_key_, {});
  size_t record_count = 0;
  snapshot_.scan(first_key, make_prefix_end(make_key(table)), [&](std::string_view key, std::string_view value) {
    if (record_count++ == kMaxRecordsPerPage) {
      next_key_ = key;
      return false;
    }
    count_record(key, value);
    return true;
  });
  return !next_key_.empty() || ++table_index_ < kCountedTables.size();
}

void ShardRecount::count_record(std::string_view key, std::string_view value) {
  const Table table = get_key_table(key);
  if (table == Table::kUsage) {
    add_usage(usage_differences_[parse_usage_key(key)], parse_record<proto::Usage>(value), -1);
    return;
  }
  if (table == Table::kStripes) {
    count_stripe(parse_record<proto::StripeRecord>(value));
    return;
  }
  int64_t byte_count = 0;
  if (table == Table::kExtents) {
    byte_count = parse_record<proto::Extent>(value).length();
  } else {
    const auto inode = parse_record<proto::InodeRecord>(value);
    for (const proto::PendingExtent& pending : inode.pending_extents()) byte_count += pending.extent().length();
    if (inode.attributes().volume_id() != 0) {
      add_usage(usage_differences_[get_usage_key(inode.attributes())], get_inode_usage(inode));
    }
  }
  correction_.set_file_byte_difference(correction_.file_byte_difference() + byte_count);
}

void ShardRecount::count_stripe(const proto::StripeRecord& record) {
  if (record.live_bytes() == 0) return;
  correction_.set_stripe_count_difference(correction_.stripe_count_difference() + 1);
  ++shape_differences_[{record.stripe().layout().group_width(), record.stripe().layout().parity_count()}];
  if (correction_.leaked_stripe_ids_size() < kMaxLeakedStripesPerCommand && is_leaked(snapshot_, record)) {
    correction_.add_leaked_stripe_ids(record.stripe().id());
  }
}

std::optional<proto::ShardCommand::CorrectCounters> ShardRecount::make_correction() const {
  proto::ShardCommand::CorrectCounters correction = correction_;
  for (const auto& [shape, difference] : shape_differences_) {
    if (difference == 0) continue;
    auto& entry = *correction.add_shapes();
    entry.mutable_layout()->set_group_width(shape.first);
    entry.mutable_layout()->set_parity_count(shape.second);
    entry.set_stripe_count_difference(difference);
  }
  for (const auto& [key, difference] : usage_differences_) {
    if (difference.ByteSizeLong() > 0) *correction.add_usage_differences() = make_user_usage(key, difference);
  }
  const bool is_needed = correction.file_byte_difference() != 0 || correction.stripe_count_difference() != 0 ||
                         !correction.shapes().empty() || !correction.leaked_stripe_ids().empty() ||
                         !correction.usage_differences().empty();
  return is_needed ? std::optional(correction) : std::nullopt;
}

// Later commands change a counter and its records alike, so the differences of the snapshot still apply.
Status correct_counters(Update& update, const proto::ShardCommand::CorrectCounters& correction) {
  proto::ShardRecord& shard = update.get_shard_record();
  if (shard.correction_log_index() > correction.snapshot_log_index()) {
    return make_error(ErrorCode::kStaleVersion, "the counters were corrected at log index {}, after the snapshot at {}",
                      shard.correction_log_index(), correction.snapshot_log_index());
  }
  shard.set_correction_log_index(update.get_log_index());
  shard.set_file_bytes(shard.file_bytes() + correction.file_byte_difference());
  shard.set_stripe_count(shard.stripe_count() + correction.stripe_count_difference());
  for (const auto& shape : correction.shapes()) correct_shape(update, shape.layout(), shape.stripe_count_difference());
  for (const proto::UserUsage& difference : correction.usage_differences()) {
    update.change_usage(difference.volume_id(), difference.user_id(), difference.usage());
  }
  for (const StripeId stripe_id : correction.leaked_stripe_ids()) {
    const auto record = read_record<proto::StripeRecord>(update.get_state(), make_key(Table::kStripes, stripe_id));
    if (record && is_leaked(update.get_state(), *record)) release_stripe_bytes(update, stripe_id, record->live_bytes());
  }
  return {};
}

}  // namespace dcfs::metadata
