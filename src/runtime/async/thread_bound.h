#pragma once

#include <optional>
#include <utility>

#include "common/check.h"
#include "runtime/async/mailbox.h"

namespace dcfs {

// Owns an object that is created, used and destroyed on one executor. Other threads reach it through a Mailbox, whose
// rules apply to send() and call().
//
// The constructor and the destructor block until that executor has run them. Of any two threads, only one may do this
// for the other, or they could deadlock.
template <typename T>
class ThreadBound {
 public:
  template <typename... Arguments>
  explicit ThreadBound(Executor& executor, Arguments&&... arguments) : executor_(executor) {
    run_on_executor([&] {
      object_.emplace(std::forward<Arguments>(arguments)...);
      mailbox_.emplace();
    });
  }

  ~ThreadBound() {
    run_on_executor([this] {
      mailbox_.reset();
      object_.reset();
    });
  }

  // Only for the object's own executor.
  T& get_local() {
    DCFS_CHECK(mailbox_->is_owner_current());
    return *object_;
  }

  // Runs `function(object)`, without waiting for it.
  template <typename Function>
  void send(Function function) {
    mailbox_->send([this, function = std::move(function)]() mutable { function(*object_); });
  }

  // Awaits the Task that `function(object)` returns.
  template <typename Function>
  auto call(Function function) {
    return mailbox_->call([this, function = std::move(function)]() mutable { return function(*object_); });
  }

 private:
  void run_on_executor(const std::function<void()>& function) {
    if (&Executor::get_current() == &executor_) return function();
    executor_.run_function(function);
  }

  Executor& executor_;
  std::optional<T> object_;
  std::optional<Mailbox> mailbox_;
};

}  // namespace dcfs
