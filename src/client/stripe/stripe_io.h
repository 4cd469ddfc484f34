#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/stripe/drive_monitor.h"
#include "client/stripe/fair_window.h"
#include "client/stripe/group_selector.h"
#include "client/stripe/hedge_policy.h"
#include "client/stripe/piece_reporter.h"
#include "cluster/cluster_client.h"
#include "proto/manager.pb.h"
#include "proto/metadata.pb.h"

namespace dcfs {

struct ReadOptions {
  // Classes other than kClientRead are paced, and have a piece hedged only if it is far later than the others.
  TrafficClass traffic_class = TrafficClass::kClientRead;
  bool is_prefetch = false;  // The caller has other work meanwhile, so the transfer may run on another thread.
  InodeId inode = 0;         // For kReadAhead, where files take turns.
  // If the caller repeats a failed read, the time of its first one, from which the timeout then counts.
  TimePoint first_attempt_time = TimePoint::max();
};

// Reads stripes: from the data pieces if it can, and by reconstruction if a piece is down, late, missing or corrupt.
class StripeReader {
 public:
  // A reader and a writer that share a `monitor` avoid the servers that either has found silent. Reads of class
  // kClientRead wait while those in progress are for `memory_limit` bytes. The callers bound the other classes.
  explicit StripeReader(ClusterClient& cluster, std::shared_ptr<DriveMonitor> monitor = nullptr,
                        uint64_t memory_limit = 128 * kMiB);

  const std::shared_ptr<DriveMonitor>& get_monitor() const { return monitor_; }

  // Returns the verified bytes [offset, offset + length) of the stripe, which need not be aligned. Returns kNotFound
  // promptly if the servers lack its pieces, as they do once it is deleted, kCorruption if too many are damaged, and
  // kIoError once it is overdue. None ever means a hole. It waits for as long as the drives' queues advance.
  Task<Result<BufferChain>> read(proto::Stripe stripe, uint32_t offset, uint32_t length, ReadOptions options = {});
  // Whether a read of `stripe` that last progressed at `progress_time` must fail.
  bool is_overdue(StripeId stripe, TimePoint progress_time) const;
  // Shortens the timeout of the next reads of `stripe`, which has lost more pieces than it has parity.
  void record_unavailability(StripeId stripe);
  // While `check` returns an error, a read whose attempt has failed ends with that error instead of trying again.
  void set_credential_check(std::function<Status()> check) { check_credential_ = std::move(check); }

 private:
  // Returns whether the map has become as new as those of the servers of `drives`.
  Task<Result<BufferChain>> read_range(const proto::Stripe& stripe, uint32_t offset, uint32_t length,
                                       ReadOptions options);
  Task<bool> synchronize_map(std::vector<DriveId> drives);
  Duration get_timeout(StripeId stripe, TimePoint start_time) const;
  bool was_unavailable(StripeId stripe, TimePoint time) const;

  ClusterClient& cluster_;
  std::shared_ptr<DriveMonitor> monitor_;
  std::function<Status()> check_credential_;
  HedgePolicy hedge_policy_;
  PieceReporter reporter_;
  // Separate, so that a small read does not wait behind large ones.
  Semaphore small_read_memory_;
  Semaphore large_read_memory_;
  FairWindow read_ahead_window_;
  uint64_t awaited_bytes_ = 0;  // Of the reads in progress that are no prefetches.
  std::map<StripeId, TimePoint> unavailability_expiries_;
};

// A writer progresses when it completes a stripe, and while all pending pieces of one are in queues that advance.
struct WriteProgress {
  void record_progress(TimePoint progress_time) {
    if (progress_time <= time) return;
    time = progress_time;
    ++count;
  }

  TimePoint time = TimePoint::min();
  uint64_t count = 0;   // How often `time` has advanced.
  Status last_failure;  // Of an attempt since the last completed stripe.
  // Of the last attempt that succeeded without a delay.
  TimePoint prompt_start_time = TimePoint::min();
  uint32_t prompt_piece_size = 0;
};

// Encodes stripes and stores them at full width, going around servers that are down or late.
class StripeWriter {
 public:
  // Returns an unused stripe id. Each attempt to store a stripe takes one.
  using StripeIdSource = std::function<Task<Result<StripeId>>()>;
  using AbandonedStripeHandler = std::function<void(const proto::Stripe&)>;
  // Each is optional.
  struct Handlers {
    // Receives each failed attempt, whose pieces take space until they are deleted.
    AbandonedStripeHandler on_abandoned;
    // Called once no more pieces are pending than a stripe has parity, and again for any later attempt.
    // `queue_latency` is the part of the stripe's latency that fewer stripes in flight would shorten. It is unset for a
    // rewrite, because the wait for a faulty drive says nothing about the queues of the others.
    std::function<void(std::optional<Duration> queue_latency)> on_nearly_stored;
    // Returns the token for an id that the StripeIdSource has just returned.
    std::function<std::string(StripeId)> get_access_token;
  };

  explicit StripeWriter(ClusterClient& cluster, std::shared_ptr<DriveMonitor> monitor = nullptr);

  // The bytes that fill one stripe of the groups that are now writable. A multiple of kBlockSize.
  uint32_t get_full_stripe_size() const;

  struct StoredStripe {
    proto::Stripe stripe;
    uint32_t length = 0;     // It holds the next `length` bytes of the data, from stripe offset 0.
    uint64_t raw_bytes = 0;  // Of all its pieces.
  };

  // Returns once all pieces are durable. That is one stripe, unless `data` exceeds what the chosen group's stripes
  // hold. Does not copy block-aligned buffers. Fails only if `allocate_id` does: the
  // data may be the only copy, so it retries until it is cancelled.
  Task<Result<std::vector<StoredStripe>>> write(BufferChain data, StripeIdSource allocate_id,
                                                TrafficClass traffic_class = TrafficClass::kClientWrite,
                                                Handlers handlers = {});
  const DriveMonitor& get_monitor() const { return *monitor_; }
  const WriteProgress& get_progress() const { return progress_; }

 private:
  // Stores as much of the start of `data` as one stripe holds.
  Task<Result<StoredStripe>> write_stripe(const BufferChain& data, const StripeIdSource& allocate_id,
                                          TrafficClass traffic_class, const Handlers& handlers);
  // Waits until a stripe of `length` bytes that keeps failing may be sent again: the budget pays for it, or there is a
  // reason to expect another outcome, such as a map after `attempt_epoch`.
  Task<> wait_for_retry(uint32_t length, uint64_t attempt_epoch);

  ClusterClient& cluster_;
  std::shared_ptr<DriveMonitor> monitor_;
  GroupSelector selector_;
  WriteProgress progress_;
};

struct FileRun {
  uint64_t file_offset = 0;
  uint64_t length = 0;
};

// Returns the extents of `runs`, whose bytes were stored in this order in `stripes`. Adjacent runs share an extent.
std::vector<proto::Extent> make_extents(const std::vector<FileRun>& runs,
                                        const std::vector<StripeWriter::StoredStripe>& stripes);

}  // namespace dcfs
