#include "simulation/system/operations_fixture.h"

namespace dcfs {
namespace {

// Restarted members may have old disks. That must not hold back the stripes that have no spare piece.
class UrgentRebuildTest : public testing::Test, public OperationsFixture {
 protected:
  UrgentRebuildTest() : OperationsFixture({.server_count = 16, .settings = {{"metadata.shards", "1"}}}) {}

  void SetUp() override {
    proto::SetSetting::Request request;
    request.set_key("rebuild.grace_period");
    request.set_value("1h");
    ASSERT_TRUE(call_manager<proto::SetSetting>(request).is_ok());
    write_files(40, kMiB);
  }

  void expect_a_spare_for_every_stripe() {
    const auto has_spares = [](const ClusterStatus::Response& status) {
      return status.servers(14).record().state() == proto::DOWN && status.servers(15).record().state() == proto::DOWN &&
             status.health() == ClusterStatus::DEGRADED && status.stripe_count() >= 40 && !status.is_rebuild_active();
    };
    ASSERT_TRUE(cluster.wait_for_status(has_spares, 20s)) << get_status().two_pieces_lost_count();
    cluster.wipe_server(12);
    EXPECT_TRUE(list_unreadable_files().empty());
  }
};

TEST_F(UrgentRebuildTest, StartsOnceOneOfThreeLostServersReturns) {
  write_files(300, 4 * kKiB);
  for (const ServerId id : {13, 14, 15}) cluster.crash_server(id);
  run_for(10s);
  EXPECT_GT(get_status().deferred_stripe_count(), 0);
  EXPECT_EQ(get_status().deferred_stripe_count(), get_status().two_pieces_lost_count());
  cluster.start_server(13);
  expect_a_spare_for_every_stripe();
}

TEST_F(UrgentRebuildTest, StartsAfterAPowerCutFromWhichTwoServersDoNotReturn) {
  for (ServerId id = 0; id < 16; ++id) cluster.crash_server(id);
  for (ServerId id = 0; id < 14; ++id) cluster.start_server(id);
  expect_a_spare_for_every_stripe();
}

}  // namespace
}  // namespace dcfs
