#include "bench/throughput/workloads.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <functional>
#include <latch>
#include <mutex>
#include <random>

#include "bench/data_pattern.h"
#include "bench/open_loop_readers.h"
#include "common/buffer.h"
#include "common/scope_exit.h"

namespace dcfs::bench {
namespace {

constexpr uint64_t kCallSize = 4 * kMiB;
// Keeps the buffers of thousands of writers small.
constexpr uint64_t kConcurrentWriterCallSize = 256 * kKiB;
constexpr size_t kInterleavedStreamCount = 8;
constexpr double kWarmUpSeconds = 1;
constexpr size_t kUnalignedReadCount = 4096;

// Runs `function` on `thread_count` threads, which start together.
void run_threads(WorkloadContext& context, size_t thread_count, const std::function<Status(size_t)>& function) {
  std::latch start(static_cast<ptrdiff_t>(thread_count));
  std::vector<std::jthread> threads(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads[index] = std::jthread([&, index] {
      start.arrive_and_wait();
      context.run.record(function(index));
    });
  }
}

Result<UniqueDescriptor> open_file(const WorkloadContext& context, size_t mount_index, size_t file_index, int flags) {
  return open_descriptor(context.files.get_path(context.mounts[mount_index % context.mounts.size()], file_index),
                         flags);
}

Status read_range(WorkloadContext& context, int descriptor, size_t file_index, uint64_t offset, uint64_t length) {
  const Buffer buffer = Buffer::allocate(std::min(kCallSize, length));
  for (const uint64_t end = offset + length; offset < end && !context.run.is_aborted(); offset += buffer.size()) {
    const auto chunk = buffer.get_span().first(std::min(buffer.size(), end - offset));
    DCFS_RETURN_IF_ERROR(read_and_verify(descriptor, context.files, file_index, offset, chunk));
    context.transferred_bytes += chunk.size();
  }
  return {};
}

Status read_file(WorkloadContext& context, size_t mount_index, size_t file_index) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_file(context, mount_index, file_index, O_RDONLY));
  return read_range(context, file.get(), file_index, 0, context.files.file_size);
}

void write_checkpoint(WorkloadContext& context) {
  save_file_set(context.run, context.files, context.mounts, context.files.file_count, context.transferred_bytes);
}

void read_streams(WorkloadContext& context) {
  run_threads(context, context.files.file_count, [&](size_t index) { return read_file(context, index, index); });
}

void read_one_stream(WorkloadContext& context) {
  for (size_t index = 0; index < context.files.file_count; ++index) context.run.record(read_file(context, 0, index));
}

void read_same_file(WorkloadContext& context) {
  run_threads(context, context.mounts.size(), [&](size_t index) { return read_file(context, index, 0); });
}

// Copies a file out of a private mapping, as a loader of tensors does.
Status copy_from_mapping(WorkloadContext& context, size_t file_index) {
  const uint64_t size = context.files.file_size;
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_file(context, 0, file_index, O_RDONLY));
  auto* mapping = static_cast<uint8_t*>(mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0));
  if (mapping == MAP_FAILED) return make_system_error(errno, "mmap");
  const client::ScopeExit unmap([&] { munmap(mapping, size); });
  const Buffer buffer = Buffer::allocate(kCallSize);
  for (uint64_t offset = 0; offset < size && !context.run.is_aborted(); offset += kCallSize) {
    const auto chunk = buffer.get_span().first(std::min(kCallSize, size - offset));
    std::copy_n(mapping + offset, chunk.size(), chunk.data());
    if (!matches_pattern(derive_seed(context.files.seed, file_index), offset, chunk)) {
      return make_error(ErrorCode::kCorruption, "the mapping of file {} is wrong at offset {}", file_index, offset);
    }
    context.transferred_bytes += chunk.size();
  }
  return {};
}

Status drop_cached_pages(const WorkloadContext& context, size_t file_index) {
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_file(context, 0, file_index, O_RDONLY));
  const int error = ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return error == 0 ? Status() : make_system_error(error, fmt::format("cannot drop the pages of file {}", file_index));
}

void read_mappings(WorkloadContext& context) {
  std::jthread eviction;
  for (size_t index = 0; index < context.files.file_count; ++index) {
    context.run.record(copy_from_mapping(context, index));
    // Later files reuse these pages. In a virtual machine, new pages would time the host's page faults instead.
    eviction = std::jthread([&context, index] { context.run.record(drop_cached_pages(context, index)); });
  }
}

// Reads each file in turn through one mount, as several streams that take equal parts of it.
template <size_t kDescriptorCount>
void read_interleaved_streams(WorkloadContext& context) {
  const uint64_t part_size = context.files.file_size / kInterleavedStreamCount;
  for (size_t file_index = 0; file_index < context.files.file_count; ++file_index) {
    std::array<UniqueDescriptor, kDescriptorCount> descriptors;
    for (UniqueDescriptor& descriptor : descriptors) {
      Result<UniqueDescriptor> file = open_file(context, 0, file_index, O_RDONLY);
      if (!file.is_ok()) return context.run.record(file.get_status());
      descriptor = *std::move(file);
    }
    run_threads(context, kInterleavedStreamCount, [&](size_t index) {
      return read_range(context, descriptors[index % kDescriptorCount].get(), file_index, index * part_size, part_size);
    });
  }
}

