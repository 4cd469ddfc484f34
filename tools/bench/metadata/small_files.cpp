#include "bench/metadata/small_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <thread>

#include "bench/data_pattern.h"
#include "bench/scratch_cluster.h"

namespace dcfs::bench {
namespace {

namespace fs = std::filesystem;
using Block = std::array<uint8_t, kBlockSize>;

constexpr uint64_t kCheckpointFileSize = 64 * kKiB;
constexpr uint64_t kVerifiedBytesPerRead = kMiB;

Status check_call(bool has_succeeded, std::string_view action, const fs::path& path) {
  if (has_succeeded) return {};
  const int error_number = errno;
  return make_system_error(error_number, fmt::format("cannot {} {}", action, path.string()));
}

Status write_block(int descriptor, uint64_t seed, uint64_t offset, const fs::path& path) {
  Block block;
  fill_pattern(seed, offset, block);
  const ssize_t count = ::pwrite(descriptor, block.data(), block.size(), static_cast<off_t>(offset));
  return check_call(std::cmp_equal(count, block.size()), "write", path);
}

// Writes the blocks with `indexes`, in that order, and makes them durable.
Status write_blocks(const fs::path& path, int flags, uint64_t seed, std::span<const uint64_t> indexes) {
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor file, open_descriptor(path, O_WRONLY | flags));
  for (const uint64_t index : indexes) DCFS_RETURN_IF_ERROR(write_block(file.get(), seed, index * kBlockSize, path));
  return check_call(::fsync(file.get()) == 0 && ::close(file.release()) == 0, "sync", path);
}

Status verify_file(const fs::path& path, uint64_t seed, uint64_t size) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_descriptor(path, O_RDONLY));
  std::vector<uint8_t> buffer(std::min(size, kVerifiedBytesPerRead));
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    buffer.resize(std::min<uint64_t>(buffer.size(), size - offset));
    const ssize_t count = ::read(file.get(), buffer.data(), buffer.size());
    DCFS_RETURN_IF_ERROR(check_call(count >= 0, "read", path));
    if (std::cmp_not_equal(count, buffer.size()) || !matches_pattern(seed, offset, buffer)) {
      return make_error(ErrorCode::kCorruption, "{} has wrong bytes after offset {}", path.string(), offset);
    }
  }
  return {};
}

Status verify_size(const fs::path& path, uint64_t expected_size) {
  struct stat status{};
  DCFS_RETURN_IF_ERROR(check_call(::stat(path.c_str(), &status) == 0, "stat", path));
  if (std::cmp_equal(status.st_size, expected_size)) return {};
  return make_error(ErrorCode::kCorruption, "{} has {} bytes, expected {}", path.string(), status.st_size,
                    expected_size);
}

// One workload at one size, in a directory of its own. Each process is a thread with its own mount.
class Trial {
 public:
  Trial(RunState& run, const SmallFilesOptions& options, const MountList& mounts, uint64_t count,
        nlohmann::ordered_json& rows)
      : run_(run),
        mounts_(mounts),
        process_count_(options.process_count),
        count_(count),
        seed_(derive_seed(options.seed, rows.size())),
        directory_(fmt::format("small-files-{}-{}", ::getpid(), rows.size())),
        rows_(rows) {
    run_.record(ensure_directory(mounts_[0] / directory_));
  }

  void run_creates() {
    const auto get_file = [&](size_t process, size_t mount_offset, uint64_t index) {
      return get_own_path(process, mount_offset) / fmt::format("file-{}", index);
    };
    const auto get_seed = [&](size_t process, uint64_t index) { return derive_seed(seed_, process * count_ + index); };
    run_processes([&](size_t process) { return ensure_directory(get_own_path(process, 0)); });
    measure_each("durable create", [&](size_t process, uint64_t index) {
      return write_blocks(get_file(process, 0, index), O_CREAT | O_EXCL, get_seed(process, index), {{0}});
    });
    measure_each("cold stat",
                 [&](size_t process, uint64_t index) { return verify_size(get_file(process, 1, index), kBlockSize); });
    measure_each("cold read", [&](size_t process, uint64_t index) {
      return verify_file(get_file(process, 2, index), get_seed(process, index), kBlockSize);
    });
  }

  void run_appends() {
    write_files("append", O_CREAT | O_EXCL | O_APPEND, seed_, list_indexes());
    verify_files(seed_);
  }

  void run_overwrites() {
    std::vector<uint64_t> indexes = list_indexes();
    run_processes([&](size_t process) { return write_blocks(get_own_path(process, 0), O_CREAT, ~seed_, indexes); });
    std::ranges::shuffle(indexes, std::mt19937_64(seed_));
    write_files("random overwrite", 0, seed_, indexes);
    verify_files(seed_);
  }

  void run_listing() {
    measure_each("create in one directory", [&](size_t process, uint64_t index) {
      const fs::path path = get_root(process) / std::to_string(process * count_ + index);
      return open_descriptor(path, O_RDONLY | O_CREAT | O_EXCL).get_status();
    });
    measure("list", [&] { run_.record(verify_listing()); });
  }

