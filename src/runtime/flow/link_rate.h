#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "runtime/async/traffic_class.h"
#include "runtime/flow/link_estimator.h"
#include "runtime/flow/link_meter.h"

namespace dcfs {

// Keeps the time until which one direction of a process's network link is busy, at the rate of its LinkEstimator.
// Traffic that is released only after that time finds no queue at the bottleneck, wherever that is, and so leaves none
// for a client read to wait in. Thread-safe. It does no I/O.
class LinkRate {
 public:
  // Call it before any traffic.
  void configure_for_server();

  double get_bytes_per_second() const { return bytes_per_second_; }
  uint64_t get_fragment_size() const { return LinkEstimator::compute_fragment_size(bytes_per_second_); }
  Duration get_transfer_time(uint64_t byte_count) const;
  // How long the link needs for the bytes that were released so far.
  Duration get_backlog(TimePoint now);

  // Adds to the total of the bytes that were sent or received, and returns it.
  uint64_t count_bytes(uint64_t byte_count) { return total_bytes_ += byte_count; }
  // Makes the link busy with bytes that do not wait.
  void charge_bytes(uint64_t byte_count, TimePoint now);
  // Does the same and returns `now` if the bytes may be released. Otherwise returns the time to try again.
  // If bytes that do not wait keep the link busy for long, these still get `guaranteed_share` of the rate.
  TimePoint try_reserve_bytes(uint64_t byte_count, double guaranteed_share, TimePoint now);
  // For the inbound direction, where peers use their credit at times of their own choice. Records bytes that
  // reached the link at `offer_time`. A burst of them makes it busy.
  void record_arrival(uint64_t byte_count, TimePoint offer_time, TimePoint now);
  // If the sample shows a queue, the link counts as busy until that has drained.
  void record_sample(const LinkEstimator::Sample& sample, TimePoint now);
  // See LinkEstimator.
  Duration estimate_hidden_delay(Duration lowest_round_trip_time, TimePoint now);

 private:
  Duration get_max_backlog() const;
  // Discards the idle time that cannot be saved up. While bytes wait, it means that their thread did not run.
  void skip_stall(TimePoint now);
  void add_busy_time(Duration duration, TimePoint now);

  std::atomic<uint64_t> total_bytes_ = 0;
  std::mutex mutex_;
  LinkEstimator estimator_{/*is_server=*/false};
  std::atomic<double> bytes_per_second_ = estimator_.get_bytes_per_second();  // Readable without the lock.
  TimePoint busy_until_;
  TimePoint waiting_since_ = TimePoint::max();  // Since when reservations have found the link busy.
  TimePoint last_release_time_;
  TimePoint drain_end_time_;
  TimePoint last_offer_time_;
  TimePoint arrivals_end_time_;  // When the link has carried the bytes of record_arrival().
  Duration wake_delay_{};        // The recent maximum by which a waiting thread has returned late.
};

// What the endpoints of one process share, because they use one network interface.
struct NetworkLink {
  LinkRate outbound;
  LinkRate inbound;
  LinkMeter outbound_meter{outbound};
  LinkMeter inbound_meter{inbound};
  // The connections on which a frame has arrived in part, by traffic class. Each class can fill the link alone.
  std::array<std::atomic<uint64_t>, kTrafficClassCount> sending_peer_counts{};
};

}  // namespace dcfs
