#include "bench/metadata/metadata_load.h"

#include <sys/stat.h>

#include <algorithm>

#include "bench/data_pattern.h"
#include "bench/metadata/session_group.h"
#include "bench/process_usage.h"
#include "bench/scratch_cluster.h"

namespace dcfs::bench {
namespace {

class MetadataLoad {
 public:
  MetadataLoad(RunState& run, const MetadataLoadOptions& options, const LocalCluster& cluster, SessionGroup& sessions)
      : run_(run), options_(options), cluster_(cluster), sessions_(sessions), directories_(options.directory_count) {}

  nlohmann::ordered_json run_phases() {
    measure("connect", options_.session_count, [&] { return sessions_.connect(options_.connect_concurrency); });
    if (!run_.is_aborted()) run_.record(prepare_directories());
    measure("idle", 0, [&] {
      run_.sleep_until(run_.get_seconds() + to_seconds(options_.idle_duration));
      return Status();
    });
    measure("create", options_.file_count, [&] { return visit_files(0, &MetadataLoad::create_file); });
    measure("cold lookup", options_.file_count, [&] { return visit_files(1, &MetadataLoad::verify_attributes); });
    if (options_.file_size > 0) {
      measure("cold read", options_.file_count, [&] { return visit_files(1, &MetadataLoad::verify_contents); });
    }
    measure("list", options_.file_count, [&] {
      return sessions_.run_workers(directories_.size(), std::bind_front(&MetadataLoad::verify_listing, this));
    });
    measure("disconnect", options_.session_count, [&] { return sessions_.disconnect(); });
    return rows_;
  }

 private:
  using FileOperation = Task<Status> (MetadataLoad::*)(FileSystem&, uint64_t file_index) const;

  static std::string get_name(uint64_t file_index) { return fmt::format("{:016x}", derive_seed(0, file_index)); }
  InodeId get_directory(uint64_t file_index) const { return directories_[file_index % directories_.size()]; }
  // Identifies the file, so that a lookup that returns another one is noticed.
  static NewInode make_file(uint64_t file_index) {
    NewInode inode;
    inode.mode = S_IFREG | DEFFILEMODE;
    inode.user_id = static_cast<uint32_t>(file_index);
    return inode;
  }

  // Afterwards every session holds a read lease on a directory, which the first create must recall.
  Status prepare_directories() {
    DCFS_RETURN_IF_ERROR(
        sessions_.run_workers(directories_.size(), [&](FileSystem& files, size_t index) -> Task<Status> {
          NewInode inode;
          inode.mode = S_IFDIR | ACCESSPERMS;
          const std::string name = fmt::format("metadata-{}-{}", ::getpid(), index);
          DCFS_CO_ASSIGN_OR_RETURN(const auto attributes, co_await files.create_inode(kRootInode, name, inode));
          directories_[index] = attributes.inode_id();
          co_return Status();
        }));
    return sessions_.run_workers(options_.session_count, [&](FileSystem& files, size_t index) -> Task<Status> {
      co_return (co_await files.get_attributes(get_directory(index))).get_status();
    });
  }

  // Each file goes to the worker `worker_offset` before its creator, which for an offset of 1 has another session.
  Status visit_files(size_t worker_offset, FileOperation operation) {
    const uint64_t worker_count = options_.writer_count;
    max_latencies_.assign(worker_count, {});
    return sessions_.run_workers(worker_count, [&](FileSystem& files, size_t worker) -> Task<Status> {
      for (uint64_t index = (worker + worker_offset) % worker_count; index < options_.file_count && !run_.is_aborted();
           index += worker_count) {
        const TimePoint start = get_time();
        run_.record(co_await (this->*operation)(files, index));
        max_latencies_[worker] = std::max(max_latencies_[worker], get_time() - start);
      }
      co_return Status();
    });
  }

  Task<Status> create_file(FileSystem& files, uint64_t index) const {
    const OpenFlags flags{.is_writable = options_.file_size > 0};
    DCFS_CO_ASSIGN_OR_RETURN(const CreatedFile file, co_await files.create_file(get_directory(index), get_name(index),
                                                                                make_file(index), flags));
    if (flags.is_writable) {
      const Buffer data = Buffer::allocate(options_.file_size);
      fill_pattern(index, 0, data.get_span());
      DCFS_CO_RETURN_IF_ERROR(co_await files.write(file.handle, 0, data));
    }
    co_return co_await files.close(file.handle);
  }

  Task<Status> verify_attributes(FileSystem& files, uint64_t index) const {
    DCFS_CO_ASSIGN_OR_RETURN(const auto attributes, co_await files.lookup(get_directory(index), get_name(index)));
    if (attributes.user_id() == make_file(index).user_id && attributes.size() == options_.file_size) co_return Status();
    co_return make_error(ErrorCode::kCorruption, "file {} has user_id {} and size {}", index, attributes.user_id(),
                         attributes.size());
  }

