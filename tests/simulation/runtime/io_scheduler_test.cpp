#include "runtime/flow/io_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/simulator.h"

namespace dcfs {
namespace {

constexpr uint64_t kReadSize = 128 * kKiB;

struct DeviceModel {
  uint64_t bandwidth = 50 * kMiB;
  // Each completion is noticed late, by the fixed latency plus an exponentially distributed one.
  Duration fixed_latency = 50us;
  Duration mean_random_latency = 50us;
  uint64_t min_operation_bytes = 0;  // A shorter operation takes as long as one of this size.
  // The bytes per second of a token bucket in front of the device, as a function of the elapsed time. 0 means none.
  std::function<uint64_t(Duration)> get_cap = [](Duration) { return 0; };
  Duration pause_per_period{};  // The device also stops for this long in each period, whatever its load.
};

// Like a cgroup's cap, it is refilled every 100 ms and holds at most two refills. Transfers pass in FIFO order.
class TokenBucket {
 public:
  static constexpr Duration kPeriod = 100ms;

  TimePoint reserve(uint64_t bytes, uint64_t cap) {
    if (cap == 0) return get_time();
    const double refill = static_cast<double>(cap) * to_seconds(kPeriod);
    for (; refill_time_ + kPeriod <= get_time(); refill_time_ += kPeriod)
      tokens_ = std::min(tokens_ + refill, 2 * refill);
    for (tokens_ -= static_cast<double>(bytes); tokens_ < 0; refill_time_ += kPeriod) tokens_ += refill;
    return std::max(get_time(), refill_time_);
  }

 private:
  TimePoint refill_time_ = get_time();
  double tokens_ = 0;
};

// The alternatives to IoScheduler that journal/rebuild-speed.md compares.
enum class Policy {
  kScheduler,
  kStrictPriority,   // One whole background request at a time, started only while no read is outstanding.
  kLatencyFeedback,  // Small background requests at a rate that falls when reads are late, and otherwise rises.
};

struct Workload {
  double read_load = 0;  // Open-loop reads, as a fraction of the bandwidth.
  std::vector<TrafficClass> saturating_classes;
  Duration duration = 60s;
  uint64_t rebuild_request_size = kMiB;
  Policy policy = Policy::kScheduler;
  Duration latency_target{};  // For kLatencyFeedback.
};

struct Measurement {
  double get_share(TrafficClass traffic_class) const { return shares[static_cast<size_t>(traffic_class)]; }
  double get_latency_ms(double quantile) const {
    return 1e3 * to_seconds(read_latencies[static_cast<size_t>(quantile * static_cast<double>(read_latencies.size()))]);
  }

  std::array<double, kTrafficClassCount> shares{};  // Fractions of the bandwidth.
  double utilization = 0;
  uint64_t byte_count = 0;
  uint64_t slice_count = 0;
  std::vector<Duration> read_latencies;  // Sorted.
};

class LoadGenerator {
 public:
  LoadGenerator(DeviceModel device, Workload workload) : device_(device), workload_(std::move(workload)) {}

  Task<Measurement> run() {
    TaskScope scope;
    if (workload_.read_load > 0) scope.spawn(generate_reads());
    for (const TrafficClass traffic_class : workload_.saturating_classes) {
      if (workload_.policy == Policy::kStrictPriority) scope.spawn(run_in_idle_periods(traffic_class));
      if (workload_.policy == Policy::kLatencyFeedback) scope.spawn(run_with_feedback(traffic_class));
      if (workload_.policy != Policy::kScheduler) continue;
      for (int stream = 0; stream < 32; ++stream) scope.spawn(saturate_class(traffic_class));
    }
    co_await sleep_for(1s);
    measurement_ = {};
    co_await sleep_for(workload_.duration);
    std::ranges::sort(measurement_.read_latencies);
    co_return measurement_;
  }

