#include "metadata/state/backup_pins.h"

#include <gtest/gtest.h>

#include "kv/memory_store.h"
#include "metadata/state/apply.h"

namespace dcfs::metadata {
namespace {

TEST(BackupPinsTest, OnlyACommandWithErasesStalePinsGetsPastASecondPinOfOneStripe) {
  MemoryStore store;
  const WriteObserver observer;
  proto::ShardCommand command;
  uint64_t log_index = 0;
  for (const StripeId id : {1, 1, 2}) {
    proto::StripeRecord record;
    record.mutable_stripe()->set_id(id);
    record.mutable_stripe()->mutable_layout()->set_data_count(1);
    record.mutable_stripe()->mutable_layout()->set_piece_size(4096);
    Update update(/*shard_id=*/0, ++log_index, command, store, observer);
    pin_stripe(update, record);
    update.finish();
  }

  command.mutable_release_pins()->set_last_log_index(log_index);
  apply_command(/*shard_id=*/0, ++log_index, command, store, observer);
  EXPECT_TRUE(has_pins(store, log_index));
  EXPECT_EQ(read_shard_record(store).pinned_raw_bytes(), 2 * 4096);
  EXPECT_EQ(read_shard_record(store).deletion_tail(), 1);

  command.mutable_release_pins()->set_erases_stale_pins(true);
  apply_command(/*shard_id=*/0, ++log_index, command, store, observer);
  EXPECT_FALSE(has_pins(store, log_index));
  EXPECT_EQ(read_shard_record(store).pinned_raw_bytes(), 0);
  EXPECT_EQ(read_shard_record(store).deletion_tail(), 2);
}

}  // namespace
}  // namespace dcfs::metadata
