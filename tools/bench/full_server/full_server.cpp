#include "bench/full_server/full_server.h"

#include <algorithm>
#include <deque>
#include <functional>
#include <optional>

#include "bench/data_pattern.h"
#include "bench/full_server/confined_server.h"
#include "bench/full_server/report.h"
#include "bench/full_server/synthetic_clients.h"
#include "bench/full_server/synthetic_manager.h"
#include "bench/full_server/synthetic_servers.h"
#include "bench/process_usage.h"
#include "bench/scratch_cluster.h"
#include "common/scope_exit.h"
#include "runtime/async/event_loop.h"
#include "server/server_config.h"

namespace dcfs::bench {
namespace full_server {
namespace {

// An object with an event loop of its own, for a caller that runs on no executor and may block.
template <typename T>
class DedicatedThread {
 public:
  explicit DedicatedThread(std::string thread_name, const auto&... arguments) : loop_(std::move(thread_name)) {
    loop_.run_function([&] { object_.emplace(arguments...); });
  }
  ~DedicatedThread() {
    loop_.run_function([&] { object_.reset(); });
  }

  // Blocks until the Task that `function` returns for the object has a result.
  auto run_task(auto function) {
    return loop_.run_task([&] { return std::invoke(function, *object_); });
  }
  void run_function(auto function) {
    loop_.run_function([&] { std::invoke(function, *object_); });
  }

 private:
  EventLoop loop_;
  std::optional<T> object_;
};

// The readers have their own cores, so that the other load does not count as the server's latency.
struct CorePartition {
  CoreList server;
  CoreList readers;
  CoreList others;
};

Result<CorePartition> partition_cores(const FullServerOptions& options) {
  constexpr uint64_t kReadRatePerCore = 576 * kMiB;
  const CoreList cores = list_available_cores();
  if (cores.size() < options.core_count + 2) {
    return make_error(ErrorCode::kInvalidArgument, "--cores {} needs 2 more cores for the load, but {} are available",
                      options.core_count, cores.size());
  }
  const auto first_reader = cores.begin() + options.core_count;
  const auto first_other = first_reader + std::clamp<int64_t>(divide_round_up(options.read_rate, kReadRatePerCore), 1,
                                                              (cores.end() - first_reader) / 2);
  return CorePartition{{cores.begin(), first_reader}, {first_reader, first_other}, {first_other, cores.end()}};
}

// Space for the dataset, the tasks and the checkpoint, and an eighth more for the journal and the checksums.
uint64_t get_drive_size(const FullServerOptions& options) {
  const uint64_t piece_count = divide_round_up(uint64_t{options.stripes_per_task} * kGroupWidth, options.drive_count) +
                               uint64_t{options.stripes_per_task} * kTasksPerDrive +
                               (options.checkpoint_rate > 0 ? align_up(options.stripes_per_task, kGroupWidth) : 0);
  return std::max(kMinDriveSize, piece_count * kLayout.piece_size * 9 / 8);
}

class Benchmark {
 public:
  Benchmark(const Scenario& scenario, CorePartition cores)
      : scenario_(scenario),
        cores_(std::move(cores)),
        manager_("bench-manager", scenario),
        writers_("bench-writers", scenario, options_.drive_count, options_.seed) {}

  Status start_cluster(const std::filesystem::path& directory) {
    const RpcEndpoint* link_owner = nullptr;
    manager_.run_function([&](SyntheticManager& manager) {
      run_.record(manager.listen());
      link_owner = &manager.get_endpoint();
    });
    while (peers_.size() < cores_.others.size()) peers_.emplace_back("bench-servers", scenario_);
    for (ServerId id = kRealServer + 1; id < scenario_.get_lost_server(); ++id) {
      peers_[id % peers_.size()].run_function([&](auto& peers) { run_.record(peers.add_server(id, *link_owner)); });
    }
    DCFS_RETURN_IF_ERROR(run_.get_status());
    DCFS_ASSIGN_OR_RETURN(
        server_, ConfinedServer::start(scenario_, directory, get_drive_size(options_), cores_.server, cores_.others));
    DCFS_RETURN_IF_ERROR(manager_.run_task(&SyntheticManager::wait_for_heartbeat));
    run_.report_progress("storing the dataset");
    writers_.run_task(&SyntheticClients::store_dataset);
    return run_.get_status();
  }

  Result<Record> run_phases() {
    Record record{.reader_core_count = cores_.readers.size(), .peer_core_count = cores_.others.size()};
    DCFS_RETURN_IF_ERROR(start_readers());
    DCFS_ASSIGN_OR_RETURN(record.healthy, measure_phase("healthy"));
    manager_.run_function(&SyntheticManager::start_rebuild);
    DCFS_ASSIGN_OR_RETURN(record.rebuild, measure_phase("rebuild"));
    if (options_.checkpoint_rate > 0) {
      writers_.run_function([&](auto& writers) { writers.start_checkpoint(options_.checkpoint_rate); });
      DCFS_ASSIGN_OR_RETURN(record.checkpoint, measure_phase("checkpoint"));
    }
    for (auto& readers : readers_) {
      std::ranges::copy(readers.run_task(&SyntheticClients::stop_requests), std::back_inserter(record.reads));
    }
    record.writes = writers_.run_task(&SyntheticClients::stop_requests);
    const auto has_verified_task = [&] {
      manager_.run_function([&](auto& manager) { record.verified_task_count = manager.get_verified_task_count(); });
      return record.verified_task_count > 0;
    };
    if (!run_.wait_until(has_verified_task, run_.get_seconds() + to_seconds(kCallTimeout))) {
      run_.record({ErrorCode::kTimeout, "the server completed no rebuild task"});
    }
    DCFS_RETURN_IF_ERROR(run_.get_status());
    return record;
  }

