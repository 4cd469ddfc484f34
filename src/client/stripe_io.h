#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/stripe/drive_monitor.h"
#include "client/stripe/group_selector.h"
#include "client/stripe/hedge_policy.h"
#include "client/stripe/piece_reporter.h"
#include "cluster/cluster_client.h"
#include "proto/manager.pb.h"
#include "proto/metadata.pb.h"

namespace dcfs {

struct ReadOptions {
  // Classes other than kClientRead are hedged after a longer delay, and have a limit on the bytes queued per drive.
  TrafficClass traffic_class = TrafficClass::kClientRead;
  bool is_prefetch = false;  // The caller has other work meanwhile, so the transfer may run on another thread.
};

// Reads stripes: from the data pieces if it can, and by reconstruction if a piece is down, late, missing or corrupt.
class StripeReader {
 public:
  // A reader and a writer that share a `monitor` avoid the servers that either has found silent.
  explicit StripeReader(ClusterClient& cluster, std::shared_ptr<DriveMonitor> monitor = nullptr);

  const std::shared_ptr<DriveMonitor>& get_monitor() const { return monitor_; }

  // Returns the verified bytes [offset, offset + length) of the stripe, which need not be aligned. Returns kNotFound
  // promptly if the servers lack its pieces, as they do once it is deleted, and kIoError within 20 s if too few pieces
  // can be read. Neither ever means a hole.
  Task<Result<BufferChain>> read(proto::Stripe stripe, uint32_t offset, uint32_t length, ReadOptions options = {});

 private:
  // Returns whether the map has become as new as those of the servers of `drives`.
  Task<bool> synchronize_map(std::vector<DriveId> drives);
  // Whether a read of `stripe` has just timed out because it had lost more pieces than it has parity.
  bool was_unavailable(StripeId stripe) const;
  void record_unavailability(StripeId stripe);

  ClusterClient& cluster_;
  std::shared_ptr<DriveMonitor> monitor_;
  HedgePolicy hedge_policy_;
  PieceReporter reporter_;
  std::map<StripeId, TimePoint> unavailability_expiries_;
};

// Encodes stripes and stores them at full width, going around servers that are down or late.
class StripeWriter {
 public:
  // Returns an unused stripe id. Each attempt to store a stripe takes one.
  using StripeIdSource = std::function<Task<Result<StripeId>>()>;

  explicit StripeWriter(ClusterClient& cluster, std::shared_ptr<DriveMonitor> monitor = nullptr);

  // The bytes that fill one stripe of the groups that are now writable. A multiple of kBlockSize.
  uint32_t get_full_stripe_size() const;

  struct StoredStripe {
    proto::Stripe stripe;
    uint32_t length = 0;  // It holds the next `length` bytes of the data, from stripe offset 0.
    std::vector<proto::Stripe> abandoned_stripes;  // The failed attempts to store the same bytes.
  };

  // Returns once all pieces are durable. That is one stripe, unless `data` exceeds what the chosen group's stripes
  // hold. Does not copy block-aligned buffers. Retries for as long as a writable group may appear, up to a minute.
  Task<Result<std::vector<StoredStripe>>> write(BufferChain data, StripeIdSource allocate_id,
                                                TrafficClass traffic_class = TrafficClass::kClientWrite);

 private:
  // Stores as much of the start of `data` as one stripe holds.
  Task<Result<StoredStripe>> write_stripe(const BufferChain& data, const StripeIdSource& allocate_id,
                                          TrafficClass traffic_class);

  ClusterClient& cluster_;
  std::shared_ptr<DriveMonitor> monitor_;
  GroupSelector selector_;
};

struct FileRun {
  uint64_t file_offset = 0;
  uint64_t length = 0;
};

// Returns the extents of `runs`, whose bytes were stored in this order in `stripes`. Adjacent runs share an extent.
std::vector<proto::Extent> make_extents(const std::vector<FileRun>& runs,
                                        const std::vector<StripeWriter::StoredStripe>& stripes);

// A client's reservation of cluster space, which keeps buffered data from meeting kNoSpace.
class SpaceCredit {
 public:
  explicit SpaceCredit(ClusterClient& cluster);

  // Reserves the raw space for `file_bytes` of data. Usually completes without a call. Returns kNoSpace if full.
  Task<Status> reserve(uint64_t file_bytes);
  // Ends a reservation, after the data was stored or discarded.
  void release(uint64_t file_bytes, bool was_stored);

 private:
  // Returns the raw bytes that stripes occupy if they hold `file_bytes` and only the last one is short.
  int64_t estimate_raw_bytes(uint64_t file_bytes) const;
  int64_t get_unreserved_bytes() const;
  int64_t get_demanded_bytes() const;
  int64_t get_max_target_bytes() const;
  int64_t get_spare_target_bytes() const;
  bool needs_refill() const;
  bool is_idle() const;
  TimePoint get_next_call_time() const;
  Task<> maintain_credit();
  void adapt_target();
  // Gives up the credit that the request does not declare as held.
  proto::AcquireSpaceCredit::Request prepare_request();
  Task<> exchange_credit();

  ClusterClient& cluster_;
  WritableGroups groups_;
  uint64_t client_id_;
  int64_t held_bytes_ = 0;  // Raw, granted and not yet stored. Negative if short stripes took more than was reserved.
  uint64_t counted_bytes_ = 0;  // Raw, what the manager counts as held until the next call.
  uint64_t reserved_file_bytes_ = 0;
  int64_t unreported_bytes_ = 0;    // Raw, stored since the last call.
  std::multiset<int64_t> demands_;  // The raw bytes of each waiting reservation.
  int64_t target_bytes_;            // The unreserved credit that a refill aims for.
  int64_t max_spare_bytes_;         // The limit on it that the manager last set.
  TimePoint last_use_time_;
  TimePoint last_call_time_;
  TimePoint last_refill_time_;
  bool was_grant_partial_ = false;
  uint64_t call_count_ = 0;
  uint64_t refused_call_number_ = 0;  // Of the last call that failed or found the cluster full.
  Status last_refusal_;
  Condition demand_changed_;
  Condition credit_changed_;
  TaskScope scope_;
};

}  // namespace dcfs
