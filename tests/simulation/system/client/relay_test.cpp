// Clients that call the leaders through relays.
#include <deque>

#include "proto/relay.pb.h"
#include "runtime/rpc/peer_health.h"
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

constexpr RaftGroupId kRaftGroup = get_raft_group_of_shard(0);

class RelayTest : public testing::Test {
 protected:
  RelayTest() { EXPECT_TRUE(writer_.write(file_.handle, 0, "old").is_ok()); }

  // Returns the servers whose control endpoints answer an idle `client`.
  std::vector<ServerId> list_peers(TestClient& client) {
    simulator_.run_for(3s);
    const TimePoint start_time = client.run([](FileSystem&) -> Task<TimePoint> { co_return get_time(); });
    simulator_.run_for(3s);
    std::vector<ServerId> ids;
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
      const Address& address = cluster_.get_server(id).record.address();
      if (client.get_client().endpoint->get_peer_health()->get_last_answer_time(address) > start_time)
        ids.push_back(id);
    }
    return ids;
  }

  Duration measure_write(std::string_view data) {
    const TimePoint start_time = simulator_.get_time();
    EXPECT_TRUE(writer_.write(file_.handle, 0, data).is_ok());
    return simulator_.get_time() - start_time;
  }

  std::string read_file() { return reader_.read(read_handle_, 0, 3); }

  bool try_lock(TestClient& client) {
    proto::SetLock::Request request;
    request.set_inode_id(file_.attributes.inode_id());
    request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
    request.mutable_lock()->mutable_range()->set_end(1);
    return !client.run([&](FileSystem& files) { return files.set_lock(request); })->has_value();
  }

  void expect_lock_outlasts(const std::function<void(SimulatedServer&)>& fail_relay) {
    ASSERT_TRUE(try_lock(writer_));
    fail_relay(cluster_.get_server(list_peers(writer_).at(0)));
    for (int count = 0; count < 100; ++count) {
      ASSERT_FALSE(try_lock(reader_));
      simulator_.run_for(100ms);
    }
    EXPECT_TRUE(writer_.close(file_.handle).is_ok());
  }

  SimulatedCluster cluster_{{.settings = {{"metadata.relay_threshold", "0"}, {"metadata.shards", "1"}}}};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient writer_{cluster_};
  TestClient reader_{cluster_};
  const CreatedFile file_ = writer_.create("file");
  const FileHandle read_handle_ = reader_.open(file_.attributes.inode_id(), kReadOnly);
};

TEST_F(RelayTest, AClientUsesOneServerAlsoAfterAFailover) {
  std::deque<TestClient> clients;
  while (clients.size() < 4) clients.emplace_back(cluster_).open(file_.attributes.inode_id(), kReadOnly);
  const ServerId leader_id = cluster_.find_leader(kRaftGroup);
  std::erase_if(clients, [&](TestClient& client) { return list_peers(client) == std::vector{leader_id}; });
  ASSERT_FALSE(clients.empty());
  cluster_.crash_server(leader_id);
  for (TestClient& client : clients) EXPECT_EQ(list_peers(client).size(), 1);
}

TEST_F(RelayTest, ARecallDoesNotWaitForARenewal) {
  std::string expected = "old";
  for (int count = 100; count < 120; ++count) {
    EXPECT_EQ(read_file(), expected);
    simulator_.run_for(1100ms);
    EXPECT_EQ(read_file(), expected);
    EXPECT_LT(measure_write(expected = std::to_string(count)), 50ms);
  }
}

TEST_F(RelayTest, ARecallDoesNotWaitForARenewalAfterTheClientHasLeftItsRelay) {
  proto::SetSetting::Request request;
  request.set_key("metadata.relay_threshold");
  request.set_value("1000");
  SimulatedClient& administrator = cluster_.get_administrator();
  ASSERT_TRUE(
      cluster_
          .run(administrator,
               [&] { return administrator.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 5s); })
          .is_ok());
  for (int count = 100; count < 110; ++count) {
    read_file();
    simulator_.run_for(1100ms);
    read_file();
    EXPECT_LT(measure_write(std::to_string(count)), 50ms);
  }
}

TEST_F(RelayTest, ALockOutlastsACrashOfTheRelay) {
  expect_lock_outlasts([&](SimulatedServer& relay) { cluster_.crash_server(relay.record.id()); });
}

