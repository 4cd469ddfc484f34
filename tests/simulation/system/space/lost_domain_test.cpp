// Failure domains that are out count against the rebuild reserve until the operator removes them.
#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

constexpr uint64_t kLostDomainDriveSize = 32 * kMiB;

struct LossCase {
  std::string name;
  uint32_t rack_count = 0;
  std::vector<ServerId> lost_servers;
  uint32_t rebuildable_loss_count = 0;
};

std::ostream& operator<<(std::ostream& stream, const LossCase& loss) { return stream << loss.name; }

class LostDomainTest : public testing::TestWithParam<LossCase> {};

TEST_P(LostDomainTest, ALossAtNinetyPercentFailsNoWrite) {
  SpaceBudgetFixture fixture({.rack_count = GetParam().rack_count, .drive_size = 2 * kLostDomainDriveSize});
  const uint64_t total_bytes = fixture.get_capacity().total_bytes();
  fixture.fill_to_fraction(0.9);
  fixture.create_file("checkpoint", kMiB);
  EXPECT_EQ(fixture.cluster.get_status()->rebuildable_loss_count(), 2);
  for (const ServerId id : GetParam().lost_servers) fixture.cluster.wipe_server(id);
  for (int count = 0; count < 40; ++count) {
    ASSERT_NO_FATAL_FAILURE(fixture.write_and_sync("checkpoint", 0, kMiB)) << count;
    fixture.run_for(500ms);
  }
  EXPECT_EQ(fixture.get_capacity().total_bytes(), total_bytes);
  fixture.fill_to_fraction(0.95);
  const auto status = fixture.cluster.get_status();
  EXPECT_EQ(status->one_piece_lost_count() + status->two_pieces_lost_count(), 0);
  EXPECT_EQ(status->rebuildable_loss_count(), GetParam().rebuildable_loss_count);
  fixture.expect_contents();
}

// Server i is in rack i % rack_count.
INSTANTIATE_TEST_SUITE_P(Losses, LostDomainTest,
                         testing::Values(LossCase{"OneOfSixRacks", 6, {0, 6}, 1},
                                         LossCase{"TwoOfSixRacks", 6, {0, 6, 1, 7}, 0},
                                         LossCase{"HalfOfARack", 6, {0}, 1},
                                         LossCase{"TwoOfTwelveServers", 0, {0, 1}, 0}));

TEST(ReplacedDomainTest, ServersThatAreAddedAfterALossFirstRestoreTheReserve) {
  SpaceBudgetFixture fixture({.drive_size = kLostDomainDriveSize});
  const uint64_t total_bytes = fixture.get_capacity().total_bytes();
  ASSERT_TRUE(fixture.lose_servers({10, 11}));
  for (int count = 0; count < 2; ++count) {
    fixture.cluster.add_server();
    EXPECT_EQ(fixture.get_capacity().total_bytes(), total_bytes);
  }
  fixture.cluster.add_server();
  const uint64_t grown_bytes = fixture.get_capacity().total_bytes();
  EXPECT_GT(grown_bytes, total_bytes);
  fixture.fill_until_refused();
  fixture.run_for(1min);
  EXPECT_EQ(fixture.cluster.get_status()->rebuildable_loss_count(), 2);
  ASSERT_TRUE(fixture.lose_servers({0, 12}));
  EXPECT_EQ(fixture.get_capacity().total_bytes(), grown_bytes);
}

TEST(ReplacedDomainTest, AServerThatIsAddedDuringTheGracePeriodCountsOnlyIfTheOtherReturns) {
  for (const bool returns : {false, true}) {
    SCOPED_TRACE(returns);
    SpaceBudgetFixture fixture({.drive_size = kLostDomainDriveSize, .settings = {{"rebuild.grace_period", "20s"}}});
    const uint64_t total_bytes = fixture.get_capacity().total_bytes();
    fixture.cluster.crash_server(11);
    ASSERT_TRUE(fixture.cluster.wait_for_server_state(11, proto::DOWN));
    fixture.cluster.add_server();
    EXPECT_EQ(fixture.get_capacity().total_bytes(), total_bytes);
    if (returns) fixture.cluster.start_server(11);
    ASSERT_TRUE(fixture.cluster.wait_for_server_state(11, returns ? proto::UP : proto::OUT));
    EXPECT_NEAR(fixture.get_capacity().total_bytes(), total_bytes * (returns ? 1.1 : 1), kKiB);
  }
}

TEST(RemovedDomainTest, ItsRemovalRestoresTheReserve) {
  SpaceBudgetFixture fixture({.server_count = 14, .drive_size = kLostDomainDriveSize});
  const double total_bytes = fixture.get_capacity().total_bytes();
  ASSERT_NO_FATAL_FAILURE(fixture.shrink_cluster({12, 13}));
  EXPECT_NEAR(fixture.get_capacity().total_bytes(), total_bytes * 10 / 12, kKiB);
  fixture.fill_until_refused();
  EXPECT_EQ(fixture.cluster.get_status()->rebuildable_loss_count(), 2);
}

TEST(RemovedDomainTest, ARemovalThatWouldStopWritesIsRefused) {
  SpaceBudgetFixture fixture({.drive_size = kLostDomainDriveSize});
  fixture.fill_to_fraction(0.95);
  ASSERT_TRUE(fixture.lose_servers({11}));
  fixture.run_for(5s);
  EXPECT_EQ(fixture.remove_server(11).get_code(), ErrorCode::kNoSpace);
  fixture.cluster.add_server();
  fixture.run_for(1min);
  EXPECT_EQ(fixture.remove_server(11).get_message(), "");
}

// Eight domains hold the files at 6+2, but not at the 4+2 of their new groups. A failed drive is out at once, so no
// groups of 6+2 remain from a grace period. Small pieces keep the drives so even that none is full early.
TEST(NarrowRestripingTest, CopiesAreAsWideAsTheBudgetAssumed) {
  SpaceBudgetFixture fixture({.drive_size = kLostDomainDriveSize, .settings = {{"layout.piece_size", "128KiB"}}});
  fixture.fill_to_fraction(0.73);
  ASSERT_NO_FATAL_FAILURE(fixture.shrink_cluster({10, 11}));
  ASSERT_GT(fixture.get_capacity().available_bytes(), 0);
  for (const ServerId id : {8, 9}) fixture.cluster.get_server(id).drives[0]->set_failing(true);
  fixture.run_for(10s);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy(5min));
  const auto status = fixture.cluster.get_status();
  EXPECT_LE(fixture.get_used_bytes(), 0.93 * status->raw_bytes());
  fixture.expect_contents();
}

}  // namespace
}  // namespace dcfs
