#pragma once

#include <map>
#include <memory>
#include <utility>

#include "client/stripe/drive_monitor.h"
#include "client/stripe/writable_groups.h"
#include "cluster/cluster_client.h"
#include "proto/manager.pb.h"

namespace dcfs {

// A client's reservation of cluster space, which keeps buffered data from meeting kNoSpace.
class SpaceCredit {
 public:
  using UncommittedStores = std::multimap<TimePoint, uint64_t>;  // The raw bytes, by the time of the store.

  SpaceCredit(ClusterClient& cluster, std::shared_ptr<const DriveMonitor> monitor);

  // Returns the raw bytes that stripes occupy if they hold only `file_bytes`, only the last one is short, and the
  // tolerated faults have each taken one data piece from them.
  uint64_t estimate_raw_bytes(uint64_t file_bytes) const;
  // Reserves `raw_bytes`. Usually completes without a call. Waits while the space is
  // held as credit or is being freed, and returns kNoSpace once the manager finds the cluster full, or still withholds
  // credit at `deadline`.
  Task<Status> reserve(int64_t raw_bytes, TimePoint deadline = TimePoint::max());
  // Changes a reservation whose data was merged or divided. Growth that the credit lacks delays the next reservation.
  void resize_reservation(uint64_t old_raw_bytes, uint64_t new_raw_bytes);
  // Ends a reservation, after the data was discarded, or stored in stripes of `stored_raw_bytes`.
  void release(uint64_t raw_bytes, uint64_t stored_raw_bytes);
  // Stripes are deleted if their id range closes before their commit, and the data is then stored again. So once a
  // commit is overdue, its `raw_bytes` are declared as credit, and no other writer gets the space of those stripes.
  UncommittedStores::iterator add_uncommitted_store(uint64_t raw_bytes);
  void remove_uncommitted_store(UncommittedStores::iterator store) { uncommitted_stores_.erase(store); }
  // True if the manager has last reported almost no unreserved space, so that other writers may be waiting for credit.
  bool is_space_exhausted() const { return std::cmp_less(max_spare_bytes_, kMiB); }
  // Returns the spare credit, for a client that is about to exit. If the manager does not answer soon, it lapses.
  Task<> return_spare_credit();

 private:
  // The waiting reservations by their raw bytes. Each has the time since which none of at least its size has succeeded,
  // or TimePoint::max() until a call has found the client blocked.
  using Demands = std::multimap<int64_t, TimePoint>;

  int64_t get_unreserved_bytes() const { return held_bytes_ - reserved_bytes_; }
  int64_t get_demanded_bytes() const;
  uint64_t sum_overdue_bytes() const;
  int64_t get_max_target_bytes() const;
  int64_t get_spare_target_bytes() const;
  bool needs_refill() const;
  bool is_idle() const;
  Demands::const_iterator find_oldest_demand() const;
  TimePoint get_next_call_time() const;
  Task<> maintain_credit();
  void adapt_target();
  // Gives up the credit that the request does not declare as held.
  proto::AcquireSpaceCredit::Request prepare_request();
  Task<> exchange_credit();

  ClusterClient& cluster_;
  std::shared_ptr<const DriveMonitor> monitor_;
  WritableGroups groups_;
  uint64_t client_id_;
  int64_t held_bytes_ = 0;  // Raw, granted and not yet stored. Negative if short stripes took more than was reserved.
  uint64_t counted_bytes_ = 0;    // Raw, what the manager counts as held until the next call.
  int64_t reserved_bytes_ = 0;    // Raw, for buffered data.
  int64_t unreported_bytes_ = 0;  // Raw, stored since the last call.
  Demands demands_;
  UncommittedStores uncommitted_stores_;
  int64_t target_bytes_;     // The unreserved credit that a refill aims for.
  int64_t max_spare_bytes_;  // The limit on it that the manager last set.
  TimePoint last_use_time_;
  TimePoint last_call_time_;
  TimePoint last_response_time_ = TimePoint::min();
  TimePoint last_refill_time_;
  int64_t reported_demand_bytes_ = 0;  // Of the demand for which the last call was blocked.
  bool was_grant_partial_ = false;
  uint64_t call_count_ = 0;
  uint64_t refused_call_number_ = 0;  // Of the last call that the manager refused.
  int64_t min_refused_bytes_ = 0;     // That refusal spares smaller reservations.
  Status last_refusal_;
  Condition demand_changed_;
  Condition credit_changed_;
  TaskScope scope_;
};

}  // namespace dcfs
