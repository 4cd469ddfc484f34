#include <gmock/gmock.h>

#include "proto/rpc.pb.h"
#include "runtime/flow/link_meter.h"
#include "simulation/simulator.h"
#include "support/echo_method.h"

namespace dcfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr auto kAddress = "server:1";

struct Node {
  Node(SimulatedProcess& process, Role role, uint64_t bandwidth)
      : transport(process.create_transport(role)), endpoint(*transport, bandwidth) {}

  std::unique_ptr<Transport> transport;
  RpcEndpoint endpoint;
  std::optional<RpcService> service;
};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    start_server();
    client_.emplace(client_process_, Role::kClient, 0);
  }

  // The handler fails the request "fail", and sleeps on the request "sleep".
  void start_server(uint64_t bandwidth = 0, Role minimum_role = Role::kClient, Role role = Role::kServer) {
    server_process_.run_function([&] {
      server_.emplace(server_process_, role, bandwidth);
      ASSERT_TRUE(server_->endpoint.listen(kAddress).is_ok());
      server_->service.emplace(server_->endpoint);
      server_->service->add_method<Echo>(minimum_role, std::bind_front(&RpcTest::handle_request, this));
    });
  }

  Task<Result<Echo::Response>> handle_request(Echo::Request request, CallContext& context) {
    started_.push_back(request.value());
    if (request.value() == "fail") co_return Status(ErrorCode::kNoSpace, "drive 3 is full");
    if (request.value() == "sleep") co_await sleep_for(10s);
    ++finished_count_;
    co_return co_await Echo::handle_request(std::move(request), context);
  }

  Task<Status> call(std::string text, CallOptions options = {}, size_t payload_size = 0) {
    BufferChain payload;
    append_zeros(payload, payload_size);
    const auto reply =
        co_await client_->endpoint.call_with_payload<Echo>(kAddress, Echo::make_request(text), payload, options);
    if (reply.is_ok()) {
      EXPECT_EQ(reply->response.value(), text);
      EXPECT_EQ(reply->payload.size(), payload_size);
    }
    co_return reply.get_status();
  }

  Status run_call(const std::string& text, CallOptions options = {}, size_t payload_size = 0) {
    return simulator_.run_task(client_process_, [&] { return call(text, options, payload_size); });
  }

  void spawn_call(const std::string& text, CallOptions options = {}, size_t payload_size = 0) {
    client_process_.run_function([&] {
      calls_.spawn([=, this]() -> Task<> {
        const Status status = co_await call(text, options, payload_size);
        results_.push_back(status.get_code());
      });
    });
  }

  // Returns the simulated time that the spawned calls needed.
  Duration wait_for_calls() {
    const TimePoint start = simulator_.get_time();
    EXPECT_TRUE(simulator_.run_until([&] { return calls_.get_task_count() == 0; }, 1h));
    return simulator_.get_time() - start;
  }

  Simulator simulator_{1};
  SimulatedProcess& server_process_ = simulator_.create_process("server");
  SimulatedProcess& client_process_ = simulator_.create_process("client");
  std::vector<std::string> started_;
  size_t finished_count_ = 0;
  std::vector<ErrorCode> results_;
  std::optional<Node> server_;
  std::optional<Node> client_;
  TaskScope calls_;
};

TEST_F(RpcTest, ACancellableHandlerStopsWithItsCall) {
  server_process_.run_function([&] {
    server_->service.emplace(server_->endpoint);
    const auto handler = [this](Echo::Request request, CallContext& context) {
      return handle_request(std::move(request), context);
    };
    server_->service->add_method<Echo>(Role::kClient, handler, OnCancellation::kStop);
  });
  spawn_call("sleep", {1s, TrafficClass::kClientRead});
  spawn_call("sleep", {1min, TrafficClass::kClientRead});
  simulator_.run_for(20s);
  EXPECT_EQ(results_, std::vector({ErrorCode::kTimeout, ErrorCode::kOk}));
  EXPECT_EQ(started_.size(), 2);
  EXPECT_EQ(finished_count_, 1);
}

TEST_F(RpcTest, HandlerErrorReachesTheCaller) {
  EXPECT_TRUE(run_call("hello", {}, 5000).is_ok());
  const Status status = run_call("fail");
  EXPECT_EQ(status.get_code(), ErrorCode::kNoSpace);
  EXPECT_EQ(status.get_message(), "drive 3 is full");
}

TEST_F(RpcTest, PingIsServedWithoutAService) {
  server_->service.reset();
  EXPECT_EQ(run_call("hello").get_code(), ErrorCode::kUnavailable);
  const auto ping = [&] { return client_->endpoint.call<proto::Ping>(kAddress, {}); };
  EXPECT_TRUE(simulator_.run_task(client_process_, ping).is_ok());
}

TEST_F(RpcTest, RolesAreCheckedOnBothSides) {
  start_server(0, Role::kAdministrator);
  EXPECT_THAT(run_call("hello").to_string(), HasSubstr("requires the administrator role"));
  start_server(0, Role::kClient, Role::kAdministrator);
  simulator_.run_for(1s);
  EXPECT_EQ(run_call("hello").get_code(), ErrorCode::kPermissionDenied);
  EXPECT_TRUE(started_.empty());
}

