#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>

#include "client/metadata/stripe_id_allocator.h"
#include "client/stripe/space_credit.h"
#include "client/stripe/stripe_io.h"

namespace dcfs::client {

// Adds to a byte counter for as long as it lives.
class ByteCharge {
 public:
  struct Counter {
    Condition& decreased;
    uint64_t bytes = 0;
    TimePoint last_decrease_time{};
  };

  ByteCharge() = default;
  ByteCharge(Counter& counter, uint64_t bytes) : counter_(&counter) { resize(bytes); }
  ByteCharge(ByteCharge&& other) noexcept : counter_(other.counter_), bytes_(std::exchange(other.bytes_, 0)) {}
  ByteCharge& operator=(ByteCharge&& other) noexcept;
  ~ByteCharge() { resize(0); }

  uint64_t get_bytes() const { return bytes_; }
  void resize(uint64_t bytes);
  // Moves `bytes` of this charge to `target`.
  void transfer(ByteCharge& target, uint64_t bytes);

 private:
  Counter* counter_ = nullptr;
  uint64_t bytes_ = 0;
};

// The memory and the cluster space of buffered data. It has the space for stripes that hold nothing else, so small
// writes need less once their reservations are merged.
class WriteReservation {
 public:
  WriteReservation() = default;
  WriteReservation(WriteReservation&& other) noexcept { *this = std::move(other); }
  WriteReservation& operator=(WriteReservation&& other) noexcept;
  ~WriteReservation();

  // Moves the reservation for `bytes` of data to `target`.
  void transfer(WriteReservation& target, uint64_t bytes);
  void transfer_space(WriteReservation& target, uint64_t bytes);
  // Turns the reserved space into used space, counted as one stripe.
  void consume_space(uint64_t raw_bytes);
  // Like consume_space(), for data that may have to be stored again until the reservation is destroyed.
  void record_uncommitted_store(uint64_t raw_bytes);
  ByteCharge& get_memory() { return memory_; }

 private:
  friend class WriteScheduler;

  void resize_space(uint64_t bytes);

  ByteCharge memory_;
  SpaceCredit* credit_ = nullptr;
  uint64_t space_bytes_ = 0;  // Of data.
  uint64_t raw_bytes_ = 0;    // Reserved for them.
  std::optional<SpaceCredit::UncommittedStores::iterator> uncommitted_store_;
};

// Shares write-behind among all files of a client: admits writes in arrival order, bounds the stripes in flight, and
// decides when partial stripes are sealed.
//
// Back-pressure delays the completion of a write, not its admission. A writer that waits for a completion holds no
// memory once its data is stored, and leaves no request in the kernel's queue, where reads would wait behind it.
class WriteScheduler {
 public:
  struct UnsealedFile {
    TimePoint since;
    std::function<void()> seal;  // Must remove the file from the list.
  };
  using UnsealedPosition = std::list<UnsealedFile>::iterator;

  WriteScheduler(StripeWriter& writer, SpaceCredit& credit, StripeIdAllocator& stripe_ids, const SessionTable& sessions,
                 uint64_t memory_limit);

  uint64_t get_full_stripe_size() const { return writer_.get_full_stripe_size(); }
  // Waits until `bytes` more may be buffered for a file of `session`, and adds them to `reservation`. More than the
  // memory limit is admitted once only expired sessions have buffered data.
  Task<Status> admit(ShardSession& session, uint64_t bytes, WriteReservation& reservation);
  Task<Status> reserve_space(uint64_t bytes, TimePoint deadline, WriteReservation& reservation);
  bool is_space_exhausted() const { return credit_.is_space_exhausted(); }
  // Like admit(), beyond the limit.
  Status admit_at_once(const ShardSession& session, uint64_t bytes, WriteReservation& reservation);
  // Like admit(), for a writer whose range lock other writers may be waiting for. It waits only for sealed data.
  Task<Status> admit_lock_owner(const ShardSession& session, uint64_t bytes, WriteReservation& reservation);
  // Like admit(), for data that cannot be refused. It waits for memory without a timeout, but not for `session`.
  Task<WriteReservation> reserve_memory(const ShardSession& session, uint64_t bytes);
  // Call it after buffering `bytes`, and before acknowledging them. Waits, in arrival order, until there is space for
  // as many again. If nothing progresses it returns too, and admit() then fails until something does.
  Task<> pace_writer(uint64_t bytes);
  // Like pace_writer(), for a writer that has reserved its memory already. Fails if nothing progresses.
  Task<Status> wait_for_backlog();
  // Waits while too many bytes wait in admit().
  Task<> wait_for_admission();
  // Whether requests may be queued behind wait_for_admission(), and stripes in flight will let them advance.
  bool is_delaying_requests() const;
  // True if is_delaying_requests(), or if writes wait for memory.
  bool has_queued_writes() const { return unadmitted_.bytes > 0 || is_delaying_requests(); }
  // Advances while this client's stripes do, even if they only wait in queues.
  uint64_t get_progress_count() const { return writer_.get_progress().count; }
  // Fails if no buffered write has progressed for timeouts::kNoProgressTimeout, all of it after `start`: with kNoSpace
  // if the drives are full, and otherwise with kIoError.
  Status check_progress(TimePoint start) const;

