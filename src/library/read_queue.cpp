#include "library/read_queue.h"

namespace dcfs::library {
namespace {

constexpr size_t kMaxRunningReadCount = 256;
constexpr uint64_t kMaxRunningBytes = 128 * kMiB;

}  // namespace

Result<size_t> ReadQueue::FinishedRead::copy_to_buffer() const {
  DCFS_RETURN_IF_ERROR(data);
  copy_chain(*data, read.buffer);
  return get_total_size(*data);
}

ReadQueue::ReadQueue(std::shared_ptr<Connection> connection, size_t depth)
    : connection_(std::move(connection)), depth_(depth), running_bytes_(kMaxRunningBytes) {
  connection_->add_shutdown_handler(this, [this] { fail_reads(); });
}

// The loop cancels the reads after it has run the functions that submit() has posted, or else in fail_reads().
ReadQueue::~ReadQueue() {
  std::ignore = connection_->run_task([this](FileSystem&) -> Task<Status> {
    tasks_.cancel();
    co_return {};
  });
  connection_->remove_shutdown_handler(this);
}

Status ReadQueue::submit(std::vector<Read> reads) {
  if (reads.empty()) return {};
  {
    const std::lock_guard lock(mutex_);
    if (is_shut_down_) return make_shutdown_error();
    const size_t used_count = waiting_.size() + started_.size() + finished_.size();
    if (reads.size() > depth_ - used_count) {
      return make_error(ErrorCode::kWouldBlock, "a queue of depth {} with {} reads has no space for {} more", depth_,
                        used_count, reads.size());
    }
    waiting_.insert(waiting_.end(), reads.begin(), reads.end());
  }
  // After an error, the caller would reuse the buffers of these reads.
  connection_->post_reliably([this, count = reads.size()] {
    const size_t target_count = std::min(reader_count_ + count, kMaxRunningReadCount);
    for (; reader_count_ < target_count; ++reader_count_) tasks_.spawn(run_reads());
  });
  return {};
}

Task<> ReadQueue::run_reads() {
  for (std::unique_lock lock(mutex_); !waiting_.empty(); lock.lock()) {
    const auto read = started_.insert(started_.end(), waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    const Semaphore::Permit permit = co_await running_bytes_.acquire(read->buffer.size());
    Result<BufferChain> data =
        co_await connection_->get_file_system().read(read->handle, read->offset, read->buffer.size());
    lock.lock();
    finished_.push_back({*read, std::move(data)});
    started_.erase(read);
    const bool should_wake = finished_.size() >= wake_count_ || (waiting_.empty() && started_.empty());
    if (should_wake) wake_count_ = SIZE_MAX;
    lock.unlock();
    if (should_wake) finished_changed_.notify_all();
    co_await yield_if_due();  // Reads of cached data never suspend.
  }
  --reader_count_;
}

void ReadQueue::fail_reads() {
  tasks_.cancel();
  const std::lock_guard lock(mutex_);
  is_shut_down_ = true;
  for (const Read& read : std::exchange(started_, {})) finished_.push_back({read, make_shutdown_error()});
  for (const Read& read : std::exchange(waiting_, {})) finished_.push_back({read, make_shutdown_error()});
  finished_changed_.notify_all();
}

std::vector<ReadQueue::FinishedRead> ReadQueue::take_finished(size_t min_count, size_t max_count,
                                                              std::optional<Duration> timeout) {
  std::unique_lock lock(mutex_);
  const auto is_ready = [&] {
    if (finished_.size() >= min_count || (waiting_.empty() && started_.empty())) return true;
    wake_count_ = std::min(wake_count_, min_count);
    return false;
  };
  if (timeout) {
    finished_changed_.wait_for(lock, *timeout, is_ready);
  } else {
    finished_changed_.wait(lock, is_ready);
  }
  const auto end = finished_.begin() + static_cast<ptrdiff_t>(std::min(max_count, finished_.size()));
  std::vector<FinishedRead> reads(std::make_move_iterator(finished_.begin()), std::make_move_iterator(end));
  finished_.erase(finished_.begin(), end);
  return reads;
}

}  // namespace dcfs::library