  void run_deletion() {
    const FileSet files{directory_ + "/checkpoint", seed_, process_count_ * count_, kCheckpointFileSize};
    std::atomic<uint64_t> written_bytes = 0;
    save_file_set(run_, files, mounts_, process_count_, written_bytes);
    measure("delete checkpoint", [&] { run_.record(delete_tree(mounts_[0] / files.directory)); });
    if (std::error_code error; !run_.is_aborted() && !fs::is_empty(get_root(1), error)) {
      run_.record(make_error(ErrorCode::kCorruption, "{} still exists after its deletion", files.directory));
    }
  }

 private:
  fs::path get_root(size_t mount_index) const { return mounts_[mount_index % mounts_.size()] / directory_; }
  // With a nonzero `mount_offset`, the path leads through a client that did not write it.
  fs::path get_own_path(size_t process, size_t mount_offset) const {
    return get_root(process + mount_offset) / fmt::format("process-{}", process);
  }

  std::vector<uint64_t> list_indexes() const {
    std::vector<uint64_t> indexes(count_);
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }

  void write_files(std::string_view phase, int flags, uint64_t seed, std::span<const uint64_t> indexes) {
    measure(phase, [&] {
      run_processes([&](size_t process) {
        return write_blocks(get_own_path(process, 0), flags, derive_seed(seed, process), indexes);
      });
    });
  }

  void verify_files(uint64_t seed) {
    run_processes([&](size_t process) {
      DCFS_RETURN_IF_ERROR(verify_size(get_own_path(process, 1), count_ * kBlockSize));
      return verify_file(get_own_path(process, 1), derive_seed(seed, process), count_ * kBlockSize);
    });
  }

  Status verify_listing() const {
    std::vector<uint32_t> occurrences(process_count_ * count_);
    std::error_code error;
    for (fs::directory_iterator entry(get_root(0), error); !error && entry != fs::end(entry); entry.increment(error)) {
      // An unknown name counts as a duplicate.
      ++occurrences[std::min<size_t>(std::strtoull(entry->path().filename().c_str(), nullptr, 10),
                                     occurrences.size() - 1)];
    }
    if (error) return make_system_error(error.value(), fmt::format("cannot list {}", directory_));
    if (std::ranges::all_of(occurrences, [](uint32_t count) { return count == 1; })) return {};
    return make_error(ErrorCode::kCorruption, "the listing of {} does not have each name exactly once", directory_);
  }

  void run_processes(const std::function<Status(size_t process)>& body) {
    std::vector<std::jthread> threads;
    for (size_t process = 0; process < process_count_ && !run_.is_aborted(); ++process) {
      threads.emplace_back([&, process] { run_.record(body(process)); });
    }
  }

  void measure(std::string_view phase, const std::function<void()>& body) {
    if (run_.is_aborted()) return;
    const double start = run_.get_seconds();
    body();
    const double seconds = run_.get_seconds() - start;
    const uint64_t total_count = process_count_ * count_;
    if (run_.is_aborted()) return;
    rows_.push_back({{"phase", phase},
                     {"operations", total_count},
                     {"seconds", seconds},
                     {"operations_per_second", static_cast<double>(total_count) / seconds}});
  }

  void measure_each(std::string_view phase, const std::function<Status(size_t process, uint64_t index)>& operation) {
    measure(phase, [&] {
      run_processes([&](size_t process) -> Status {
        for (uint64_t index = 0; index < count_ && !run_.is_aborted(); ++index) {
          DCFS_RETURN_IF_ERROR(operation(process, index));
        }
        return {};
      });
    });
  }

  RunState& run_;
  const MountList& mounts_;
  const size_t process_count_;
  const uint64_t count_;
  const uint64_t seed_;
  const std::string directory_;
  nlohmann::ordered_json& rows_;
};

constexpr auto kWorkloads = std::to_array<std::pair<std::string_view, void (Trial::*)()>>({
    {"create", &Trial::run_creates},
    {"append", &Trial::run_appends},
    {"overwrite", &Trial::run_overwrites},
    {"list", &Trial::run_listing},
    {"delete", &Trial::run_deletion},
});

}  // namespace

std::vector<std::string> SmallFilesOptions::list_workloads() {
  std::vector<std::string> names;
  names.reserve(kWorkloads.size());
  for (const auto& [name, run_workload] : kWorkloads) names.emplace_back(name);
  return names;
}

Result<nlohmann::ordered_json> run_small_files(RunState& run, const SmallFilesOptions& options) {
  std::unique_ptr<ScratchCluster> scratch;
  MountList mounts = options.mounts;
  if (mounts.empty()) {
    DCFS_ASSIGN_OR_RETURN(scratch, ScratchCluster::create(options.directory, options.shape, options.settings));
    DCFS_RETURN_IF_ERROR(scratch->wait_for_distinct_leaders());
    // The writer, the stat pass and the read pass of a file each use another mount.
    DCFS_ASSIGN_OR_RETURN(mounts, scratch->add_mounts(std::max(options.process_count, 3U)));
  }
  auto rows = nlohmann::ordered_json::array();
  for (const auto& [name, run_workload] : kWorkloads) {
    if (std::ranges::find(options.workloads, name) == options.workloads.end()) continue;
    for (const uint64_t count : options.counts) {
      if (run.is_aborted()) return rows;
      run.report_progress(fmt::format("{}: {} operations in each of {} processes", name, count, options.process_count));
      (Trial(run, options, mounts, count, rows).*run_workload)();
    }
  }
  return rows;
}

}  // namespace dcfs::bench
