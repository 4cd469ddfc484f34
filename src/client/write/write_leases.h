#pragma once

#include <list>
#include <optional>
#include <vector>

#include "client/metadata/metadata_client.h"

namespace dcfs::client {

// Some reads need a write lease too, and so do pages that a mapping may store to.
enum class LeasePurpose : uint8_t {
  kWriting = proto::AcquireWriteLease::WRITING,
  kMapping = proto::AcquireWriteLease::MAPPING,
  kReading = proto::AcquireWriteLease::READING,
};

// The byte ranges of one file in which this client may buffer new writes. The shard may count more as ours, never less.
class WriteLeases {
 public:
  WriteLeases(MetadataClient& metadata, ShardSession& session, InodeId inode)
      : metadata_(metadata), session_(session), inode_(inode) {}

  bool covers(Range range) const { return ranges_.covers(range); }
  // True if a part of `range` was granted for a weaker purpose, in a full volume or without the permission to write.
  bool needs_new_grant(Range range, LeasePurpose purpose) const;
  // The shard knows that these leases may cover stores. It may know that of others too.
  const RangeSet& get_mapping_ranges() const { return mapping_ranges_; }
  bool is_acquiring() const { return !acquisitions_.empty(); }
  // True if a part of `range` is being acquired, or was recalled and is not yet released.
  bool is_changing(Range range) const;
  Task<> wait_for_change(TimePoint deadline) { co_await changed_.wait_until(deadline); }

  // Asks for `range`. A recall or a fencing may have overtaken the
  // grant, so the caller tests covers() again.
  Task<Result<proto::AcquireWriteLease::Response>> acquire(Range range, LeasePurpose purpose);
  // True if a lease was granted for reading while another client ran the file as a program. The leases then permit no
  // change until check_not_executed() succeeds.
  bool needs_execution_check() const { return checked_grant_count_ < read_only_grant_count_; }
  // Returns kExecutableBusy if another client still runs the file.
  Task<Status> check_not_executed(Duration timeout);
  void add_grant(Range range, const proto::LeaseOrder& order);
  // Tells where a writer is active, so that recalls of the bytes before `range` leave it alone.
  void record_use(Range range);
  bool is_idle() const;

  // If a recall of `range` is for a grant in flight, the waiting write uses that first. Otherwise contending writers
  // could take the lease from each other without ever writing.
  Task<> wait_for_grant(Range range);
  // Stops new writes in the range of `recall` and after it, up to the next active writer or `max_end`. Returns the
  // release for that range, to be passed to end_release() once its writes are committed.
  proto::Recall begin_release(proto::Recall recall, uint64_t max_end);
  void end_release(const proto::Recall& release);
  // Stops all new writes. The leases stay ours until they are released.
  void clear();
  // Stops all new writes, and returns the order that releases every grant, if there was one.
  std::optional<proto::LeaseOrder> release_all();

 private:
  friend class StateSerializer;

  struct Acquisition {
    Range range;
    std::vector<proto::Recall> releases;  // Those that began while it was in flight.
  };

  bool is_acquiring(Range range) const;
  void remove_range(Range range);
  uint64_t find_next_writer(uint64_t offset) const;

  MetadataClient& metadata_;
  ShardSession& session_;
  const InodeId inode_;

  RangeSet ranges_;
  RangeSet mapping_ranges_;  // A subset of `ranges_`.
  RangeSet used_ranges_;
  RangeSet quota_exempt_ranges_;
  RangeSet unchecked_ranges_;  // Those of them that were granted for reading, which needs no write permission.
  TimePoint last_use_time_ = TimePoint::min();
  std::optional<proto::LeaseOrder> latest_grant_;
  std::list<Acquisition> acquisitions_;
  std::vector<Range> releasing_ranges_;
  uint64_t read_only_grant_count_ = 0;
  uint64_t checked_grant_count_ = 0;  // `read_only_grant_count_` at the start of the latest successful check.
  Condition changed_;
};

}  // namespace dcfs::client
