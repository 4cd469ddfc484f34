#include "bench/rebuild_analysis.h"

#include <gtest/gtest.h>

namespace dcfs::bench {
namespace {

TEST(RebuildAnalysisTest, ExcessCpuTimeExcludesTheHealthyCostOfClients) {
  RideThroughRecord record{.healthy = {0, 10},
                           .healthy_checkpoint = {10, 12},
                           .healthy_restore = {12, 13},
                           .rebuild = {20, 30},
                           .rebuild_checkpoint = {22, 26},
                           .rebuild_restore = {29, 31}};
  // Readers use 2 cores, the rebuild 7, a checkpoint 8 CPU seconds and a restore 6.
  const std::vector<std::pair<Interval, double>> core_counts{{{0, 40}, 2},
                                                             {record.rebuild, 7},
                                                             {record.healthy_checkpoint, 4},
                                                             {record.rebuild_checkpoint, 2},
                                                             {record.healthy_restore, 6},
                                                             {record.rebuild_restore, 3}};
  double cpu_seconds = 100;
  for (int second = 0; second < 40; ++second) {
    record.statuses.push_back({.time = static_cast<double>(second), .server_cpu_seconds = cpu_seconds});
    for (const auto& [phase, core_count] : core_counts) cpu_seconds += phase.contains(second) ? core_count : 0;
  }
  EXPECT_DOUBLE_EQ(measure_excess_cpu_seconds(record, record.rebuild), 70);
  EXPECT_DOUBLE_EQ(measure_excess_cpu_seconds(record, {20.5, 21}), 3.5);
}

}  // namespace
}  // namespace dcfs::bench
