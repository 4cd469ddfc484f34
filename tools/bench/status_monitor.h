#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "admin/local/background_process.h"
#include "admin/status/status_report.h"
#include "bench/run_state.h"
#include "client/client_runtime.h"

namespace dcfs::bench {

struct StatusSample {
  double time = 0;  // When the reply arrived.
  bool is_healthy = false;
  bool is_rebuild_active = false;
  uint64_t one_piece_lost_count = 0;
  uint64_t two_pieces_lost_count = 0;
  uint64_t rebuild_remaining_bytes = 0;
  std::vector<ServerId> down_servers;
  double longest_silence = 0;                              // Seconds since the oldest last heartbeat of those.
  double server_cpu_seconds = 0;                           // The sum over the servers, since they started.
  std::array<uint64_t, kTrafficClassCount> drive_bytes{};  // Read and written since the servers started.
};

// Polls a cluster's status from a thread.
class StatusMonitor {
 public:
  // `servers` are the processes whose CPU time is sampled.
  StatusMonitor(RunState& run, std::unique_ptr<ClientRuntime> client, std::vector<ProcessIdentity> servers);

  Result<ClusterStatus> fetch_status();
  std::vector<StatusSample> get_samples() const;
  StatusSample get_last_sample() const;
  // Returns the time of the first sample at or after `begin` that satisfies `predicate`.
  std::optional<double> find_time(double begin, bool (*predicate)(const StatusSample&)) const;

 private:
  void poll(const std::stop_token& stop_token);

  RunState& run_;
  const std::unique_ptr<ClientRuntime> client_;
  const std::vector<ProcessIdentity> servers_;
  mutable std::mutex mutex_;
  std::vector<StatusSample> samples_;
  std::jthread thread_;
};

}  // namespace dcfs::bench
