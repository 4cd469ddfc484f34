#include "metadata/leader/handlers/coordinator.h"

#include "common/timeouts.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/mutation.h"

namespace dcfs::metadata {
namespace {

// A participant may wait for a failover and for the expiry of a session. Creating an inode waits for neither.
constexpr Duration kPrepareTimeout = 15s;
constexpr Duration kCreateTimeout = 1s;

// While it exists, participants that ask about the transaction are told to wait.
class RunningTransaction {
 public:
  explicit RunningTransaction(Leadership& leadership) : leadership_(leadership) {
    decision_.mutable_id()->set_coordinator_shard_id(leadership.shard_id);
    *decision_.mutable_id()->mutable_order() = leadership.sessions.make_order();
    leadership.running_transactions.insert(to_order(decision_.id().order()));
  }
  RunningTransaction(const RunningTransaction&) = delete;
  ~RunningTransaction() { leadership_.running_transactions.erase(to_order(decision_.id().order())); }

  // Lists the participants that have prepared.
  const proto::DecisionRecord& get_decision() const { return decision_; }

  Response<proto::PrepareTransaction> prepare(ShardId shard_id, proto::NamespaceChange change, Duration timeout) {
    proto::PrepareTransaction::Request request;
    *request.mutable_id() = decision_.id();
    *request.mutable_change() = std::move(change);
    auto response = co_await leadership_.call_shard<proto::PrepareTransaction>(shard_id, std::move(request), timeout);
    if (response.is_ok()) {
      proto::Participant& participant = *decision_.add_participants();
      participant.set_shard_id(shard_id);
      participant.set_prepare_index(response->prepare_index());
    } else if (response.get_code() == ErrorCode::kBusy) {
      // The client repeats its request. Until then, the transaction holds no claim on any shard.
      leadership_.last_shard_timeout_time = get_time();
      co_return Status(ErrorCode::kUnavailable, response.get_status().get_message());
    }
    co_return response;
  }

