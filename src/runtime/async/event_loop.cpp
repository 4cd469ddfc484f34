#include "runtime/async/event_loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <cerrno>
#include <csignal>
#include <ctime>
#include <mutex>
#include <set>
#include <span>
#include <system_error>
#include <thread>

#include "common/files.h"
#include "runtime/async/run_queue_monitor.h"

namespace dcfs {
namespace {

namespace asio = boost::asio;

constexpr size_t kMaxWorkerCount = 8;
constexpr size_t kMaxThreadNameLength = 15;
constexpr size_t kMaxEventsPerTurn = 128;

// Starts a thread only when all the existing ones are busy. Destruction waits for the submitted work.
class WorkerPool {
 public:
  ~WorkerPool() { work_guard_.reset(); }

  void submit(Executor& executor, std::function<void()> work, std::function<void()> on_completion) {
    if (++pending_count_ > threads_.size() && threads_.size() < kMaxWorkerCount) start_thread();
    asio::post(context_, [this, &executor, work = std::move(work), on_completion = std::move(on_completion)]() mutable {
      std::exchange(work, nullptr)();
      --pending_count_;
      executor.post(std::move(on_completion));
    });
    if (threads_.empty()) context_.poll();
  }

 private:
  // At the limit of threads, the existing ones do the work, or else the caller does.
  void start_thread() {
    try {
      threads_.emplace_back([this] { context_.run(); });
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    }
  }

  asio::io_context context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  std::atomic<size_t> pending_count_ = 0;
  std::vector<std::jthread> threads_;
};

std::mt19937_64 create_seeded_generator() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

// OpenSSL writes without MSG_NOSIGNAL, and a library must not change its host process's signal dispositions.
void block_sigpipe() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

int check_system_call(int result, std::string_view name) {
  if (result < 0) fail_check(make_system_error(errno, name).get_message());
  return result;
}

int check_resource(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

}  // namespace

struct EventLoop::State {
  State() {
    // They are edge-triggered, so they never have to be read.
    for (const int descriptor : {timer.get(), wake_up.get()}) {
      epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
      check_resource(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
    }
  }

  // The timer is only ever moved to an earlier time. Most deadlines are cancelled, and one needless wakeup is cheaper
  // than a system call for each of them.
  void set_timer(TimePoint deadline, TimePoint now) {
    if (now < timer_deadline && timer_deadline <= deadline) return;
    timer_deadline = deadline;
    const Duration time = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {time / 1s, time % 1s / 1ns}};
    check_system_call(timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr), "timerfd_settime");
  }

  // Returns false if a function has been posted.
  bool try_begin_sleep() {
    const std::lock_guard lock(mutex);
    return is_sleeping = posted_functions.empty();
  }

  std::vector<std::function<void()>> take_posted_functions() {
    const std::lock_guard lock(mutex);
    is_sleeping = false;
    return std::exchange(posted_functions, {});
  }

