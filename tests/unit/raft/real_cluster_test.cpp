#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "proto/raft.pb.h"
#include "raft/host/raft_host.h"
#include "runtime/async/event_loop.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs::raft {
namespace {

constexpr ServerId kServerCount = 5;
constexpr int kFirstPort = 10500;
constexpr size_t kCommandSize = 200;

Address get_address(ServerId server_id) { return fmt::format("127.0.0.1:{}", kFirstPort + server_id); }

// Stores each command under a new key, and counts them.
class RecordingStateMachine : public StateMachine {
 public:
  RecordingStateMachine(Replica& replica, Replica*& leading_replica)
      : replica_(replica), leading_replica_(leading_replica) {}

  std::string apply(uint64_t log_index, std::string_view command, KeyValueTransaction& transaction) override {
    transaction.put(std::to_string(log_index * 0x9e3779b97f4a7c15), command);
    transaction.put("count", std::to_string(std::stoull(transaction.get("count").value_or("0")) + 1));
    return {};
  }
  void start_leadership() override { leading_replica_ = &replica_; }
  void stop_leadership() override { leading_replica_ = nullptr; }

 private:
  Replica& replica_;
  Replica*& leading_replica_;
};

// One server with its own thread, RocksDB and TLS over loopback.
class Server {
 public:
  Server(ServerId server_id, const std::filesystem::path& directory) : server_id_(server_id) {
    loop_.run_function([&] {
      engine_ = *open_rocksdb_engine(directory / std::to_string(server_id));
      transport_ = create_tcp_transport(*Credential::load(directory / "server.pem"), false);
      endpoint_ = std::make_unique<RpcEndpoint>(*transport_);
      EXPECT_TRUE(endpoint_->listen(get_address(server_id)).is_ok());
      host_ = std::make_unique<RaftHost>(server_id, *endpoint_, *engine_, [this](Replica& replica) {
        return std::make_unique<RecordingStateMachine>(replica, leading_replica_);
      });
    });
    EXPECT_TRUE(loop_.run_task([&] { return host_->start(); }).is_ok());
  }
  ~Server() {
    loop_.run_function([&] {
      host_.reset();
      endpoint_.reset();
      transport_.reset();
    });
  }

  Status found_group() {
    proto::CreateReplica::Request request;
    request.set_replica_id(server_id_ + 1);
    for (ServerId member_id = 0; member_id < kServerCount; ++member_id) {
      proto::RaftMember& member = *request.add_initial_members();
      member.set_replica_id(member_id + 1);
      member.set_server_id(member_id);
      member.set_address(get_address(member_id));
    }
    const auto call = [&] { return endpoint_->call<proto::CreateReplica>(get_address(server_id_), request); };
    return loop_.run_task(call).get_status();
  }

  // Returns the number of applied commands, if this server leads.
  std::optional<uint64_t> read_command_count() {
    return loop_.run_task([&]() -> Task<std::optional<uint64_t>> {
      Replica* const replica = leading_replica_;
      if (replica == nullptr || !(co_await replica->confirm_leadership()).is_ok()) co_return std::nullopt;
      co_return std::stoull(replica->get_state().get("count").value_or("0"));
    });
  }

  // Prints the rate and latency of closed-loop callers, and returns how many calls succeeded.
  uint64_t run_load(bool is_write, int caller_count, Duration duration) {
    std::vector<Duration> latencies;
    loop_.run_task([&]() -> Task<> {
      const TimePoint end_time = get_time() + duration;
      TaskScope scope;
      for (int caller = 0; caller < caller_count; ++caller) scope.spawn(run_caller(is_write, end_time, latencies));
      co_await scope.join();
    });
    if (latencies.empty()) return 0;
    std::ranges::sort(latencies);
    fmt::print("{} x {:3}: {:8.0f}/s, median {}, p99 {}\n", is_write ? "propose" : "confirm", caller_count,
               static_cast<double>(latencies.size()) / to_seconds(duration),
               format_duration(latencies[latencies.size() / 2]),
               format_duration(latencies[latencies.size() * 99 / 100]));
    return latencies.size();
  }

 private:
  Task<> run_caller(bool is_write, TimePoint end_time, std::vector<Duration>& latencies) {
    for (TimePoint start_time = get_time(); start_time < end_time && leading_replica_; start_time = get_time()) {
      Status status;
      if (is_write) {
        status = (co_await leading_replica_->propose(std::string(kCommandSize, 'c'))).get_status();
      } else {
        status = co_await leading_replica_->confirm_leadership();
      }
      if (!status.is_ok()) co_return;
      latencies.push_back(get_time() - start_time);
    }
  }

  ServerId server_id_;
  EventLoop loop_{"raft-test"};
  std::unique_ptr<KeyValueEngine> engine_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<RpcEndpoint> endpoint_;
  std::unique_ptr<RaftHost> host_;
  Replica* leading_replica_ = nullptr;
};

using Servers = std::vector<std::unique_ptr<Server>>;

// Returns the leader and the number of commands that it has applied.
std::pair<ServerId, uint64_t> wait_for_leader(const Servers& servers) {
  const auto start_time = std::chrono::steady_clock::now();
  for (ServerId server_id = 0;; server_id = (server_id + 1) % kServerCount) {
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    DCFS_CHECK(elapsed < 60s);
    if (const auto count = servers[server_id] ? servers[server_id]->read_command_count() : std::nullopt) {
      fmt::print("server {} leads after {}\n", server_id, format_duration(elapsed));
      return {server_id, *count};
    }
    std::this_thread::sleep_for(1ms);
  }
}

TEST(RealRaftCluster, KeepsAcknowledgedCommandsThroughFailoverAndRestart) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(generate_credentials(directory.get_path()).is_ok());
  Servers servers(kServerCount);
  const auto start_servers = [&] {
    for (ServerId server_id = 0; server_id < kServerCount; ++server_id) {
      servers[server_id] = std::make_unique<Server>(server_id, directory.get_path());
    }
  };
  start_servers();
  for (const auto& server : servers) ASSERT_TRUE(server->found_group().is_ok());

  uint64_t acknowledged_count = 0;
  for (const int caller_count : {1, 16, 256}) {
    const ServerId leader = wait_for_leader(servers).first;
    acknowledged_count += servers[leader]->run_load(/*is_write=*/true, caller_count, 700ms);
    servers[leader]->run_load(/*is_write=*/false, caller_count, 200ms);
  }
  EXPECT_GT(acknowledged_count, 0);

  servers[wait_for_leader(servers).first].reset();
  EXPECT_GE(wait_for_leader(servers).second, acknowledged_count);
  for (auto& server : servers) server.reset();
  start_servers();
  EXPECT_GE(wait_for_leader(servers).second, acknowledged_count);
}

}  // namespace
}  // namespace dcfs::raft
