#pragma once

#include <functional>
#include <map>
#include <optional>

#include "client/range_set.h"
#include "client/write_scheduler.h"

namespace dcfs::client {

struct HandleState;

// Keeps a block atomic when the kernel cuts a system call inside it. It is unknown whether the call continues, so the
// request is answered, and whatever conflicts with the block waits for the thread's next request or for a timeout.
struct BlockHold {
  enum class Kind { kRead, kWrite, kAppend };

  Kind kind = Kind::kRead;
  Range range;              // The cut block, and for an append everything after it.
  uint64_t cut_offset = 0;  // Where the thread's next request would start.
  // Of a write: its bytes in the block, which end at `cut_offset` and are not yet buffered.
  // Of a read: the rest of the block.
  Buffer data;
  bool is_flushed = false;  // A synchronous write has buffered its bytes in the block all the same.
  WriteReservation reservation;
  uint64_t write_sequence = 0;
  const HandleState* writer = nullptr;
  // Of the session, when a read took its snapshot.
  uint64_t term = 0;
  uint64_t expiry_count = 0;

  uint64_t id = 0;
  TimePoint deadline{};
  std::optional<TimePoint> contended_since;  // When another operation began to wait for it.
  uint64_t last_request_length = 0;
};

// The holds on one file, at most one per thread.
class BlockHolds {
 public:
  using Predicate = std::function<bool(const BlockHold&)>;

  // `buffer_data` receives each write hold before it ends. Timeouts are postponed while `are_requests_delayed`.
  BlockHolds(std::function<void(BlockHold&)> buffer_data, std::function<bool()> are_requests_delayed)
      : buffer_data_(std::move(buffer_data)), are_requests_delayed_(std::move(are_requests_delayed)) {}

  // Ends the thread's previous hold. The new one starts as after begin_request().
  BlockHold& add(uint64_t thread_id, BlockHold::Kind kind);
  BlockHold* find(uint64_t thread_id);
  // Keeps `hold` while a request of its thread is being served.
  void begin_request(BlockHold& hold);
  // Starts the timeout after a request of `length` bytes, or ends the thread's hold if others have waited too long.
  void finish_request(uint64_t thread_id, uint64_t length);
  // Starts the timeout for the thread's next request again.
  void restart_idle_timeout(BlockHold& hold);
  void end(uint64_t thread_id);
  void end_if(const Predicate& predicate);

  bool is_empty() const { return holds_.empty(); }
  bool contains(const Predicate& predicate) const;
  // The highest cut offset of a write, or 0.
  uint64_t get_written_end() const;
  // Waits for the end of the holds that now exist and satisfy `predicate`. Later ones cannot starve the caller.
  Task<> wait_for_existing(Predicate predicate);

 private:
  void set_timeout(BlockHold& hold, Duration timeout);
  Task<> expire_holds();

  const std::function<void(BlockHold&)> buffer_data_;
  const std::function<bool()> are_requests_delayed_;
  std::map<uint64_t, BlockHold> holds_;  // By thread id.
  uint64_t last_id_ = 0;
  bool is_timer_running_ = false;
  Condition changed_;
  TaskScope timer_;
};

}  // namespace dcfs::client
