#pragma once

#include <functional>
#include <memory>

#include "runtime/async/task_scope.h"

namespace dcfs {

// Runs functions on one executor, its owner, for any executor. A function may outlive its sender, so it must own what
// it uses, except for objects that outlive the mailbox. Its captures and its result may be destroyed on either thread:
// values and buffers qualify, but no task, permit or other object that belongs to an executor.
//
// send() and call() are thread-safe. Called by the owner, they invoke the function directly. The executors of all
// callers must outlive the mailbox.
class Mailbox {
 public:
  // The current executor is the owner.
  Mailbox();
  Mailbox(const Mailbox&) = delete;
  Mailbox& operator=(const Mailbox&) = delete;
  // Must run on the owner. Drops the queued messages and cancels the running calls, which then never return.
  ~Mailbox();

  bool is_owner_current() const { return &Executor::get_current() == &owner_; }

  // `message` runs before any function that this thread passes to send() or call() later.
  void send(std::function<void()> message) const;

  // Awaits the Task that `function` returns on the owner, in the caller's traffic class. The calls of one thread and
  // class start in order. A cancellation is a message: the task may still run, and even complete, after it.
  template <typename Function>
  std::invoke_result_t<Function&> call(Function function) const {
    if (is_owner_current()) co_return co_await function();
    const auto runner = std::make_shared<detail::TaskRunner<Function>>(std::move(function));
    co_await call_remotely([runner] { return runner->run(); });
    co_return runner->take_result();
  }

 private:
  struct Call;
  struct State;

  Task<> call_remotely(std::function<Task<>()> function) const;

  Executor& owner_;
  const std::shared_ptr<State> state_;  // Shared with the posts to the owner and with the suspended callers.
};

}  // namespace dcfs
