#include "bench/time_breakdown.h"

#include <gtest/gtest.h>

#include "admin/status/rebuild_bottleneck.h"
#include "bench/time_breakdown_table.h"

namespace dcfs::bench {
namespace {

// Ten survivors with links of 10 MiB/s rebuild from 100 s on. Each receives 5 MiB/s and waits for its sources' links,
// for 10 s, but server 9 for 30 s. Readers take 20 MiB/s.
class TimeBreakdownTest : public testing::Test {
 protected:
  static constexpr ServerId kSurvivorCount = 10;

  TimeBreakdownTest() {
    options_.shape = {.server_count = kSurvivorCount + 1, .network_bandwidth = 10 * kMiB};
    record_.checkpoint_size = 80 * kMiB;
    record_.healthy_checkpoint = {10, 12};
    record_.healthy_restore = {12, 14};
    record_.rebuild = {100, 130};
    record_.rebuild_checkpoint = {102, 106};
    record_.rebuild_restore = {106, 110};
    for (const char* phase : {"healthy_checkpoint", "healthy_restore", "rebuild_checkpoint", "rebuild_restore"})
      record_.mount_finishes[phase] = {{0, 0, 0.5, 1}, {1, 3, 0.5, 2}};
    for (int index = 0; index < 20 * 200; ++index) record_.reads.push_back({(index + 0.5) / 20, 0});
    ClusterStatus& status = record_.status_after.emplace();
    for (ServerId id = 0; id < kSurvivorCount; ++id) {
      auto& server = *status.add_servers();
      server.mutable_record()->set_id(id);
      for (int second = 0; second < 200; ++second) {
        set_activity(server, second, std::clamp(second - 100, 0, id == kSurvivorCount - 1 ? 30 : 10));
        record_.activities[id].record_status(server, second);
      }
    }
    record_.status_before = status;
  }

  static void set_activity(proto::GetClusterStatus::Server& server, int uptime_seconds, int repair_seconds) {
    proto::ServerActivity& activity = *server.mutable_activity();
    activity.set_uptime_ms(uptime_seconds * uint64_t{1000});
    activity.mutable_repair_wait_ms()->Resize(kWaitCauseCount, 0);
    activity.set_repair_wait_ms(proto::ServerActivity::SOURCE_LINK, repair_seconds * uint64_t{1000});
    activity.set_received_bytes(5 * kMiB * repair_seconds);
    activity.set_rebuild_received_bytes(5 * kMiB * repair_seconds);
  }

  RideThroughOptions options_;
  RideThroughRecord record_;
};

TEST_F(TimeBreakdownTest, TheLimitIsThatOfTheSlowestResourceBesideTheClients) {
  const double link_bytes = get_repair_read_factor(record_.layout) * 160 * kMiB;
  const auto limit = compute_limit(options_, record_, *record_.status_after, record_.rebuild,
                                   {0, link_bytes, link_bytes}, measure_client_transfers(record_, record_.rebuild));
  EXPECT_DOUBLE_EQ(limit->seconds, (4.5 * 160 + 80) / (100 - 20));
  EXPECT_EQ(get_repair_read_factor({.data_count = 8, .parity_count = 2}), 8);
}

TEST_F(TimeBreakdownTest, SharesEndAtTheNinetyPercentMarkAndTheLastServerIsExplained) {
  const auto breakdown = analyze_time_breakdown(options_, record_, {});
  const auto& rebuild = breakdown["phases"]["rebuild"];
  EXPECT_EQ(rebuild["p90_seconds"], 9.5);
  EXPECT_EQ(rebuild["last_seconds"], 29.5);
  EXPECT_NEAR(rebuild["use"]["inbound_link"], 0.5, 1e-6);
  EXPECT_NEAR(rebuild["waits"]["source_link"], 1, 1e-6);
  EXPECT_NEAR(breakdown["rebuild_timeline"].back()["waits"]["no_task"], 0.9, 1e-6);
  EXPECT_EQ(breakdown["phases"]["healthy_checkpoint"]["limit_ratio"], 2);
  const std::string text = format_time_breakdown(breakdown);
  EXPECT_NE(text.find("server 9 finished at 29.5 s: more work"), std::string::npos) << text;
  EXPECT_NE(text.find("mount 3 of client 1 finished at 2.0 s"), std::string::npos) << text;
}

TEST_F(TimeBreakdownTest, CountersContinueAcrossARestartAndIgnoreALateReply) {
  ActivitySeries series;
  proto::GetClusterStatus::Server server;
  for (const auto& [reply_time, uptime_seconds, repair_seconds] :
       {std::tuple{0, 50, 0}, {4, 51, 1}, {10, 1, 1}, {11, 2, 2}}) {
    set_activity(server, uptime_seconds, repair_seconds);
    series.record_status(server, reply_time);
  }
  EXPECT_EQ(series.measure_interval({0, 1})[kReceivedBytes], 5 * kMiB);
  EXPECT_EQ(series.measure_interval({0, 20})[kReceivedBytes], 15 * kMiB);
  EXPECT_EQ(series.measure_interval({0, 20})[kRestartCount], 1);
}

TEST(RebuildBottleneckTest, NamesTheResourceTheClientsOrTheLastServers) {
  using Activity = proto::ServerActivity;
  const auto make_status = [](int cause, ServerId idle_count, uint32_t client_percent) {
    ClusterStatus status;
    status.set_is_rebuild_active(true);
    status.set_rebuild_remaining_bytes(kMiB);
    status.set_rebuild_total_bytes(10 * kMiB);
    for (ServerId id = 0; id < 12; ++id) {
      auto& server = *status.add_servers();
      server.mutable_record()->set_id(id);
      server.mutable_activity()->mutable_recent_wait_percent()->Resize(kWaitCauseCount, 0);
      server.mutable_activity()->set_recent_wait_percent(id < idle_count ? Activity::NO_TASK : cause, 100);
      server.mutable_activity()->set_recent_client_percent(client_percent);
    }
    return status;
  };
  EXPECT_EQ(find_rebuild_bottleneck(make_status(Activity::CORE, 2, 20)).limited_by, "cores");
  EXPECT_EQ(find_rebuild_bottleneck(make_status(Activity::OWN_LINK, 2, 80)).limited_by, "client_load");
  EXPECT_EQ(find_rebuild_bottleneck(make_status(Activity::INVENTORY, 2, 80)).limited_by, std::nullopt);
  ClusterStatus status = make_status(Activity::OWN_LINK, 10, 80);
  EXPECT_EQ(convert_status_to_json(status)["rebuild"]["slow_servers"].dump(), "[10,11]");
  EXPECT_EQ(describe_rebuild(status), "1.00 MiB remaining; limited by slow servers; held up by servers 10, 11");

  status.set_rebuild_remaining_bytes(9 * kMiB);
  status.mutable_servers(3)->add_drives()->set_is_slow(true);
  EXPECT_EQ(find_rebuild_bottleneck(status).limited_by, "client_load");
  EXPECT_EQ(find_rebuild_bottleneck(status).slow_servers, std::vector<ServerId>{3});
  for (auto& server : *status.mutable_servers()) server.add_drives()->set_is_slow(true);
  EXPECT_EQ(find_rebuild_bottleneck(status).slow_servers, std::vector<ServerId>());
}

}  // namespace
}  // namespace dcfs::bench