 private:
  Leadership& leadership_;
  proto::DecisionRecord decision_;
};

Response<proto::FinishTransaction> send_finish(Leadership& leadership, const proto::TransactionId& id,
                                               const proto::Participant& participant, bool is_committed) {
  proto::FinishTransaction::Request request;
  *request.mutable_id() = id;
  request.set_prepare_index(participant.prepare_index());
  request.set_is_committed(is_committed);
  return leadership.call_shard<proto::FinishTransaction>(participant.shard_id(), std::move(request),
                                                         timeouts::kCallTimeout);
}

Task<> deliver_commit(Leadership& leadership, proto::DecisionRecord decision) {
  for (const proto::Participant& participant : decision.participants()) {
    while (!(co_await send_finish(leadership, decision.id(), participant, true)).is_ok()) {
      co_await sleep_for(timeouts::kRetryDelay);
    }
  }
  proto::ShardCommand command;
  *command.mutable_forget_transaction() = decision.id();
  std::ignore = co_await leadership.propose(std::move(command));  // Otherwise the next leader delivers it again.
}

// Only saves time: a participant that is not told asks.
Task<> deliver_abort(Leadership& leadership, proto::DecisionRecord decision) {
  for (const proto::Participant& participant : decision.participants()) {
    std::ignore = co_await send_finish(leadership, decision.id(), participant, false);
  }
}

// Prepares a new inode on its shard, and points the local entry at it. If that shard does not answer, the inode
// stays on this one. It claims no inode that others can wait for, so it may precede the claims of lower shards.
Task<> prepare_remote_inode(Leadership& leadership, RunningTransaction& transaction, NamespacePlan& plan) {
  const auto remote = std::ranges::find_if(plan.changes, [&](const auto& entry) {
    return entry.first != leadership.shard_id && entry.second.has_new_inode();
  });
  if (remote == plan.changes.end()) co_return;
  proto::NamespaceChange& local_change = plan.changes.at(leadership.shard_id);
  const auto response = co_await transaction.prepare(remote->first, remote->second, kCreateTimeout);
  if (response.is_ok()) {
    local_change.mutable_steps(0)->mutable_set_entry()->mutable_entry()->set_inode_id(response->new_inode().inode_id());
    *plan.outcome.mutable_inode() = response->new_inode();
  } else {
    *local_change.mutable_new_inode() = remote->second.new_inode();
  }
  plan.changes.erase(remote);
}

// A participant that has prepared blocks its directories while the coordinator waits for the next one.
Task<Status> check_later_participants(Leadership& leadership, const NamespacePlan& plan) {
  bool has_earlier_participant = false;
  for (const auto& [shard_id, change] : plan.changes) {
    if (shard_id == leadership.shard_id || !std::exchange(has_earlier_participant, true)) continue;
    const auto found = co_await inspect_inode(leadership, change.steps(0).inode_id(), "");
    if (found.get_code() != ErrorCode::kStaleInode) DCFS_CO_RETURN_IF_ERROR(found);
  }
  co_return Status();
}

// Visits the shards in ascending order, which is the order of claims. Returns this shard's.
Task<Result<std::vector<Claim>>> prepare_changes(Leadership& leadership, RunningTransaction& transaction,
                                                 const NamespacePlan& plan, SessionId requester_id) {
  DCFS_CO_RETURN_IF_ERROR(co_await check_later_participants(leadership, plan));
  std::vector<Claim> claims;
  for (const auto& [shard_id, change] : plan.changes) {
    if (shard_id == leadership.shard_id) {
      DCFS_CO_ASSIGN_OR_RETURN(claims, co_await claim_change(leadership, change, requester_id, false));
    } else {
      DCFS_CO_RETURN_IF_ERROR(co_await transaction.prepare(shard_id, change, kPrepareTimeout));
    }
  }
  if (plan.check_before_commit) DCFS_CO_RETURN_IF_ERROR(co_await plan.check_before_commit());
  co_return claims;
}

}  // namespace

Task<Result<proto::Outcome>> execute_plan(Leadership& leadership, const proto::RequestHeader& header,
                                          NamespacePlan plan) {
  RunningTransaction transaction(leadership);
  co_await prepare_remote_inode(leadership, transaction, plan);
  const auto claims = co_await prepare_changes(leadership, transaction, plan, header.session_id());
  const proto::DecisionRecord& decision = transaction.get_decision();
  const bool has_participants = !decision.participants().empty();
  if (!claims.is_ok()) {
    leadership.scope.spawn(deliver_abort(leadership, decision));
    co_return claims.get_status();
  }

  proto::ShardCommand command = make_command(header);
  proto::ShardCommand::ChangeNamespace& operation = *command.mutable_change_namespace();
  *operation.mutable_change() = std::move(plan.changes[leadership.shard_id]);
  *operation.mutable_extents() = std::move(plan.extents);
  *operation.mutable_outcome() = std::move(plan.outcome);
  if (plan.grants_write_lease && operation.change().has_new_inode()) {
    *operation.mutable_write_lease() = leadership.sessions.make_order();
  }
  if (has_participants) *operation.mutable_decision() = decision;
  Result<proto::Outcome> outcome = co_await leadership.propose(std::move(command));
  if (!has_participants) co_return outcome;

  // Only the stored record proves a commit, and only the application of the entry proves that none will follow.
  if (leadership.get_state().get(make_transaction_key(Table::kDecisions, decision.id()))) {
    leadership.scope.spawn(deliver_commit(leadership, decision));
  } else if ((outcome.get_code() == ErrorCode::kStaleVersion || is_final_error(outcome.get_code())) &&
             leadership.replica.check_store().is_ok()) {
    leadership.scope.spawn(deliver_abort(leadership, decision));
  }
  co_return outcome;
}

void recover_decisions(Leadership& leadership) {
  scan_prefix(leadership.get_state(), make_key(Table::kDecisions), [&](std::string_view, std::string_view value) {
    leadership.scope.spawn(deliver_commit(leadership, parse_record<proto::DecisionRecord>(value)));
  });
}

// A leader has applied every entry of earlier terms that will ever commit, so their transactions are decided.
Response<proto::GetTransactionState> handle_request(Leadership& leadership,
                                                    const proto::GetTransactionState::Request& request) {
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.wait_for_read_barrier(request.header()));
  proto::GetTransactionState::Response response;
  if (leadership.running_transactions.contains(to_order(request.id().order()))) co_return response;
  const auto decision =
      read_record<proto::DecisionRecord>(leadership.get_state(), make_transaction_key(Table::kDecisions, request.id()));
  const bool is_committed = decision && std::ranges::any_of(decision->participants(), [&](const auto& participant) {
                              return participant.shard_id() == request.participant().shard_id() &&
                                     participant.prepare_index() == request.participant().prepare_index();
                            });
  response.set_state(is_committed ? proto::GetTransactionState::COMMITTED : proto::GetTransactionState::ABORTED);
  co_return response;
}

}  // namespace dcfs::metadata
