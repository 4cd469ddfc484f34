#include "runtime/event_loop.h"

#include <pthread.h>

#include <array>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <ctime>
#include <thread>

namespace dcfs {
namespace {

namespace asio = boost::asio;

constexpr size_t kMaxWorkerCount = 8;
constexpr size_t kMaxThreadNameLength = 15;
// A chain of wakeups runs without polling for I/O in between, but only for this long.
constexpr Duration kMaxTimeBetweenPolls = 100us;

// Starts a thread only when all the existing ones are busy. Destruction waits for the submitted work.
class WorkerPool {
 public:
  ~WorkerPool() { work_guard_.reset(); }

  void submit(asio::io_context& completion_context, std::function<void()> work, std::function<void()> on_completion) {
    if (++pending_count_ > threads_.size() && threads_.size() < kMaxWorkerCount) {
      threads_.emplace_back([this] { context_.run(); });
    }
    asio::post(context_,
               [this, &completion_context, work = std::move(work), on_completion = std::move(on_completion)]() mutable {
                 std::exchange(work, nullptr)();
                 --pending_count_;
                 asio::post(completion_context, std::move(on_completion));
               });
  }

 private:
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

}  // namespace

struct EventLoop::State {
  asio::io_context context{1};
  asio::steady_timer timer{context};
  TimePoint timer_deadline = TimePoint::max();
  bool is_turn_pending = false;
  std::mt19937_64 random = create_seeded_generator();
  std::optional<WorkerPool> workers;
  TaskScope scope;
  std::thread thread;
};

EventLoop::EventLoop(std::string thread_name) : state_(std::make_unique<State>()) {
  state_->thread = std::thread([this, thread_name = std::move(thread_name)] { run_thread(thread_name); });
}

EventLoop::~EventLoop() {
  post([this] { state_->context.stop(); });
  state_->thread.join();
}

void EventLoop::run_thread(const std::string& thread_name) {
  pthread_setname_np(pthread_self(), thread_name.substr(0, kMaxThreadNameLength).c_str());
  block_sigpipe();
  const Activation activation(*this);
  const auto work_guard = asio::make_work_guard(state_->context);
  state_->context.run();
  state_->scope.cancel();
  state_->workers.reset();
}

void EventLoop::run_function(const std::function<void()>& function) {
  run_task([&]() -> Task<> { co_return function(); });
}

void EventLoop::run_to_completion(Task<> task) {
  DCFS_CHECK(!state_->context.get_executor().running_in_this_thread());
  // The loop owns the promise, because set_value may still be running when the caller returns.
  const auto run = [](Task<> inner, std::promise<void> finished) -> Task<> {
    co_await Task<>(std::move(inner));
    finished.set_value();
  };
  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  asio::post(state_->context, [this, root = run(std::move(task), std::move(promise))]() mutable {
    state_->scope.spawn(std::move(root));
  });
  future.wait();
}

// steady_clock stops while the machine is suspended, so a lease would seem valid long after its peer has ended it.
TimePoint EventLoop::get_time() const {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + std::chrono::nanoseconds(now.tv_nsec));
}

int64_t EventLoop::get_wall_time() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::mt19937_64& EventLoop::get_random() { return state_->random; }

void EventLoop::post(std::function<void()> function) { asio::post(state_->context, std::move(function)); }

void EventLoop::submit_blocking(std::function<void()> work, std::function<void()> on_completion) {
  if (!state_->workers) state_->workers.emplace();
  state_->workers->submit(state_->context, std::move(work), std::move(on_completion));
}

// The timer is only ever moved to an earlier time. Most deadlines are cancelled, and one needless wakeup is cheaper
// than a system call for each of them.
void EventLoop::request_turn() {
  if (state_->is_turn_pending) return;
  const TimePoint time = get_next_turn_time();
  if (time == TimePoint::min()) {
    state_->is_turn_pending = true;
    asio::post(state_->context, [this] { run_turns(); });
  } else if (time < state_->timer_deadline) {
    state_->timer_deadline = time;
    state_->timer.expires_after(time - get_time());
    state_->timer.async_wait([this](const boost::system::error_code& error) {
      if (error) return;
      state_->timer_deadline = TimePoint::max();
      if (!state_->is_turn_pending) run_turns();
    });
  }
}

void EventLoop::run_turns() {
  state_->is_turn_pending = true;
  const TimePoint poll_time = get_time() + kMaxTimeBetweenPolls;
  do {
    run_turn();
  } while (get_next_turn_time() == TimePoint::min() && get_time() < poll_time);
  state_->is_turn_pending = false;
  request_turn();
}

// Shared with Asio's handlers, which run after a cancelled wait and even after the watcher's destruction.
struct DescriptorWatcher::State : std::enable_shared_from_this<State> {
  struct Direction {
    asio::posix::descriptor_base::wait_type wait_type;
    bool is_armed = false;
    Condition ready;
  };

  State(asio::io_context& context, int native_descriptor) : descriptor(context, native_descriptor) {}

  Task<> wait_until_ready(Direction& direction) {
    if (!std::exchange(direction.is_armed, true)) {
      descriptor.async_wait(direction.wait_type,
                            [self = shared_from_this(), &direction](const boost::system::error_code& error) {
                              direction.is_armed = false;
                              if (error != asio::error::operation_aborted) direction.ready.notify_all();
                            });
    }
    return direction.ready.wait();
  }

  asio::posix::stream_descriptor descriptor;
  Direction read{asio::posix::descriptor_base::wait_read};
  Direction write{asio::posix::descriptor_base::wait_write};
};

DescriptorWatcher::DescriptorWatcher(int descriptor) {
  auto* loop = dynamic_cast<EventLoop*>(&Executor::get_current());
  DCFS_CHECK(loop != nullptr);
  state_ = std::make_shared<State>(loop->state_->context, descriptor);
}

DescriptorWatcher::~DescriptorWatcher() { state_->descriptor.release(); }

Task<> DescriptorWatcher::wait_readable() { co_await state_->wait_until_ready(state_->read); }

Task<> DescriptorWatcher::wait_writable() { co_await state_->wait_until_ready(state_->write); }

}  // namespace dcfs
