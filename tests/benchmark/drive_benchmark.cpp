// Measures one piece store on a real file: drive_benchmark throughput|rebuild|index PATH. Creates and removes PATH.

#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <numeric>

#include "drive/piece_store.h"
#include "runtime/async/event_loop.h"

namespace dcfs {
namespace {

constexpr uint32_t kReadSize = 128 * kKiB;
constexpr uint64_t kGroupCount = 1000;

void check_status(const Status& status) {
  if (!status.is_ok()) fail_check(status.to_string());
}

double get_cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         1e-6 * static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

double get_heap_bytes() { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); }

// Runs `operation` for each index below `count`, with `concurrency` at a time.
Task<> run_operations(uint64_t count, int concurrency, std::function<Task<>(uint64_t index)> operation) {
  uint64_t next_index = 0;
  TaskScope workers;
  for (int worker = 0; worker < concurrency; ++worker) {
    workers.spawn([&]() -> Task<> {
      while (next_index < count) co_await operation(next_index++);
    });
  }
  co_await workers.join();
}

Task<> report_throughput(std::string_view label, uint64_t bytes, Task<> task) {
  const TimePoint start_time = get_time();
  const double start_cpu_seconds = get_cpu_seconds();
  co_await task;
  const double gigabytes = 1e-9 * static_cast<double>(bytes);
  fmt::print("{}: {:.2f} GB/s, {:.3f} CPU-s/GB\n", label, gigabytes / to_seconds(get_time() - start_time),
             (get_cpu_seconds() - start_cpu_seconds) / gigabytes);
}

class DriveBenchmark {
 public:
  explicit DriveBenchmark(const std::filesystem::path& path) : device_(*open_block_device(path, 32 * kGiB)) {}

  Task<> run(std::string_view mode) {
    check_status(co_await PieceStore::format(*device_, {"benchmark", 0, 1}));
    co_await reopen_store(0);
    if (mode == "throughput") co_await measure_throughput();
    if (mode == "rebuild") co_await measure_rebuild();
    if (mode == "index") co_await measure_index();
  }

 private:
  static PieceKey get_key(uint64_t index) { return {{static_cast<GroupId>(1 + index % kGroupCount), 0}, 10 * index}; }

  Task<> reopen_store(uint64_t bandwidth) {
    store_.reset();
    store_ = *co_await PieceStore::open(*device_, bandwidth);
  }

  Task<> write_pieces(uint64_t count, uint32_t size, int concurrency) {
    const StripeLayout layout{CodecId::kReedSolomon, 8, 2, 10, size, kBlockSize};
    const StoredRange piece{Buffer::allocate_zeroed(size), std::string(size / kBlockSize * 4, 'c')};
    co_await run_operations(count, concurrency, [&](uint64_t index) -> Task<> {
      check_status(co_await store_->stage_piece(get_key(index), layout, piece, TrafficClass::kClientWrite));
      check_status(co_await store_->wait_for_commit());
    });
  }

  Task<> read_random_range(uint64_t piece_count, uint32_t size, TrafficClass traffic_class) {
    const PieceKey key = get_key(get_random()() % piece_count);
    const uint32_t offset = get_random()() % (kMiB / size) * size;
    check_status((co_await store_->read_piece(key, offset, size, traffic_class)).get_status());
  }

  Task<> measure_throughput() {
    constexpr uint64_t kPieceCount = 2048;
    co_await report_throughput("1 MiB writes, new space", kPieceCount * kMiB, write_pieces(kPieceCount, kMiB, 8));
    co_await report_throughput("1 MiB writes, reused space", kPieceCount * kMiB, write_pieces(kPieceCount, kMiB, 8));
    for (const int concurrency : {1, 16}) {
      const auto read = [&](uint64_t) { return read_random_range(kPieceCount, kReadSize, TrafficClass::kClientRead); };
      co_await report_throughput(fmt::format("128 KiB reads, depth {}", concurrency), kPieceCount * kMiB,
                                 run_operations(kPieceCount * kMiB / kReadSize, concurrency, read));
    }
  }

  // Issues open-loop reads. Returns their 99th percentile latency, from the scheduled time.
  Task<Duration> measure_read_latency(uint64_t piece_count, double bytes_per_second, Duration duration) {
    std::mt19937_64 random(1);
    std::exponential_distribution<double> gap(bytes_per_second / kReadSize);
    std::vector<Duration> latencies;
    TaskScope reads;
    const TimePoint end_time = get_time() + duration;
    for (TimePoint time = get_time(); time < end_time; time += Duration(static_cast<int64_t>(1e9 * gap(random)))) {
      co_await sleep_until(time);
      reads.spawn([&, time]() -> Task<> {
        co_await read_random_range(piece_count, kReadSize, TrafficClass::kClientRead);
        latencies.push_back(get_time() - time);
      });
    }
    co_await reads.join();
    std::ranges::sort(latencies);
    co_return latencies[latencies.size() * 99 / 100];
  }

  uint64_t get_read_bytes() const {
    const DriveStatistics statistics = store_->get_statistics();
    return std::accumulate(std::begin(statistics.read_bytes), std::end(statistics.read_bytes), uint64_t{0});
  }

  Task<> measure_rebuild() {
    constexpr uint64_t kPieceCount = 64;
    constexpr uint64_t kBandwidth = 50 * kMiB;
    co_await write_pieces(kPieceCount, kMiB, 8);
    co_await reopen_store(kBandwidth);
    for (const double read_load : {0.2, 0.5}) {
      const Duration healthy_latency = co_await measure_read_latency(kPieceCount, read_load * kBandwidth, 10s);
      TaskScope rebuild;
      rebuild.spawn(run_operations(
          UINT64_MAX, 4, [&](uint64_t) { return read_random_range(kPieceCount, kMiB, TrafficClass::kGentleRebuild); }));
      const TimePoint start_time = get_time();
      const uint64_t start_bytes = get_read_bytes();
      const Duration latency = co_await measure_read_latency(kPieceCount, read_load * kBandwidth, 10s);
      fmt::print(
          "read load {}: p99 {} healthy, {} during the rebuild; utilization {:.3f}\n", read_load,
          format_duration(healthy_latency), format_duration(latency),
          static_cast<double>(get_read_bytes() - start_bytes) / kBandwidth / to_seconds(get_time() - start_time));
    }
  }

  Task<> measure_index() {
    constexpr uint64_t kPieceCount = 4'000'000;
    co_await report_throughput("4 KiB writes", kPieceCount * kBlockSize, write_pieces(kPieceCount, kBlockSize, 256));
    store_.reset();
    const double start_heap_bytes = get_heap_bytes();
    const TimePoint start_time = get_time();
    co_await reopen_store(0);
    fmt::print("{} pieces load in {}, reading {}; {:.1f} bytes of memory per piece\n",
               store_->get_statistics().piece_count, format_duration(get_time() - start_time),
               format_size(get_read_bytes()), (get_heap_bytes() - start_heap_bytes) / kPieceCount);
  }

  std::unique_ptr<BlockDevice> device_;
  std::unique_ptr<PieceStore> store_;
};

}  // namespace
}  // namespace dcfs

int main(int argument_count, char** arguments) {
  if (argument_count != 3 || std::filesystem::exists(arguments[2])) {
    fmt::print(stderr, "usage: drive_benchmark throughput|rebuild|index PATH, where PATH does not exist\n");
    return 2;
  }
  dcfs::EventLoop loop("benchmark");
  loop.run_task([&]() -> dcfs::Task<> { co_await dcfs::DriveBenchmark(arguments[2]).run(arguments[1]); });
  std::filesystem::remove(arguments[2]);
}
