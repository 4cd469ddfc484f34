// The status after the loss of three servers, with stripes of files and stripes that only a backup refers to.
#include <gmock/gmock.h>

#include "admin/status/fault_list.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

constexpr ServerId kServerCount = 14;

using ClusterHealth = proto::GetClusterStatus;

// The parameter is the number of servers to skip when choosing the lost ones.
class LostPinnedStripeTest : public testing::TestWithParam<ServerId>, public RecoveryFixture {
 protected:
  LostPinnedStripeTest() : RecoveryFixture(make_deployment_options(/*seed=*/1, kServerCount)) {}

  // Each append is a stripe, so compaction replaces them all.
  void write_fragmented_file(const std::string& name) {
    const auto handle = writer.open(write_file("/" + name, 0), kWritable);
    for (size_t index = 0; index < 20; ++index) {
      ASSERT_TRUE(writer.write(handle, index * 30000, make_test_data(30000, index).get_string_view()).is_ok());
      ASSERT_TRUE(writer.sync(handle).is_ok());
    }
    ASSERT_TRUE(writer.close(handle).is_ok());
  }

  // Returns three servers whose loss leaves every Raft group its quorum.
  std::vector<ServerId> choose_lost_servers() {
    const auto& raft_groups = cluster.get_administrator().cluster->get_map().get_raft_groups().get_records();
    for (ServerId first = GetParam();; ++first) {
      std::vector<ServerId> ids;
      for (const ServerId offset : {0, 1, 3 + static_cast<int>(first / kServerCount)})
        ids.push_back((first + offset) % kServerCount);
      const auto keeps_quorum = [&](const auto& entry) {
        return std::ranges::any_of(ids, [&](ServerId id) {
          return std::ranges::count(entry.second.members(), id, &proto::RaftMember::server_id) == 0;
        });
      };
      if (std::ranges::all_of(raft_groups, keeps_quorum)) return ids;
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Servers, LostPinnedStripeTest, testing::Values(0, 4));

TEST_P(LostPinnedStripeTest, TheHealthIsThatOfTheFiles) {
  for (int index = 0; index < 8; ++index) write_fragmented_file(fmt::format("log-{}", index));
  ASSERT_TRUE(back_up().is_ok());
  run_for(1min);
  const std::vector<ServerId> lost_ids = choose_lost_servers();
  for (const ServerId id : lost_ids) cluster.crash_server(id);
  ASSERT_TRUE(cluster.wait_for_server_state(lost_ids.back(), proto::OUT));
  run_for(30s);
  const CheckReport report = run_fsck();
  ASSERT_GT(report.unavailable_pinned_stripe_count, 0);
  for (const auto& file : report.affected_files) {
    if (file.unavailable_stripe_count == 0) continue;
    for (int count = 0; count < 5; ++count) {
      run_for(700ms);
      ASSERT_EQ(get_status().health(), ClusterHealth::UNAVAILABLE) << file.path;
    }
    ASSERT_TRUE(
        writer.run([&](FileSystem& files) { return files.remove(kRootInode, file.path.substr(1), false); }).is_ok());
  }

  ASSERT_TRUE(cluster.wait_until_healthy(1min)) << get_status().ShortDebugString().substr(0, 700);
  for (int count = 0; count < 100; ++count) {
    run_for(700ms);
    ASSERT_EQ(get_status().health(), ClusterHealth::HEALTHY) << count;
  }
  EXPECT_EQ(get_status().unavailable_count(), 0);
  EXPECT_EQ(get_status().unavailable_pinned_count(), report.unavailable_pinned_stripe_count);
  EXPECT_THAT(list_faults(get_status()),
              testing::Contains(testing::Field(&Fault::description, testing::HasSubstr("only the latest backup"))));

  for (const ServerId id : lost_ids) cluster.start_server(id);
  EXPECT_TRUE(cluster.wait_for_status([](const auto& status) { return status.unavailable_pinned_count() == 0; }, 1min));
  EXPECT_TRUE(cluster.wait_until_healthy());
  EXPECT_TRUE(run_fsck().is_clean());
}

}  // namespace
}  // namespace dcfs
