#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "simulation/simulator.h"
#include "support/echo_method.h"

namespace dcfs {
namespace {

constexpr size_t kServerCount = 12;
constexpr uint64_t kBandwidth = 20 * kMiB;
constexpr size_t kCellSize = 128 * kKiB;
constexpr size_t kCellsPerRead = 8;
constexpr size_t kSourcesPerRepair = 9;
constexpr size_t kRepairsPerServer = 6;

struct Host {
  Host(Simulator& simulator, const std::string& name) : process(simulator.create_process(name)), address(name + ":1") {
    process.run_function([&] {
      const bool is_client = name.starts_with("client");
      transport = process.create_transport(is_client ? Role::kClient : Role::kServer);
      endpoint.emplace(*transport);
      if (is_client) return;
      EXPECT_TRUE(endpoint->listen(address).is_ok());
      // The request is the size of the response's payload.
      service.emplace(*endpoint).add_method<Echo>(
          Role::kClient, [](Echo::Request request, CallContext& context) -> Task<Result<Echo::Response>> {
            append_zeros(context.response_payload, std::stoul(request.value()));
            co_return Echo::Response();
          });
    });
  }

  SimulatedProcess& process;
  Address address;
  std::unique_ptr<Transport> transport;
  std::optional<RpcEndpoint> endpoint;
  std::optional<RpcService> service;
  TaskScope scope;
};

// The traffic of readers, a rebuild and a checkpoint on links whose capacity the processes are not told.
class LinkPacingTest : public testing::Test {
 protected:
  struct Measurement {
    double p99_seconds = 0;
    // Of the servers' bandwidth, by traffic class.
    std::array<double, kTrafficClassCount> shares{};

    double get_share(TrafficClass traffic_class) const { return shares[static_cast<size_t>(traffic_class)]; }
    double get_share_of_spare(TrafficClass traffic_class) const {
      return get_share(traffic_class) / (1 - get_share(TrafficClass::kClientRead));
    }
  };

  LinkPacingTest() {
    while (servers_.size() < kServerCount) servers_.emplace_back(simulator_, fmt::format("server{}", servers_.size()));
    set_links(kBandwidth, 50ms);
  }

  void set_links(uint64_t bandwidth, Duration queue_time) {
    bandwidth_ = bandwidth;
    for (size_t index = 0; index < kServerCount; ++index) {
      simulator_.set_link_capacity(fmt::format("server{}", index), {bandwidth, bandwidth * queue_time / 1s});
    }
  }

  // Exchanges payloads with `server_count` different servers at once.
  Task<> call_servers(Host& host, size_t server_count, TrafficClass traffic_class, size_t request_size,
                      size_t response_size) {
    std::vector<Host*> peers;
    for (Host& server : servers_) {
      if (&server != &host) peers.push_back(&server);
    }
    std::ranges::shuffle(peers, simulator_.get_random());
    BufferChain payload;
    append_zeros(payload, request_size);
    std::vector<Task<Result<Reply<Echo>>>> calls;
    for (const Host* peer : std::span(peers).first(server_count)) {
      calls.push_back(host.endpoint->call_with_payload<Echo>(
          peer->address, Echo::make_request(std::to_string(response_size)), payload, {1min, traffic_class}));
    }
    for (const auto& reply : co_await when_all(std::move(calls))) EXPECT_EQ(reply->payload.size(), response_size);
  }

  void start_readers(double load) {
    const double reads_per_second = load * static_cast<double>(bandwidth_ * kServerCount) / (kCellsPerRead * kCellSize);
    spawn_task(client_, [=, this]() -> Task<> {
      while (true) {
        co_await sleep_for(
            std::chrono::ceil<Duration>(std::exponential_distribution(reads_per_second)(get_random()) * 1s));
        client_.scope.spawn([this]() -> Task<> {
          const TimePoint start_time = get_time();
          co_await call_servers(client_, kCellsPerRead, TrafficClass::kClientRead, 0, kCellSize);
          latencies_.push_back(get_time() - start_time);
        });
      }
    });
  }

  void start_streams(Host& host, size_t count, TrafficClass traffic_class, size_t request_size, size_t response_size) {
    for (size_t index = 0; index < count; ++index) {
      spawn_task(host, [=, this, &host]() -> Task<> {
        while (true) co_await call_servers(host, kSourcesPerRepair, traffic_class, request_size, response_size);
      });
    }
  }

  void start_rebuild(TrafficClass traffic_class = TrafficClass::kGentleRebuild) {
    for (Host& server : servers_) start_streams(server, kRepairsPerServer, traffic_class, 0, kMiB / 2);
  }

