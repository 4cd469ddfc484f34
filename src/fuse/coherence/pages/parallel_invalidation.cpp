#include "fuse/coherence/pages/parallel_invalidation.h"

#include <deque>
#include <mutex>
#include <thread>

#include "fuse/procfs/thread_inspection.h"
#include "fuse/transport/notifications.h"

namespace dcfs::fuse {
namespace {

// The threads share its ownership, because a blocked one can outlive the call.
class InvalidationQueue : public std::enable_shared_from_this<InvalidationQueue> {
 public:
  InvalidationQueue(int device, const std::vector<PageRange>& ranges, const ParallelInvalidationOptions& options)
      : device_(device), options_(options) {
    for (const PageRange& pages : ranges) queued_.push_back({pages, options.chunk_size});
  }

  bool is_finished() {
    const std::scoped_lock lock(mutex_);
    return queued_.empty() && thread_count_ == 0;
  }

  bool has_running_threads() {
    const std::scoped_lock lock(mutex_);
    return thread_count_ > blocked_thread_count_;
  }

  void cancel() {
    const std::scoped_lock lock(mutex_);
    queued_.clear();
  }

  void add_threads() {
    const std::scoped_lock lock(mutex_);
    while (!queued_.empty() && thread_count_ < options_.max_thread_count &&
           thread_count_ - blocked_thread_count_ < options_.running_thread_count) {
      try {
        std::thread(&InvalidationQueue::run_notifications, shared_from_this()).detach();
      } catch (const std::system_error&) {
        return;  // The next check repeats the attempt.
      }
      ++thread_count_;
    }
  }

  // A thread that only appears to be blocked costs redundant notifications.
  void split_blocked_ranges() {
    std::unique_lock lock(mutex_);
    const std::map<pid_t, PageRange> previous = std::exchange(previously_running_, running_);
    for (const auto& [thread_id, pages] : previous) {
      const auto is_running = [&] { return running_.contains(thread_id) && running_.at(thread_id) == pages; };
      if (!is_running()) continue;
      lock.unlock();
      const bool is_blocked = get_thread_status(thread_id).state != ThreadStatus::State::kRunnable;
      lock.lock();
      if (!is_blocked || !is_running()) continue;
      running_.erase(thread_id);
      ++blocked_thread_count_;
      if (pages.range.get_length() > page_size_) queued_.push_back({pages, page_size_});
    }
  }

 private:
  struct QueuedRange {
    PageRange pages;
    uint64_t chunk_size = 0;
  };

  void run_notifications() {
    const pid_t thread_id = ::gettid();
    std::unique_lock lock(mutex_);
    while (!queued_.empty() && thread_count_ - blocked_thread_count_ <= options_.running_thread_count) {
      const PageRange chunk = running_[thread_id] = take_chunk();
      lock.unlock();
      invalidate_page_range(device_, chunk.inode, chunk.range);
      lock.lock();
      if (running_.erase(thread_id) == 0) --blocked_thread_count_;
    }
    --thread_count_;
  }

  PageRange take_chunk() {
    auto& [pages, chunk_size] = queued_.front();
    const PageRange chunk{pages.inode, pages.range.intersect({pages.range.begin, pages.range.begin + chunk_size})};
    pages.range.begin = chunk.range.end;
    if (pages.range.is_empty()) queued_.pop_front();
    return chunk;
  }

  const int device_;
  const ParallelInvalidationOptions options_;
  const uint64_t page_size_ = ::getpagesize();
  std::mutex mutex_;
  std::deque<QueuedRange> queued_;
  std::map<pid_t, PageRange> running_;  // By thread, without the blocked ones.
  std::map<pid_t, PageRange> previously_running_;
  size_t thread_count_ = 0;
  size_t blocked_thread_count_ = 0;
};

}  // namespace

void invalidate_in_parallel(int device, const std::vector<PageRange>& ranges, const std::function<bool()>& is_cancelled,
                            const ParallelInvalidationOptions& options) {
  const auto queue = std::make_shared<InvalidationQueue>(device, ranges, options);
  while (!queue->is_finished() && !is_cancelled()) {
    queue->split_blocked_ranges();
    queue->add_threads();
    std::this_thread::sleep_for(queue->has_running_threads() ? options.check_interval : options.idle_check_interval);
  }
  queue->cancel();
}

}  // namespace dcfs::fuse
