#pragma once

#include <optional>
#include <vector>

#include "common/units.h"
#include "runtime/flow/windowed_minimum.h"

namespace dcfs {

// Chooses the rate of one direction of a network link from the one-way delays of its fragments. It does no I/O.
//
// The rate changes only on evidence about the link itself, because every delay also includes the peer's link and the
// stalls of both hosts:
// - While the fragments of all connections are late, the link is never idle, so its throughput is its capacity. If that
//   is below the rate, the queue is drained, and the rate drops just below the capacity. Any other queue came from a
//   burst or a stall, shrinks by itself, and changes nothing.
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
    Duration queue_delay{};      // The one-way delay above that of an idle path.
    Duration excess_delay{};     // The part of it that neither the rates of the two links nor slow start explain.
    Duration round_trip_time{};  // Of the connection, without a queue.
  };

  // When all servers are busy at once, a client cannot tell their queues from one of its own. So a client needs more
  // evidence, and a server, which lives long and whose link carries the reads of all clients, starts slower and reacts
  // first.
  explicit LinkEstimator(bool is_server);

  double get_bytes_per_second() const { return bytes_per_second_; }
  // The mean difference between consecutive delays. Unlike their mean, it does not grow with this link's queue.
  Duration get_jitter() const { return jitter_; }
  bool has_seen_queue() const { return has_seen_queue_; }
  // Returns how long the link needs to drain its queue, or 0 if none is evident.
  Duration record_sample(const Sample& sample);
  // Records that the rate was unused for `duration` although bytes waited for it, because their thread did not run.
  void record_stall(Duration duration);
  // A connection measures delays above its own minimum, so one that opens during a queue takes that queue for none.
  // Returns that queue's delay, by comparing the `lowest_round_trip_time` of a new connection with those of the others.
  Duration estimate_hidden_delay(Duration lowest_round_trip_time, TimePoint now);

  // The bytes to release at a time, and so the most that a client read waits for.
  static uint64_t compute_fragment_size(double bytes_per_second);

 private:
  // Consecutive late samples, between which the link was not idle. They are judged in groups that have enough
  // connections for their lowest delay to be that of this link.
  struct LateRun {
    uint64_t first_offset = 0;
    Delivery last;
    Duration last_delay{};
    int sample_count = 0;
    uint64_t max_sample_size = 0;
    std::optional<Delivery> start;  // Of the first group's sample with the lowest delay.
    int group_sample_count = 0;
    std::vector<const void*> group_connections;
    Sample group_minimum;
  };

  Duration get_transfer_time(uint64_t byte_count) const;
  Duration get_fragment_time(uint64_t fragment_count) const;
  void update_jitter(const Sample& sample);
  void extend_trial(const Sample& sample);
  // Returns true if `sample` ends a group.
  bool extend_late_run(const Sample& sample);
  // Returns the result of record_sample().
  Duration evaluate_late_run();
  void limit_to_capacity(double bytes_per_second);

  bool is_server_;
  bool has_seen_queue_ = false;
  double bytes_per_second_;
  double tested_bytes_per_second_ = bytes_per_second_;  // After the last successful trial.
  double growth_;                                       // Of the rate, as a fraction per kGrowthTime.
  // Since this delivery, the link has kept up with the rate.
  std::optional<Delivery> trial_start_;
  TimePoint next_trial_time_;
  std::optional<LateRun> late_run_;

  const void* last_connection_ = nullptr;
  Duration last_delay_{};
  Duration jitter_{};
  Duration median_jitter_{};  // Unlike the mean, it ignores stalls and the queues of a few peers.
  WindowedMinimum new_round_trip_times_;
  // The delay that a drain did not remove. It is the queue of another program, to which dcfs must not yield everything.
  Duration foreign_delay_{};
  Duration drained_delay_{};  // Of the last drain, until a sample is timely.
};

}  // namespace dcfs
