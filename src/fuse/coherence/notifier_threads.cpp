#include "fuse/coherence/notifier_threads.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <thread>

#include "fuse/procfs/descriptor_table.h"
#include "fuse/procfs/private_descriptor_scope.h"
#include "runtime/async/event_loop.h"

namespace dcfs::fuse {
namespace {

// A further thread starts only if no job completes for a time that grows with their number.
constexpr size_t kBaseThreadCount = 8;
constexpr Duration kBlockedTime = 1ms;

}  // namespace

struct NotifierThreads::Queue {
  void run_jobs(int device, int completion_writer) {
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return is_stopped || !jobs.empty(); });
      if (is_stopped) return;
      const auto [id, job] = std::move(jobs.front());
      jobs.pop_front();
      lock.unlock();
      {
        const PrivateDescriptorScope descriptor_scope;
        job(device);
      }
      lock.lock();
      completed_ids.push_back(id);
      std::ignore = ::write(completion_writer, "", 1);  // A full pipe is readable already.
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::pair<uint64_t, Job>> jobs;
  std::vector<uint64_t> completed_ids;
  bool is_stopped = false;
};

NotifierThreads::NotifierThreads() : queue_(std::make_shared<Queue>()) {}

NotifierThreads::~NotifierThreads() {
  const std::scoped_lock lock(queue_->mutex);
  queue_->is_stopped = true;
  queue_->changed.notify_all();
}

Result<std::unique_ptr<NotifierThreads>> NotifierThreads::create(const ChannelState& channel,
                                                                 const SupervisorMemory& memory) {
  std::unique_ptr<NotifierThreads> threads(new NotifierThreads());
  DCFS_ASSIGN_OR_RETURN(threads->device_, open_descriptor("/dev/fuse", O_RDWR | O_NONBLOCK));
  if (::ioctl(threads->device_.get(), FUSE_DEV_IOC_CLONE, &channel.connection_descriptor) != 0) {
    return make_system_error(errno, "cannot clone /dev/fuse");
  }
  DCFS_RETURN_IF_ERROR(create_pipe(threads->completion_reader_, threads->completion_writer_));
  DCFS_ASSIGN_OR_RETURN(threads->supervisor_,
                        SupervisorProcess::start(threads->device_.get(), threads->completion_reader_.get(),
                                                 memory.get_descriptor(), channel.list_descriptors()));
  while (threads->thread_count_ < kBaseThreadCount) DCFS_RETURN_IF_ERROR(threads->add_thread());
  threads->tasks_.spawn(threads->receive_completions());
  threads->tasks_.spawn(threads->add_threads_while_all_are_blocked());
  return threads;
}

Status NotifierThreads::add_thread() {
  try {
    std::thread([queue = queue_, device = device_.get(), writer = completion_writer_.get()] {
      keep_only_descriptors({STDERR_FILENO, device, writer});
      queue->run_jobs(device, writer);
    }).detach();
  } catch (const std::system_error& error) {
    return make_system_error(error.code().value(), "cannot start a thread");
  }
  ++thread_count_;
  return {};
}

Task<> NotifierThreads::add_threads_while_all_are_blocked() {
  while (true) {
    while (thread_count_ >= completion_handlers_.size()) co_await job_queued_.wait();
    const uint64_t completed_count = last_job_id_ - completion_handlers_.size();
    co_await sleep_for(kBlockedTime * thread_count_ / kBaseThreadCount);
    // At the limit of threads, the next iteration repeats the attempt.
    if (completed_count == last_job_id_ - completion_handlers_.size()) std::ignore = add_thread();
  }
}

void NotifierThreads::start(Job job, std::function<void()> on_completion) {
  completion_handlers_[++last_job_id_] = std::move(on_completion);
  if (thread_count_ < completion_handlers_.size()) job_queued_.notify_all();
  const std::scoped_lock lock(queue_->mutex);
  queue_->jobs.emplace_back(last_job_id_, std::move(job));
  queue_->changed.notify_one();
}

Task<> NotifierThreads::run(Job job) {
  const Future<bool> completion;
  start(std::move(job), [completion] { completion.set(true); });
  co_await completion.wait();
}

Task<> NotifierThreads::receive_completions() {
  DescriptorWatcher watcher(completion_reader_.get());
  while (true) {
    co_await watcher.wait_readable();
    std::array<char, 256> bytes{};
    std::ignore = ::read(completion_reader_.get(), bytes.data(), bytes.size());
    std::vector<uint64_t> ids;
    {
      const std::scoped_lock lock(queue_->mutex);
      ids.swap(queue_->completed_ids);
    }
    for (const uint64_t id : ids) completion_handlers_.extract(id).mapped()();
  }
}

}  // namespace dcfs::fuse
