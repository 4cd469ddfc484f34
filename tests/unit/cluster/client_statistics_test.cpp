#include "cluster/client_statistics.h"

#include <gtest/gtest.h>

namespace dcfs {
namespace {

proto::OperationStatistics make_statistics(const std::vector<std::pair<Duration, int>>& counts) {
  proto::OperationStatistics statistics;
  for (const auto& [latency, count] : counts) {
    for (int index = 0; index < count; ++index) record_operation(statistics, latency, 10, /*has_failed=*/false);
  }
  return statistics;
}

TEST(ClientStatisticsTest, AQuantileIsInterpolatedWithinItsBucket) {
  const proto::OperationStatistics statistics = make_statistics({{3ms, 80}, {60ms, 20}});
  EXPECT_EQ(estimate_latency_quantile(statistics, 0.4), 2500us);
  EXPECT_EQ(estimate_latency_quantile(statistics, 0.9), 60ms);
  EXPECT_EQ(estimate_latency_quantile(make_statistics({{1h, 1}}), 0.5), kLatencyBounds.back());
  EXPECT_EQ(estimate_latency_quantile({}, 0.5), std::nullopt);
}

TEST(ClientStatisticsTest, AnIncreaseStartsFromZeroAfterAReset) {
  const proto::OperationStatistics previous = make_statistics({{1ms, 5}});
  const proto::OperationStatistics increase = compute_increase(previous, make_statistics({{1ms, 6}, {1s, 2}}));
  EXPECT_EQ(count_operations(increase), 3);
  EXPECT_EQ(increase.transferred_bytes(), 30);
  EXPECT_EQ(count_operations(compute_increase(previous, make_statistics({{1ms, 1}, {1s, 8}}))), 9);
}

TEST(ClientStatisticsTest, AReportCannotAddBuckets) {
  proto::ClientStatistics report;
  report.mutable_reads()->mutable_latency_counts()->Resize(100000, 1);
  proto::ClientStatistics totals;
  add_statistics(totals, report);
  EXPECT_EQ(count_operations(totals.reads()), kLatencyBounds.size() + 1);
}

}  // namespace
}  // namespace dcfs