 private:
  Task<> transfer(TrafficClass traffic_class, uint64_t length) {
    const auto transfer_slice = [&](uint64_t, uint64_t bytes) -> Task<Status> {
      bytes = std::max(bytes, device_.min_operation_bytes);
      const Duration elapsed = get_time() - start_time_;
      const TimePoint pause_end = get_time() - elapsed % TokenBucket::kPeriod + device_.pause_per_period;
      const TimePoint admission_time = std::max(pause_end, bucket_.reserve(bytes, device_.get_cap(elapsed)));
      if (admission_time > get_time()) co_await sleep_until(admission_time);
      const double random_factor = std::exponential_distribution<double>(1)(get_random());
      const auto random_latency = std::chrono::duration_cast<Duration>(random_factor * device_.mean_random_latency);
      co_await sleep_until(throttle_.reserve(bytes) + device_.fixed_latency + random_latency);
      const double share = static_cast<double>(bytes) / device_.bandwidth / to_seconds(workload_.duration);
      measurement_.shares[static_cast<size_t>(traffic_class)] += share;
      measurement_.utilization += share;
      measurement_.byte_count += bytes;
      ++measurement_.slice_count;
      co_return Status();
    };
    const Status status =
        co_await (workload_.policy == Policy::kScheduler ? scheduler_.run(traffic_class, length, transfer_slice)
                                                         : transfer_slice(0, length));
    EXPECT_TRUE(status.is_ok());
  }

  Task<> saturate_class(TrafficClass traffic_class) {
    const uint64_t size = traffic_class == TrafficClass::kGentleRebuild ? workload_.rebuild_request_size : kMiB;
    while (true) co_await transfer(traffic_class, size);
  }

  Task<> run_in_idle_periods(TrafficClass traffic_class) {
    while (true) {
      co_await reads_.join();
      co_await transfer(traffic_class, kMiB);
    }
  }

  Task<> run_with_feedback(TrafficClass traffic_class) {
    constexpr uint64_t kRequestSize = 32 * kKiB;
    TaskScope requests;
    for (double share = 0.1;;) {
      Throttle pacer(static_cast<uint64_t>(share * device_.bandwidth));
      for (const TimePoint end = get_time() + 100ms; get_time() < end; co_await pacer.transfer(kRequestSize)) {
        requests.spawn(transfer(traffic_class, kRequestSize));
      }
      share = std::exchange(max_latency_, {}) > workload_.latency_target ? std::max(0.01, 0.7 * share) : share + 0.02;
    }
  }

  Task<> generate_reads() {
    // The arrivals have their own generator, so that they are the same with and without background load.
    std::mt19937_64 random(1);
    std::exponential_distribution<double> gap(workload_.read_load * device_.bandwidth / kReadSize);
    while (true) {
      co_await sleep_for(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(gap(random))));
      reads_.spawn([this]() -> Task<> {
        const TimePoint start_time = get_time();
        co_await transfer(TrafficClass::kClientRead, kReadSize);
        measurement_.read_latencies.push_back(get_time() - start_time);
        max_latency_ = std::max(max_latency_, get_time() - start_time);
      });
    }
  }

