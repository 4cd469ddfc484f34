#include "server/witness_service.h"

#include <algorithm>

#include "cluster/recovery/generation.h"

namespace dcfs {

using proto::PollWitness;

void WitnessService::start() {
  service_.add_method<PollWitness>(Role::kServer,
                                   [this](auto request, CallContext&) { return answer_poll(std::move(request)); });
}

// The term of a replica shows its generation even if the store of generations was lost.
bool WitnessService::is_superseded(const PollWitness::Request& request) const {
  const auto is_later = [&](RaftGroupId raft_group, uint64_t first_term) {
    return first_term > (raft_group == kManagerRaftGroup ? request.manager_first_term() : request.max_first_term());
  };
  const auto is_later_generation = [&](const proto::RaftGeneration& generation) {
    return is_later(generation.raft_group_id(), generation.first_term());
  };
  const auto is_later_replica = [&](const RaftHost::HostedReplica& replica) {
    return generations_.find_replica_lineage_id(replica.replica_id).value_or(request.lineage_id()) ==
               request.lineage_id() &&
           is_later(replica.raft_group_id, get_first_term(replica.term));
  };
  return generations_.find_own_lineage_id().value_or(request.lineage_id()) != request.lineage_id() ||
         std::ranges::any_of(generations_.list_generations(), is_later_generation) ||
         std::ranges::any_of(raft_.list_replicas(), is_later_replica);
}

PollWitness::Verdict WitnessService::decide_verdict(const PollWitness::Request& request) const {
  if (is_superseded(request)) return PollWitness::SUPERSEDED;
  const proto::WitnessState& state = generations_.get_witness_state();
  if (state.lineage_id() != request.lineage_id()) {
    const bool is_admitted = request.admitted_incarnation() == incarnation_ && request.has_witness_set();
    return is_admitted ? PollWitness::CONFIRMED : PollWitness::EMPTY;
  }
  if (state.fence().first_term() > request.max_first_term()) return PollWitness::FENCED;
  return generations_.find_latest_witness_set_version() > request.witness_set_version() ? PollWitness::SUPERSEDED
                                                                                        : PollWitness::CONFIRMED;
}

// A server that cannot write its store still confirms. No recovery counts it as fenced.
Task<Result<PollWitness::Response>> WitnessService::answer_poll(PollWitness::Request request) {
  if (request.server_id() != server_id_) {
    co_return make_error(ErrorCode::kInvalidArgument, "server_id is {}, but this is server {}", request.server_id(),
                         server_id_);
  }
  if (!generations_.restore_fence_from_drives(request.lineage_id()))
    co_return Status(ErrorCode::kUnavailable, "the witness has not yet read its data drives");
  PollWitness::Response response;
  response.set_verdict(decide_verdict(request));
  response.set_incarnation(incarnation_);
  if (response.verdict() != PollWitness::CONFIRMED) co_return response;
  if (request.has_witness_set()) {
    proto::WitnessState state;
    state.set_lineage_id(request.lineage_id());
    *state.mutable_witness_set() = request.witness_set();
    generations_.update_witness_state(state);
  }
  response.set_durable_version(generations_.get_durable_witness_set_version());
  co_return response;
}

}  // namespace dcfs