TEST_F(RpcTest, OversizedPayloadIsRefused) {
  EXPECT_TRUE(run_call("largest", {}, kMaxPayloadSize).is_ok());
  EXPECT_EQ(run_call("oversized", {}, kMaxPayloadSize + 1).get_code(), ErrorCode::kInvalidArgument);
}

TEST_F(RpcTest, CrashFailsCallsQuicklyAndRestartRecovers) {
  spawn_call("sleep");
  simulator_.run_for(1s);
  server_.reset();
  EXPECT_LT(wait_for_calls(), 1ms);
  spawn_call("refused");
  EXPECT_LT(wait_for_calls(), 1ms);
  EXPECT_THAT(results_, ElementsAre(ErrorCode::kUnreachable, ErrorCode::kUnreachable));
  start_server();
  EXPECT_TRUE(run_call("hello").is_ok());
}

TEST_F(RpcTest, DestroyedServiceAnswersItsRunningCalls) {
  spawn_call("sleep");
  simulator_.run_for(1s);
  server_->service.reset();
  EXPECT_LT(wait_for_calls(), 1ms);
  EXPECT_THAT(results_, ElementsAre(ErrorCode::kUnreachable));
}

TEST_F(RpcTest, HandlerOutlivesItsCaller) {
  spawn_call("sleep");
  simulator_.run_for(1s);
  calls_.cancel();
  client_.reset();
  simulator_.run_for(10s);
  EXPECT_EQ(finished_count_, 1);
}

TEST_F(RpcTest, UnsentRequestsOfEndedCallsAreDropped) {
  simulator_.set_host_isolated("server", true);
  EXPECT_EQ(run_call("timed out", {.timeout = 1s}).get_code(), ErrorCode::kTimeout);
  spawn_call("cancelled");
  simulator_.run_for(1s);
  calls_.cancel();
  simulator_.unblock_all_links();
  EXPECT_TRUE(run_call("sent").is_ok());
  EXPECT_THAT(started_, ElementsAre("sent"));
}

TEST_F(RpcTest, ARunningCallSurvivesAPartitionIfItsConnectionRecovers) {
  spawn_call("sleep", {.timeout = 1min});
  simulator_.run_for(1s);
  simulator_.set_link_blocked("client", "server", true);
  EXPECT_EQ(run_call("old connection", {.timeout = 1s}).get_code(), ErrorCode::kTimeout);
  simulator_.run_for(1s);
  EXPECT_EQ(run_call("new connection", {.timeout = 1s}).get_code(), ErrorCode::kTimeout);
  simulator_.unblock_all_links();
  EXPECT_TRUE(run_call("healed", {.timeout = 10ms}).is_ok());
  wait_for_calls();
  EXPECT_THAT(results_, ElementsAre(ErrorCode::kOk));
  // The request on the old connection arrives together with its cancellation.
  EXPECT_THAT(started_, ElementsAre("sleep", "healed"));
}

