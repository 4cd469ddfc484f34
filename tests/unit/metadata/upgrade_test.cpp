#include "unit/metadata/test_shard.h"

namespace dcfs::metadata {
namespace {

TEST(ShardUpgradeTest, TheUpgradeFromVersion1ProtectsTheStripesOfItsLastBackup) {
  MemoryStore store;
  uint64_t log_index = 0;
  const auto allocate_stripe_id = [&](uint32_t format_version) {
    proto::ShardCommand command;
    command.set_format_version(format_version);
    command.set_allocate_stripe_id_count(1);
    return apply_command(0, ++log_index, command, store, nullptr).stripe_ids().first_id();
  };
  const StripeId old_id = allocate_stripe_id(1);
  ASSERT_NE(old_id, 0);
  EXPECT_EQ(read_shard_record(store).last_protected_stripe_id(), 0);
  allocate_stripe_id(kSchemaVersion);
  allocate_stripe_id(kSchemaVersion);
  EXPECT_EQ(read_shard_record(store).last_protected_stripe_id(), old_id);
}

}  // namespace
}  // namespace dcfs::metadata
