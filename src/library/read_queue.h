#pragma once

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>

#include "library/connection.h"

namespace dcfs::library {

// Runs batches of reads on the event loop, with one wake-up per batch in each direction. Thread-safe.
// Only a bounded number run at a time, because the timeout of a read begins when it starts.
class ReadQueue {
 public:
  struct Read {
    FileHandle handle = 0;
    uint64_t offset = 0;
    std::span<uint8_t> buffer;
    uint64_t user_data = 0;
  };
  struct FinishedRead {
    // Returns the byte count.
    Result<size_t> copy_to_buffer() const;

    Read read;
    Result<BufferChain> data;
  };

  ReadQueue(std::shared_ptr<Connection> connection, size_t depth);
  // Cancels the reads.
  ~ReadQueue();

  Connection& get_connection() const { return *connection_; }
  // Returns kWouldBlock, and starts nothing, if the reads would exceed the depth.
  Status submit(std::vector<Read> reads);
  // Waits until `min_count` reads have finished, or all of them, or for `timeout`. Removes up to `max_count`.
  std::vector<FinishedRead> take_finished(size_t min_count, size_t max_count, std::optional<Duration> timeout);

 private:
  Task<> run_reads();
  void fail_reads();

  const std::shared_ptr<Connection> connection_;
  const size_t depth_;
  std::mutex mutex_;
  std::condition_variable finished_changed_;
  std::deque<Read> waiting_;  // Not started yet.
  std::list<Read> started_;
  bool is_shut_down_ = false;
  std::deque<FinishedRead> finished_;
  size_t wake_count_ = SIZE_MAX;  // The smallest `min_count` since the waiters were last woken.
  // The next three belong to the loop.
  Semaphore running_bytes_;
  size_t reader_count_ = 0;
  TaskScope tasks_;
};

}  // namespace dcfs::library
