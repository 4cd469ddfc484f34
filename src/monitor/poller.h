#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "admin/status/status_report.h"
#include "client/client_runtime.h"
#include "proto/monitoring.pb.h"
#include "proto/volumes.pb.h"

namespace dcfs::monitor {

// The manager's replies to one poll.
struct Observation {
  Duration wall_time{};
  ClusterStatus status;
  std::optional<proto::GetCapacity::Response> capacity;  // Unset while the leader lacks the drives' reports.
  proto::ClientStatistics clients;
  proto::GetBusiestClients::Response busiest_clients;
  proto::ListEvents::Response events;
  proto::ListVolumes::Response volumes;  // Empty while the root's shard does not answer.
  bool has_volumes = false;              // That shard has answered.
};

// The interval between two observations.
struct Sample {
  Duration wall_time{};  // Of its end.
  uint64_t one_piece_lost_count = 0;
  uint64_t two_pieces_lost_count = 0;
  uint64_t unavailable_count = 0;
  std::optional<Duration> median_read_latency;
  std::optional<Duration> p99_read_latency;
  // In bytes per second.
  double read_rate = 0;
  double write_rate = 0;
  double rebuild_rate = 0;
};

// Polls the manager every second, and keeps an hour of samples. Thread-safe.
class Poller {
 public:
  explicit Poller(ClientRuntime& client);
  ~Poller();

  // Returns the result of the last poll.
  Result<std::shared_ptr<const Observation>> get_observation() const;
  std::vector<Sample> list_samples(Duration after_wall_time) const;
  // Runs `function` on the thread that polls, and waits for it. Callers take turns, so polls continue between them.
  void run_function(const std::function<void()>& function) const;

 private:
  Task<> poll_repeatedly();
  Task<Result<std::shared_ptr<const Observation>>> observe_cluster();
  void record_observation(Result<std::shared_ptr<const Observation>> observation);

  ClientRuntime& client_;
  mutable std::mutex function_mutex_;
  mutable std::mutex mutex_;
  Result<std::shared_ptr<const Observation>> observation_;
  std::deque<Sample> samples_;
  std::unique_ptr<TaskScope> scope_;
};

}  // namespace dcfs::monitor
