#include "bench/throughput/throughput_benchmark.h"

#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "bench/data_pattern.h"
#include "bench/process_usage.h"
#include "bench/throughput/test_bed.h"

namespace dcfs::bench {
namespace {

using Json = nlohmann::ordered_json;
using enum Workload::Output;

constexpr double kBytesPerGigabyte = 1e9;
constexpr double kBytesPerMegabyte = 1e6;
constexpr double kDataFraction = 0.8;  // Of the raw bytes, at 8+2.
constexpr uint64_t kStreamsPerLongStream = 4;
// More than the buffers of 16 mounts and 24 servers.
constexpr uint64_t kMaxTouchedSize = 4 * kGiB;
constexpr uint64_t kTouchedSizePerThread = 256 * kMiB;
constexpr size_t kReadBackThreadCount = 16;
// The figures that every workload has.
constexpr std::array<std::string_view, 6> kColumns{"gb_per_second",   "cpu_seconds_per_gb", "server_cpu_seconds_per_gb",
                                                   "wake_ups_per_mb", "mount_rss_mib",      "seconds"};

// Leaves `size` bytes of free memory that has been written. Otherwise a workload in a virtual machine would time the
// host's page faults for the buffers of the file system.
void touch_free_memory(uint64_t size) {
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return;
  madvise(mapping, size, MADV_HUGEPAGE);
  std::vector<std::jthread> threads;
  for (uint64_t offset = 0; offset < size; offset += kTouchedSizePerThread) {
    threads.emplace_back(madvise, static_cast<char*>(mapping) + offset, std::min(kTouchedSizePerThread, size - offset),
                         MADV_POPULATE_WRITE);
  }
  threads.clear();
  munmap(mapping, size);
}

class ThroughputBenchmark {
 public:
  ThroughputBenchmark(RunState& run, const ThroughputOptions& options) : run_(run), options_(options) {}

  Result<Json> run() {
    const std::vector<Workload> workloads = select_workloads();
    uint64_t stored_bytes = 0;
    for (const Workload& workload : workloads) {
      if (workload.output != kNone) stored_bytes += describe_files(workload).get_total_size();
    }
    DCFS_ASSIGN_OR_RETURN(test_bed_, TestBed::create(options_, stored_bytes));
    Json report = Json::object();
    for (const Workload& workload : workloads) {
      if (run_.is_aborted()) break;
      run_.report_progress(fmt::format("{}: {}", workload.name, workload.description));
      DCFS_ASSIGN_OR_RETURN(report[std::string(workload.name)], measure_workload(workload));
    }
    if (!options_.mounts.empty()) run_.record(delete_tree(std::filesystem::path(options_.mounts[0]) / root_));
    return report;
  }

 private:
  // Adds the workload that writes the dataset if another one needs it.
  std::vector<Workload> select_workloads() const {
    std::vector<Workload> workloads;
    std::ranges::copy_if(list_workloads(), std::back_inserter(workloads), [&](const Workload& workload) {
      return options_.workloads.empty() || std::ranges::count(options_.workloads, workload.name) > 0;
    });
    if (workloads.front().output == kNone) workloads.insert(workloads.begin(), list_workloads().front());
    return workloads;
  }

  FileSet describe_files(const Workload& workload) const {
    const Workload::Output output = workload.output == kNone ? kDataset : workload.output;
    FileSet files{.directory = fmt::format("{}/set-{}", root_, static_cast<int>(output)),
                  .seed = derive_seed(options_.seed, static_cast<uint64_t>(output)),
                  .file_count = options_.stream_count,
                  .file_size = options_.file_size};
    const uint64_t part_size = align_up(divide_round_up(files.get_total_size(), options_.writer_count), kBlockSize);
    if (output == kOneStream) files.file_size *= kStreamsPerLongStream;
    if (output == kFilePerWriter) files.file_size = part_size;
    if (output == kSharedFile) files.file_size = part_size * options_.writer_count;
    if (output != kDataset) files.file_count = output == kFilePerWriter ? options_.writer_count : 1;
    return files;
  }

