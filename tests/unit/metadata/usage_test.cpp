#include "metadata/state/recount.h"
#include "unit/metadata/test_shard.h"

namespace dcfs::metadata {
namespace {

TEST_F(ShardStateTest, ARecountCorrectsMissingAndSurplusUsageRecords) {
  constexpr VolumeId kVolume = 99;
  proto::ShardCommand creation = make_create("file");
  creation.mutable_change_namespace()->mutable_change()->mutable_new_inode()->mutable_attributes()->set_volume_id(
      kVolume);
  ASSERT_TRUE(apply(creation).is_ok());
  const std::string owner_key = make_key(Table::kUsage, kVolume, 0);
  const std::string other_key = make_key(Table::kUsage, kVolume, 1);
  const std::string usage = store.get(owner_key).value_or("");
  ASSERT_EQ(parse_record<proto::Usage>(usage).inode_count(), 1);
  store.erase(owner_key);
  store.put(other_key, usage);

  ShardRecount recount(store, log_index);
  while (recount.count_next_page()) {
  }
  proto::ShardCommand command;
  *command.mutable_correct_counters() = recount.make_correction().value_or(proto::ShardCommand::CorrectCounters());
  ASSERT_TRUE(apply(command).is_ok());
  EXPECT_EQ(store.get(owner_key), usage);
  EXPECT_EQ(store.get(other_key), std::nullopt);
}

}  // namespace
}  // namespace dcfs::metadata
