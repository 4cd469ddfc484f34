// Loads the manager of a real cluster of five servers with modelled servers and clients, over loopback TLS, and loses
// one of those servers. docs/user/performance.md has the commands. The cluster is of no further use afterwards.
#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>
#include <thread>

#include "admin/local/local_cluster.h"
#include "client/client_runtime.h"
#include "support/modelled_server.h"

namespace dcfs {
namespace {

constexpr Duration kCallTimeout = 30s;
constexpr Duration kPhaseTimeout = 10min;
constexpr size_t kThreadCount = 24;

using ClusterStatus = proto::GetClusterStatus;

struct Options {
  std::filesystem::path directory;
  uint32_t server_count = 240;
  uint32_t drive_count = 24;
  uint32_t client_count = 2000;
  uint64_t changes_per_second = 670'000;
  uint32_t task_milliseconds = 900;
};

template <typename Value>
Value get_value(Result<Value> result) {
  if (!result.is_ok()) fail_check(result.get_status().to_string());
  return *std::move(result);
}

class Benchmark {
 public:
  explicit Benchmark(const Options& options)
      : options_(options),
        cluster_(get_value(LocalCluster::open(options.directory))),
        credential_(get_value(Credential::load(options.directory / "credentials/server.pem"))),
        observer_(get_value(ClientRuntime::create(cluster_.get_client_config_path(), Role::kAdministrator))) {
    while (threads_.size() < kThreadCount) threads_.emplace_back();
  }

  ~Benchmark() {
    for (size_t index = 0; index < servers_.size(); ++index) stop_server(index);
    for (Thread& thread : threads_) thread.loop.run_function([&] { thread.clients.reset(); });
  }

  // Returns true if the leader stayed, and no live server was declared down.
  bool run() {
    start_servers();
    observer_->get_loop().run_task(
        [&] { return drain_real_drives(observer_->get_cluster(), cluster_.get_shape().server_count); });
    uint64_t epoch = 0;
    int stable_count = 0;
    measure_phase("creating the table", 0s, [&](const auto& status) {
      stable_count = std::exchange(epoch, status.map_epoch()) == status.map_epoch() ? stable_count + 1 : 0;
      return stable_count >= 4 && do_all_maps_have_epoch(epoch);
    });
    fill_slots();
    start_clients();
    measure_phase("connecting the clients", 12s, [](const auto&) { return true; });

    const uint64_t term = call_manager<proto::GetRaftStatus>().term();
    proto::ListEvents::Request new_events;
    new_events.set_after_sequence(call_manager<proto::ListEvents>().events().rbegin()->sequence());
    measure_phase("healthy", 35s, [](const auto&) { return true; });
    stop_server(0);
    measure_phase("until the loss is counted", 0s, [](const auto& status) {
      return status.one_piece_lost_count() > 0 && !status.is_counting_stripes();
    });
    measure_phase("rest of the grace period", 0s, [](const auto& status) { return status.is_rebuild_active(); });
    measure_phase("rebuild", 0s, [](const auto& status) { return status.health() == ClusterStatus::HEALTHY; });

    const uint64_t election_count = call_manager<proto::GetRaftStatus>().term() - term;
    const auto down_count = std::ranges::count_if(
        call_manager<proto::ListEvents>(new_events).events(),
        [](const auto& event) { return event.description().find(" is down") != std::string::npos; });
    fmt::print("{} elections, {} live servers declared down\n", election_count, down_count - 1);
    return election_count == 0 && down_count == 1;
  }

 private:
  struct Thread {
    EventLoop loop{"modelled"};
    std::optional<TaskScope> clients;
  };

  Thread& get_thread(size_t index) { return threads_[index % threads_.size()]; }

  template <typename Method>
  Method::Response call_manager(const Method::Request& request = {}) {
    return get_value(observer_->get_loop().run_task(
        [&] { return observer_->get_cluster().call_leader<Method>(kManagerRaftGroup, request, kCallTimeout); }));
  }

  void start_servers() {
    const LocalClusterShape& shape = cluster_.get_shape();
    for (uint32_t index = 0; index < options_.server_count; ++index) {
      const ModelledServer::Options options{
          .id = shape.server_count + index,
          .address = fmt::format("127.0.0.1:{}", shape.base_port + 4 * shape.server_count + index),
          .seeds = observer_->get_config().servers,
          .drive_count = options_.drive_count,
          .task_duration = options_.task_milliseconds * 1ms};
      get_thread(index).loop.run_function([&] {
        servers_.push_back(std::make_unique<ModelledServer>(create_tcp_transport(credential_, false), options));
      });
    }
  }

