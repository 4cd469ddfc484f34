#pragma once

#include <memory>

#include "common/status.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace dcfs {

// Runs the task that `handler` returns in `leader_scope`, so that it can use the leader's state until it ends, whatever
// happens to the caller. Returns kNotLeader if the scope is cancelled first.
template <typename Response, typename Handler>
Task<Result<Response>> run_in_leader_scope(TaskScope& leader_scope, Handler handler) {
  struct PendingReply {
    ~PendingReply() {
      if (!result.is_ready()) result.set(Status(ErrorCode::kNotLeader, "the server stopped leading during the call"));
    }
    Future<Result<Response>> result;
  };
  auto reply = std::make_unique<PendingReply>();
  const Future<Result<Response>> result = reply->result;
  leader_scope.spawn([handler = std::move(handler), reply = std::move(reply)]() mutable -> Task<> {
    reply->result.set(co_await handler());
  });
  return result.wait();
}

}  // namespace dcfs
