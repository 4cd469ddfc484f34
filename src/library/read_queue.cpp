#include "library/read_queue.h"

namespace dcfs::library {

Result<size_t> ReadQueue::FinishedRead::copy_to_buffer() const {
  DCFS_RETURN_IF_ERROR(data);
  copy_chain(*data, read.buffer);
  return get_total_size(*data);
}

// The loop runs this after the functions that submit() has posted.
ReadQueue::~ReadQueue() {
  connection_->get_loop().run_function([this] { tasks_.cancel(); });
}

Status ReadQueue::submit(std::vector<Read> reads) {
  if (reads.empty()) return {};
  {
    const std::lock_guard lock(mutex_);
    if (const size_t used_count = running_count_ + finished_.size(); reads.size() > depth_ - used_count) {
      return make_error(ErrorCode::kWouldBlock, "a queue of depth {} with {} reads has no room for {} more", depth_,
                        used_count, reads.size());
    }
    running_count_ += reads.size();
  }
  connection_->get_loop().post([this, reads = std::move(reads)] {
    for (const Read& read : reads) tasks_.spawn(run_read(read));
  });
  return {};
}

Task<> ReadQueue::run_read(Read read) {
  Result<BufferChain> data = co_await connection_->get_file_system().read(read.handle, read.offset, read.buffer.size());
  std::unique_lock lock(mutex_);
  finished_.push_back({read, std::move(data)});
  if (--running_count_ > 0 && finished_.size() < wake_count_) co_return;
  wake_count_ = SIZE_MAX;
  lock.unlock();
  finished_changed_.notify_all();
}

std::vector<ReadQueue::FinishedRead> ReadQueue::take_finished(size_t min_count, size_t max_count,
                                                              std::optional<Duration> timeout) {
  std::unique_lock lock(mutex_);
  const auto is_ready = [&] {
    if (finished_.size() >= min_count || running_count_ == 0) return true;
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
