#include "bench/metadata/many_clients.h"

#include <sys/stat.h>

#include <csignal>
#include <future>

#include "bench/data_pattern.h"
#include "bench/metadata/session_group.h"
#include "bench/metadata/worker_processes.h"
#include "bench/process_usage.h"
#include "bench/scratch_cluster.h"
#include "client/client_runtime.h"

namespace dcfs::bench {
namespace {

using Samples = WorkerProcesses::Samples;

constexpr uint64_t kInputFileCount = 256;  // The files with higher indexes belong to the writers.
constexpr uint64_t kFileSize = 4 * kKiB;
constexpr size_t kNewWorkerCount = 20;
// More would delay each other on their one thread, and take that for the silence of servers.
constexpr size_t kMaxActiveClientsPerProcess = 4;
constexpr Duration kProbeInterval = 10ms;
constexpr RaftGroupId kRootRaftGroup = get_raft_group_of_shard(0);

// Returns the handle, after a sync.
Task<Result<FileHandle>> write_file(FileSystem& files, InodeId directory, uint64_t index) {
  DCFS_CO_ASSIGN_OR_RETURN(const CreatedFile file,
                           co_await files.create_file(directory, std::to_string(index), {.mode = S_IFREG | DEFFILEMODE},
                                                      {.is_writable = true}));
  const Buffer data = Buffer::allocate(kFileSize);
  fill_pattern(index, 0, data.get_span());
  DCFS_CO_RETURN_IF_ERROR(co_await files.write(file.handle, 0, data));
  DCFS_CO_RETURN_IF_ERROR(co_await files.sync(file.handle));
  co_return file.handle;
}

Task<Result<InodeId>> find_directory(FileSystem& files, uint64_t file_index) {
  DCFS_CO_ASSIGN_OR_RETURN(const auto directory,
                           co_await files.lookup(kRootInode, file_index < kInputFileCount ? "input" : "checkpoint"));
  co_return directory.inode_id();
}

// Returns the handle.
Task<Result<FileHandle>> verify_file(FileSystem& files, uint64_t index) {
  DCFS_CO_ASSIGN_OR_RETURN(const InodeId directory, co_await find_directory(files, index));
  DCFS_CO_ASSIGN_OR_RETURN(const auto attributes, co_await files.lookup(directory, std::to_string(index)));
  DCFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await files.open(attributes.inode_id(), {}));
  files.set_direct_reads(handle, true);
  DCFS_CO_ASSIGN_OR_RETURN(const BufferChain chain, co_await files.read(handle, 0, kFileSize));
  const Buffer data = flatten_chain(chain);
  if (data.size() == kFileSize && matches_pattern(index, 0, data.get_span())) co_return handle;
  co_return make_error(ErrorCode::kCorruption, "file {} has wrong contents", index);
}

Result<double> read_private_bytes() {
  constexpr std::string_view kLabel = "Private_Dirty:";
  DCFS_ASSIGN_OR_RETURN(const std::string text, read_text_file("/proc/self/smaps_rollup"));
  return std::stod(text.substr(text.find(kLabel) + kLabel.size())) * kKiB;
}

class ManyClients {
 public:
  ManyClients(RunState& run, const ManyClientsOptions& options, LocalCluster& cluster)
      : run_(run), options_(options), cluster_(cluster) {}

