#pragma once

#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "admin/local/background_process.h"
#include "admin/status/status_report.h"
#include "bench/activity_series.h"
#include "bench/run_state.h"
#include "client/client_runtime.h"
#include "codec/stripe_layout.h"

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
  // `servers` are the processes whose CPU time is sampled. Unless it is 0, `link_bandwidth` is that of the
  // manager's link, of which the polls then take only a small share.
  StatusMonitor(RunState& run, std::unique_ptr<ClientRuntime> client, std::vector<ProcessIdentity> servers,
                uint64_t link_bandwidth = 0);

  Result<ClusterStatus> fetch_status();
  // Both need an earlier status.
  ClusterSettings get_settings() const;
  StripeLayout get_full_stripe_layout() const;
  uint64_t get_failure_count() const { return failure_count_; }
  std::map<ServerId, ActivitySeries> get_activities() const;
  std::vector<StatusSample> get_samples() const;
  StatusSample get_last_sample() const;
  // Returns the time of the first sample at or after `begin` that satisfies `predicate`.
  std::optional<double> find_time(double begin, bool (*predicate)(const StatusSample&)) const;

 private:
  void poll(const std::stop_token& stop_token);

  RunState& run_;
  const std::unique_ptr<ClientRuntime> client_;
  const std::vector<ProcessIdentity> servers_;
  const uint64_t link_bandwidth_;
  std::atomic<uint64_t> failure_count_ = 0;
  mutable std::mutex mutex_;
  std::map<ServerId, ActivitySeries> activities_;
  std::vector<StatusSample> samples_;
  std::jthread thread_;
};

}  // namespace dcfs::bench
