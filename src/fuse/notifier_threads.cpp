#include "fuse/notifier_threads.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spawn.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <csignal>
#include <deque>

#include <set>
#include <span>
#include <thread>

#include "fuse/block_mount.h"
#include "runtime/event_loop.h"

namespace dcfs::fuse {
namespace {

// The kernel requires room for the largest request.
constexpr size_t kDrainBufferSize = 2 * kMiB;
// A further thread starts only if no job completes for a time that grows with their number.
constexpr size_t kBaseThreadCount = 8;
constexpr Duration kBlockedTime = 1ms;

// Gives the calling thread its own descriptor table, with only `kept` and its mount namespace in it.
void keep_only_descriptors(const std::set<int>& kept) {
  DCFS_CHECK(::close_range(*kept.rbegin() + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0);
  int first = 0;
  for (const int descriptor : kept) {
    if (first < descriptor) ::close_range(first, descriptor - 1, 0);
    first = descriptor + 1;
  }
  pin_mount_namespace().release();  // It ends with the table.
}

Status create_pipe(UniqueDescriptor& reader, UniqueDescriptor& writer) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return make_system_error(errno, "cannot create a pipe");
  reader = UniqueDescriptor(ends[0]);
  writer = UniqueDescriptor(ends[1]);
  return {};
}

// Only SIGKILL ends the child early, and not one to the parent's process group.
Status spawn_request_drain(const std::array<int, 3>& descriptors) {
  std::vector<std::string> arguments{"dcfs", kRequestDrainCommand};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int descriptor : descriptors) {
    posix_spawn_file_actions_adddup2(&actions, descriptor, descriptor);
    arguments.push_back(std::to_string(descriptor));
  }
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  sigset_t all_signals;
  sigfillset(&all_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &all_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSID);
  const int error = posix_spawn(nullptr, "/proc/self/exe", &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error == 0 ? Status() : make_system_error(error, "cannot run /proc/self/exe");
}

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
      job(device);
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

Result<std::unique_ptr<NotifierThreads>> NotifierThreads::create(int device) {
  std::unique_ptr<NotifierThreads> threads(new NotifierThreads());
  DCFS_ASSIGN_OR_RETURN(threads->device_, open_descriptor("/dev/fuse", O_RDWR | O_NONBLOCK));
  if (::ioctl(threads->device_.get(), FUSE_DEV_IOC_CLONE, &device) != 0) {
    return make_system_error(errno, "cannot clone /dev/fuse");
  }
  UniqueDescriptor lifetime_reader;
  DCFS_RETURN_IF_ERROR(create_pipe(lifetime_reader, threads->lifetime_writer_));
  DCFS_RETURN_IF_ERROR(create_pipe(threads->completion_reader_, threads->completion_writer_));
  DCFS_RETURN_IF_ERROR(
      spawn_request_drain({threads->device_.get(), lifetime_reader.get(), threads->completion_reader_.get()}));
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

void run_request_drain(int device, int lifetime, int completions) {
  keep_only_descriptors({device, lifetime, completions});
  pollfd parent{.fd = lifetime};
  while (::poll(&parent, 1, -1) < 0) DCFS_CHECK(errno == EINTR);
  std::vector<fuse_in_header> request(kDrainBufferSize / sizeof(fuse_in_header));
  std::array<pollfd, 2> entries{{{.fd = completions}, {.fd = device, .events = POLLIN}}};
  while (::poll(entries.data(), entries.size(), -1) >= 0 && entries[0].revents == 0) {
    if (::read(device, request.data(), std::span(request).size_bytes()) > 0) {
      const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = request.front().unique};
      std::ignore = ::write(device, &reply, sizeof(reply));  // Some requests take no reply.
    } else if (errno != EAGAIN) {
      return;
    }
  }
}

}  // namespace dcfs::fuse