  // The clients start one after another, and each has one stream.
  void start_new_clients(size_t count, Duration interval, TrafficClass traffic_class, size_t request_size,
                         size_t response_size) {
    for (size_t index = 0; index < count; ++index) {
      Host& host = new_clients_.emplace_back(simulator_, fmt::format("client{}", new_clients_.size()));
      spawn_task(host, [=, this, &host]() -> Task<> {
        co_await sleep_for(static_cast<int>(index) * interval);
        while (true) co_await call_servers(host, kSourcesPerRepair, traffic_class, request_size, response_size);
      });
    }
  }

  // Stops the process and the kernel of `host` for `fraction` of the time, in random periods.
  void steal_processors(Host& host, double fraction) {
    const auto draw_duration = [this](double mean) {
      return std::chrono::ceil<Duration>(std::exponential_distribution(1 / mean)(simulator_.get_random()) * 5ms);
    };
    const TimePoint start_time = simulator_.get_time() + draw_duration((1 - fraction) / fraction);
    const Duration duration = draw_duration(1);
    simulator_.schedule_event(start_time, [=, this, &host] {
      host.process.pause();
      simulator_.hold_packets(host.process.get_host(), duration);
    });
    simulator_.schedule_event(start_time + duration, [=, this, &host] {
      host.process.resume();
      steal_processors(host, fraction);
    });
  }

  static void spawn_task(Host& host, std::function<Task<>()> function) {
    host.process.run_function([&] { host.scope.spawn(std::move(function)); });
  }

  Measurement measure_traffic(Duration duration) {
    Measurement result;
    const auto add_shares = [&](double sign) {
      for (size_t index = 0; index < kTrafficClassCount; ++index) {
        const auto traffic_class = static_cast<TrafficClass>(index);
        uint64_t bytes = client_.endpoint->get_received_payload_bytes(traffic_class);
        for (const Host& server : servers_) bytes += server.endpoint->get_received_payload_bytes(traffic_class);
        for (const Host& client : new_clients_) bytes += client.endpoint->get_received_payload_bytes(traffic_class);
        result.shares[index] +=
            sign * static_cast<double>(bytes) / static_cast<double>(kServerCount * bandwidth_) / to_seconds(duration);
      }
    };
    latencies_.clear();
    add_shares(-1);
    simulator_.run_for(duration);
    add_shares(1);
    std::ranges::sort(latencies_);
    if (!latencies_.empty()) result.p99_seconds = to_seconds(latencies_[latencies_.size() * 99 / 100]);
    fmt::print("p99 {:.1f} ms, utilization {:.2f}\n", result.p99_seconds * 1000,
               std::reduce(result.shares.begin(), result.shares.end()));
    return result;
  }

  void expect_gentle_rebuild(double read_load) {
    start_readers(read_load);
    const Measurement healthy = measure_traffic(20s);
    start_rebuild();
    const Measurement rebuild = measure_traffic(10s);
    EXPECT_LT(rebuild.p99_seconds, 1.5 * healthy.p99_seconds);
    EXPECT_GT(rebuild.get_share_of_spare(TrafficClass::kGentleRebuild), 0.8);
  }