  DeviceModel device_;
  Workload workload_;
  Throttle throttle_{device_.bandwidth};
  TokenBucket bucket_;
  const TimePoint start_time_ = get_time();
  IoScheduler scheduler_;
  Measurement measurement_;
  Duration max_latency_{};  // Since the last adjustment of the rate.
  TaskScope reads_;
};

template <typename Function>
auto simulate(Function function) {
  Simulator simulator(1);
  return simulator.run_task(simulator.create_process("host"), function);
}

Measurement measure(DeviceModel device, Workload workload) {
  return simulate([&]() -> Task<Measurement> { co_return co_await LoadGenerator(device, workload).run(); });
}

TEST(Throttle, ServesInOrderAndSavesNoBurst) {
  simulate([]() -> Task<> {
    Throttle throttle(kMiB);
    co_await sleep_for(10s);
    const TimePoint start_time = get_time();
    EXPECT_EQ(throttle.reserve(kMiB), start_time + 1s);
    co_await throttle.transfer(kMiB / 2);
    EXPECT_EQ(get_time(), start_time + 1500ms);
  });
}

constexpr FlowId kWriteFlow = 100;

// Submits (flow, length) requests at once, and returns their indexes in the order of completion.
std::vector<size_t> get_completion_order(const std::vector<std::pair<FlowId, uint64_t>>& requests) {
  return simulate([&]() -> Task<std::vector<size_t>> {
    Throttle throttle(kMiB);
    IoScheduler scheduler;
    const auto transfer_slice = [&](uint64_t, uint64_t length) -> Task<Status> {
      co_await throttle.transfer(length);
      co_return Status();
    };
    std::vector<size_t> order;
    TaskScope scope;
    for (size_t index = 0; index < requests.size(); ++index) {
      scope.spawn([&, index]() -> Task<> {
        const auto [flow_id, length] = requests[index];
        const auto direction = flow_id == kWriteFlow ? IoScheduler::Direction::kWrite : IoScheduler::Direction::kRead;
        EXPECT_TRUE(
            (co_await scheduler.run(TrafficClass::kClientWrite, length, transfer_slice, flow_id, direction)).is_ok());
        order.push_back(index);
      });
    }
    co_await scope.join();
    co_return order;
  });
}

TEST(IoScheduler, ServesWritesFirstAndEachFlowInArrivalOrder) {
  EXPECT_EQ(get_completion_order({{0, kMiB}, {0, kMiB}, {kWriteFlow, kMiB}, {kWriteFlow, kMiB}}),
            std::vector<size_t>({2, 3, 0, 1}));
}

TEST(IoScheduler, FlowsAlternateAndASmallRequestOvertakes) {
  EXPECT_EQ(get_completion_order({{1, kMiB}, {1, kMiB}, {1, kMiB}, {2, kMiB}, {2, kMiB}, {3, kBlockSize}}),
            std::vector<size_t>({5, 0, 3, 1, 4, 2}));
}

TEST(IoScheduler, FlowsGetEqualBytesWhateverTheirRequestSize) {
  constexpr uint64_t kSize = 400 * kKiB;
  EXPECT_EQ(get_completion_order({{1, kMiB}, {1, kMiB}, {2, kSize}, {2, kSize}, {2, kSize}, {2, kSize}}),
            std::vector<size_t>({2, 3, 0, 4, 5, 1}));
}

TEST(IoScheduler, CancellationsDoNotDeepenTheQueueOfAHungDevice) {
  simulate([]() -> Task<> {
    IoScheduler scheduler;
    int started_count = 0;
    const auto hang = [&](uint64_t, uint64_t) -> Task<Status> {
      ++started_count;
      co_await sleep_for(1h);
      co_return Status();
    };
    for (int index = 0; index < 1000; ++index) {
      co_await run_with_deadline(scheduler.run(TrafficClass::kClientRead, kReadSize, hang), get_deadline(3ms));
    }
    EXPECT_EQ(started_count, 2);
  });
}

TEST(IoScheduler, BackgroundLoadFillsTheDeviceAndBarelyDelaysReads) {
  for (const double read_load : {0.2, 0.5}) {
    const Measurement healthy = measure({}, {read_load});
    for (const TrafficClass traffic_class :
         {TrafficClass::kGentleRebuild, TrafficClass::kClientWrite, TrafficClass::kReadAhead}) {
      const Measurement loaded = measure({}, {read_load, {traffic_class}});
      fmt::print("reads {}, class {}: utilization {:.3f}, p99 {:.2f} -> {:.2f} ms, p99.9 {:.2f} -> {:.2f} ms\n",
                 read_load, static_cast<int>(traffic_class), loaded.utilization, healthy.get_latency_ms(0.99),
                 loaded.get_latency_ms(0.99), healthy.get_latency_ms(0.999), loaded.get_latency_ms(0.999));
      EXPECT_GT(loaded.utilization, 0.99);
      EXPECT_LT(loaded.get_latency_ms(0.99), 1.25 * healthy.get_latency_ms(0.99));
      EXPECT_LT(loaded.get_latency_ms(0.999), 1.25 * healthy.get_latency_ms(0.999));
    }
  }
}

TEST(IoScheduler, BeatsStrictPriorityAndLatencyFeedback) {
  for (const double read_load : {0.2, 0.5}) {
    const double healthy_p99 = measure({}, {read_load}).get_latency_ms(0.99);
    for (const Policy policy : {Policy::kScheduler, Policy::kStrictPriority, Policy::kLatencyFeedback}) {
      const Measurement result =
          measure({}, {.read_load = read_load,
                       .saturating_classes = {TrafficClass::kGentleRebuild},
                       .policy = policy,
                       .latency_target = std::chrono::duration_cast<Duration>(1.5ms * healthy_p99)});
      const double limit_ratio =
          (1 - result.get_share(TrafficClass::kClientRead)) / result.get_share(TrafficClass::kGentleRebuild);
      const double p99_ratio = result.get_latency_ms(0.99) / healthy_p99;
      fmt::print("reads {}, policy {}: limit ratio {:.2f}, p99 ratio {:.2f}\n", read_load, static_cast<int>(policy),
                 limit_ratio, p99_ratio);
      EXPECT_EQ(limit_ratio <= 1.2 && p99_ratio <= 1.5, policy == Policy::kScheduler);
    }
  }
}

TEST(IoScheduler, SlowTimersLeaveTheDeviceMostlyBusy) {
  const DeviceModel device{.mean_random_latency = 500us};
  const Measurement healthy = measure(device, {0.2});
  const Measurement loaded = measure(device, {0.2, {TrafficClass::kGentleRebuild}});
  fmt::print("utilization {:.3f}, p99 {:.2f} -> {:.2f} ms\n", loaded.utilization, healthy.get_latency_ms(0.99),
             loaded.get_latency_ms(0.99));
  EXPECT_GT(loaded.utilization, 0.9);
  EXPECT_LT(loaded.get_latency_ms(0.99), 1.4 * healthy.get_latency_ms(0.99));
}

TEST(IoScheduler, StaysBelowAnUnknownCapThatAllowsBursts) {
  for (const uint64_t cap : {10 * kMiB, 200 * kMiB}) {
    for (const double load : {0.2, 0.5}) {
      const DeviceModel device{.bandwidth = kGiB, .get_cap = [=](Duration) { return cap; }};
      const double cap_fraction = static_cast<double>(cap) / kGiB;
      const Measurement healthy = measure(device, {load * cap_fraction});
      const Measurement loaded = measure(device, {load * cap_fraction, {TrafficClass::kGentleRebuild}});
      fmt::print("cap {}, reads {}: utilization {:.3f}, p99 {:.2f} -> {:.2f} ms, p99.9 {:.2f} ms\n", format_size(cap),
                 load, loaded.utilization / cap_fraction, healthy.get_latency_ms(0.99), loaded.get_latency_ms(0.99),
                 loaded.get_latency_ms(0.999));
      EXPECT_GT(loaded.utilization / cap_fraction, 0.88);
      EXPECT_LT(loaded.get_latency_ms(0.99), healthy.get_latency_ms(0.99) + 1);
    }
  }
}

TEST(IoScheduler, FollowsACapThatHalves) {
  const DeviceModel device{.bandwidth = kGiB, .get_cap = [](Duration time) { return kGiB / (time < 10s ? 16 : 32); }};
  const Measurement result = measure(device, {0.2 / 32, {TrafficClass::kGentleRebuild}, 120s});
  EXPECT_GT(result.utilization, 0.9 / 32);
  EXPECT_LT(result.get_latency_ms(0.99), 2);
}

TEST(IoScheduler, UsesTheWholeDeviceAfterACapIsLifted) {
  const DeviceModel device{.bandwidth = 200 * kMiB,
                           .get_cap = [](Duration time) { return time < 10s ? 10 * kMiB : 0; }};
  EXPECT_GT(measure(device, {0.01, {TrafficClass::kGentleRebuild}, 150s}).utilization, 0.5);
}

TEST(IoScheduler, ADeviceThatWasSlowForOneSecondIsNotPacedAfterwards) {
  simulate([]() -> Task<> {
    IoScheduler scheduler;
    Throttle fast_device(64 * kMiB);
    Throttle slow_device(kMiB);
    const TimePoint slow_time = get_time() + 1s;
    uint64_t late_bytes = 0;
    const auto transfer = [&](uint64_t, uint64_t bytes) -> Task<Status> {
      co_await (get_time() > slow_time && get_time() < slow_time + 1s ? slow_device : fast_device).transfer(bytes);
      if (get_time() > slow_time + 2s) late_bytes += bytes;
      co_return Status();
    };
    const auto write_continuously = [&]() -> Task<> {
      while (true) EXPECT_TRUE((co_await scheduler.run(TrafficClass::kClientWrite, kMiB, transfer)).is_ok());
    };
    TaskScope scope;
    scope.spawn(write_continuously());
    EXPECT_TRUE((co_await scheduler.run(TrafficClass::kClientRead, kBlockSize, transfer)).is_ok());
    co_await sleep_until(slow_time + 3s);
    EXPECT_GT(late_bytes, 60 * kMiB);
  });
}

TEST(IoScheduler, PausesThatPacingCannotPreventCostLittleBandwidth) {
  const Measurement result = measure({.pause_per_period = 20ms}, {0.2, {TrafficClass::kGentleRebuild}});
  fmt::print("utilization {:.3f}\n", result.utilization);
  EXPECT_GT(result.utilization, 0.7);
}

TEST(IoScheduler, EveryClassGetsItsGuaranteedShare) {
  using enum TrafficClass;
  const Measurement result =
      measure({}, {0, {kClientRead, kReadAhead, kClientWrite, kUrgentRebuild, kGentleRebuild, kMaintenance}, 10s});
  EXPECT_NEAR(result.get_share(kClientRead), 0.18, 0.01);
  EXPECT_NEAR(result.get_share(kReadAhead), 0.10, 0.01);
  EXPECT_NEAR(result.get_share(kClientWrite), 0.15, 0.01);
  EXPECT_NEAR(result.get_share(kUrgentRebuild), 0.50, 0.01);
  EXPECT_NEAR(result.get_share(kGentleRebuild), 0.05, 0.005);
  EXPECT_NEAR(result.get_share(kMaintenance), 0.02, 0.005);
}

TEST(IoScheduler, SmallOperationsGetNoMoreThanTheirShareOfDeviceTime) {
  using enum TrafficClass;
  const Measurement result =
      measure({.min_operation_bytes = 8 * kKiB}, {0, {kClientRead, kGentleRebuild}, 10s, kBlockSize});
  EXPECT_NEAR(result.get_share(kGentleRebuild), 0.05, 0.005);
}

TEST(IoScheduler, FastDeviceGetsWholeRequests) {
  const Measurement result = measure({.bandwidth = 7 * kGiB}, {0, {TrafficClass::kGentleRebuild}, 2s});
  EXPECT_GT(result.utilization, 0.98);
  // Only the requests that supply a latency probe are sliced.
  EXPECT_GT(result.byte_count / result.slice_count, 0.99 * kMiB);
}

TEST(IoScheduler, QueueDepthGrowsToCoverTheLatency) {
  for (const Duration latency : {Duration(2ms), Duration(20ms)}) {
    const Measurement result = measure({200 * kMiB, latency}, {0, {TrafficClass::kClientWrite}, 30s});
    fmt::print("latency {}: utilization {:.3f}\n", format_duration(latency), result.utilization);
    EXPECT_GT(result.utilization, 0.85);
  }
}

TEST(IoScheduler, CancelledRequestsLeaveTheQueue) {
  simulate([]() -> Task<> {
    Throttle throttle(50 * kMiB);
    IoScheduler scheduler;
    const auto transfer_slice = [&](uint64_t, uint64_t length) -> Task<Status> {
      co_await throttle.transfer(length);
      co_return Status();
    };
    TaskScope requests;
    for (int index = 0; index < 100; ++index) {
      requests.spawn(
          [&]() -> Task<> { std::ignore = co_await scheduler.run(TrafficClass::kClientWrite, kMiB, transfer_slice); });
    }
    co_await sleep_for(1s);
    EXPECT_NEAR(to_seconds(scheduler.estimate_queue_delay(TrafficClass::kClientWrite)), 1.0, 0.05);
    EXPECT_LT(scheduler.estimate_queue_delay(TrafficClass::kClientRead), 2ms);

    requests.cancel();
    co_await sleep_for(2ms);  // The slices on the device complete.
    EXPECT_EQ(scheduler.estimate_queue_delay(TrafficClass::kClientWrite), 0s);
    const TimePoint start_time = get_time();
    EXPECT_TRUE((co_await scheduler.run(TrafficClass::kClientWrite, kMiB, transfer_slice)).is_ok());
    EXPECT_LT(get_time() - start_time, 22ms);
  });
}

TEST(IoScheduler, SlicesCoverTheRequestAndStopAtAnError) {
  simulate([]() -> Task<> {
    IoScheduler scheduler;
    uint64_t next_offset = 0;
    uint64_t failing_offset = UINT64_MAX;
    int running_count = 0;
    const auto transfer_slice = [&](uint64_t offset, uint64_t length) -> Task<Status> {
      EXPECT_EQ(offset, std::exchange(next_offset, offset + length));
      EXPECT_EQ(offset % kBlockSize, 0);
      ++running_count;
      co_await sleep_for(1ms);
      --running_count;
      co_return offset >= failing_offset ? Status(ErrorCode::kIoError, "injected") : Status();
    };
    EXPECT_TRUE((co_await scheduler.run(TrafficClass::kMaintenance, kMiB + 1, transfer_slice)).is_ok());
    EXPECT_EQ(next_offset, kMiB + 1);

    next_offset = failing_offset = 0;
    EXPECT_EQ((co_await scheduler.run(TrafficClass::kMaintenance, kGiB, transfer_slice)).get_code(),
              ErrorCode::kIoError);
    EXPECT_EQ(running_count, 0);
    EXPECT_LT(next_offset, kMiB);
  });
}

}  // namespace
}  // namespace dcfs