void read_randomly(WorkloadContext& context) {
  const ThroughputOptions& options = context.options;
  OpenLoopReaders readers(context.run, context.files, context.mounts, options.read_size, options.reads_per_second);
  const double begin = context.run.get_seconds() + kWarmUpSeconds;
  context.run.wait_until([] { return false; }, begin + to_seconds(options.read_duration));
  std::vector<double> latencies;
  for (const ReadSample& sample : readers.stop()) {
    context.transferred_bytes += options.read_size;
    if (sample.scheduled_time >= begin) latencies.push_back(sample.latency);
  }
  if (latencies.empty()) return;
  std::ranges::sort(latencies);
  context.details["p50_ms"] = 1000 * latencies[latencies.size() / 2];
  context.details["p99_ms"] = 1000 * latencies[latencies.size() * 99 / 100];
}

// Without O_DIRECT, so that read-ahead could waste bytes.
void read_unaligned(WorkloadContext& context) {
  const uint64_t size = context.options.read_size;
  run_threads(context, context.files.file_count, [&](size_t index) -> Status {
    DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_file(context, index, index, O_RDONLY));
    std::mt19937_64 random(derive_seed(context.files.seed, index));
    for (size_t count = 0; count < divide_round_up(kUnalignedReadCount, context.files.file_count); ++count) {
      const uint64_t offset = align_down(random() % (context.files.file_size - size + 1), sizeof(uint64_t));
      DCFS_RETURN_IF_ERROR(read_range(context, file.get(), index, offset, size));
    }
    return {};
  });
}

// Writes and syncs part `writer_index` of the files' concatenation, and records the longest call in `max_wait`.
Status write_part(WorkloadContext& context, size_t writer_index, double& max_wait) {
  const uint64_t size = context.files.get_total_size() / context.options.writer_count;
  const size_t file_index = writer_index * size / context.files.file_size;
  const uint64_t begin = writer_index * size % context.files.file_size;
  DCFS_ASSIGN_OR_RETURN(const UniqueDescriptor file, open_file(context, writer_index, file_index, O_WRONLY | O_CREAT));
  const Buffer buffer = Buffer::allocate(std::min(size, kConcurrentWriterCallSize));
  for (uint64_t offset = begin; offset < begin + size && !context.run.is_aborted(); offset += buffer.size()) {
    const auto chunk = buffer.get_span().first(std::min(buffer.size(), begin + size - offset));
    fill_pattern(derive_seed(context.files.seed, file_index), offset, chunk);
    const double start = context.run.get_seconds();
    if (std::cmp_not_equal(::pwrite(file.get(), chunk.data(), chunk.size(), static_cast<off_t>(offset)),
                           chunk.size())) {
      return make_system_error(errno, fmt::format("cannot write at offset {} of file {}", offset, file_index));
    }
    max_wait = std::max(max_wait, context.run.get_seconds() - start);
    context.transferred_bytes += chunk.size();
  }
  return ::fsync(file.get()) == 0 ? Status() : make_system_error(errno, fmt::format("cannot sync file {}", file_index));
}

void write_concurrently(WorkloadContext& context) {
  context.run.record(ensure_directory(context.mounts[0] / context.files.directory));
  std::vector<double> max_waits(context.options.writer_count);
  std::once_flag started;
  run_threads(context, max_waits.size(), [&](size_t index) {
    // Creating thousands of threads takes about half a second, in which none of them calls the file system.
    std::call_once(started, [&] { context.start_time = context.run.get_seconds(); });
    return write_part(context, index, max_waits[index]);
  });
  context.details["longest_write_seconds"] = std::ranges::max(max_waits);
}

using enum Workload::Output;

constexpr auto kWorkloads = std::to_array<Workload>({
    {"write", "A checkpoint: each stream writes and syncs one file", write_checkpoint, kDataset},
    {"read", "A cold restore: each stream reads one file", read_streams},
    {"read-one", "One stream reads the files in turn", read_one_stream},
    {"read-same", "Every mount reads the same file", read_same_file},
    {"mmap", "Like read-one, from mappings", read_mappings},
    {"one-descriptor", "Eight streams read each file through one descriptor", read_interleaved_streams<1>},
    {"eight-descriptors", "The same through eight descriptors", read_interleaved_streams<kInterleavedStreamCount>},
    {"random", "O_DIRECT reads at Poisson arrival times, from Zipf-distributed files", read_randomly},
    {"random-unaligned", "Buffered random reads at unaligned offsets", read_unaligned},
    {"write-one", "One stream writes and syncs one file", write_checkpoint, kOneStream},
    {"many-files", "Each of --writers writes and syncs a file in one directory", write_concurrently, kFilePerWriter},
    {"shared-file", "Each of --writers writes and syncs its part of one file", write_concurrently, kSharedFile},
});

}  // namespace

std::span<const Workload> list_workloads() { return kWorkloads; }

}  // namespace dcfs::bench
