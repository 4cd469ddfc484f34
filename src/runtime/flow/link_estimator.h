#pragma once

#include <optional>
#include <vector>

#include "common/units.h"

namespace dcfs {

// Chooses the rate of one direction of a network link from the one-way delays of its fragments. It does no I/O.
//
// The rate changes only on evidence about the link itself, because every delay also includes the peer's link:
// - While the fragments of all connections are late, the link is never idle, so its throughput is its capacity. The
//   rate drops just below that. A queue that ends sooner came from a burst, and changes nothing.
// - The rate grows after the link has kept up with it for more bytes than a traffic shaper lets pass at once. The
//   growth is exponential in time, and starts the slower the less the last decrease had to correct.
class LinkEstimator {
 public:
  static constexpr uint64_t kMaxFragmentSize = kMiB;

  // The link had carried its first `offset` bytes, of all traffic classes, at `time`.
  struct Delivery {
    uint64_t offset = 0;
    TimePoint time;
  };

  struct Sample {
    const void* connection = nullptr;  // Only compared.
    uint64_t byte_count = 0;
    Delivery delivery;
    Duration queue_delay{};   // The one-way delay above that of an idle path.
    Duration excess_delay{};  // The part of it that the rates of the two links do not explain.
  };

  // When all servers are busy at once, a client cannot tell their queues from one of its own. So a client needs more
  // evidence, and a server, which lives long and whose link carries the reads of all clients, starts slower and reacts
  // first.
  explicit LinkEstimator(bool is_server);

  double get_bytes_per_second() const { return bytes_per_second_; }
  // The mean difference between consecutive delays. Unlike their mean, it does not grow with this link's queue.
  Duration get_jitter() const { return jitter_; }
  // Returns how long the link needs to drain its queue, or 0 if none is evident.
  Duration record_sample(const Sample& sample);

  // The bytes to release at a time, and so the most that a client read waits for.
  static uint64_t compute_fragment_size(double bytes_per_second);

 private:
  // Consecutive late samples, between which the link was not idle. They are judged in groups that have enough
  // connections for their lowest delay to be that of this link.
  struct LateRun {
    Delivery first;
    Delivery last;
    Duration last_delay{};
    int sample_count = 0;
    uint64_t max_sample_size = 0;
    int group_sample_count = 0;
    std::vector<const void*> group_connections;
    Duration group_delay = Duration::max();
  };

  Duration get_transfer_time(uint64_t byte_count) const;
  void extend_trial(const Sample& sample);
  Duration extend_late_run(const Sample& sample);
  void limit_to_throughput(const LateRun& run);

  bool is_server_;
  double bytes_per_second_;
  double tested_bytes_per_second_ = bytes_per_second_;  // After the last successful trial.
  double growth_;                                       // Of the rate, as a fraction per kGrowthTime.
  // Since this delivery, the link has kept up with the rate.
  std::optional<Delivery> trial_start_;
  std::optional<LateRun> late_run_;

  Duration last_delay_{};
  Duration jitter_{};
  // The delay that a drain did not remove. It is the queue of another program, to which dcfs must not yield everything.
  Duration foreign_delay_{};
  Duration drained_delay_{};  // Of the last drain, until a sample is timely.
};

}  // namespace dcfs
