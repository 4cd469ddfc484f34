#include "projection/projection.h"

#include <gtest/gtest.h>

#include "projection/fair_rates.h"

namespace dcfs::projection {
namespace {

TEST(ProjectionTest, FlowsShareABottleneckAndOthersTakeTheRest) {
  const Route first{{0, 1}}, second{{0, 1}, {1, 1}}, third{{1, 0.5}};
  const std::vector<double> rates = compute_fair_rates(std::vector{&first, &second, &third}, {10, 100});
  EXPECT_EQ(rates, (std::vector<double>{5, 5, 190}));
}

TEST(ProjectionTest, ReferenceRunIsNearTheLimitAndNeverBelowIt) {
  const Result<Projection> projection = run_projection({.server_count = 24,
                                                        .drives_per_server = 1,
                                                        .drive_size = 4 * kGiB,
                                                        .drive_bandwidth = 50 * kMiB,
                                                        .network_bandwidth = 0,
                                                        .file_bytes = 24 * (2 * kGiB) * 8 / 10,
                                                        .read_rate = 240 * kMiB,
                                                        .checkpoint_size = 0,
                                                        .grace_period = 10s},
                                                       {8, 2, false});
  ASSERT_TRUE(projection.is_ok());
  const LossProjection& server_loss = projection->losses.at(1);
  EXPECT_NEAR(server_loss.lost_bytes, 2.0 * kGiB, 0.1 * kGiB);
  EXPECT_GE(server_loss.limit_ratio, 1);
  EXPECT_LE(server_loss.limit_ratio, 1.15);
  EXPECT_EQ(server_loss.no_spare_seconds, 0);
  EXPECT_GT(projection->losses.at(2).no_spare_seconds, 2);
}

TEST(ProjectionTest, ARebuildOnFastHardwareTakesTheProcessorTimeThatReadersLeave) {
  const ProjectionOptions options{.server_count = 24,
                                  .drives_per_server = 1,
                                  .drive_size = 64 * kGiB,
                                  .file_bytes = 24 * (16 * kGiB),
                                  .read_rate = 23 * kGigabyte,
                                  .checkpoint_size = 0,
                                  .grace_period = 10s,
                                  .clients = {.data_thread_utilization = 1,
                                              .server_read_cost = 0.5,
                                              .rebuild_read_cost = 0.5,
                                              .rebuild_decode_cost = 0.5,
                                              .rebuild_store_cost = 2}};
  const LossProjection loss = run_projection(options, {8, 2, false})->losses.at(1);
  // Each rebuilt GB costs 10 CPU seconds, and each of the 22 survivors with a drive has half a core left.
  const double expected_seconds = 10.0 * loss.lost_bytes / kGigabyte / 11;
  EXPECT_NEAR((loss.exposure_seconds - 10) / expected_seconds, 1.05, 0.06);
}

TEST(ProjectionTest, ARebuildWaitsForTheProcessorTimeOfTheManager) {
  const ProjectionOptions options{
      .server_count = 24,
      .drives_per_server = 1,
      .drive_size = 64 * kGiB,
      .file_bytes = 24 * kGiB,
      .read_rate = 0,
      .checkpoint_size = 0,
      .clients = {.client_count = 1, .manager_client_cost = 0.5, .manager_task_cost = 0.05}};
  const Projection projection = *run_projection(options, {8, 2, false});
  // The lost drive is in 10 of every 24 groups, and the manager has half a core left.
  const double expected_seconds = projection.group_count * 10.0 / 24 * 0.05 / 0.5;
  EXPECT_NEAR(projection.losses.at(0).exposure_seconds / expected_seconds, 1.03, 0.05);
}

ResourceLoad find_load(const ProjectionOptions& options, std::string_view name) {
  const std::vector<ResourceLoad> loads = project_client_load(options, {8, 2, true}, false);
  return *std::ranges::find(loads, name, &ResourceLoad::name);
}

TEST(ProjectionTest, CheckpointGetsTheBandwidthThatReadersLeave) {
  const ResourceLoad drives = find_load({.server_count = 10,
                                         .drives_per_server = 1,
                                         .drive_bandwidth = kGigabyte,
                                         .read_rate = 2 * kGigabyte,
                                         .checkpoint_size = 64 * kGigabyte},
                                        "drives");
  EXPECT_DOUBLE_EQ(drives.stream_utilization, 0.2);
  EXPECT_DOUBLE_EQ(drives.save_seconds, 10);
  EXPECT_DOUBLE_EQ(drives.restore_seconds, 8);
}

TEST(ProjectionTest, OneDirectoryAddsOnlyTheCreationOfItsFilesToACheckpoint) {
  const double spread_seconds =
      find_load({.clients = {.checkpoint_directory_count = 40}}, "shard leaders").save_seconds;
  const double single_seconds = find_load({.clients = {.checkpoint_directory_count = 1}}, "shard leaders").save_seconds;
  // 4,096 files of 180 us, in the 72% of one leader that the sessions and the readers leave.
  EXPECT_NEAR(single_seconds - spread_seconds, 1, 0.05);
}

TEST(ProjectionTest, CorrelatedLossesDominateAtFullDeclustering) {
  DurabilityInputs inputs{.server_count = 240,
                          .drives_per_server = 24,
                          .data_count = 8,
                          .parity_count = 2,
                          .group_count = 576'000,
                          .drive_seconds = 10,
                          .server_seconds = 200,
                          .urgent_seconds = 10};
  // Twelve losses a year take two more servers each with probability 0.01 squared, and any three share a group.
  EXPECT_NEAR(estimate_yearly_loss_probability(inputs, {}), 12e-4, 0.5e-4);
  EXPECT_LT(estimate_yearly_loss_probability(inputs, {.correlation = 0}), 1e-6);
  inputs.parity_count = 3;
  EXPECT_LT(estimate_yearly_loss_probability(inputs, {}), 2e-5);
}

}  // namespace
}  // namespace dcfs::projection