  Result<nlohmann::ordered_json> run_phases() {
    DCFS_RETURN_IF_ERROR(
        readers_.fork_workers(options_.process_count, std::bind_front(&ManyClients::run_readers, this)));
    DCFS_RETURN_IF_ERROR(
        writers_.fork_workers(options_.process_count, std::bind_front(&ManyClients::run_writers, this)));
    DCFS_RETURN_IF_ERROR(
        new_workers_.fork_workers(kNewWorkerCount, std::bind_front(&ManyClients::run_new_worker, this)));
    DCFS_RETURN_IF_ERROR(connect_client());
    DCFS_RETURN_IF_ERROR(client_->get_loop().run_task([&] { return prepare_files(); }));

    measure("create, alone", [&] { return probe_for_phase(&ManyClients::create_file); });
    measure("read, alone", [&] { return probe_for_phase(&ManyClients::read_file); });
    measure("writers start", [&] { return writers_.run_step(); });
    measure("restore", [&] { return restore_after_crash(); });
    measure_job_start();
    measure("idle", [&] {
      run_.sleep_until(run_.get_seconds() + to_seconds(options_.phase_duration));
      return Samples();
    });
    measure("create", [&] { return probe_for_phase(&ManyClients::create_file); });
    measure("new worker", [&] { return new_workers_.run_step(/*is_concurrent=*/false); });
    if (run_.is_aborted()) return rows_;
    DCFS_ASSIGN_OR_RETURN(const Samples private_bytes, new_workers_.run_step());
    rows_.back()["private_mib"] = std::ranges::max(private_bytes) / kMiB;
    measure("create, leader lost", [&]() -> Result<Samples> {
      DCFS_RETURN_IF_ERROR(kill_leader());
      return probe_for_phase(&ManyClients::create_file);
    });
    measure("all read again", [&] { return readers_.run_step(); });
    return rows_;
  }

 private:
  using Probe = Task<Status> (ManyClients::*)();

  Status connect_client() {
    DCFS_ASSIGN_OR_RETURN(client_, ClientRuntime::create(cluster_.get_client_config_path(), Role::kClient));
    client_->start_transfer_threads();
    return client_->connect_file_system();
  }

  Task<Status> prepare_files() {
    FileSystem& files = client_->get_file_system();
    const NewInode new_directory{.mode = S_IFDIR | ACCESSPERMS};
    for (const char* name : {"input", "checkpoint"})
      DCFS_CO_RETURN_IF_ERROR(co_await files.create_inode(kRootInode, name, new_directory));
    // Every client has a session with the root's shard.
    while (probe_directory_ == 0 || get_owner_shard(probe_directory_) != 0) {
      DCFS_CO_ASSIGN_OR_RETURN(const auto created,
                               co_await files.create_inode(kRootInode, std::to_string(++probe_count_), new_directory));
      probe_directory_ = created.inode_id();
    }
    DCFS_CO_ASSIGN_OR_RETURN(const InodeId directory, co_await find_directory(files, 0));
    for (uint64_t index = 0; index < kInputFileCount; ++index) {
      DCFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await write_file(files, directory, index));
      DCFS_CO_RETURN_IF_ERROR(co_await files.close(handle));
    }
    co_return Status();
  }

