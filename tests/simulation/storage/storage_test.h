#pragma once

#include <gtest/gtest.h>

#include "simulation/storage/storage_cluster.h"

namespace dcfs::storage {

// Twelve servers and one group, which has slot i on server i.
class StorageTest : public testing::Test {
 protected:
  explicit StorageTest(StorageClusterOptions options = {}) : cluster(options) {}

  std::vector<TestStripe> commit_stripes(size_t count, uint32_t piece_size = 16 * kKiB) {
    std::vector<TestStripe> stripes;
    while (stripes.size() < count) stripes.push_back(cluster.commit_stripe(group, piece_size));
    return stripes;
  }

  void lose_server(ServerId id) {
    cluster.crash_server(id);
    cluster.set_server_state(id, proto::OUT);
  }

  void restart_server(ServerId id) {
    cluster.crash_server(id);
    ASSERT_EQ(cluster.start_server(id).get_message(), "");
    cluster.run_for(2s);
  }

  void expect_pieces(const std::vector<TestStripe>& stripes, Placement placement) {
    for (const TestStripe& stripe : stripes) EXPECT_EQ(cluster.check_piece(stripe, placement).get_message(), "");
  }

  bool has_piece(const TestStripe& stripe, Placement placement) {
    const Status status = cluster.check_piece(stripe, placement);
    EXPECT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kNotFound) << status.to_string();
    return status.is_ok();
  }

  SimulatedDrive& get_drive(ServerId server, uint32_t index = 0) { return *cluster.get_server(server).drives[index]; }

  // Starts a write. The result is set when it ends.
  Future<Status> start_write(ServerId server, const proto::WritePiece::Request& request, const BufferChain& payload) {
    const Future<Status> outcome;
    cluster.spawn([=, this]() -> Task<> { outcome.set(co_await cluster.send_write(server, request, payload)); });
    return outcome;
  }

  Status wait_for_status(const Future<Status>& outcome) {
    std::optional<Status> status;
    cluster.spawn([&]() -> Task<> { status = co_await outcome.wait(); });
    DCFS_CHECK(cluster.get_simulator().run_until([&] { return status.has_value(); }, 2min));
    return *status;
  }

  StorageCluster cluster;
  FakeControlPlane& control = cluster.get_control();
  const GroupId group = cluster.create_group();
};

}  // namespace dcfs::storage
