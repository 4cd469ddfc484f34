#pragma once

#include <functional>
#include <mutex>
#include <set>
#include <thread>

#include "bench/faults/workers.h"
#include "bench/file_set.h"

namespace dcfs::bench {

// Runs the workers on each mount, in rounds of ten seconds. A round has its own directory and its own history, which
// bounds the memory and the checker's time. Its files are read back three rounds later, and deleted after that.
// Rounds are numbered by the clock, so workloads on several machines share them.
class Workload {
 public:
  // Receives this workload's part of each round's history, in order and on one thread at a time.
  using RoundHandler = std::function<void(uint64_t round, history::History history)>;

  // The clients are numbered from `first_client`. Client 0 creates the dataset and deletes old rounds.
  Workload(RunState& run, MountList mounts, history::ClientId first_client, uint64_t seed, RoundHandler handle_round);
  ~Workload() { stop(); }

  Status start();
  // Stops the workers, and reads back the dataset and the remaining rounds through `mount`.
  void finish(const std::filesystem::path& mount, history::ClientId client);

 private:
  void run_threads();
  void stop();
  void run_worker(size_t mount_index, Worker worker, uint64_t seed);
  // Reads back, hands over and deletes the rounds as they age.
  void retire_rounds();
  void read_back(uint64_t round, const std::filesystem::path& mount, history::ClientId client,
                 bool (*read_files)(WorkerContext&));
  void hand_over(uint64_t round);

  RunState& run_;
  const MountList mounts_;
  const history::ClientId first_client_;
  const uint64_t seed_;
  const RoundHandler handle_round_;
  std::atomic<uint32_t> last_id_ = 0;
  std::atomic<bool> is_stopping_ = false;

  std::mutex mutex_;
  std::multiset<uint64_t> active_rounds_;  // One for each worker.
  std::map<uint64_t, history::History> histories_;
  std::thread thread_;
};

}  // namespace dcfs::bench
