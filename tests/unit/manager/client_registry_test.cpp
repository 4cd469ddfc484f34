#include "manager/clients/client_registry.h"

#include <gtest/gtest.h>

#include <cmath>
#include <queue>

#include "cluster/client_statistics.h"

namespace dcfs::manager {
namespace {

using Report = ClientRegistry::Report;

constexpr TimePoint kStartTime = TimePoint() + 1h;

// Ten clients share a host, and a thousand a job.
Report::Request make_report(ClientId id, uint64_t read_rate = 0, uint64_t call_rate = 0, Duration interval = 1s) {
  Report::Request report;
  report.mutable_identity()->set_id(id);
  report.mutable_identity()->set_host(fmt::format("host-{}", id / 10));
  report.mutable_identity()->set_job_id(std::to_string(id / 1000));
  report.set_interval_us(interval / 1us);
  if (read_rate > 0) {
    report.mutable_statistics()->mutable_reads()->set_transferred_bytes(read_rate * to_seconds(interval));
    (*report.mutable_volume_loads())[id % 7].set_read_bytes(read_rate * to_seconds(interval));
  }
  if (call_rate > 0)
    (*report.mutable_statistics()->mutable_metadata_calls())[1].add_latency_counts(call_rate * to_seconds(interval));
  return report;
}

class ClientRegistryTest : public testing::Test {
 protected:
  Report::Response send_report(const Report::Request& report) { return registry_.record_report(report, false, now_); }

  size_t count_listed_clients() const {
    size_t count = 0;
    for (auto page = registry_.list_clients(0, now_); !page.clients().empty();
         page = registry_.list_clients(page.clients().rbegin()->id(), now_)) {
      count += page.clients_size();
    }
    return count;
  }

  TimePoint now_ = kStartTime;
  ClientRegistry registry_{kStartTime};
};

TEST_F(ClientRegistryTest, TwentyThousandClientsStayListedWithinTheBudget) {
  constexpr ClientId kClientCount = 20'000;
  constexpr ClientId kBusiestId = 12'344;
  using Entry = std::tuple<TimePoint, ClientId, Duration>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> schedule;
  for (ClientId id = 1; id <= kClientCount; ++id) schedule.emplace(kStartTime + id * 3ms, id, 1s);
  int report_count = 0;
  for (TimePoint check_time = kStartTime + 61s; now_ < kStartTime + 5min;) {
    const auto [time, id, interval] = schedule.top();
    schedule.pop();
    now_ = time;
    const bool is_busy = id % 2 == 0;
    const auto response = send_report(make_report(id, is_busy ? kMiB : 0, id == kBusiestId ? 5000 : 0, interval));
    const Duration delay = std::max<Duration>(1s, (is_busy ? response.delay_us() : response.idle_delay_us()) * 1us);
    schedule.emplace(now_ + delay, id, delay);
    if (now_ > kStartTime + 3min) ++report_count;
    if (now_ < check_time) continue;
    check_time += 10s;
    ASSERT_EQ(count_listed_clients(), kClientCount);
  }
  EXPECT_LE(report_count, 501 * 120);
  EXPECT_FALSE(registry_.list_clients(0, now_).is_incomplete());
  const auto& ranking = registry_.rank_clients(now_);
  EXPECT_LT(ranking.ByteSizeLong(), 8 * kKiB);
  EXPECT_NEAR(ranking.total().read_bytes() / kMiB, 10'000, 10);
  const auto row = std::ranges::find(ranking.hosts(), "host-1234", &proto::GetBusiestClients::Row::name);
  ASSERT_NE(row, ranking.hosts().end());
  EXPECT_NEAR(row->load().metadata_calls(), 5000, 5);
  EXPECT_EQ(row->client_count(), 5);
}

TEST_F(ClientRegistryTest, ANewLeaderSaysThatItsListMayBeIncomplete) {
  for (ClientId id = 1; id <= 2000; ++id, now_ += 4ms) send_report(make_report(id));
  EXPECT_TRUE(registry_.list_clients(0, now_).is_incomplete());
}

TEST_F(ClientRegistryTest, ASilentClientLeavesTheListAndThenTheRanking) {
  send_report(make_report(1, kMiB));
  now_ += 11s;
  EXPECT_EQ(count_listed_clients(), 0);
  EXPECT_EQ(registry_.rank_clients(now_).clients_size(), 1);
  EXPECT_EQ(registry_.rank_clients(now_ + 11s).clients_size(), 0);
}

TEST_F(ClientRegistryTest, ADelayedReportListsNoClientThatHasEndedOrWasEvicted) {
  Report::Request report = make_report(1);
  report.set_is_final(true);
  send_report(report);
  registry_.record_eviction(2, now_);
  EXPECT_FALSE(send_report(make_report(1)).is_evicted());
  EXPECT_TRUE(send_report(make_report(2)).is_evicted());
  EXPECT_EQ(count_listed_clients(), 0);
}

TEST_F(ClientRegistryTest, ARepeatedReportAddsNoLoad) {
  for (int count = 0; count < 60; ++count, now_ += 1s) {
    for (const bool is_repeated : {false, true}) registry_.record_report(make_report(1, 1000), is_repeated, now_);
  }
  EXPECT_NEAR(registry_.rank_clients(now_).total().read_bytes(), 1000, 1);
}

TEST_F(ClientRegistryTest, AnInvalidReportTakesLittleMemoryAndSpoilsNoSum) {
  Report::Request report = make_report(1, kMiB);
  report.set_interval_us(0);
  report.mutable_identity()->set_host(std::string(kMiB, 'x'));
  for (uint64_t id = 0; id < 1000; ++id) (*report.mutable_volume_loads())[id].set_read_bytes(std::nan(""));
  send_report(report);
  const auto& ranking = registry_.rank_clients(now_);
  EXPECT_LT(ranking.ByteSizeLong(), 2 * kKiB);
  EXPECT_LE(ranking.total().read_bytes(), kMiB);
  EXPECT_EQ(ranking.volumes(0).load().read_bytes(), 0);
}

}  // namespace
}  // namespace dcfs::manager
