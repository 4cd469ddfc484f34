#pragma once

#include <map>
#include <memory>
#include <optional>

#include "storage/rebuild/stripe_fetch.h"

namespace dcfs::storage {

// The fetch and the stores of one stripe. They proceed whether or not anyone waits for them.
class StripeTransfer {
 public:
  StripeTransfer(ClusterClient& cluster, SourceLoadTracker& loads, FetchRequest request);
  // For a stripe that an assistant has decoded.
  StripeTransfer(const FetchRequest& request, std::vector<PieceRange> pieces);

  // True unless it has failed, or yields other pieces or has another traffic class than `request` needs.
  bool can_serve(const FetchRequest& request) const;
  // As in StripeFetch.
  Task<Result<std::vector<PieceRange>>> wait_for_pieces() const { return pieces_.wait(); }
  void preempt_reads();
  // Returns nothing unless its own fetch has produced the pieces.
  std::optional<Duration> get_median_read_time() const { return median_read_time_; }
  // Ends the wait for the fetch, unless that has already ended.
  void supply_pieces(std::vector<PieceRange> pieces) { pieces_.set(std::move(pieces)); }
  // Starts `store`, which must not refer to the caller, and returns a wait for its result.
  Task<Status> start_store(Task<Status> store);
  bool has_started_store() const { return has_started_store_; }

 private:
  const StripeLayout layout_;
  const std::vector<uint32_t> target_indexes_;
  const TrafficClass traffic_class_;
  std::optional<StripeFetch> fetch_;
  std::optional<Duration> median_read_time_;
  Future<Result<std::vector<PieceRange>>> pieces_;
  bool has_failed_ = false;
  bool has_started_store_ = false;
  TaskScope scope_;
};

// Passes the transfers of a run that was cancelled or has failed to the next run for its group on this thread. A server
// that restarts faster than a piece is read or written would otherwise prevent all progress. Stripes are immutable, so
// the pieces are right whatever has ended the run.
class InterruptedRuns {
 public:
  using Transfers = std::map<StripeId, std::unique_ptr<StripeTransfer>>;

  InterruptedRuns() { scope_.spawn(remove_expired_runs()); }

  void add_run(GroupId group, Transfers transfers);
  // Returns nothing unless a run for `group` was interrupted recently.
  std::optional<Transfers> take_transfers(GroupId group);

 private:
  struct Run {
    TimePoint expiry_time;
    Transfers transfers;
  };

  Task<> remove_expired_runs();

  std::map<GroupId, Run> runs_;
  Condition run_added_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
