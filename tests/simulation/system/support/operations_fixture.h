#pragma once

#include <gtest/gtest.h>

#include <set>

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs {

// A simulated cluster with a grace period of 10 s, and numbered files whose contents depend on their index.
class OperationsFixture {
 public:
  using ClusterStatus = proto::GetClusterStatus;

  explicit OperationsFixture(SimulatedClusterOptions options) : cluster(add_grace_period(std::move(options))) {}

  // Returns once heartbeats have reported the files.
  void write_files(size_t count, size_t size) {
    for (; count > 0; --count) {
      const size_t index = next_index_++;
      file_sizes_[index] = size;
      const auto inode = cluster.run(writer_, [&] {
        return write_file(*writer_.file_system, kRootInode, std::to_string(index), make_test_data(size, index));
      });
      ASSERT_TRUE(inode.is_ok()) << inode.get_status().to_string();
    }
    run_for(1s);
  }

  // Reads all files through a new client, and returns the indexes of those that fail. Wrong data fails the test.
  std::vector<size_t> list_unreadable_files() {
    SimulatedClient& client = cluster.add_client();
    std::vector<size_t> indexes;
    cluster.run(client, [&]() -> Task<> {
      TaskScope reads;
      for (const auto& [index, size] : file_sizes_) {
        reads.spawn([&, index, size]() -> Task<> {
          const auto data = co_await read_file(*client.file_system, kRootInode, std::to_string(index));
          if (!data.is_ok()) co_return indexes.push_back(index);
          EXPECT_TRUE(std::ranges::equal(data->get_span(), make_test_data(size, index).get_span())) << index;
        });
      }
      co_await reads.join();
    });
    return indexes;
  }

  void remove_files(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      file_sizes_.erase(index);
      const auto remove = [&] { return writer_.file_system->remove(kRootInode, std::to_string(index), false); };
      ASSERT_TRUE(cluster.run(writer_, remove).is_ok());
    }
  }

  template <typename Method>
  Result<typename Method::Response> call_manager(const Method::Request& request) {
    return cluster.run(administrator_,
                       [&] { return administrator_.cluster->call_leader<Method>(kManagerRaftGroup, request, 10s); });
  }

  ClusterStatus::Response get_status() { return *cluster.get_status(); }
  void run_for(Duration duration) { cluster.get_simulator().run_for(duration); }

  SimulatedCluster cluster;

 private:
  static SimulatedClusterOptions add_grace_period(SimulatedClusterOptions options) {
    options.settings["rebuild.grace_period"] = "10s";
    return options;
  }

  SimulatedClient& writer_ = cluster.add_client();
  SimulatedClient& administrator_ = cluster.add_rpc_client(Role::kAdministrator);
  std::map<size_t, size_t> file_sizes_;
  size_t next_index_ = 0;
};

}  // namespace dcfs
