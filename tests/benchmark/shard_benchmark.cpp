// The load that a checkpoint in one directory puts on the shards of a local cluster: the clients' sessions, creations
// and commits, the servers' garbage checks, and the deletion. No piece is written. Prints the leaders' processor time.
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "admin/local/local_cluster.h"
#include "bench/process_usage.h"
#include "client/client_runtime.h"
#include "client/metadata/stripe_id_allocator.h"
#include "cluster/files/file_range.h"
#include "codec/stripe_layout.h"
#include "proto/raft.pb.h"

namespace dcfs {
namespace {

constexpr StripeLayout kLayout{
    .data_count = 8, .parity_count = 2, .group_width = 10, .piece_size = kMiB, .cell_size = 64 * kKiB};
constexpr uint32_t kStripeSize = 8 * kMiB;
constexpr Duration kCallTimeout = 1min;
constexpr size_t kThreadCount = 4;
// 240 servers, each of which checks its new pieces every 2 s.
constexpr size_t kChecksPerShardAndSecond = 120;

struct Options {
  std::filesystem::path cluster_directory;
  size_t client_count = 2048;
  size_t file_count = 4096;
  size_t stripes_per_file = 360;
  size_t stripes_per_commit = 6;
  double stripes_per_second = 48'000;
};

// A client without caches or buffers, so it can answer every recall at once.
struct Client : client::SessionObserver {
  explicit Client(ClusterClient& cluster) : sessions(cluster, *this, "shard_benchmark") {}

  void handle_recall(const proto::Recall& recall) override {
    sessions.get_session(recall.inode_id()).release_lease(recall);
  }
  void drop_read_leases(ShardId /*shard*/) override {}
  void handle_revocation(const proto::Revocation& /*revocation*/) override { fail_check("a lease was revoked"); }
  void handle_fencing(ShardId /*shard*/) override {}
  std::vector<InodeId> list_open_inodes(ShardId /*shard*/) const override { return {}; }
  uint64_t get_write_progress_count() const override { return 0; }
  Task<> wait_for_lease_users(ShardId /*shard*/, uint64_t /*term*/) override { co_return; }

  Task<proto::CreateInode::Response> create_inode(InodeId directory, std::string name, uint32_t mode) {
    proto::CreateInode::Request request;
    request.set_directory_id(directory);
    request.set_name(std::move(name));
    request.set_mode(mode);
    request.set_acquire_write_lease(true);
    co_return *co_await sessions.get_session(directory).mutate<proto::CreateInode>(request);
  }

  client::SessionTable sessions;
  client::StripeIdAllocator stripe_ids{sessions};
};

// One thread's share of the clients and the files.
class Worker {
 public:
  Worker(const Options& options, ClusterClient& cluster, size_t thread_index) : options_(options), cluster_(cluster) {
    while (clients_.size() * kThreadCount < options.client_count) clients_.emplace_back(cluster);
    for (size_t index = thread_index; index < options.file_count; index += kThreadCount) {
      files_.push_back({clients_[files_.size() % clients_.size()], fmt::format("rank-{}", index)});
    }
  }

  Task<InodeId> create_directory() {
    const auto response =
        co_await clients_.front().create_inode(kRootInode, fmt::format("checkpoint-{}", get_random()()), S_IFDIR);
    co_return response.inode().attributes().inode_id();
  }
  void set_directory(InodeId directory) { directory_ = directory; }

  Task<> create_files() { return run_for_files(&Worker::create_file); }
  Task<> write_files() {
    TaskScope checks;
    checks.spawn(check_garbage());
    co_await run_for_files(&Worker::write_file);
  }
  Task<> verify_files() { return run_for_files(&Worker::verify_file); }
  Task<> delete_files() {
    co_await run_for_files(&Worker::remove_file);
    for (ShardId shard = 0; shard < cluster_.get_map().get_shard_count(); ++shard) {
      while ((co_await call_shard<proto::GetShardStatistics>(shard, {})).pending_deletion_count() > 0)
        co_await sleep_for(100ms);
    }
  }

 private:
  struct File {
    Client& client;
    std::string name;
    InodeId inode = 0;
    std::vector<StripeId> stripe_ids;
  };

  template <typename Method>
  Task<typename Method::Response> call_shard(ShardId shard, Method::Request request) {
    request.mutable_header()->set_shard_id(shard);
    co_return *co_await cluster_.call_leader<Method>(get_raft_group_of_shard(shard), std::move(request), kCallTimeout);
  }