  // Runs `worker` on this process's share of `total_count` clients, which start at the first call. The calls are spread
  // over `start_duration`, and each latency counts from the scheduled time.
  Result<Samples> run_clients(size_t total_count, size_t process_index, const SessionGroup::Worker& worker) {
    Samples latencies((total_count + options_.process_count - 1 - process_index) / options_.process_count);
    const Duration interval = options_.start_duration / latencies.size();
    const double start_seconds = run_.get_seconds();
    const auto run_timed = [&](FileSystem& files, size_t index) -> Task<Status> {
      DCFS_CO_RETURN_IF_ERROR(co_await worker(files, index * options_.process_count + process_index));
      latencies[index] = run_.get_seconds() - start_seconds - to_seconds(interval * index);
      co_return Status();
    };
    if (!sessions_) {
      DCFS_ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(cluster_.get_client_config_path()));
      DCFS_ASSIGN_OR_RETURN(const Credential credential, Credential::load(config.credential));
      sessions_.emplace(config, credential, latencies.size(), /*thread_count=*/1);
    }
    DCFS_RETURN_IF_ERROR(sessions_->connect(kMaxActiveClientsPerProcess, interval, run_timed));
    return latencies;
  }

  Result<Samples> run_readers(size_t process_index, size_t /*step*/) {
    return run_clients(options_.client_count, process_index, [](FileSystem& files, size_t index) -> Task<Status> {
      co_return (co_await verify_file(files, index % kInputFileCount)).get_status();
    });
  }

  // Each writer keeps its file open, and with it the write lease.
  Result<Samples> run_writers(size_t process_index, size_t /*step*/) {
    return run_clients(options_.writer_count, process_index, [&](FileSystem& files, size_t index) -> Task<Status> {
      DCFS_CO_ASSIGN_OR_RETURN(const InodeId directory, co_await find_directory(files, kInputFileCount));
      co_return (co_await write_file(files, directory, kInputFileCount + index)).get_status();
    });
  }

  // Step 0 returns the time to the first byte, and step 1 the private memory.
  Result<Samples> run_new_worker(size_t process_index, size_t step) {
    if (step > 0) {
      DCFS_ASSIGN_OR_RETURN(const double private_bytes, read_private_bytes());
      return Samples{private_bytes};
    }
    const double start_seconds = run_.get_seconds();
    DCFS_RETURN_IF_ERROR(connect_client());
    DCFS_RETURN_IF_ERROR(
        client_->get_loop().run_task([&] { return verify_file(client_->get_file_system(), process_index); }));
    return Samples{run_.get_seconds() - start_seconds};
  }

  // Returns the times from the writers' crash until each of their files was read.
  Result<Samples> restore_after_crash() {
    const double crash_seconds = run_.get_seconds();
    writers_.kill_workers();
    return client_->get_loop().run_task([&]() -> Task<Samples> {
      Samples latencies;
      TaskScope reads;
      for (uint64_t index = 0; index < options_.writer_count; ++index) {
        reads.spawn([&, index]() -> Task<> {
          run_.record(co_await verify_and_close(kInputFileCount + index));
          latencies.push_back(run_.get_seconds() - crash_seconds);
        });
      }
      co_await reads.join();
      co_return latencies;
    });
  }

  void measure_job_start() {
    Samples read_latencies;
    measure("start, first byte", [&]() -> Result<Samples> {
      auto start = std::async(std::launch::async, [&] { return readers_.run_step(); });
      DCFS_ASSIGN_OR_RETURN(read_latencies, probe_until(&ManyClients::read_file, [&] {
                              return start.wait_for(0s) == std::future_status::ready;
                            }));
      return start.get();
    });
    if (run_.is_aborted()) return;
    nlohmann::ordered_json row = rows_.back();
    row["phase"] = "read, during the start";
    describe_latencies(std::move(read_latencies), row);
    rows_.push_back(std::move(row));
  }

  Task<Status> verify_and_close(uint64_t index) {
    DCFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await verify_file(client_->get_file_system(), index));
    co_return co_await client_->get_file_system().close(handle);
  }

  Task<Status> read_file() { return verify_and_close(++probe_count_ % kInputFileCount); }

  Task<Status> create_file() {
    co_return (co_await client_->get_file_system().create_inode(probe_directory_, std::to_string(++probe_count_),
                                                                {.mode = S_IFREG | DEFFILEMODE}))
        .get_status();
  }

  Result<Samples> probe_until(Probe probe, const std::function<bool()>& is_finished) {
    return client_->get_loop().run_task([&]() -> Task<Result<Samples>> {
      Samples latencies;
      while (!is_finished()) {
        const TimePoint start_time = get_time();
        DCFS_CO_RETURN_IF_ERROR(co_await (this->*probe)());
        latencies.push_back(to_seconds(get_time() - start_time));
        co_await sleep_until(start_time + kProbeInterval);
      }
      co_return latencies;
    });
  }

  Result<Samples> probe_for_phase(Probe probe) {
    const double end_seconds = run_.get_seconds() + to_seconds(options_.phase_duration);
    return probe_until(probe, [&] { return run_.get_seconds() >= end_seconds; });
  }

  Result<proto::GetRaftStatus::Response> fetch_root_status() {
    proto::GetRaftStatus::Request request;
    request.set_raft_group_id(kRootRaftGroup);
    return client_->get_loop().run_task(
        [&] { return client_->get_cluster().call_leader<proto::GetRaftStatus>(kRootRaftGroup, request, 1min); });
  }

  Result<ServerId> find_leader(const proto::GetRaftStatus::Response& status) const {
    const auto leader = std::ranges::find(status.members(), status.leader_address(), &proto::RaftMember::address);
    if (leader != status.members().end()) return leader->server_id();
    return make_error(ErrorCode::kNotFound, "no member has the leader's address {}", status.leader_address());
  }

  Status kill_leader() {
    DCFS_ASSIGN_OR_RETURN(const auto status, fetch_root_status());
    DCFS_ASSIGN_OR_RETURN(const ServerId leader_id, find_leader(status));
    if (::kill(cluster_.get_process(leader_id).pid, SIGKILL) == 0) return {};
    return make_system_error(errno, fmt::format("cannot kill server {}", leader_id));
  }

  Samples read_cpu_seconds() const {
    Samples seconds(options_.shape.server_count);
    for (ServerId id = 0; id < seconds.size(); ++id)
      seconds[id] = read_process_usage({cluster_.get_process(id).pid}).cpu_seconds;
    return seconds;
  }

  static void describe_latencies(Samples seconds, nlohmann::ordered_json& row) {
    std::ranges::sort(seconds);
    for (const auto& [key, percent] : {std::pair("median_ms", 50), {"p99_latency_ms", 99}, {"max_latency_ms", 100}})
      row[key] = seconds.empty() ? 0 : 1000 * seconds[(seconds.size() - 1) * percent / 100];
  }

  void measure(std::string_view phase, const std::function<Result<Samples>()>& body) {
    if (run_.is_aborted()) return;
    run_.report_progress(phase);
    run_.record(add_row(phase, body));
  }

  Status add_row(std::string_view phase, const std::function<Result<Samples>()>& body) {
    DCFS_ASSIGN_OR_RETURN(const auto initial_status, fetch_root_status());
    const Samples initial_cpu_seconds = read_cpu_seconds();
    const double start_seconds = run_.get_seconds();
    DCFS_ASSIGN_OR_RETURN(Samples latencies, body());
    const double seconds = run_.get_seconds() - start_seconds;
    Samples cores = read_cpu_seconds();
    for (size_t id = 0; id < cores.size(); ++id) cores[id] = (cores[id] - initial_cpu_seconds[id]) / seconds;
    DCFS_ASSIGN_OR_RETURN(const auto status, fetch_root_status());
    DCFS_ASSIGN_OR_RETURN(const ServerId leader_id, find_leader(status));
    nlohmann::ordered_json& row = rows_.emplace_back(nlohmann::ordered_json{{"phase", phase}, {"seconds", seconds}});
    describe_latencies(std::move(latencies), row);
    row["root_leader_cores"] = cores[leader_id];
    row["max_server_cores"] = std::ranges::max(cores);
    row["new_terms"] = status.term() - initial_status.term();
    row["private_mib"] = nullptr;
    return {};
  }

  RunState& run_;
  const ManyClientsOptions& options_;
  LocalCluster& cluster_;
  std::unique_ptr<ClientRuntime> client_;
  std::optional<SessionGroup> sessions_;  // Only in a worker.
  InodeId probe_directory_ = 0;
  uint64_t probe_count_ = 0;
  WorkerProcesses readers_;
  WorkerProcesses writers_;
  WorkerProcesses new_workers_;
  nlohmann::ordered_json rows_ = nlohmann::ordered_json::array();
};

}  // namespace

Result<nlohmann::ordered_json> run_many_clients(RunState& run, const ManyClientsOptions& options) {
  if (options.process_count > std::min(options.client_count, options.writer_count)) {
    return make_error(ErrorCode::kInvalidArgument, "--processes {} exceeds --clients {} or --writers {}",
                      options.process_count, options.client_count, options.writer_count);
  }
  DCFS_ASSIGN_OR_RETURN(const auto scratch, ScratchCluster::create(options.directory, options.shape, options.settings));
  DCFS_RETURN_IF_ERROR(scratch->wait_for_distinct_leaders());
  return ManyClients(run, options, scratch->get_cluster()).run_phases();
}

}  // namespace dcfs::bench
