#include "runtime/async/mailbox.h"

#include <mutex>
#include <utility>
#include <vector>

#include "common/check.h"

namespace dcfs {

// Its task keeps it alive. It is linked into State::running_calls for as long as that task exists.
struct Mailbox::Call : ListHook, std::enable_shared_from_this<Call> {
  // Both run on the owner.
  void start() {
    const auto run = [self = shared_from_this(), function = std::exchange(function, nullptr)]() -> Task<> {
      co_await function();
      self->unlink();
      self->caller.post([completion = self->completion] { completion.set(true); });
    };
    scope.spawn(run, traffic_class);
  }
  void cancel() {
    const std::shared_ptr<Call> self = shared_from_this();
    unlink();
    scope.cancel();
  }

  // These belong to the owner's thread.
  std::function<Task<>()> function;
  TaskScope scope;

  Executor& caller = Executor::get_current();
  const TrafficClass traffic_class = caller.get_traffic_class();
  const Future<bool> completion;  // Only the caller's thread sets or awaits it.
};

struct Mailbox::State : std::enable_shared_from_this<State> {
  explicit State(Executor& executor) : owner(executor) {}

  // One post to the owner covers all the messages that arrive before it runs.
  void push_message(std::function<void()> message) {
    const std::lock_guard lock(mutex);
    if (is_closed) return;
    messages.push_back(std::move(message));
    if (messages.size() == 1) owner.post([self = shared_from_this()] { self->deliver_messages(); });
  }

  void deliver_messages() {
    std::unique_lock lock(mutex);
    const std::vector<std::function<void()>> batch = std::exchange(messages, {});
    lock.unlock();
    for (const std::function<void()>& message : batch) message();
  }

  void close() {
    std::unique_lock lock(mutex);
    is_closed = true;
    const std::vector<std::function<void()>> dropped_messages = std::exchange(messages, {});
    lock.unlock();
    while (!running_calls.empty()) running_calls.back().cancel();
  }

  Executor& owner;
  IntrusiveList<Call> running_calls;  // Belongs to the owner's thread.

  std::mutex mutex;
  std::vector<std::function<void()>> messages;
  bool is_closed = false;
};

Mailbox::Mailbox() : owner_(Executor::get_current()), state_(std::make_shared<State>(owner_)) {}

Mailbox::~Mailbox() { state_->close(); }

void Mailbox::send(std::function<void()> message) const {
  if (is_owner_current()) return message();
  state_->push_message(std::move(message));
}

Task<> Mailbox::call_remotely(std::function<Task<>()> function) const {
  struct CancellationGuard {
    ~CancellationGuard() {
      if (!call->completion.is_ready()) state->push_message([call = call] { call->cancel(); });
    }

    std::shared_ptr<State> state;
    std::shared_ptr<Call> call;
  };
  const CancellationGuard guard{state_, std::make_shared<Call>()};
  guard.call->function = std::move(function);
  state_->push_message([&state = *state_, call = guard.call] {
    state.running_calls.push_back(*call);
    call->start();
  });
  co_await guard.call->completion.wait();
}

}  // namespace dcfs
