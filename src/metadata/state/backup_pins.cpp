#include "metadata/state/backup_pins.h"

#include "metadata/state/stripes.h"

namespace dcfs::metadata {
namespace {

constexpr size_t kMaxPinsPerCommand = 1024;

uint64_t get_raw_bytes(const proto::Stripe& stripe) {
  return uint64_t{stripe.layout().data_count() + stripe.layout().parity_count()} * stripe.layout().piece_size();
}

std::vector<std::string> list_pin_keys(const KeyValueReader& state, uint64_t last_log_index, size_t max_count) {
  std::vector<std::string> keys;
  state.scan(make_key(Table::kBackupPins), make_prefix_end(make_key(Table::kBackupPins, last_log_index)),
             [&](std::string_view key, std::string_view) {
               keys.emplace_back(key);
               return keys.size() < max_count;
             });
  return keys;
}

}  // namespace

void record_compaction(Update& update, proto::StripeRecord& record) {
  proto::ShardRecord& shard = update.get_shard_record();
  if (record.stripe().id() <= shard.last_protected_stripe_id()) {
    record.set_needs_pin(true);
  } else {
    shard.set_unprotected_compaction_index(update.get_log_index());
  }
}

void pin_stripe(Update& update, proto::StripeRecord record) {
  record.clear_live_bytes();
  update.put(make_key(Table::kStripes, record.stripe().id()), record);
  update.put(make_key(Table::kBackupPins, update.get_log_index(), record.stripe().id()), "");
  proto::ShardRecord& shard = update.get_shard_record();
  shard.set_pinned_raw_bytes(shard.pinned_raw_bytes() + get_raw_bytes(record.stripe()));
}

Status protect_stripes(Update& update, uint64_t backup_log_index) {
  proto::ShardRecord& shard = update.get_shard_record();
  shard.set_last_protected_stripe_id(make_sharded_id(update.get_shard_id(), shard.last_stripe_counter()));
  if (shard.unprotected_compaction_index() <= backup_log_index) return {};
  return make_error(ErrorCode::kStaleVersion, "shard {} compacted a file at log index {}, after the backup's index {}",
                    update.get_shard_id(), shard.unprotected_compaction_index(), backup_log_index);
}

void release_pins(Update& update, const proto::ShardCommand::ReleasePins& release) {
  proto::ShardRecord& shard = update.get_shard_record();
  if (release.ends_protection()) shard.clear_last_protected_stripe_id();
  shard.set_released_log_index(
      std::max(shard.released_log_index(), std::min(release.last_log_index(), update.get_log_index())));
  for (const std::string& pin_key : list_pin_keys(update.get_state(), release.last_log_index(), kMaxPinsPerCommand)) {
    const std::string stripe_key = make_key(Table::kStripes, get_key_id(pin_key, 1));
    const auto record = read_record<proto::StripeRecord>(update.get_state(), stripe_key);
    // A stripe of a file that a compaction of 0.2.1 has damaged can have several pins.
    if (!record && !release.erases_stale_pins()) return;
    update.erase(pin_key);
    if (!record) continue;
    update.erase(stripe_key);
    queue_deletion(update, record->stripe());
    shard.set_pinned_raw_bytes(shard.pinned_raw_bytes() - get_raw_bytes(record->stripe()));
  }
  // The size of a stale pin is unknown.
  if (release.erases_stale_pins() && !has_pins(update.get_state(), update.get_log_index()))
    shard.clear_pinned_raw_bytes();
}

bool has_pins(const KeyValueReader& state, uint64_t last_log_index) {
  return !list_pin_keys(state, last_log_index, 1).empty();
}

}  // namespace dcfs::metadata