TEST_F(RelayTest, ALockOutlastsAPauseOfTheRelay) {
  expect_lock_outlasts([](SimulatedServer& relay) { relay.process->pause(); });
}

TEST_F(RelayTest, ALockOutlastsARelayThatReachesNoOtherServer) {
  expect_lock_outlasts([&](SimulatedServer& relay) {
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
      if (id != relay.record.id()) simulator_.set_link_blocked(relay.host, cluster_.get_server(id).host, true);
    }
  });
}

TEST_F(RelayTest, ARenewalThatTheRelayDelaysExtendsNoLease) {
  SimulatedServer& relay = cluster_.get_server(list_peers(reader_).at(0));
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    if (id != relay.record.id())
      simulator_.set_address_blocked(reader_.get_client().host, cluster_.get_server(id).record.address(), true);
  }
  // The pauses begin at different phases of a renewal.
  for (int count = 100; count < 125; ++count) {
    simulator_.run_for(12s + count * 20ms);
    read_file();
    relay.process->pause();
    measure_write(std::to_string(count));
    relay.process->resume();
    EXPECT_EQ(read_file(), std::to_string(count));
  }
}

TEST_F(RelayTest, AClientCannotCallAMethodOfServersThroughIt) {
  SimulatedClient& client = writer_.get_client();
  const auto relay_call = [&](MethodId method_id) {
    proto::RelayLeaderCall::Request request;
    request.set_raft_group_id(kRaftGroup);
    request.set_method_id(method_id);
    request.set_timeout_ms(1000);
    request.set_retry_timeout_ms(1000);
    const auto response = cluster_.run(client, [&] {
      return client.endpoint->call<proto::RelayLeaderCall>(cluster_.get_server(0).record.address(), request);
    });
    return response.is_ok() ? static_cast<ErrorCode>(response->error_code()) : response.get_code();
  };
  EXPECT_EQ(relay_call(get_method_descriptor<proto::RenewSessions>().id), ErrorCode::kPermissionDenied);
  EXPECT_EQ(relay_call(get_method_descriptor<proto::ForwardCall>().id), ErrorCode::kInvalidArgument);
  EXPECT_EQ(relay_call(get_method_descriptor<proto::RelayLeaderCall>().id), ErrorCode::kInvalidArgument);
}

// Each client holds a lock, and their relays are spread over the servers.
class RelayFaultTest : public testing::Test {
 protected:
  static constexpr uint32_t kRackCount = 6;

  RelayFaultTest() {
    while (clients_.size() < 48) {
      TestClient& client = clients_.emplace_back(cluster_);
      const CreatedFile& file = files_.emplace_back(client.create(std::to_string(clients_.size())));
      proto::SetLock::Request request;
      request.set_inode_id(file.attributes.inode_id());
      request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
      request.mutable_lock()->mutable_range()->set_end(1);
      EXPECT_TRUE(client.run([&](FileSystem& files) { return files.set_lock(request); }).is_ok());
    }
    simulator_.run_for(4s);
  }

  // Returns the highest latency of the uncached queries that all clients make for `duration`.
  Duration measure_max_latency(Duration duration) {
    Duration max_latency{};
    for (TestClient& client : clients_) {
      client.spawn([&](FileSystem& files) -> Task<> {
        for (const TimePoint end_time = get_time() + duration; get_time() < end_time; co_await sleep_for(300ms)) {
          const TimePoint start_time = get_time();
          proto::SetLock::Request request;
          request.set_inode_id(files_.front().attributes.inode_id());
          request.set_test_only(true);
          request.mutable_lock()->set_owner(1);
          request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
          request.mutable_lock()->mutable_range()->set_end(1);
          const auto conflict = co_await files.set_lock(request);
          EXPECT_TRUE(conflict.is_ok() && conflict->has_value());
          max_latency = std::max(max_latency, get_time() - start_time);
        }
      });
    }
    EXPECT_TRUE(simulator_.run_until([&] { return std::ranges::all_of(clients_, &TestClient::is_idle); }, 2min));
    return max_latency;
  }

  ServerId find_follower() {
    const auto& members = cluster_.get_administrator().cluster->get_map().get_raft_groups().find(kRaftGroup)->members();
    return members[members[0].server_id() == leader_id_ ? 1 : 0].server_id();
  }