  Task<> run_for_files(Task<> (Worker::*function)(File&)) {
    TaskScope scope;
    for (File& file : files_) scope.spawn((this->*function)(file));
    co_await scope.join();
  }

  Task<> create_file(File& file) {
    const auto response = co_await file.client.create_inode(directory_, file.name, S_IFREG);
    file.inode = response.inode().attributes().inode_id();
    if (response.has_write_lease()) co_return;
    proto::AcquireWriteLease::Request request;
    request.set_inode_id(file.inode);
    *request.mutable_range() = kWholeFile.to_proto();
    DCFS_CHECK(
        (co_await file.client.sessions.get_session(file.inode).mutate<proto::AcquireWriteLease>(request)).is_ok());
  }

  Task<> write_file(File& file) {
    const auto interval = std::chrono::duration_cast<Duration>(1s * options_.file_count * options_.stripes_per_commit /
                                                               options_.stripes_per_second);
    TimePoint commit_time = get_time() + Duration(get_random()() % interval.count());
    for (; file.stripe_ids.size() < options_.stripes_per_file; commit_time += interval) {
      co_await sleep_until(commit_time);
      proto::Commit::Request request;
      request.set_inode_id(file.inode);
      for (size_t count = 0; count < options_.stripes_per_commit; ++count) {
        proto::Extent& extent = *request.add_extents();
        extent.set_file_offset(file.stripe_ids.size() * kStripeSize);
        extent.set_length(kStripeSize);
        proto::Stripe& stripe = *extent.mutable_stripe();
        stripe.set_id(file.stripe_ids.emplace_back(*co_await file.client.stripe_ids.allocate_id(file.inode)));
        stripe.set_group_id(group_ids_[get_random()() % group_ids_.size()]);
        *stripe.mutable_layout() = serialize_layout(kLayout);
      }
      const auto response = co_await file.client.sessions.get_session(file.inode).mutate<proto::Commit>(request);
      DCFS_CHECK(response->changes().inodes(0).size() == file.stripe_ids.size() * kStripeSize);
      for (const proto::Extent& extent : request.extents())
        unchecked_ids_[get_owner_shard(file.inode)].push_back(extent.stripe().id());
    }
  }

  // Asks about each stripe once for each of its pieces, while the checkpoint is still being written.
  Task<> check_garbage() {
    TaskScope calls;
    while (true) {
      co_await sleep_for(Duration(1s) * kThreadCount / kChecksPerShardAndSecond);
      for (const auto& [shard, stripe_ids] : std::exchange(unchecked_ids_, {})) {
        proto::ResolveStripes::Request request;
        for (uint32_t slot = 0; slot < kLayout.group_width; ++slot)
          request.mutable_stripe_ids()->Add(stripe_ids.begin(), stripe_ids.end());
        calls.spawn([this, shard, request]() -> Task<> {
          const auto response = co_await call_shard<proto::ResolveStripes>(shard, request);
          DCFS_CHECK(std::ranges::count(response.stripe_states(), proto::ResolveStripes::REFERENCED) ==
                     request.stripe_ids_size());
        });
      }
    }
  }

  Task<> verify_file(File& file) {
    proto::GetExtents::Request request;
    request.set_inode_id(file.inode);
    *request.mutable_range() = kWholeFile.to_proto();
    const Semaphore::Permit permit = co_await verifications_.acquire();
    const auto response = co_await file.client.sessions.get_session(file.inode).query<proto::GetExtents>(request);
    DCFS_CHECK(std::ranges::equal(response->extents(), file.stripe_ids, {},
                                  [](const auto& extent) { return extent.stripe().id(); }));
  }

  Task<> remove_file(File& file) {
    proto::Remove::Request request;
    request.set_directory_id(directory_);
    request.set_name(file.name);
    DCFS_CHECK((co_await file.client.sessions.get_session(directory_).mutate<proto::Remove>(request)).is_ok());
  }

  std::vector<GroupId> list_groups() const {
    std::vector<GroupId> group_ids;
    for (GroupId id = 1; id < cluster_.get_map().get_groups().get_end_id(); ++id) group_ids.push_back(id);
    return group_ids;
  }

