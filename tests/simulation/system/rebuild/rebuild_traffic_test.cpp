#include <gtest/gtest.h>

#include "simulation/system/support/uneven_rebuild.h"

namespace dcfs {
namespace {

void expect_no_extra_reads(const UnevenRebuildScenario& scenario) {
  const Result<UnevenRebuildFigures> figures = measure_uneven_rebuild(scenario);
  ASSERT_EQ(figures.get_status().get_message(), "");
  const ReceivedByteRatios& received = figures->received;
  EXPECT_GE(received.total, 4.5);
  EXPECT_LE(received.omission + received.failure + received.discarded, 0.3);
  EXPECT_LE(received.total, 1.1 * figures->link_bytes_per_rebuilt_byte);
}

TEST(RebuildTrafficTest, EqualLinksCarryNoExtraReads) { expect_no_extra_reads({}); }

// Every stripe has several slow sources, so omitting one gains nothing.
TEST(RebuildTrafficTest, LinksOfTwoSpeedsCarryNoExtraReads) {
  expect_no_extra_reads({.slow_server_count = 12, .slowdown = 2});
}

}  // namespace
}  // namespace dcfs
