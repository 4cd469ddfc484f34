// The servers attribute a rebuild's time to the resource that limits it, without being told any limit.
#include <numeric>

#include "admin/status/rebuild_bottleneck.h"
#include "admin/status/status_report.h"
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

class WaitAccountingTest : public testing::Test {
 protected:
  using Activity = proto::ServerActivity;

  static constexpr ServerId kLostServer = 15;
  static constexpr uint32_t kDriveCount = 2;  // Each has its own thread.

  // Applies `limits` to every server, and rebuilds kLostServer.
  void rebuild_server(const MachineLimits& limits) {
    cluster_.write_files(32, 8 * kMiB);
    for (ServerId id = 0; id < kLostServer; ++id) cluster_.set_limits(cluster_.get_server(id), limits);
    cluster_.crash_server(kLostServer);
    ASSERT_TRUE(cluster_.wait_for_server_state(kLostServer, proto::OUT));
    const TimePoint start_time = cluster_.get_now();
    ASSERT_TRUE(cluster_.wait_for_status([](const auto& status) { return get_rebuild_progress(status) >= 0.5; }, 1min));
    halfway_status_ = *cluster_.get_status();
    const TimePoint halfway_time = cluster_.get_now();
    ASSERT_TRUE(cluster_.wait_until_healthy());
    const double remaining_seconds = to_seconds(cluster_.get_now() - halfway_time);
    EXPECT_GT(halfway_status_.rebuild_eta_seconds(), remaining_seconds / 3);
    EXPECT_LT(halfway_status_.rebuild_eta_seconds(), remaining_seconds * 3);
    rebuild_ms_ = (cluster_.get_now() - start_time) / 1ms;
    cluster_.run_for(2s);
    status_ = *cluster_.get_status();
  }

  double compute_survivor_mean(const auto& get_value) const {
    double sum = 0;
    for (ServerId id = 0; id < kLostServer; ++id) sum += std::invoke(get_value, status_.servers(id).activity());
    return sum / kLostServer;
  }

  // Returns the share of `causes` in the time during which the servers had repairs.
  double compute_share(std::initializer_list<int> causes) const {
    const double repair_ms = compute_survivor_mean([](const Activity& activity) {
      return std::reduce(activity.repair_wait_ms().begin(), activity.repair_wait_ms().begin() + Activity::NO_TASK);
    });
    double share = 0;
    for (const int cause : causes)
      share += compute_survivor_mean([&](const Activity& activity) { return activity.repair_wait_ms(cause); });
    return share / repair_ms;
  }

  void expect_waits_to_cover_rebuild() const {
    const double heartbeat_interval_ms = 500;
    for (ServerId id = 0; id < kLostServer; ++id) {
      const Activity& activity = status_.servers(id).activity();
      EXPECT_NEAR(std::reduce(activity.repair_wait_ms().begin(), activity.repair_wait_ms().end()), rebuild_ms_,
                  2 * heartbeat_interval_ms);
      EXPECT_LT(activity.ByteSizeLong(), 64);
    }
    EXPECT_GT(rebuild_ms_, 8 * heartbeat_interval_ms);
  }

  ClusterWithFiles cluster_{
      {.server_count = kLostServer + 1,
       .drives_per_server = kDriveCount,
       .settings = {{"rebuild.grace_period", "3s"}, {"layout.piece_size", "128KiB"}, {"layout.cell_size", "32KiB"}}}};
  double rebuild_ms_ = 0;
  ClusterStatus halfway_status_;
  ClusterStatus status_;
};

TEST_F(WaitAccountingTest, SlowDrivesAreTheCause) {
  constexpr uint64_t kBandwidth = kMiB;
  rebuild_server({.drive_speed = {.bandwidth = kBandwidth / kDriveCount}});
  expect_waits_to_cover_rebuild();
  EXPECT_GT(compute_share({Activity::SOURCE_DRIVE, Activity::OWN_DRIVE}), 0.8);
  EXPECT_EQ(convert_status_to_json(halfway_status_)["rebuild"]["limited_by"], "drives");
  EXPECT_EQ(convert_status_to_json(status_)["rebuild"]["limited_by"], nullptr);
  const double transfer_ms = 1000 * 5.5 * status_.rebuilt_bytes() / kLostServer / kBandwidth;
  EXPECT_GT(compute_survivor_mean(&Activity::drive_busy_ms), 0.95 * transfer_ms);
}

TEST_F(WaitAccountingTest, SlowLinksAreTheCause) {
  rebuild_server({.link = {.bandwidth = kMiB, .queue_bytes = 64 * kKiB}});
  expect_waits_to_cover_rebuild();
  EXPECT_GT(compute_share({Activity::SOURCE_LINK, Activity::OWN_LINK, Activity::CREDIT}), 0.8);
  EXPECT_GT(compute_share({Activity::OWN_LINK}), 0.05);
  EXPECT_EQ(find_rebuild_bottleneck(halfway_status_).limited_by, "links");
  const double received_bytes = compute_survivor_mean(&Activity::rebuild_received_bytes);
  EXPECT_GT(received_bytes * kLostServer, 4.4 * status_.rebuilt_bytes());
  EXPECT_LT(received_bytes * kLostServer, 8.1 * status_.rebuilt_bytes());
  EXPECT_NEAR(compute_survivor_mean(&Activity::sent_bytes), received_bytes, 0.2 * received_bytes);
  EXPECT_NEAR(compute_survivor_mean(&Activity::rebuild_sent_bytes), received_bytes, 0.1 * received_bytes);
}

}  // namespace
}  // namespace dcfs
