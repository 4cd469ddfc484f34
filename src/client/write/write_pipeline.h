#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "client/metadata/metadata_client.h"
#include "client/write/write_buffer.h"

namespace dcfs::client {

// What the files of one client share for writing.
struct WriteContext {
  SessionTable& sessions;
  MetadataClient& metadata;
  StripeIdAllocator& stripe_ids;
  WriteScheduler& scheduler;
};

// Write-behind for one file. Data is buffered, sealed into batches of one stripe, stored concurrently, and committed in
// the order of sealing, which keeps overlapping writes in order. The caller holds write leases for all of it.
class WritePipeline {
 public:
  // Reports that the uncommitted writes are lost.
  using LossHandler = std::function<void(const Status& cause)>;

  // A commit or a change of attributes by this client.
  struct OwnChange {
    uint64_t version = 0;  // Of the inode. 0 if there was none.
    uint64_t term = 0;
  };

  // Stripes that have no file offset yet.
  struct StoredWrite {
    std::vector<StripeWriter::StoredStripe> stripes;
    ShardSession::Pin stripe_id_pin;
    bool may_be_expired = false;  // It has stalled for so long that the shard may have closed its stripe id ranges.
  };

  // `on_change` is called after each insertion and each commit.
  WritePipeline(WriteContext context, InodeId inode, LossHandler handle_loss, std::function<void()> on_change);
  ~WritePipeline();

  // Makes now the time of the latest write.
  void record_write_time();
  // With `keeps_write_time`, `data` gets the time of the latest write instead.
  void insert(uint64_t offset, const Buffer& data, WriteReservation reservation, bool keeps_write_time = false);
  // Delays the acknowledgement of a write of `bytes` while too much is buffered.
  Task<> pace_writer(uint64_t bytes);
  // Stores `data`, for which `reservation` was made, at the pace of the drives. It needs no lease, and changes no file.
  Task<Result<StoredWrite>> store_ahead(Buffer data, WriteReservation reservation);
  // Like insert(), for the result of store_ahead(). One commit takes all of `data`.
  void insert_stored(uint64_t offset, Buffer data, StoredWrite write);
  // Starts to store everything that is buffered.
  void seal();
  // Releases the write leases up to `order` with the last commit. Nothing may be inserted while is_releasing().
  void seal_and_release(const proto::LeaseOrder& order);
  // Like seal(). The last commit of the writes so far includes `change`, if that still exists.
  void seal_with_change(std::weak_ptr<MetadataClient::AttributeChange> change);
  // Waits until the writes so far are committed or lost. If `may_time_out`, fails once the shard is unreachable or no
  // stripe progresses. The writes are then kept.
  Task<Status> flush(bool may_time_out);
  // Waits for the end of seal_and_release(), and while is_change_sent().
  Task<Status> wait_for_release();
  // Like abort(), but still releases the leases. Does nothing while a commit is in progress.
  void discard_unstored_writes(const Status& cause);
  // Drops all uncommitted writes.
  void abort(const Status& cause);

  bool is_empty() const { return batches_.empty() && buffer_.get_fragments().is_empty(); }
  bool is_releasing() const { return release_.has_value(); }
  // True while the commit with that release is in flight, so that another client may have the leases already.
  bool is_release_sent() const { return is_release_sent_; }
  // True while a commit with a change of attributes is in flight, which overlay_attributes() would hide.
  bool is_change_sent() const { return is_change_sent_; }
  // True until the writes that seal() has sealed are committed.
  bool is_flushing() const { return finished_batch_count_ < urgent_batch_count_; }
  bool overlaps(Range range) const;
  // Returns the newest uncommitted data in `range`.
  FragmentMap get_fragments(Range range) const;
  // The end of the uncommitted data, or 0.
  uint64_t get_buffered_end() const;
  uint64_t get_buffered_byte_count() const;
  // Applies the times of the uncommitted writes. `has_held_bytes` tells that one of them is not inserted yet.
  void overlay_attributes(proto::Attributes& attributes, bool has_held_bytes) const;

  // The size in the newest attributes from a commit or from observe_attributes().
  uint64_t get_committed_size() const { return committed_size_; }
  bool has_committed_holes() const { return has_committed_holes_; }
  void observe_attributes(const proto::Attributes& attributes);
  // Like observe_attributes(), for the result of a change by this client.
  void record_own_change(const proto::Attributes& attributes);
  const OwnChange& get_last_own_change() const { return last_own_change_; }
  void set_last_own_change(OwnChange change) { last_own_change_ = change; }

 private:
  friend class StateSerializer;

  struct Batch {
    FragmentMap fragments;
    int64_t modification_time_ns = 0;
    int64_t change_time_ns = 0;
    ByteCharge sealed_charge;
    WriteReservation space;
    ShardSession::Pin stripe_id_pin;
    std::optional<Result<std::vector<proto::Extent>>> extents;  // Set once it is stored, or has failed.
  };

  using StoreResult = Result<std::vector<StripeWriter::StoredStripe>>;

  Batch& add_batch(FragmentMap fragments);
  Task<StoreResult> store_data(BufferChain data);
  void start_store(Batch& batch);
  Task<> finish_store(Batch& batch, Task<StoreResult> store);
  Task<> store_part(Buffer data, WriteReservation reservation, std::optional<StoreResult>& result);
  // Advances `time` while the shard learns of progress, but not once the pins may have lapsed.
  Task<> track_reported_progress(TimePoint& time);
  void report_abandoned_stripe(const proto::Stripe& stripe);
  bool is_commit_ready() const;
  bool may_delay_commit() const;
  void start_commits();
  Task<> run_commits();
  Task<Status> commit_stored_batches();
  void store_again(size_t batch_count);
  void discard(const Status& cause);
  void unregister_buffer();
  Task<Status> wait_for_progress(TimePoint start);

  const WriteContext context_;
  const InodeId inode_;
  const LossHandler handle_loss_;
  const std::function<void()> on_change_;

  WriteBuffer buffer_;
  std::optional<WriteScheduler::UnsealedPosition> unsealed_position_;  // Set while `buffer_` has data.
  int64_t modification_time_ns_ = 0;
  int64_t change_time_ns_ = 0;  // Both are of the latest write.

  uint64_t unpaced_bytes_ = 0;
  std::deque<Batch> batches_;
  uint64_t finished_batch_count_ = 0;  // Committed or lost.
  uint64_t loss_count_ = 0;
  Status last_loss_;
  std::optional<proto::LeaseOrder> release_;
  std::vector<proto::Stripe> abandoned_stripes_;  // Since the last commit.
  bool is_committing_ = false;
  bool is_release_sent_ = false;
  bool is_change_sent_ = false;
  std::weak_ptr<MetadataClient::AttributeChange> change_;
  uint64_t change_batch_count_ = 0;  // `change_` follows this many finished batches.
  uint64_t urgent_batch_count_ = 0;  // The commits up to this many finished batches are not delayed.
  TimePoint next_commit_time_ = TimePoint::min();

  uint64_t committed_version_ = 0;
  uint64_t committed_size_ = 0;
  bool has_committed_holes_ = false;
  int64_t committed_change_time_ns_ = 0;
  OwnChange last_own_change_;

  Condition progressed_;
  Condition commit_requested_;
  TaskScope store_tasks_;
  TaskScope commit_task_;
};

}  // namespace dcfs::client
