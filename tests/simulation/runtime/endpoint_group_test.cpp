#include "runtime/rpc/endpoint_group.h"

#include <gmock/gmock.h>

#include <set>

#include "simulation/simulator.h"
#include "support/echo_method.h"

namespace dcfs {
namespace {

using testing::ElementsAre;

constexpr auto kGroupAddress = "server:1";
constexpr size_t kThreadCount = 3;

struct Observations {
  std::array<int, kThreadCount> call_counts{};
  std::set<uint64_t> connection_ids;
  uint64_t admitted_bytes = 0;
};

// Never answers the request "hang".
struct CountingService {
  CountingService(RpcEndpoint& endpoint, size_t thread_index, Observations& observations) : service(endpoint) {
    service.add_method<Echo>(
        Role::kClient,
        [thread_index, &observations](Echo::Request request, CallContext& context) -> Task<Result<Echo::Response>> {
          ++observations.call_counts[thread_index];
          observations.connection_ids.insert(context.connection_id);
          observations.admitted_bytes += context.admission_cost;
          if (request.value() == "hang") co_await sleep_for(1h);
          co_return request;
        });
  }

  RpcService service;
};

struct Server {
  Server(SimulatedProcess& process, Observations& observations)
      : transport(process.create_transport(Role::kServer)),
        endpoints(endpoint, process.get_other_threads(kThreadCount - 1)) {
    EXPECT_TRUE(endpoint.listen(kGroupAddress).is_ok());
    for (size_t index = 0; index < kThreadCount; ++index) {
      services.emplace_back(endpoints.get_executor(index), endpoints.get_endpoint(index), index, observations);
    }
  }

  std::unique_ptr<Transport> transport;
  RpcEndpoint endpoint{*transport};
  EndpointGroup endpoints;
  std::deque<ThreadBound<CountingService>> services;
};

class EndpointGroupTest : public testing::Test {
 protected:
  struct Workload {
    size_t connection_count = 6;
    size_t calls_per_connection = 1;
    TrafficClass traffic_class = TrafficClass::kClientRead;
    std::string text;
    size_t payload_size = 0;
    ErrorCode expected_code = ErrorCode::kOk;
  };

  EndpointGroupTest() {
    server_process_.run_function([&] { server_.emplace(server_process_, observations_); });
  }
  ~EndpointGroupTest() override {
    server_process_.run_function([&] { server_.reset(); });
  }

  Task<> call_on_new_connection(const Workload& workload) {
    const auto transport = client_process_.create_transport(Role::kClient);
    RpcEndpoint endpoint(*transport);
    BufferChain payload;
    append_zeros(payload, workload.payload_size);
    std::vector<Task<Result<Reply<Echo>>>> calls;
    while (calls.size() < workload.calls_per_connection) {
      calls.push_back(endpoint.call_with_payload<Echo>(kGroupAddress, Echo::make_request(workload.text), payload,
                                                       {10s, workload.traffic_class}));
    }
    for (const auto& reply : co_await when_all(std::move(calls))) EXPECT_EQ(reply.get_code(), workload.expected_code);
  }

  Duration measure_workload(const Workload& workload) {
    const TimePoint start_time = simulator_.get_time();
    simulator_.run_task(client_process_, [&]() -> Task<> {
      TaskScope scope;
      while (scope.get_task_count() < workload.connection_count) scope.spawn(call_on_new_connection(workload));
      co_await scope.join();
    });
    return simulator_.get_time() - start_time;
  }

  Simulator simulator_{1};
  SimulatedProcess& server_process_ = simulator_.create_process("server");
  SimulatedProcess& client_process_ = simulator_.create_process("client");
  Observations observations_;
  std::optional<Server> server_;
};

TEST_F(EndpointGroupTest, SpreadsAllButControlConnections) {
  measure_workload({.traffic_class = TrafficClass::kControl});
  EXPECT_THAT(observations_.call_counts, ElementsAre(6, 0, 0));
  measure_workload({.traffic_class = TrafficClass::kClientRead});
  measure_workload({.traffic_class = TrafficClass::kGentleRebuild});
  EXPECT_THAT(observations_.call_counts, ElementsAre(10, 4, 4));
  EXPECT_EQ(observations_.connection_ids.size(), 18);
}

TEST_F(EndpointGroupTest, ThreadsShareOneRequestBudget) {
  measure_workload(
      {.connection_count = 24, .calls_per_connection = 500, .text = "hang", .expected_code = ErrorCode::kTimeout});
  EXPECT_EQ(observations_.admitted_bytes, kRequestBytesPerClass);
}

TEST_F(EndpointGroupTest, ThreadsShareOneNetworkThrottle) {
  server_process_.run_function([&] { server_->endpoint.set_network_bandwidth(4 * kMiB); });
  for (const size_t connection_count : {1, 3}) {
    const Duration duration = measure_workload({.connection_count = connection_count,
                                                .calls_per_connection = 12 / connection_count,
                                                .traffic_class = TrafficClass::kClientWrite,
                                                .payload_size = kMiB});
    EXPECT_NEAR(to_seconds(duration), 3, 0.3) << connection_count << " connections";
  }
}

}  // namespace
}  // namespace dcfs
