#include "bench/faults/workload.h"

#include <sched.h>

#include <algorithm>

#include "bench/data_pattern.h"
#include "bench/faults/fault_log.h"

namespace dcfs::bench {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRoundDuration = 10s;
constexpr uint64_t kReadBackAge = 3;
// Later than the read-back, because other machines may be behind.
constexpr uint64_t kDeletionAge = 12;
constexpr Duration kRetryDelay = 50ms;
constexpr double kDatasetTimeoutSeconds = 120;

uint64_t get_current_round() { return get_history_time().time_since_epoch() / kRoundDuration; }

fs::path get_round_directory(const fs::path& mount, uint64_t round) { return mount / fmt::format("round-{}", round); }

}  // namespace

Workload::Workload(RunState& run, MountList mounts, history::ClientId first_client, uint64_t seed,
                   RoundHandler handle_round)
    : run_(run),
      mounts_(std::move(mounts)),
      first_client_(first_client),
      seed_(derive_seed(seed, first_client)),
      handle_round_(std::move(handle_round)) {}

Status Workload::start() {
  if (first_client_ == 0) DCFS_RETURN_IF_ERROR(create_dataset(mounts_[0]));
  if (!run_.wait_until([&] { return has_dataset(mounts_[0]); }, run_.get_seconds() + kDatasetTimeoutSeconds)) {
    return make_error(ErrorCode::kTimeout, "client 0 has not created the dataset in {}", mounts_[0].string());
  }
  std::atomic<bool> has_own_descriptors = false;
  thread_ = std::thread([&] {
    // Otherwise each process that the caller starts would inherit our descriptors, and closing them would sync them.
    DCFS_CHECK(::unshare(CLONE_FILES) == 0);
    has_own_descriptors = true;
    run_threads();
  });
  while (!has_own_descriptors) std::this_thread::yield();
  return {};
}

void Workload::finish(const fs::path& mount, history::ClientId client) {
  stop();
  if (!histories_.empty()) read_back(histories_.rbegin()->first, mount, client, read_back_dataset);
  while (!histories_.empty()) {
    read_back(histories_.begin()->first, mount, client, read_back_round);
    hand_over(histories_.begin()->first);
  }
}

void Workload::run_threads() {
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < mounts_.size(); ++index) {
    for (const Worker worker : list_workers()) {
      threads.emplace_back(&Workload::run_worker, this, index, worker, derive_seed(seed_, threads.size()));
    }
  }
  retire_rounds();
}

void Workload::stop() {
  is_stopping_ = true;
  if (thread_.joinable()) thread_.join();
}

void Workload::run_worker(size_t mount_index, Worker worker, uint64_t seed) {
  SystemCallRecorder calls(first_client_ + mount_index, last_id_);
  RandomSource random(seed);
  const fs::path& mount = mounts_[mount_index];
  for (; !is_stopping_; std::this_thread::sleep_for(kRetryDelay)) {
    std::unique_lock lock(mutex_);
    const auto active_round = active_rounds_.insert(get_current_round());
    const uint64_t round = *active_round;
    lock.unlock();
    WorkerContext context{calls, random, mount, get_round_directory(mount, round),
                          TimePoint((round + 1) * kRoundDuration)};
    if (calls.open_fixed_directory(context.directory).is_open()) worker(context);
    lock.lock();
    std::ranges::move(calls.take_operations(), std::back_inserter(histories_[round].operations));
    active_rounds_.erase(active_round);
  }
}

void Workload::retire_rounds() {
  for (uint64_t round = get_current_round(); !is_stopping_; std::this_thread::sleep_for(kRetryDelay)) {
    if (const std::lock_guard lock(mutex_);
        get_current_round() <= round + kReadBackAge || active_rounds_.contains(round)) {
      continue;
    }
    const size_t mount_index = round % mounts_.size();
    read_back(round, mounts_[mount_index], first_client_ + mount_index, read_back_round);
    hand_over(round);
    // This fails if the mount is being killed, and then only costs space.
    if (first_client_ == 0)
      std::ignore = delete_tree(get_round_directory(mounts_[0], round + kReadBackAge - kDeletionAge));
    ++round;
  }
}

void Workload::read_back(uint64_t round, const fs::path& mount, history::ClientId client,
                         bool (*read_files)(WorkerContext&)) {
  constexpr Duration kReadBackTimeout = 1min;
  SystemCallRecorder calls(client, last_id_);
  RandomSource random(seed_);
  WorkerContext context{calls, random, mount, get_round_directory(mount, round), get_history_time() + kReadBackTimeout};
  while (!(calls.open_fixed_directory(context.directory).is_open() && read_files(context)) &&
         get_history_time() < context.deadline && !run_.is_aborted()) {
    std::this_thread::sleep_for(kRetryDelay);
  }
  const std::lock_guard lock(mutex_);
  std::ranges::move(calls.take_operations(), std::back_inserter(histories_[round].operations));
}

void Workload::hand_over(uint64_t round) {
  std::unique_lock lock(mutex_);
  history::History history = std::move(histories_.extract(round).mapped());
  lock.unlock();
  handle_round_(round, std::move(history));
}

}  // namespace dcfs::bench
