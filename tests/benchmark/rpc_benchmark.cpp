// Measures the runtime over loopback TCP, with the caller and the server on one event loop each.
// Usage: rpc_benchmark [address]
#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "runtime/async/event_loop.h"
#include "support/echo_method.h"

namespace dcfs {
namespace {

constexpr Duration kRunTime = 1s;
constexpr size_t kSampleCount = 5000;

struct Node {
  Node(const Credential& credential, bool is_encrypted) : transport(create_tcp_transport(credential, is_encrypted)) {}

  std::unique_ptr<Transport> transport;
  RpcEndpoint endpoint{*transport};
  RpcService service{endpoint};
};

Task<> measure_latency(std::string name, Duration offset, std::function<Task<>()> operation) {
  std::vector<Duration> samples(kSampleCount);
  for (Duration& sample : samples) {
    const TimePoint start = get_time();
    co_await operation();
    sample = get_time() - start - offset;
  }
  std::ranges::sort(samples);
  fmt::print("{}: p50 {}, p99 {}\n", name, format_duration(samples[kSampleCount / 2]),
             format_duration(samples[kSampleCount * 99 / 100]));
}

Task<> send_payload(RpcEndpoint& endpoint, const Address& address, TrafficClass traffic_class, Buffer payload) {
  DCFS_CHECK((co_await endpoint.call_with_payload<Echo>(address, {}, {payload}, {5s, traffic_class})).is_ok());
}

Task<> measure_throughput(std::function<Task<>(Buffer)> send, std::string name, size_t payload_size, int depth) {
  const Buffer payload = Buffer::allocate_zeroed(payload_size);
  const TimePoint start = get_time();
  const std::clock_t start_cpu = std::clock();
  double call_count = 0;
  TaskScope scope;
  for (int index = 0; index < depth; ++index) {
    scope.spawn([&]() -> Task<> {
      for (; get_time() < start + kRunTime; ++call_count) co_await send(payload);
    });
  }
  co_await scope.join();
  const double cpu_seconds = static_cast<double>(std::clock() - start_cpu) / CLOCKS_PER_SEC;
  const double seconds = to_seconds(get_time() - start);
  const double gigabytes = call_count * payload_size / 1e9;
  fmt::print("{}, {}, depth {}: {:.0f} calls/s, {:.1f} CPU-us/call, {:.2f} GB/s, {:.2f} CPU-s/GB\n", name,
             format_size(payload_size), depth, call_count / seconds, cpu_seconds * 1e6 / call_count,
             gigabytes / seconds, payload_size > 0 ? cpu_seconds / gigabytes : 0);
}

Task<> run_client(Credential credential, Address address) {
  constexpr Duration kSleepTime = 100us;
  co_await measure_latency("timer lateness", kSleepTime, [&] { return sleep_for(kSleepTime); });
  for (const bool is_encrypted : {false, true}) {
    Node client(credential, is_encrypted);
    const TrafficClass traffic_class = TrafficClass::kClientWrite;
    const std::string name = is_encrypted ? "encrypted" : "plain";
    const auto connect = [&](Buffer) -> Task<> {
      DCFS_CHECK((co_await client.transport->connect(address, traffic_class)).is_ok());
    };
    if (is_encrypted) co_await measure_throughput(connect, "handshake", 0, 64);
    const auto send = [&](Buffer payload) { return send_payload(client.endpoint, address, traffic_class, payload); };
    co_await measure_latency(name + ", round trip", 0s, [&] { return send({}); });
    co_await measure_throughput(send, name, 64, 256);
    co_await measure_throughput(send, name, 128 * kKiB, 1);
    co_await measure_throughput(send, name, 128 * kKiB, 16);
    co_await measure_throughput(send, name, kMiB, 4);
  }
}

void run_benchmark(const Address& address) {
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("dcfs-rpc-benchmark-{}", getpid());
  DCFS_CHECK(generate_credentials(directory).is_ok());
  const Credential credential = *Credential::load(directory / "server.pem");
  std::filesystem::remove_all(directory);

  EventLoop server_loop("server");
  std::optional<Node> server;
  server_loop.run_function([&] {
    server.emplace(credential, /*is_encrypted=*/false);
    server->service.add_method<Echo>(
        Role::kClient, [](Echo::Request request, CallContext&) -> Task<Result<Echo::Response>> { co_return request; });
    if (const Status status = server->endpoint.listen(address); !status.is_ok()) fail_check(status.to_string());
  });
  EventLoop("client").run_task([&] { return run_client(credential, address); });
  server_loop.run_function([&] { server.reset(); });
}

}  // namespace
}  // namespace dcfs

int main(int argument_count, char** arguments) {
  dcfs::run_benchmark(argument_count > 1 ? arguments[1] : "127.0.0.1:10499");
}