  const Options& options_;
  ClusterClient& cluster_;
  const std::vector<GroupId> group_ids_ = list_groups();
  InodeId directory_ = 0;
  std::deque<Client> clients_;
  std::vector<File> files_;
  std::map<ShardId, std::vector<StripeId>> unchecked_ids_;
  Semaphore verifications_{16};
};

// Returns the process of each shard's leader.
Task<std::vector<pid_t>> find_leaders(ClusterClient& cluster, const LocalCluster& local_cluster) {
  std::vector<pid_t> process_ids;
  for (ShardId shard = 0; shard < cluster.get_map().get_shard_count(); ++shard) {
    proto::GetRaftStatus::Request request;
    request.set_raft_group_id(get_raft_group_of_shard(shard));
    const auto status =
        co_await cluster.call_leader<proto::GetRaftStatus>(request.raft_group_id(), request, kCallTimeout);
    for (const auto& [id, server] : cluster.get_map().get_servers().get_records()) {
      if (server.address() == status->leader_address()) process_ids.push_back(local_cluster.get_process(id).pid);
    }
  }
  co_return process_ids;
}

void run_benchmark(const Options& options) {
  const LocalCluster local_cluster = *LocalCluster::open(options.cluster_directory);
  ClientConfig config = *load_client_config(local_cluster.get_client_config_path());
  config.credential = options.cluster_directory / "credentials/server.pem";  // For the garbage checks.
  std::vector<std::unique_ptr<ClientRuntime>> runtimes;
  std::vector<std::unique_ptr<Worker>> workers;
  for (size_t index = 0; index < kThreadCount; ++index) {
    ClientRuntime& runtime = *runtimes.emplace_back(*ClientRuntime::create(config, Role::kClient));
    DCFS_CHECK(runtime.connect_cluster().is_ok());
    runtime.get_loop().run_function(
        [&] { workers.push_back(std::make_unique<Worker>(options, runtime.get_cluster(), index)); });
  }
  EventLoop& first_loop = runtimes.front()->get_loop();
  const InodeId directory = first_loop.run_task([&] { return workers.front()->create_directory(); });
  for (const auto& worker : workers) worker->set_directory(directory);

  const auto get_leaders = [&] {
    return first_loop.run_task([&] { return find_leaders(runtimes.front()->get_cluster(), local_cluster); });
  };
  const auto run_phase = [&](std::string_view name, Task<> (Worker::*phase)()) {
    const std::vector<pid_t> leaders = get_leaders();
    std::map<pid_t, double> start_cpu_seconds;
    for (const pid_t leader : leaders) start_cpu_seconds[leader] = bench::read_process_usage({leader}).cpu_seconds;
    const auto start_time = std::chrono::steady_clock::now();
    std::deque<std::jthread> threads;
    for (size_t index = 0; index < kThreadCount; ++index) {
      threads.emplace_back(
          [&, index] { runtimes[index]->get_loop().run_task([&] { return (*workers[index].*phase)(); }); });
    }
    threads.clear();
    const double seconds = to_seconds(std::chrono::steady_clock::now() - start_time);
    fmt::print("{}: {:.1f} s, {:.0f} stripes/s; cores of each leader's process:", name, seconds,
               options.file_count * options.stripes_per_file / seconds);
    for (const pid_t leader : leaders)
      fmt::print(" {:.2f}", (bench::read_process_usage({leader}).cpu_seconds - start_cpu_seconds[leader]) / seconds);
    fmt::print("{}\n", get_leaders() == leaders ? "" : " (invalid: a leader has changed)");
  };
  run_phase("create", &Worker::create_files);
  run_phase("write", &Worker::write_files);
  run_phase("verify", &Worker::verify_files);
  run_phase("delete", &Worker::delete_files);
  for (size_t index = 0; index < kThreadCount; ++index)
    runtimes[index]->get_loop().run_function([&] { workers[index].reset(); });
}

}  // namespace
}  // namespace dcfs

int main(int argument_count, char** arguments) {
  dcfs::Options options;
  CLI::App app("Measures the shards of a local cluster under a checkpoint in one directory.");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", options.cluster_directory, "From `dcfs cluster up`.")->required();
  app.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  app.add_option("--files", options.file_count)->check(CLI::PositiveNumber);
  app.add_option("--stripes-per-file", options.stripes_per_file)->check(CLI::Range(1, 2048));
  app.add_option("--stripes-per-commit", options.stripes_per_commit)->check(CLI::Range(1, 1024));
  app.add_option("--stripes-per-second", options.stripes_per_second)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  dcfs::run_benchmark(options);
}