  // True while stored data may wait for its commit without delaying any write.
  bool has_spare_memory() const { return count_sealed_bytes() < memory_limit_ / 4; }
  // Counts sealed data until it is committed through `session`.
  ByteCharge charge_sealed(const ShardSession& session, uint64_t bytes);
  // Stores `data` once the window has space. It counts as backlog from this call, not from the start of the task.
  Task<Result<std::vector<StripeWriter::StoredStripe>>> store(InodeId inode, BufferChain data,
                                                              StripeWriter::AbandonedStripeHandler on_abandoned);

  // Registers a file whose unsealed data dates from now.
  UnsealedPosition add_unsealed_file(std::function<void()> seal);
  void remove_unsealed_file(UnsealedPosition position) { unsealed_files_.erase(position); }

 private:
  // The next write of a writer that pace_writer() has released.
  struct ExpectedWrite {
    TimePoint expiry_time;
    ByteCharge charge;
  };

  Task<Result<std::vector<StripeWriter::StoredStripe>>> store_with_ids(
      InodeId inode, BufferChain data, StripeWriter::AbandonedStripeHandler on_abandoned, ByteCharge backlog);
  // Returns kWouldBlock if it lacks a stripe id while the session is not valid.
  Task<Result<std::vector<StripeWriter::StoredStripe>>> store_in_window(
      InodeId inode, BufferChain data, StripeWriter::AbandonedStripeHandler on_abandoned, ByteCharge backlog);
  // These two return kWouldBlock if the memory is lacking while `session` is not valid.
  Task<Status> try_admit(const ShardSession& session, uint64_t bytes, TimePoint start, WriteReservation& reservation);
  Task<Status> wait_for_memory(const ShardSession& session, uint64_t bytes, TimePoint start);
  ByteCharge charge_memory(const ShardSession& session, uint64_t bytes);
  // Whether `bytes` more fit under `limit`. If not, seals partial stripes unless those in flight will free enough.
  bool make_memory_available(uint64_t bytes, uint64_t limit);
  uint64_t count_sealed_bytes() const;
  // Omits the shards that do not answer, for whose commits the writers of other shards must not wait.
  uint64_t count_draining_bytes() const;
  bool is_admission_queue_full() const;
  bool may_release_writer(uint64_t bytes);
  void consume_expected_writes(uint64_t bytes);
  TimePoint get_progress_time() const;
  Status make_stall_error() const;
  Task<> seal_old_data();
  void seal_oldest_file();

  StripeWriter& writer_;
  SpaceCredit& credit_;
  StripeIdAllocator& stripe_ids_;
  const SessionTable& sessions_;
  const uint64_t memory_limit_;

  Condition capacity_changed_;
  std::map<const ShardSession*, ByteCharge::Counter> memory_;
  std::map<const ShardSession*, ByteCharge::Counter> sealed_;
  ByteCharge::Counter backlog_{capacity_changed_};  // Sealed, and waiting for the window.
  Semaphore admission_{1};
  ByteCharge::Counter unadmitted_{capacity_changed_};
  ByteCharge::Counter stalled_{capacity_changed_};  // The part of that which waits for expired sessions.
  TimePoint queue_drain_deadline_ = TimePoint::min();

  Semaphore pacing_turn_{1};
  ByteCharge::Counter expected_{capacity_changed_};
  std::deque<ExpectedWrite> expected_writes_;
  TimePoint stall_time_ = TimePoint::min();  // When pace_writer() last returned for lack of progress.

  FairWindow window_;
  Semaphore small_stripe_window_;  // An fsync usually waits for a small stripe, which must not wait for large ones.

  std::list<UnsealedFile> unsealed_files_;  // Oldest first.
  Condition unsealed_file_added_;
  TaskScope tasks_;
};

}  // namespace dcfs::client