  Result<Json> measure_workload(const Workload& workload) {
    WorkloadContext context{run_, options_, {}, describe_files(workload)};
    DCFS_ASSIGN_OR_RETURN(context.mounts, test_bed_->remount());
    DCFS_ASSIGN_OR_RETURN(const auto servers, test_bed_->list_servers());
    DCFS_ASSIGN_OR_RETURN(const auto daemons, test_bed_->list_mount_daemons());
    const auto fetched_before = workload.output == kNone ? test_bed_->count_fetched_bytes() : std::nullopt;
    touch_free_memory(std::min(kMaxTouchedSize, context.files.get_total_size()));
    const ProcessUsage servers_before = read_process_usage(servers);
    const ProcessUsage daemons_before = read_process_usage(daemons);
    context.start_time = run_.get_seconds();
    workload.run(context);
    const double seconds = run_.get_seconds() - context.start_time;
    const ProcessUsage servers_after = read_process_usage(servers);
    const ProcessUsage daemons_after = read_process_usage(daemons);

    const auto bytes = static_cast<double>(context.transferred_bytes);
    const double server_cost = (servers_after.cpu_seconds - servers_before.cpu_seconds) * kBytesPerGigabyte / bytes;
    const double daemon_cost = (daemons_after.cpu_seconds - daemons_before.cpu_seconds) * kBytesPerGigabyte / bytes;
    const auto wake_up_count = static_cast<int64_t>(servers_after.wake_up_count - servers_before.wake_up_count +
                                                    daemons_after.wake_up_count - daemons_before.wake_up_count);
    Json figures{{"gb_per_second", bytes / kBytesPerGigabyte / seconds},
                 {"cpu_seconds_per_gb", server_cost + daemon_cost},
                 {"server_cpu_seconds_per_gb", server_cost},
                 {"wake_ups_per_mb", static_cast<double>(wake_up_count) * kBytesPerMegabyte / bytes},
                 {"mount_rss_mib", daemons_after.max_resident_size / kMiB},
                 {"seconds", seconds}};
    figures.update(context.details);
    if (const double limit = get_drive_limit(workload); limit > 0) figures["share_of_limit"] = bytes / seconds / limit;
    if (const auto fetched_after = fetched_before ? test_bed_->count_fetched_bytes() : std::nullopt) {
      figures["fetched_over_requested"] = static_cast<double>(*fetched_after - *fetched_before) / bytes;
    }
    if (workload.output != kNone) {
      verify_file_set(run_, context.files, context.mounts, kReadBackThreadCount, context.transferred_bytes);
    }
    return figures;
  }

  // Returns the file bytes per second that throttled drives allow, or 0.
  double get_drive_limit(const Workload& workload) const {
    const LocalClusterShape& shape = options_.shape;
    const double bandwidth = static_cast<double>(shape.drive_bandwidth) * shape.server_count * shape.drives_per_server;
    return workload.output == kNone ? bandwidth : bandwidth * kDataFraction;
  }

  RunState& run_;
  const ThroughputOptions& options_;
  const std::string root_ = fmt::format("throughput-{}", ::getpid());
  std::unique_ptr<TestBed> test_bed_;
};

}  // namespace

Result<Json> run_throughput_benchmark(RunState& run, const ThroughputOptions& options) {
  if (options.file_size == 0 || options.file_size % kMiB != 0) {
    return make_error(ErrorCode::kInvalidArgument, "--file-size {} is not a multiple of 1MiB", options.file_size);
  }
  if (options.read_size == 0 || options.read_size % kBlockSize != 0 || options.read_size > options.file_size) {
    return make_error(ErrorCode::kInvalidArgument, "--read-size {} is not a multiple of 4KiB within --file-size",
                      options.read_size);
  }
  return ThroughputBenchmark(run, options).run();
}

std::string format_throughput(const Json& workloads) {
  constexpr std::string_view kRow = "{:<18}{:>7}{:>10}{:>11}{:>13}{:>15}{:>9}";
  std::string text =
      fmt::format(kRow, "", "GB/s", "CPU-s/GB", "of servers", "wake-ups/MB", "mount RSS, MiB", "seconds");
  for (const auto& [name, figures] : workloads.items()) {
    const auto format_figure = [&](size_t column) {
      const Json& value = figures[std::string(kColumns[column])];
      return value.is_number_float() ? fmt::format("{:.2f}", value.get<double>()) : value.dump();
    };
    text += '\n' + fmt::format(kRow, name, format_figure(0), format_figure(1), format_figure(2), format_figure(3),
                               format_figure(4), format_figure(5));
    for (const auto& [key, value] : figures.items()) {
      if (std::ranges::count(kColumns, key) == 0) text += fmt::format("  {} {:.2f}", key, value.get<double>());
    }
  }
  return text + '\n';
}

}  // namespace dcfs::bench
