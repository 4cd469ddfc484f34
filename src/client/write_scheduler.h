#pragma once

#include <functional>
#include <list>

#include "client/stripe_id_allocator.h"
#include "client/stripe_io.h"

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

// The memory and the cluster space of buffered data.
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
  void consume_space();
  ByteCharge& get_memory() { return memory_; }

 private:
  friend class WriteScheduler;

  ByteCharge memory_;
  SpaceCredit* credit_ = nullptr;
  uint64_t space_bytes_ = 0;
};

// Shares write-behind among all files of a client: admits writes in arrival order, bounds the stripes in flight, and
// decides when partial stripes are sealed.
class WriteScheduler {
 public:
  struct UnsealedFile {
    TimePoint since;
    std::function<void()> seal;  // Must remove the file from the list.
  };
  using UnsealedPosition = std::list<UnsealedFile>::iterator;

  WriteScheduler(StripeWriter& writer, SpaceCredit& credit, StripeIdAllocator& stripe_ids, uint64_t memory_limit);

  uint64_t get_full_stripe_size() const { return writer_.get_full_stripe_size(); }
  // Waits until `bytes` more may be buffered. More than the memory limit is admitted once nothing else is buffered.
  Task<Result<WriteReservation>> reserve(uint64_t bytes);
  // Waits while too many bytes wait in reserve().
  Task<> wait_for_admission();
  // Whether requests may be queued behind wait_for_admission(), and stripes in flight will let them advance.
  bool is_delaying_requests() const;

  // Counts sealed data until it is committed.
  ByteCharge charge_sealed(uint64_t bytes) { return {sealed_, bytes}; }
  // Stores `data` once the window has room. It counts as backlog from this call, not from the start of the task.
  Task<Result<std::vector<StripeWriter::StoredStripe>>> store(InodeId inode, BufferChain data);

  // Registers a file whose unsealed data dates from now.
  UnsealedPosition add_unsealed_file(std::function<void()> seal);
  void remove_unsealed_file(UnsealedPosition position) { unsealed_files_.erase(position); }

 private:
  Task<Result<std::vector<StripeWriter::StoredStripe>>> store_in_window(InodeId inode, BufferChain data,
                                                                        ByteCharge backlog);
  Task<Status> wait_for_room(uint64_t bytes, TimePoint start);
  void adapt_window(uint64_t bytes, Duration latency);
  Task<> seal_old_data();
  void seal_oldest_file();

  StripeWriter& writer_;
  SpaceCredit& credit_;
  StripeIdAllocator& stripe_ids_;
  const uint64_t memory_limit_;

  Condition room_changed_;
  ByteCharge::Counter memory_{room_changed_};
  ByteCharge::Counter sealed_{room_changed_};
  ByteCharge::Counter backlog_{room_changed_};  // Sealed, and waiting for the window.
  Semaphore admission_{1};
  Condition admitted_;
  ByteCharge::Counter unadmitted_{admitted_};
  TimePoint queue_drain_deadline_ = TimePoint::min();

  uint64_t window_bytes_;
  Semaphore window_;

  std::list<UnsealedFile> unsealed_files_;  // Oldest first.
  Condition unsealed_file_added_;
  TaskScope tasks_;
};

}  // namespace dcfs::client
