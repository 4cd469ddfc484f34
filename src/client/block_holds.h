#pragma once

#include <functional>
#include <map>
#include <optional>

#include "client/call_continuation.h"
#include "client/range_set.h"
#include "client/write_scheduler.h"

namespace dcfs::client {

struct HandleState;

// Keeps a block atomic when the kernel may have cut a system call inside it, and keeps the parts of an append adjacent.
// The request is answered, and whatever conflicts with the block waits for the thread's next request, or until the
// thread has evidently left the call.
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
  CallContinuation call;  // Of the last request.

  // Set between two requests.
  struct Gap {
    TimePoint start_time;
    std::optional<Duration> initial_cpu_time;  // Of the thread, when it was first seen runnable.
    bool has_thread_left = false;              // According to the last check.
  };
  std::optional<Gap> gap;
};

// The holds on one file, at most one per thread.
class BlockHolds {
 public:
  using Predicate = std::function<bool(const BlockHold&)>;

  // `finish_write` receives each write hold before it ends. Timeouts are postponed while `are_requests_delayed`.
  BlockHolds(std::function<void(BlockHold&)> finish_write, std::function<bool()> are_requests_delayed)
      : finish_write_(std::move(finish_write)), are_requests_delayed_(std::move(are_requests_delayed)) {}

  // Ends the thread's previous hold. The new one starts as after begin_request().
  BlockHold& add(uint64_t thread_id, BlockHold::Kind kind);
  BlockHold* find(uint64_t thread_id);
  // Keeps `hold` while a request of its thread is being served.
  void begin_request(BlockHold& hold);
  // Starts the timeout after a request of `length` bytes, or ends the thread's hold if others have waited too long.
  void finish_request(const CallContinuation& call, uint64_t length);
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
  bool may_be_in_call(BlockHold& hold) const;
  Task<> expire_holds();

  const std::function<void(BlockHold&)> finish_write_;
  const std::function<bool()> are_requests_delayed_;
  std::map<uint64_t, BlockHold> holds_;  // By thread id.
  uint64_t last_id_ = 0;
  bool is_timer_running_ = false;
  Condition changed_;
  TaskScope timer_;
};

}  // namespace dcfs::client