  Simulator simulator_{1};
  uint64_t bandwidth_ = 0;
  std::vector<Duration> latencies_;
  std::deque<Host> servers_;
  Host client_{simulator_, "client"};
  std::deque<Host> new_clients_;
};

TEST_F(LinkPacingTest, ARebuildIsGentleAndFastUnderLightReads) { expect_gentle_rebuild(0.2); }

TEST_F(LinkPacingTest, ARebuildIsGentleAndFastUnderHeavyReadsWithDeepQueues) {
  set_links(kBandwidth, 200ms);
  expect_gentle_rebuild(0.5);
}

TEST_F(LinkPacingTest, JitterIsNotMistakenForAQueue) {
  set_links(kBandwidth / 2, 200ms);
  simulator_.set_network_delay(1ms, 6ms);
  expect_gentle_rebuild(0.2);
}

TEST_F(LinkPacingTest, ARebuildIsGentleOnLinksFarBelowTheInitialRate) {
  set_links(kBandwidth / 8, 2s);
  simulator_.set_network_delay(1ms, 2ms);
  expect_gentle_rebuild(0.2);
}

TEST_F(LinkPacingTest, TheFirstRestoreDoesNotDelayReaders) {
  set_links(kBandwidth / 2, 1s);
  simulator_.set_network_delay(1ms, 2ms);
  start_readers(0.2);
  const Measurement healthy = measure_traffic(20s);
  start_streams(client_, 16, TrafficClass::kReadAhead, 0, kMiB);
  const Measurement restore = measure_traffic(3s);
  EXPECT_LT(restore.p99_seconds, 3 * healthy.p99_seconds);
  EXPECT_GT(restore.get_share_of_spare(TrafficClass::kReadAhead), 0.7);
}

TEST_F(LinkPacingTest, TheRatesRecoverSoonAfterTheLinksHaveStalled) {
  start_rebuild();
  set_links(kBandwidth / 100, 10s);
  simulator_.run_for(10s);
  set_links(kBandwidth, 50ms);
  simulator_.run_for(3s);
  EXPECT_GT(measure_traffic(2s).get_share(TrafficClass::kGentleRebuild), 0.7);
}

TEST_F(LinkPacingTest, TheRateFollowsALinkThatHalvesAndRecovers) {
  start_readers(0.2);
  set_links(kBandwidth / 2, 200ms);
  const Measurement healthy = measure_traffic(20s);
  set_links(kBandwidth, 200ms);
  start_rebuild();
  simulator_.run_for(3s);
  set_links(kBandwidth / 2, 200ms);
  const Measurement halved = measure_traffic(10s);
  EXPECT_LT(halved.p99_seconds, 1.5 * healthy.p99_seconds);
  EXPECT_GT(halved.get_share_of_spare(TrafficClass::kGentleRebuild), 0.8);
  set_links(kBandwidth, 200ms);
  simulator_.run_for(3s);
  EXPECT_GT(measure_traffic(3s).get_share_of_spare(TrafficClass::kGentleRebuild), 0.8);
}

TEST_F(LinkPacingTest, ReadAheadLeavesTheLinkOfItsClientToDemandReads) {
  simulator_.set_link_capacity("client", {3 * kBandwidth, 16 * kMiB});
  start_readers(0.05);
  const Measurement healthy = measure_traffic(60s);
  start_streams(client_, 8, TrafficClass::kReadAhead, 0, kMiB);
  const Measurement restore = measure_traffic(20s);
  EXPECT_LT(restore.p99_seconds, 3 * healthy.p99_seconds);
  EXPECT_GT(restore.get_share(TrafficClass::kReadAhead), 0.7 * (0.25 - 0.05));
}

TEST_F(LinkPacingTest, ACheckpointDoesNotDelayReadRequests) {
  start_readers(0.2);
  const Measurement healthy = measure_traffic(20s);
  start_streams(client_, 16, TrafficClass::kClientWrite, kMiB, 0);
  const Measurement checkpoint = measure_traffic(10s);
  EXPECT_LT(checkpoint.p99_seconds, 2 * healthy.p99_seconds);
  EXPECT_GT(checkpoint.get_share(TrafficClass::kClientWrite), 0.7);
}

TEST_F(LinkPacingTest, ACheckpointTakesTheLinksFromARebuildWithMoreConnections) {
  set_links(kBandwidth / 4, 200ms);
  simulator_.set_network_delay(2ms, 3ms);
  start_readers(0.2);
  start_streams(client_, 16, TrafficClass::kClientWrite, kMiB, 0);
  const double share_alone = measure_traffic(5s).get_share(TrafficClass::kClientWrite);
  start_rebuild();
  EXPECT_GT(measure_traffic(5s).get_share(TrafficClass::kClientWrite), 0.6 * share_alone);
}

TEST_F(LinkPacingTest, UrgentRepairsTakeTheLinksFromGentleOnes) {
  start_rebuild();
  simulator_.run_for(2s);
  start_rebuild(TrafficClass::kUrgentRebuild);
  const Measurement result = measure_traffic(5s);
  EXPECT_GT(result.get_share(TrafficClass::kUrgentRebuild), 3 * result.get_share(TrafficClass::kGentleRebuild));
}

TEST_F(LinkPacingTest, ARebuildProgressesWhileReadsSaturateTheLinks) {
  start_streams(client_, 64, TrafficClass::kClientRead, 0, kCellSize);
  start_rebuild();
  const Measurement result = measure_traffic(15s);
  EXPECT_GT(result.get_share(TrafficClass::kGentleRebuild), 0.05);
  EXPECT_GT(result.get_share(TrafficClass::kClientRead), 0.6);
}

TEST_F(LinkPacingTest, CreditCoversALongRoundTrip) {
  simulator_.set_network_delay(25ms, 25ms);
  start_streams(client_, 16, TrafficClass::kClientWrite, kMiB, 0);
  EXPECT_GT(measure_traffic(10s).get_share(TrafficClass::kClientWrite), 0.5);
}

TEST_F(LinkPacingTest, NewConnectionsDoNotTakeAQueueForAnIdleLink) {
  set_links(kBandwidth / 4, 50ms);
  start_readers(0.2);
  const Measurement healthy = measure_traffic(20s);
  start_new_clients(192, 5ms, TrafficClass::kReadAhead, 0, kCellSize / 2);
  const Measurement restore = measure_traffic(5s);
  EXPECT_LT(restore.p99_seconds, 1.5 * healthy.p99_seconds);
  EXPECT_GT(restore.get_share_of_spare(TrafficClass::kReadAhead), 0.7);
}

TEST_F(LinkPacingTest, DistantClientsAreNotMistakenForAQueue) {
  set_links(kBandwidth / 2, 200ms);
  start_readers(0.2);
  start_new_clients(1, 0s, TrafficClass::kClientWrite, kCellSize, 0);
  simulator_.run_for(1s);
  new_clients_.front().process.run_function([&] { new_clients_.front().scope.cancel(); });
  for (size_t index = 1; index < 32; ++index) simulator_.set_host_conditions(fmt::format("client{}", index), {5ms});
  start_new_clients(31, 10ms, TrafficClass::kClientWrite, kMiB / 2, 0);
  simulator_.run_for(3s);
  EXPECT_GT(measure_traffic(5s).get_share(TrafficClass::kClientWrite), 0.85);
}

TEST_F(LinkPacingTest, GrantsThatWaitBehindClientReadsDoNotSlowACheckpoint) {
  set_links(8 * kMiB, 200ms);
  simulator_.set_network_delay(1ms, 6ms);
  start_readers(0.2);
  start_new_clients(32, 0s, TrafficClass::kClientWrite, kMiB / 2, 0);
  simulator_.run_for(2s);
  EXPECT_GT(measure_traffic(8s).get_share(TrafficClass::kClientWrite), 0.83);
}

TEST_F(LinkPacingTest, StolenProcessorsCostNoMoreThanTheirTime) {
  constexpr double kStolenFraction = 0.4;
  set_links(8 * kMiB, 200ms);
  simulator_.set_network_delay(1ms, 2ms);
  for (Host& server : servers_) steal_processors(server, kStolenFraction);
  start_readers(0.2);
  start_new_clients(32, 0s, TrafficClass::kClientWrite, kMiB / 2, 0);
  simulator_.run_for(2s);
  EXPECT_GT(measure_traffic(8s).get_share(TrafficClass::kClientWrite), 1 - kStolenFraction);
}

// A server's link of 200 Gb/s has so many connections that nine of ten transfers begin in TCP's slow start.
class FastLinkPacingTest : public testing::TestWithParam<TrafficClass> {};

TEST_P(FastLinkPacingTest, SlowStartIsNotMistakenForAQueue) {
  constexpr uint64_t kFastBandwidth = 25'000'000'000;
  constexpr size_t kConnectionCount = 12'000;
  constexpr size_t kStreamCount = 128;
  constexpr size_t kTransferSize = kMiB / 2;
  constexpr Duration kMeasuredTime = 100ms;
  Simulator simulator(1);
  simulator.set_network_delay(80us, 120us);
  simulator.enable_slow_start();
  simulator.set_link_capacity("server", {kFastBandwidth, kFastBandwidth * 4ms / 1s});
  const Host server(simulator, "server");
  std::deque<RpcEndpoint> endpoints;
  Host client(simulator, "client");
  const bool is_write = GetParam() == TrafficClass::kClientWrite;
  BufferChain payload;
  append_zeros(payload, is_write ? kTransferSize : 0);
  const Echo::Request request = Echo::make_request(std::to_string(is_write ? 0 : kTransferSize));
  size_t started_count = 0;
  uint64_t byte_count = 0;
  client.process.run_function([&] {
    while (endpoints.size() < kConnectionCount)
      endpoints.emplace_back(*client.transport).share_process_state(*client.endpoint);
    for (size_t index = 0; index < kStreamCount; ++index) {
      client.scope.spawn([&]() -> Task<> {
        while (true) {
          ++started_count;
          RpcEndpoint& endpoint = endpoints[started_count % 10 == 0 ? 0 : started_count % kConnectionCount];
          const auto reply =
              co_await endpoint.call_with_payload<Echo>(server.address, request, payload, {1min, GetParam()});
          if (reply.is_ok()) byte_count += kTransferSize;
        }
      });
    }
  });
  ASSERT_TRUE(simulator.run_until([&] { return started_count > 5 * kConnectionCount / 4; }, 10s));
  byte_count = 0;
  simulator.run_for(kMeasuredTime);
  const double utilization = static_cast<double>(byte_count) / to_seconds(kMeasuredTime) / kFastBandwidth;
  fmt::print("utilization {:.2f}\n", utilization);
  EXPECT_GT(utilization, 0.85);
  client.process.run_function([&] {
    client.scope.cancel();
    endpoints.clear();
  });
}

INSTANTIATE_TEST_SUITE_P(BothDirections, FastLinkPacingTest,
                         testing::Values(TrafficClass::kReadAhead, TrafficClass::kClientWrite));

}  // namespace
}  // namespace dcfs
