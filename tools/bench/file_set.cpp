#include "bench/file_set.h"

#include <fcntl.h>

#include <functional>
#include <thread>

#include "bench/data_pattern.h"
#include "common/buffer.h"
#include "common/files.h"
#include "common/units.h"

namespace dcfs::bench {
namespace {

constexpr uint64_t kTransferSize = 4 * kMiB;

// File 0 is processed through mount `first_mount_index`, and the others through the following ones.
CompletionTimes process_files(RunState& run, const FileSet& files, const MountList& mounts, size_t first_mount_index,
                              size_t thread_count,
                              const std::function<Status(size_t, const std::filesystem::path&)>& process) {
  CompletionTimes times(mounts.size());
  std::mutex mutex;
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(thread_count, files.file_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < files.file_count && !run.is_aborted(); index = next_index++) {
        const size_t mount_index = (first_mount_index + index) % mounts.size();
        run.record(process(index, files.get_path(mounts[mount_index], index)));
        const std::lock_guard lock(mutex);
        times[mount_index].push_back(run.get_seconds());
      }
    });
  }
  threads.clear();
  return times;
}

Status write_file(const RunState& run, const FileSet& files, size_t index, const std::filesystem::path& path,
                  std::atomic<uint64_t>& transferred_bytes) {
  DCFS_ASSIGN_OR_RETURN(UniqueDescriptor file, open_descriptor(path, O_WRONLY | O_CREAT | O_EXCL));
  const Buffer buffer = Buffer::allocate(std::min(kTransferSize, files.file_size));
  for (uint64_t offset = 0; offset < files.file_size && !run.is_aborted(); offset += kTransferSize) {
    const Buffer chunk = buffer.slice(0, std::min(kTransferSize, files.file_size - offset));
    fill_pattern(derive_seed(files.seed, index), offset, chunk.get_span());
    DCFS_RETURN_IF_ERROR(write_fully(file.get(), chunk.get_string_view()).add_context(path.string()));
    transferred_bytes += chunk.size();
  }
  if (::fsync(file.get()) != 0 || ::close(file.release()) != 0) {
    return make_system_error(errno, fmt::format("cannot sync {}", path.string()));
  }
  return {};
}

}  // namespace

std::filesystem::path FileSet::get_path(const std::filesystem::path& mount, size_t index) const {
  return mount / directory / fmt::format("part-{:05}", index);
}

Status read_and_verify(int descriptor, const FileSet& files, size_t index, uint64_t offset, std::span<uint8_t> buffer) {
  const ssize_t count = ::pread(descriptor, buffer.data(), buffer.size(), static_cast<off_t>(offset));
  // A call that fails after some of its bytes returns those. Only the next call tells an error from a wrong size.
  uint8_t next_byte = 0;
  if (count > 0 && std::cmp_less(count, buffer.size()) &&
      ::pread(descriptor, &next_byte, 1, static_cast<off_t>(offset + count)) != 0) {
    return make_error(ErrorCode::kIoError, "reading {} at offset {} failed after {} bytes",
                      files.get_path("", index).string(), offset, count);
  }
  const int error_number = errno;
  if (std::cmp_equal(count, buffer.size()) && matches_pattern(derive_seed(files.seed, index), offset, buffer))
    return {};
  const std::string context =
      fmt::format("reading {} bytes at offset {} of {}", buffer.size(), offset, files.get_path("", index).string());
  if (count < 0) return make_system_error(error_number, context);
  return make_error(ErrorCode::kCorruption, "{} returned {} bytes that differ from those written", context, count);
}

CompletionTimes save_file_set(RunState& run, const FileSet& files, const MountList& mounts, size_t thread_count,
                              std::atomic<uint64_t>& transferred_bytes) {
  FileSet staging = files;
  staging.directory += ".staging";
  run.record(ensure_directory(mounts[0] / staging.directory));
  CompletionTimes times = process_files(run, staging, mounts, 0, thread_count, [&](size_t index, const auto& path) {
    return write_file(run, files, index, path, transferred_bytes);
  });
  if (run.is_aborted()) return times;
  const std::filesystem::path target = mounts[0] / files.directory;
  if (::rename((mounts[0] / staging.directory).c_str(), target.c_str()) != 0) {
    run.record(make_system_error(errno, fmt::format("cannot rename to {}", target.string())));
  }
  run.record(sync_directory(target.parent_path()));
  return times;
}

CompletionTimes verify_file_set(RunState& run, const FileSet& files, const MountList& mounts, size_t thread_count,
                                std::atomic<uint64_t>& transferred_bytes) {
  return process_files(run, files, mounts, 1, thread_count, [&](size_t index, const auto& path) -> Status {
    DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_descriptor(path, O_RDONLY));
    const Buffer buffer = Buffer::allocate(std::min(kTransferSize, files.file_size));
    for (uint64_t offset = 0; offset < files.file_size && !run.is_aborted(); offset += kTransferSize) {
      const auto chunk = buffer.get_span().first(std::min(kTransferSize, files.file_size - offset));
      DCFS_RETURN_IF_ERROR(read_and_verify(file.get(), files, index, offset, chunk));
      transferred_bytes += chunk.size();
    }
    return {};
  });
}

Status delete_tree(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  return error ? make_system_error(error.value(), fmt::format("cannot delete {}", directory.string())) : Status();
}

}  // namespace dcfs::bench
