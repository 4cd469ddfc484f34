#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "runtime/flow/extra_work_budget.h"
#include "runtime/flow/windowed_minimum.h"

namespace dcfs {

// Moving averages of a latency and of its deviation, as in TCP's retransmission timer.
struct LatencyEstimate {
  void record_sample(Duration latency);
  // Returns a latency that few samples exceed.
  Duration get_upper_bound() const { return mean + 4 * deviation; }

  Duration mean{};
  Duration deviation{};
};

// A process's one judgement of which peers are silent, and its one budget for reacting to slowness. It does no I/O, and
// is only ever a preference: safety never depends on it. Thread-safe. Call it on an executor.
//
// A late request may be waiting in a queue, where more requests would do harm. So a peer is silent only if a probe,
// which is any request that waits in no queue of the peer, is overdue, and nothing else has arrived from it since.
class PeerHealth {
 public:
  // Any bytes arrived from the peer at `address`.
  void record_answer(const std::string& address);
  // A probe was sent. The oldest unanswered one counts.
  void record_probe(const std::string& address);
  // A connection was refused or has failed, so the peer is silent at once.
  void record_connection_failure(const std::string& address);
  // Nobody probes the peer any more, so it no longer counts as silent.
  void cancel_probes(const std::string& address);

  // TimePoint::min() if the peer has never answered.
  TimePoint get_last_answer_time(const std::string& address) const;
  // Whether the peer has been silent for at least `min_duration`.
  bool is_silent(const std::string& address, Duration min_duration = 0s) const;
  // The age at which a probe is overdue. It grows with the latency of answered probes and with the number of peers that
  // owe an answer, since the likely cause of either is this process or its link.
  Duration get_silence_timeout() const;
  // For how long beyond the silence timeout a live peer may now be silent, because congestion loses its packets. It is
  // 0 unless several peers have recently answered after a silence, and not all at the end of one outage.
  Duration estimate_congestion_silence() const;

  // The time that this process took to send one control request.
  void record_send_duration(Duration duration);
  // True if even the cheapest recent request took far longer than any load explains.
  bool has_slow_processor() const { return has_slow_processor_; }

  ExtraWorkBudget& get_budget() { return budget_; }

 private:
  struct Peer {
    TimePoint last_answer_time = TimePoint::min();
    std::optional<TimePoint> probe_time;  // Set while the peer owes an answer.
    bool has_failed_connection = false;
  };
  struct LateAnswer {
    const Peer* peer = nullptr;
    TimePoint time;
    Duration latency{};
  };

  void record_late_answer(const Peer& peer);
  void start_waiting(Peer& peer);
  void stop_waiting(Peer& peer);
  Duration compute_silence_timeout() const;

  mutable std::mutex mutex_;
  std::unordered_map<std::string, Peer> peers_;
  std::atomic<size_t> probed_peer_count_ = 0;
  LatencyEstimate probe_latency_;
  // The first and the last answer after a silence, in a series without a long gap.
  TimePoint first_late_answer_time_ = TimePoint::min();
  TimePoint last_late_answer_time_ = TimePoint::min();
  std::vector<LateAnswer> late_answers_;  // To probes since the first. The longest for each peer, by falling latency.
  WindowedMinimum min_send_duration_{200ms};
  std::atomic<bool> has_slow_processor_ = false;
  ExtraWorkBudget budget_;
};

}  // namespace dcfs