  void cut_off_server(ServerId server_id) {
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
      if (id != server_id)
        simulator_.set_link_blocked(cluster_.get_server(server_id).host, cluster_.get_server(id).host, true);
    }
  }

  SimulatedCluster cluster_{{.seed_server_count = 2,
                             .rack_count = kRackCount,
                             .settings = {{"metadata.relay_threshold", "0"}, {"metadata.shards", "1"}}}};
  Simulator& simulator_ = cluster_.get_simulator();
  const ServerId leader_id_ = cluster_.find_leader(kRaftGroup);
  std::deque<TestClient> clients_;
  std::vector<CreatedFile> files_;
};

TEST_F(RelayFaultTest, ClientsLeaveACutOffRelayThatHasAReplica) {
  cut_off_server(find_follower());
  EXPECT_LT(measure_max_latency(10s), 1500ms);
}

TEST_F(RelayFaultTest, TwoSilentRacksCostOneTimeout) {
  const uint32_t leader_rack = cluster_.get_server(leader_id_).record.rack();
  for (ServerId id = 0; id < cluster_.get_server_count(); ++id) {
    const uint32_t distance = (cluster_.get_server(id).record.rack() + kRackCount - leader_rack) % kRackCount;
    if (distance == 1 || distance == 2) cluster_.get_server(id).process->pause();
  }
  EXPECT_LT(measure_max_latency(7s), 1s);
}

TEST_F(RelayFaultTest, ClientsLeaveASlowRelay) {
  simulator_.set_host_conditions(cluster_.get_server(find_follower()).host, {.extra_delay = 100ms});
  measure_max_latency(5s);
  EXPECT_LT(measure_max_latency(5s), 100ms);
}

TEST_F(RelayFaultTest, ALongRoundTripAbortsNoCall) {
  for (const Duration delay : {100ms, 200ms, 300ms, 400ms, 500ms}) {
    for (TestClient& client : clients_)
      simulator_.set_host_conditions(client.get_client().host, {.extra_delay = delay});
    simulator_.run_for(1s);
  }
  // A lock request may need a second round trip for its confirmation.
  EXPECT_LT(measure_max_latency(16s), 2500ms);
}

TEST_F(RelayFaultTest, ACallWithoutASessionLeavesACutOffRelay) {
  std::vector<SimulatedClient*> callers;
  while (callers.size() < 48) callers.push_back(&cluster_.add_rpc_client(Role::kClient));
  simulator_.run_for(1s);
  const auto& members =
      cluster_.get_administrator().cluster->get_map().get_raft_groups().find(kManagerRaftGroup)->members();
  cut_off_server(members[members[0].server_id() == cluster_.find_leader(kManagerRaftGroup) ? 1 : 0].server_id());
  size_t answer_count = 0;
  for (SimulatedClient* caller : callers) {
    caller->process->run_function([&] {
      caller->scope->spawn([&, caller]() -> Task<> {
        const auto status = co_await caller->cluster->call_leader<proto::GetClusterStatus>(kManagerRaftGroup, {}, 2s);
        answer_count += status.is_ok();
      });
    });
  }
  simulator_.run_for(3s);
  EXPECT_EQ(answer_count, callers.size());
}

TEST(RelayThresholdTest, OnlyManyClientsOfAFinalizedClusterUseRelays) {
  for (const bool is_finalized : {false, true}) {
    SimulatedCluster cluster(
        {.server_count = 5,
         .settings = {{"metadata.relay_threshold", "20"}, {std::string(kFeatureLevelKey), is_finalized ? "4" : "3"}}});
    std::deque<TestClient> clients;
    const auto count_relayed_clients = [&](size_t client_count) {
      while (clients.size() < client_count) clients.emplace_back(cluster);
      cluster.get_simulator().run_for(3s);
      return std::ranges::count_if(clients, [](TestClient& client) {
        return client.run([&](FileSystem&) -> Task<bool> { co_return client.get_client().cluster->uses_relay(); });
      });
    };
    EXPECT_EQ(count_relayed_clients(3), 0);
    EXPECT_EQ(count_relayed_clients(40) > 20, is_finalized);
  }
}

}  // namespace
}  // namespace dcfs