  const UniqueDescriptor epoll{check_resource(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  const UniqueDescriptor timer{check_resource(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create")};
  const UniqueDescriptor wake_up{check_resource(eventfd(0, EFD_CLOEXEC), "eventfd")};
  TimePoint timer_deadline = TimePoint::max();
  bool is_stopped = false;
  std::set<int> watched_descriptors;

  std::mutex mutex;  // Guards the next two.
  std::vector<std::function<void()>> posted_functions;
  bool is_sleeping = false;

  std::mt19937_64 random = create_seeded_generator();
  std::optional<WorkerPool> workers;
  TaskScope scope;
  std::thread thread;
};

EventLoop::EventLoop(std::string thread_name) : state_(std::make_unique<State>()) {
  state_->thread = std::thread([this, thread_name = std::move(thread_name)] { run_thread(thread_name); });
}

EventLoop::~EventLoop() {
  post([this] { state_->is_stopped = true; });
  state_->thread.join();
}

void EventLoop::run_thread(const std::string& thread_name) {
  pthread_setname_np(pthread_self(), thread_name.substr(0, kMaxThreadNameLength).c_str());
  block_sigpipe();
  const Activation activation(*this);
  RunQueueMonitor monitor;  // NOLINT(misc-const-correctness): run_turn() changes it.
  while (!state_->is_stopped) {
    run_turn();
    handle_events(get_next_turn_time());
  }
  state_->scope.cancel();
  state_->workers.reset();
}

void EventLoop::run_function(const std::function<void()>& function) {
  run_task([&]() -> Task<> { co_return function(); });
}

void EventLoop::run_to_completion(Task<> task) {
  DCFS_CHECK(std::this_thread::get_id() != state_->thread.get_id());
  // The loop owns the promise, because set_value may still be running when the caller returns.
  const auto run = [](Task<> inner, std::promise<void> finished) -> Task<> {
    co_await Task<>(std::move(inner));
    finished.set_value();
  };
  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  post([&] { state_->scope.spawn(run(std::move(task), std::move(promise))); });
  future.wait();
}

// steady_clock stops while the machine is suspended, so a lease would seem valid long after its peer has ended it.
TimePoint EventLoop::get_time() const {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec));
}

Duration EventLoop::get_cpu_time() const {
  timespec time{};
  DCFS_CHECK(::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

int64_t EventLoop::get_wall_time() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::mt19937_64& EventLoop::get_random() { return state_->random; }

void EventLoop::post(std::function<void()> function) {
  const std::lock_guard lock(state_->mutex);
  state_->posted_functions.push_back(std::move(function));
  // Under the lock, because the function may lead to the destruction of the loop.
  if (std::exchange(state_->is_sleeping, false)) eventfd_write(state_->wake_up.get(), 1);
}

void EventLoop::submit_blocking(std::function<void()> work, std::function<void()> on_completion) {
  if (!state_->workers) state_->workers.emplace();
  state_->workers->submit(*this, std::move(work), std::move(on_completion));
}

void EventLoop::close_inherited_descriptors() {
  for (const int descriptor : state_->watched_descriptors) close(descriptor);
  for (const int descriptor : {state_->epoll.get(), state_->timer.get(), state_->wake_up.get()}) close(descriptor);
}

void EventLoop::handle_events(TimePoint deadline) {
  const TimePoint now = get_time();
  const bool is_sleeping = deadline > now && state_->try_begin_sleep();
  if (is_sleeping) state_->set_timer(deadline, now);
  std::array<epoll_event, kMaxEventsPerTurn> events;
  int event_count = epoll_wait(state_->epoll.get(), events.data(), events.size(), is_sleeping ? -1 : 0);
  if (event_count < 0 && errno == EINTR) event_count = 0;
  for (const epoll_event& event : std::span(events).first(check_system_call(event_count, "epoll_wait"))) {
    if (auto* watcher = static_cast<DescriptorWatcher*>(event.data.ptr)) watcher->handle_events(event.events);
  }
  // After the events, because a function may destroy a watcher.
  for (std::function<void()>& function : state_->take_posted_functions()) std::exchange(function, nullptr)();
}

DescriptorWatcher::DescriptorWatcher(int descriptor) : descriptor_(descriptor) {
  auto* loop = dynamic_cast<EventLoop*>(&Executor::get_current());
  DCFS_CHECK(loop != nullptr);
  loop_state_ = loop->state_.get();
  loop_state_->watched_descriptors.insert(descriptor_);
  register_events(EPOLL_CTL_ADD);
}

DescriptorWatcher::~DescriptorWatcher() {
  loop_state_->watched_descriptors.erase(descriptor_);
  check_system_call(epoll_ctl(loop_state_->epoll.get(), EPOLL_CTL_DEL, descriptor_, nullptr), "epoll_ctl");
}

Task<> DescriptorWatcher::wait_readable() {
  register_events(EPOLL_CTL_MOD);
  co_await readable_.wait();
}

Task<> DescriptorWatcher::wait_writable() {
  has_waiting_writer_ = true;
  register_events(EPOLL_CTL_MOD);
  co_await writable_.wait();
}

Task<> DescriptorWatcher::wait_for_new_input() {
  if (!has_new_input_) co_await readable_.wait();
  // The end of the input has no event of its own if it arrives together with the last bytes.
  has_new_input_ = has_input_ended_;
}

void DescriptorWatcher::register_events(int operation) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  if (has_waiting_writer_) event.events |= EPOLLOUT;
  check_system_call(epoll_ctl(loop_state_->epoll.get(), operation, descriptor_, &event), "epoll_ctl");
}

void DescriptorWatcher::handle_events(uint32_t events) {
  has_input_ended_ = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  if (has_input_ended_ || (events & EPOLLIN) != 0) {
    has_new_input_ = true;
    readable_.notify_all();
  }
  if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) {
    has_waiting_writer_ = false;
    writable_.notify_all();
  }
}

}  // namespace dcfs
