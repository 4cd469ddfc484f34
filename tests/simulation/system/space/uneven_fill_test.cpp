// Credit is granted only for what the failure domains that remain after the reserved losses can store.
#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

constexpr uint64_t kUnevenFillDriveSize = 32 * kMiB;

// Five servers are over 90% full, and four new ones are empty.
class UnevenCluster : public SpaceBudgetFixture {
 public:
  explicit UnevenCluster(const std::string& rebalance_mode)
      : SpaceBudgetFixture(
            {.server_count = 7,
             .drive_size = kUnevenFillDriveSize,
             .settings = {
                 {"rebalance.mode", rebalance_mode}, {"layout.data_pieces", "3"}, {"layout.piece_size", "128KiB"}}}) {
    fill_until_refused();
    EXPECT_TRUE(lose_servers({5, 6}));
    for (int count = 0; count < 4; ++count) cluster.add_server();
    run_for(2s);
    for (const ServerId id : {5, 6}) EXPECT_EQ(remove_server(id).get_message(), "");
  }
};

TEST(UnevenFillTest, AcceptedWritesAreStoredAfterTheLossOfTheTwoEmptiestServers) {
  UnevenCluster fixture("off");
  fixture.run_for(15s);
  TestClient writer(fixture.cluster, {.memory_limit = kGiB});
  const FileHandle handle = writer.create("file").handle;
  for (const ServerId id : {9, 10}) fixture.cluster.wipe_server(id);
  const std::string data = make_test_string(kMiB, 1);
  std::string& accepted = fixture.contents["file"];
  while (accepted.size() < 32 * kMiB && writer.write(handle, accepted.size(), data).is_ok()) accepted += data;
  ASSERT_EQ(writer.sync(handle).get_message(), "");
  fixture.expect_contents();
}

TEST(UnevenFillTest, WritesWaitForTheSpaceThatRebalancingMakesUsable) {
  UnevenCluster fixture("automatic");
  fixture.fill_to_fraction(0.85);
  fixture.expect_contents();
}

}  // namespace
}  // namespace dcfs