 private:
  Status start_readers() {
    const auto thread_count = static_cast<uint32_t>(cores_.readers.size());
    for (const int core : cores_.readers) {
      auto& thread =
          readers_.emplace_back("bench-readers", scenario_, divide_round_up(options_.client_count, thread_count),
                                derive_seed(options_.seed, readers_.size()));
      DCFS_RETURN_IF_ERROR(thread.run_task([&](SyntheticClients& readers) -> Task<Status> {
        DCFS_CO_RETURN_IF_ERROR(set_thread_cores(0, {core}));
        co_return co_await readers.open_connections(TrafficClass::kClientRead);
      }));
    }
    wait_for_connections();
    for (auto& thread : readers_) {
      thread.run_function([&](auto& readers) { readers.start_reads(1.0 * options_.read_rate / thread_count); });
    }
    return {};
  }

  // A server connects to its peers slowly after its start. Those handshakes would raise the healthy cost and latency.
  void wait_for_connections() {
    run_.report_progress("waiting for the server to connect to its peers");
    const double deadline = run_.get_seconds() + to_seconds(options_.connect_timeout);
    for (bool has_more = true; has_more && run_.get_seconds() < deadline;) {
      const uint64_t count = server_->read_usage().descriptor_count;
      has_more =
          run_.wait_until([&] { return server_->read_usage().descriptor_count > count; }, run_.get_seconds() + 1);
    }
  }

  Result<Phase> measure_phase(std::string_view name) {
    run_.report_progress(fmt::format("{} phase", name));
    DCFS_ASSIGN_OR_RETURN(const Counters start, read_counters_after(options_.warm_up_duration));
    DCFS_ASSIGN_OR_RETURN(const Counters end, read_counters_after(options_.phase_duration));
    return Phase{start, end};
  }

  Result<Counters> read_counters_after(Duration delay) {
    run_.wait_until([] { return false; }, run_.get_seconds() + to_seconds(delay));
    DCFS_RETURN_IF_ERROR(run_.get_status());
    DCFS_ASSIGN_OR_RETURN(const uint64_t rebuilt_bytes, manager_.run_task(&SyntheticManager::wait_for_heartbeat));
    Counters counters{run_.get_seconds(), rebuilt_bytes, server_->read_usage(),
                      read_process_usage({::getpid()}).cpu_seconds};
    for (auto& thread : readers_) {
      thread.run_function(
          [&](auto&) { counters.reader_cpu_seconds += to_seconds(Executor::get_current().get_cpu_time()); });
    }
    return counters;
  }

  const Scenario& scenario_;
  const FullServerOptions& options_ = scenario_.options;
  RunState& run_ = scenario_.run;
  const CorePartition cores_;
  // Each outlives those that would report its absence as a failure.
  std::unique_ptr<ConfinedServer> server_;
  std::deque<DedicatedThread<SyntheticServers>> peers_;
  DedicatedThread<SyntheticManager> manager_;
  DedicatedThread<SyntheticClients> writers_;
  std::deque<DedicatedThread<SyntheticClients>> readers_;
};

Status validate_options(const FullServerOptions& options) {
  if (options.read_size == 0 || options.read_size % kBlockSize != 0 || options.read_size > kLayout.piece_size) {
    return make_error(ErrorCode::kInvalidArgument, "--read-size {} is not a multiple of {} from {} to {}",
                      options.read_size, kBlockSize, kBlockSize, kLayout.piece_size);
  }
  if (options.base_port + options.server_count + 1 > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "--base-port {} leaves no ports for {} servers", options.base_port,
                      options.server_count);
  }
  return {};
}

Result<Record> run_benchmark(const FullServerOptions& options) {
  DCFS_RETURN_IF_ERROR(validate_options(options));
  DCFS_ASSIGN_OR_RETURN(const CorePartition cores, partition_cores(options));
  DCFS_RETURN_IF_ERROR(set_thread_cores(0, cores.others));
  if (options.mode == FullServerMode::kFair) {
    BackgroundProcess::set_executable_path(std::filesystem::read_symlink("/proc/self/exe"));
  }
  RunState run;
  DCFS_ASSIGN_OR_RETURN(const std::filesystem::path directory, create_scratch_directory(options.directory));
  const client::ScopeExit directory_deletion([&] { run.record(delete_tree(directory)); });
  DCFS_RETURN_IF_ERROR(generate_credentials(directory));
  DCFS_ASSIGN_OR_RETURN(const Credential credential, Credential::load(directory / "server.pem"));
  run.report_progress(
      fmt::format("starting a server with {} drives of {}", options.drive_count, format_size(get_drive_size(options))));
  const Scenario scenario(options, run, credential);
  Benchmark benchmark(scenario, cores);
  const Status start_status = benchmark.start_cluster(directory);
  Result<Record> record = start_status.is_ok() ? benchmark.run_phases() : start_status;
  if (const auto log = read_text_file(directory / "server.log"); log.is_ok() && !record.is_ok()) {
    run.report_progress("the server's log:\n" + *log);
  }
  return record;
}

}  // namespace
}  // namespace full_server

Result<nlohmann::ordered_json> run_full_server(const FullServerOptions& options) {
  DCFS_ASSIGN_OR_RETURN(const full_server::Record record, full_server::run_benchmark(options));
  return full_server::analyze_record(options, record);
}

}  // namespace dcfs::bench