  void stop_server(size_t index) {
    get_thread(index).loop.run_function([&] { servers_[index].reset(); });
  }

  bool do_all_maps_have_epoch(uint64_t epoch) {
    bool has_epoch = true;
    for (size_t index = 0; index < servers_.size() && has_epoch; ++index) {
      get_thread(index).loop.run_function([&] { has_epoch = servers_[index]->get_map().get_epoch() >= epoch; });
    }
    return has_epoch;
  }

  void fill_slots() {
    get_thread(0).loop.run_function(
        [&] { fmt::print("{} groups\n", servers_[0]->get_map().get_groups().get_group_count()); });
    std::vector<std::jthread> callers;
    while (callers.size() < threads_.size()) {
      callers.emplace_back([this, first_index = callers.size()] {
        for (size_t index = first_index; index < servers_.size(); index += threads_.size()) {
          get_thread(index).loop.run_function([&] {
            servers_[index]->fill_slots();
            servers_[index]->set_changes_per_second(options_.changes_per_second / servers_.size());
          });
          std::this_thread::sleep_for(1s);  // For the heartbeats of the thread's other servers.
        }
      });
    }
  }

  void start_clients() {
    const Address leader = call_manager<proto::GetRaftStatus>().leader_address();
    for (size_t first_index = 0; first_index < threads_.size(); ++first_index) {
      Thread& thread = threads_[first_index];
      thread.loop.run_function([&] {
        thread.clients.emplace();
        for (size_t index = first_index; index < options_.client_count; index += threads_.size()) {
          thread.clients->spawn(run_modelled_client(create_tcp_transport(credential_, false), leader));
        }
      });
    }
  }

  // Returns the processor time of each real server's process.
  std::vector<Duration> list_cpu_times() const {
    std::vector<Duration> times;
    for (ServerId id = 0; id < cluster_.get_shape().server_count; ++id) {
      clockid_t clock = 0;
      timespec time{};
      DCFS_CHECK(clock_getcpuclockid(cluster_.get_process(id).pid, &clock) == 0 && clock_gettime(clock, &time) == 0);
      times.push_back(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
    }
    return times;
  }

  // Polls the status every second, for at least `min_duration` and until `is_finished` holds.
  void measure_phase(std::string_view name, Duration min_duration,
                     const std::function<bool(const ClusterStatus::Response&)>& is_finished) {
    const uint64_t start_epoch = call_manager<ClusterStatus>().map_epoch();
    const auto start_time = std::chrono::steady_clock::now();
    const std::vector<Duration> start_cpu_times = list_cpu_times();
    ClusterStatus::Response status;
    Duration duration{};
    do {
      std::this_thread::sleep_for(1s);
      status = call_manager<ClusterStatus>();
      duration = std::chrono::steady_clock::now() - start_time;
      DCFS_CHECK(duration < kPhaseTimeout);
    } while (!is_finished(status) || duration < min_duration);
    std::vector<Duration> cpu_times = list_cpu_times();
    std::ranges::transform(cpu_times, start_cpu_times, cpu_times.begin(), std::minus{});
    fmt::print("{}: {:.1f} s, {} epochs, {:.2f} cores on the busiest replica\n", name, to_seconds(duration),
               status.map_epoch() - start_epoch, to_seconds(std::ranges::max(cpu_times)) / to_seconds(duration));
    std::ignore = std::fflush(stdout);
  }

  const Options options_;
  const LocalCluster cluster_;
  const Credential credential_;
  std::unique_ptr<ClientRuntime> observer_;
  std::deque<Thread> threads_;
  std::vector<std::unique_ptr<ModelledServer>> servers_;
};

}  // namespace
}  // namespace dcfs

int main(int argument_count, char** arguments) {
  dcfs::Options options;
  CLI::App app("Measures the manager under modelled servers and clients");
  app.add_option("--dir", options.directory, "Of a new local cluster with 64 MiB drives")->required();
  app.add_option("--servers", options.server_count, "Modelled servers")->check(CLI::Range(12, 10'000));
  app.add_option("--drives", options.drive_count, "Drives per modelled server")->check(CLI::PositiveNumber);
  app.add_option("--clients", options.client_count, "Modelled clients");
  app.add_option("--changes", options.changes_per_second, "Changed slots per second, in all");
  app.add_option("--task-ms", options.task_milliseconds, "The mean duration of a group task");
  CLI11_PARSE(app, argument_count, arguments);
  return dcfs::Benchmark(options).run() ? 0 : 1;
}