  Task<Status> verify_contents(FileSystem& files, uint64_t index) const {
    DCFS_CO_ASSIGN_OR_RETURN(const auto attributes, co_await files.lookup(get_directory(index), get_name(index)));
    DCFS_CO_ASSIGN_OR_RETURN(const FileHandle handle, co_await files.open(attributes.inode_id(), {}));
    DCFS_CO_ASSIGN_OR_RETURN(const BufferChain chain, co_await files.read(handle, 0, options_.file_size));
    const Buffer data = flatten_chain(chain);
    if (data.size() != options_.file_size || !matches_pattern(index, 0, data.get_span())) {
      co_return make_error(ErrorCode::kCorruption, "file {} has wrong contents", index);
    }
    co_return co_await files.close(handle);
  }

  Task<Status> verify_listing(FileSystem& files, size_t directory_index) const {
    uint64_t entry_count = 0;
    std::string last_name;
    for (bool is_last = false; !is_last && !run_.is_aborted();) {
      DCFS_CO_ASSIGN_OR_RETURN(const auto page,
                               co_await files.read_directory(directories_[directory_index], last_name));
      for (const auto& entry : page.entries) entry_count += std::exchange(last_name, entry.name()) < entry.name();
      is_last = page.is_last;
    }
    const uint64_t expected_count =
        (options_.file_count + directories_.size() - 1 - directory_index) / directories_.size();
    if (entry_count == expected_count || run_.is_aborted()) co_return Status();
    co_return make_error(ErrorCode::kCorruption, "directory {} lists {} entries, expected {}", directory_index,
                         entry_count, expected_count);
  }

  std::vector<ProcessUsage> read_server_usage() const {
    std::vector<ProcessUsage> usage;
    usage.reserve(cluster_.get_shape().server_count);
    for (ServerId id = 0; id < cluster_.get_shape().server_count; ++id) {
      usage.push_back(read_process_usage({cluster_.get_process(id).pid}));
    }
    return usage;
  }

  void measure(std::string_view phase, uint64_t operation_count, const std::function<Status()>& body) {
    if (run_.is_aborted()) return;
    run_.report_progress(phase);
    max_latencies_.clear();
    const std::vector<ProcessUsage> before = read_server_usage();
    const double start = run_.get_seconds();
    run_.record(body());
    const double seconds = run_.get_seconds() - start;
    if (run_.is_aborted()) return;

    std::vector<ProcessUsage> usage = read_server_usage();
    double total_cpu_seconds = 0;
    for (size_t id = 0; id < usage.size(); ++id) total_cpu_seconds += usage[id].cpu_seconds -= before[id].cpu_seconds;
    const auto get_maximum = [&](auto field) { return std::ranges::max(usage, {}, field).*field; };
    rows_.push_back({{"phase", phase},
                     {"operations", operation_count},
                     {"seconds", seconds},
                     {"operations_per_second", static_cast<double>(operation_count) / seconds},
                     {"max_latency_seconds", max_latencies_.empty() ? 0 : to_seconds(std::ranges::max(max_latencies_))},
                     {"cpu_seconds", total_cpu_seconds},
                     {"max_cpu_seconds", get_maximum(&ProcessUsage::cpu_seconds)},
                     {"max_resident_mib", get_maximum(&ProcessUsage::max_resident_size) / kMiB},
                     {"max_descriptors", get_maximum(&ProcessUsage::max_descriptor_count)}});
  }

  RunState& run_;
  const MetadataLoadOptions& options_;
  const LocalCluster& cluster_;
  SessionGroup& sessions_;
  std::vector<InodeId> directories_;
  std::vector<Duration> max_latencies_;  // By worker.
  nlohmann::ordered_json rows_ = nlohmann::ordered_json::array();
};

Result<nlohmann::ordered_json> run_on_cluster(RunState& run, const MetadataLoadOptions& options,
                                              const LocalCluster& cluster) {
  DCFS_ASSIGN_OR_RETURN(const ClientConfig config, load_client_config(cluster.get_client_config_path()));
  DCFS_ASSIGN_OR_RETURN(const Credential credential, Credential::load(config.credential));
  SessionGroup sessions(config, credential, options.session_count, options.thread_count);
  return MetadataLoad(run, options, cluster, sessions).run_phases();
}

}  // namespace

Result<nlohmann::ordered_json> run_metadata_load(RunState& run, const MetadataLoadOptions& options) {
  if (options.file_size % sizeof(uint64_t) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "file size {} is not a multiple of 8", options.file_size);
  }
  if (!options.cluster_directory.empty()) {
    DCFS_ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(options.cluster_directory));
    return run_on_cluster(run, options, cluster);
  }
  DCFS_ASSIGN_OR_RETURN(const auto scratch, ScratchCluster::create(options.directory, options.shape, options.settings));
  DCFS_RETURN_IF_ERROR(scratch->wait_for_distinct_leaders());
  return run_on_cluster(run, options, scratch->get_cluster());
}

}  // namespace dcfs::bench