TEST_F(RpcTest, ThousandsOfLongPollsRunConcurrently) {
  for (int index = 0; index < 10'000; ++index) spawn_call("sleep", {.timeout = 1min});
  EXPECT_LT(wait_for_calls(), 11s);
  EXPECT_THAT(results_, testing::Each(ErrorCode::kOk));
}

TEST_F(RpcTest, BackPressureBoundsAdmittedBytes) {
  for (int index = 0; index < 100; ++index) spawn_call("sleep", {1min, TrafficClass::kClientWrite}, kMiB);
  simulator_.run_for(1s);
  EXPECT_EQ(started_.size(), 63);
  EXPECT_TRUE(run_call("control", {.timeout = 10ms}).is_ok());
  wait_for_calls();
  EXPECT_THAT(results_, testing::Each(ErrorCode::kOk));
}

// A call on an open connection takes one round trip, and one that has to connect takes two.
TEST_F(RpcTest, AConnectionSurvivesIdleTimeAndAPausedPeer) {
  simulator_.set_network_delay(10ms, 10ms);
  for (const TrafficClass traffic_class : {TrafficClass::kControl, TrafficClass::kClientWrite}) {
    EXPECT_TRUE(run_call("first", {1s, traffic_class}).is_ok());
    simulator_.run_for(1h);
    EXPECT_TRUE(run_call("after idle time", {25ms, traffic_class}).is_ok());
    server_process_.pause();
    EXPECT_EQ(run_call("paused", {5s, traffic_class}).get_code(), ErrorCode::kTimeout);
    simulator_.run_for(5s);
    server_process_.resume();
    EXPECT_TRUE(run_call("after the pause", {25ms, traffic_class}).is_ok());
  }
}

TEST_F(RpcTest, CancelledRequestsLeaveTheAdmissionQueue) {
  for (int index = 0; index < 512; ++index) spawn_call("sleep", {1min, TrafficClass::kClientRead});
  for (int index = 0; index < 1000; ++index) spawn_call("cancelled", {1s, TrafficClass::kClientRead});
  simulator_.run_for(100ms);
  const auto ping = [&] {
    return client_->endpoint.call<proto::Ping>(kAddress, {}, {10ms, TrafficClass::kClientRead});
  };
  EXPECT_TRUE(simulator_.run_task(client_process_, ping).is_ok());
  wait_for_calls();
  EXPECT_TRUE(run_call("last", {1s, TrafficClass::kClientRead}).is_ok());
  EXPECT_EQ(std::ranges::count(started_, "cancelled"), 0);
}

TEST_F(RpcTest, ThrottleLimitsPieceTrafficButNotControlTraffic) {
  start_server(10 * kMiB);
  // No pacer delays this class.
  for (int index = 0; index < 160; ++index) spawn_call("piece", {1min, TrafficClass::kClientRead}, 128 * kKiB);
  simulator_.run_for(1s);
  EXPECT_TRUE(run_call("control", {.timeout = 5ms}, kMiB).is_ok());
  EXPECT_NEAR(to_seconds(wait_for_calls()), 1, 0.05);
  EXPECT_EQ(server_->endpoint.get_received_payload_bytes(TrafficClass::kClientRead), 20 * kMiB);
  EXPECT_EQ(server_->endpoint.get_sent_payload_bytes(TrafficClass::kClientRead), 20 * kMiB);
  EXPECT_EQ(client_->endpoint.get_sent_payload_bytes(TrafficClass::kControl), kMiB);
}

TEST_F(RpcTest, LinkLoadShowsTheRateAndTheBacklogOfAThrottleAndOfALinkAlike) {
  for (const bool is_throttled : {true, false}) {
    start_server(is_throttled ? 10 * kMiB : 0);
    simulator_.set_link_capacity("server", {is_throttled ? 0 : 10 * kMiB});
    simulator_.run_for(1s);
    const auto measure_inbound_load = [&] {
      ResourceLoad load;
      server_process_.run_function(
          [&] { load = server_->endpoint.measure_link_load(TrafficClass::kClientWrite).inbound; });
      return load;
    };
    for (int index = 0; index < 240; ++index) spawn_call("piece", {1min, TrafficClass::kClientWrite}, 128 * kKiB);
    simulator_.run_for(1s);
    Duration max_delay{};
    for (int count = 0; count < 10; ++count) {
      simulator_.run_for(1ms);
      max_delay = std::max(max_delay, measure_inbound_load().queue_delay);
    }
    EXPECT_NEAR(measure_inbound_load().bandwidth, 10 * kMiB, 2 * kMiB) << is_throttled;
    EXPECT_NEAR(to_seconds(max_delay), 2, 0.6) << is_throttled;
    wait_for_calls();
    simulator_.run_for(1s);
    EXPECT_EQ(measure_inbound_load().queue_delay, 0s);
  }
}

TEST_F(RpcTest, CallThatTimesOutBehindAThrottledCallIsNotSent) {
  client_.emplace(client_process_, Role::kClient, kMiB);
  spawn_call("first", {1min, TrafficClass::kClientWrite}, 2 * kMiB);
  EXPECT_EQ(run_call("slow", {1s, TrafficClass::kClientWrite}, 2 * kMiB).get_code(), ErrorCode::kTimeout);
  wait_for_calls();
  EXPECT_TRUE(run_call("fast", {1s, TrafficClass::kClientWrite}, 4 * kKiB).is_ok());
  EXPECT_THAT(started_, ElementsAre("first", "fast"));
}

TEST_F(RpcTest, RandomFaultsNeverDuplicateOrMismatchACall) {
  constexpr int kStepCount = 5000;
  std::mt19937_64& random = simulator_.get_random();
  const std::vector<std::function<void()>> faults = {
      [&] { simulator_.set_link_blocked("client", "server", true); },
      [&] { simulator_.set_link_blocked("server", "client", true); },
      [&] { simulator_.reset_connections("client"); },
      [&] { server_process_.pause(); },
      [&] { start_server(random() % 2 * kMiB); },
      [&] { calls_.cancel(); },
  };
  const auto heal = [&] {
    simulator_.unblock_all_links();
    server_process_.resume();
  };
  for (int step = 0; step < kStepCount; ++step) {
    const auto traffic_class = static_cast<TrafficClass>(random() % kTrafficClassCount);
    spawn_call(std::to_string(step), {random() % 2000 * 1ms, traffic_class}, random() % (16 * kKiB));
    if (random() % 20 == 0) faults[random() % faults.size()]();
    if (random() % 30 == 0) heal();
    simulator_.run_for(random() % 4 == 0 ? 100ms : 100us);
  }
  heal();
  wait_for_calls();
  EXPECT_TRUE(run_call("healed").is_ok());
  EXPECT_GT(started_.size(), kStepCount / 4);
  EXPECT_EQ(std::set(started_.begin(), started_.end()).size(), started_.size());
}

}  // namespace
}  // namespace dcfs
