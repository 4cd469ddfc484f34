#pragma once

#include <functional>

#include "metadata/leader/leadership.h"

namespace dcfs::metadata {

using MutationAttempt = std::function<Task<Result<proto::Outcome>>()>;

// Executes a client's mutation at most once. A retry waits for the original and gets its outcome. `attempt` proposes a
// command from make_command(), or fails, and is repeated after kStaleVersion.
Task<Result<proto::Outcome>> run_mutation(Leadership& leadership, const proto::RequestHeader& header,
                                          MutationAttempt attempt);

proto::ShardCommand make_command(const proto::RequestHeader& header);

// Returns attributes from an outcome, with a read lease if they are still current.
proto::LeasedAttributes lease_outcome_attributes(Leadership& leadership, const proto::Attributes& attributes,
                                                 SessionId session_id);

// For the methods whose response has only `changes`.
template <typename Method>
Result<typename Method::Response> make_changes_response(Result<proto::Outcome> outcome) {
  DCFS_RETURN_IF_ERROR(outcome);
  typename Method::Response response;
  *response.mutable_changes() = std::move(*outcome->mutable_changes());
  return response;
}

}  // namespace dcfs::metadata
