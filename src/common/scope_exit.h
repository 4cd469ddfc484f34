#pragma once

#include <utility>

namespace dcfs::client {

// Calls a function when the scope ends, which includes the cancellation of its coroutine.
template <typename Function>
class ScopeExit {
 public:
  explicit ScopeExit(Function function) : function_(std::move(function)) {}
  ScopeExit(const ScopeExit&) = delete;
  ScopeExit& operator=(const ScopeExit&) = delete;
  ~ScopeExit() { function_(); }

 private:
  Function function_;
};

}  // namespace dcfs::client
