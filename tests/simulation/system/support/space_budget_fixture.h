#pragma once

#include "simulation/system/support/space_fixture.h"

namespace dcfs {

// A SpaceFixture with the operator's commands, and a grace period of 5 s unless the options set one.
class SpaceBudgetFixture : public SpaceFixture {
 public:
  static constexpr uint64_t kFileSize = 4 * kMiB;

  explicit SpaceBudgetFixture(SimulatedClusterOptions options) : SpaceFixture(add_grace_period(std::move(options))) {}

  proto::GetCapacity::Response get_capacity() {
    run_for(1s);
    return *client.run([](FileSystem& files) { return files.get_capacity(); });
  }

  // Adds files until they take `fraction` of the capacity.
  void fill_to_fraction(double fraction) {
    const uint64_t target_bytes = fraction * get_capacity().total_bytes();
    while (get_live_bytes() + kFileSize <= target_bytes) ASSERT_EQ(add_file().get_message(), "");
    run_for(1s);
  }

  void fill_until_refused() {
    Status status;
    while (status.is_ok()) status = add_file();
    ASSERT_EQ(status.get_code(), ErrorCode::kNoSpace) << status.to_string();
  }

  // Returns the result of the write. Closing the file must succeed.
  Status add_file() {
    const std::string name = std::to_string(contents.size());
    const std::string data = make_test_string(kFileSize, contents.size());
    const FileHandle handle = client.create(name).handle;
    Status status = client.write(handle, 0, data).get_status();
    EXPECT_EQ(client.close(handle).get_message(), "");
    contents[name] = status.is_ok() ? data : "";
    return status;
  }

  // Returns whether full redundancy returns within `timeout` of their being out.
  bool lose_servers(const std::vector<ServerId>& ids, Duration timeout = 5min) {
    for (const ServerId id : ids) cluster.wipe_server(id);
    for (const ServerId id : ids) EXPECT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    return cluster.wait_until_healthy(timeout);
  }

  // Likewise for one server, but only the stripes count: the metadata may lack domains, or an empty group a member.
  bool lose_server_and_wait_for_stripes(ServerId id, Duration timeout) {
    cluster.wipe_server(id);
    EXPECT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    const auto is_rebuilt = [](const proto::GetClusterStatus::Response& status) {
      return !status.is_counting_stripes() && status.one_piece_lost_count() + status.two_pieces_lost_count() == 0;
    };
    return cluster.wait_for_status(is_rebuilt, timeout);
  }

  Status set_setting(const std::string& key, const std::string& value) {
    proto::SetSetting::Request request;
    request.set_key(key);
    request.set_value(value);
    return call_manager<proto::SetSetting>(request);
  }

  Status start_drain(ServerId id) { return set_mode(id, proto::DRAINING); }
  Status start_maintenance(ServerId id) { return set_mode(id, proto::MAINTENANCE); }
  Status remove_server(ServerId id) { return set_mode(id, proto::REMOVED); }

  // Loses the servers and removes them, so that they no longer count against the reserve.
  void shrink_cluster(const std::vector<ServerId>& ids) {
    ASSERT_TRUE(lose_servers(ids));
    run_for(5s);
    for (const ServerId id : ids) ASSERT_EQ(remove_server(id).get_message(), "");
  }

 private:
  Status set_mode(ServerId id, proto::ServiceMode mode) {
    proto::SetServiceMode::Request request;
    request.set_server_id(id);
    request.set_mode(mode);
    return call_manager<proto::SetServiceMode>(request);
  }

  static SimulatedClusterOptions add_grace_period(SimulatedClusterOptions options) {
    options.settings.try_emplace("rebuild.grace_period", "5s");
    return options;
  }

  template <typename Method>
  Status call_manager(const Method::Request& request) {
    const auto call = [&] { return administrator_.cluster->call_leader<Method>(kManagerRaftGroup, request, 10s); };
    return cluster.run(administrator_, call).get_status();
  }

  SimulatedClient& administrator_ = cluster.add_rpc_client(Role::kAdministrator);
};

}  // namespace dcfs
