#include "metadata/leader/handlers/participant.h"

#include "common/timeouts.h"
#include "metadata/leader/handlers/handlers.h"
#include "metadata/leader/handlers/namespace_plan.h"

namespace dcfs::metadata {
namespace {

using proto::GetTransactionState;

constexpr Duration kInquiryInterval = 500ms;

std::optional<proto::PreparedRecord> read_prepared(const Leadership& leadership, const proto::TransactionId& id) {
  return read_record<proto::PreparedRecord>(leadership.get_state(), make_transaction_key(Table::kPrepared, id));
}

Response<GetTransactionState> ask_coordinator(Leadership& leadership, const proto::TransactionId& id,
                                              uint64_t prepare_index) {
  GetTransactionState::Request inquiry;
  *inquiry.mutable_id() = id;
  inquiry.mutable_participant()->set_shard_id(leadership.shard_id);
  inquiry.mutable_participant()->set_prepare_index(prepare_index);
  return leadership.call_shard<GetTransactionState>(id.coordinator_shard_id(), inquiry, timeouts::kCallTimeout);
}

void set_in_doubt(Leadership& leadership, uint64_t prepare_index, bool is_in_doubt) {
  const auto claims = leadership.prepared_claims.find(prepare_index);
  if (claims == leadership.prepared_claims.end()) return;
  for (Claim& claim : claims->second) claim.set_in_doubt(is_in_doubt);
}

Task<Status> finish_if_decided(Leadership& leadership, const proto::TransactionId& id, uint64_t prepare_index,
                               GetTransactionState::State state) {
  if (state == GetTransactionState::RUNNING) co_return Status();
  proto::FinishTransaction::Request finish;
  *finish.mutable_id() = id;
  finish.set_prepare_index(prepare_index);
  finish.set_is_committed(state == GetTransactionState::COMMITTED);
  co_return (co_await handle_request(leadership, finish)).get_status();
}

Task<Status> ask_and_finish(Leadership& leadership, proto::PreparedRecord record) {
  const auto answer = co_await ask_coordinator(leadership, record.id(), record.prepare_index());
  if (!leadership.prepared_claims.contains(record.prepare_index())) co_return Status();
  if (!answer.is_ok()) co_return Status(ErrorCode::kUnavailable, answer.get_status().get_message());
  co_return co_await finish_if_decided(leadership, record.id(), record.prepare_index(), answer->state());
}

// Ends the transaction if its coordinator does not.
Task<> resolve_transaction(Leadership& leadership, proto::TransactionId id, uint64_t prepare_index) {
  while (true) {
    co_await sleep_for(kInquiryInterval);
    if (!leadership.prepared_claims.contains(prepare_index)) co_return;
    TaskScope timer;
    timer.spawn([&]() -> Task<> {
      co_await sleep_for(timeouts::kStallTimeout);
      set_in_doubt(leadership, prepare_index, true);
    });
    const auto answer = co_await ask_coordinator(leadership, id, prepare_index);
    timer.cancel();
    set_in_doubt(leadership, prepare_index, !answer.is_ok());
    if (answer.is_ok()) std::ignore = co_await finish_if_decided(leadership, id, prepare_index, answer->state());
  }
}

void hold_until_finished(Leadership& leadership, const proto::PreparedRecord& record, std::vector<Claim> claims) {
  if (record.change().has_new_inode()) {
    // The coordinator publishes the entry before the inode exists here.
    const InodeId inode_id = record.change().new_inode().attributes().inode_id();
    claims.push_back(leadership.claims.enqueue(inode_id, ClaimMode::kExclusive));
  }
  leadership.prepared_claims.emplace(record.prepare_index(), std::move(claims));
  leadership.scope.spawn(resolve_transaction(leadership, record.id(), record.prepare_index()));
}

}  // namespace

void recover_prepared_transactions(Leadership& leadership) {
  scan_prefix(leadership.get_state(), make_key(Table::kPrepared), [&](std::string_view, std::string_view value) {
    const auto record = parse_record<proto::PreparedRecord>(value);
    std::vector<Claim> claims;
    for (const auto& [inode_id, planned] : plan_claims(record.change(), /*is_participant=*/true)) {
      claims.push_back(leadership.claims.enqueue(inode_id, planned.mode, {}, planned.access));
    }
    hold_until_finished(leadership, record, std::move(claims));
  });
}

Task<Status> finish_decided_transactions(Leadership& leadership) {
  std::vector<Task<Status>> inquiries;
  scan_prefix(leadership.get_state(), make_key(Table::kPrepared), [&](std::string_view, std::string_view value) {
    inquiries.push_back(ask_and_finish(leadership, parse_record<proto::PreparedRecord>(value)));
  });
  for (const Status& status : co_await when_all(std::move(inquiries))) DCFS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

Task<Result<Claim>> claim_for_query(Leadership& leadership, InodeId inode_id, DirectoryAccess access) {
  const TimePoint deadline = get_time() + timeouts::kLongCallTimeout;
  while (true) {
    Result<Claim> claim = co_await leadership.claims.acquire_unless_in_doubt(inode_id, ClaimMode::kRead, {}, access);
    if (claim.is_ok() || get_time() >= deadline) co_return std::move(claim);
    co_await sleep_for(timeouts::kMinSilenceTimeout);
  }
}

// Every path through a directory needs its attributes. A rename into it returns only once it has finished here, so the
// attributes from before one that is in doubt are not outdated.
Task<Result<Claim>> claim_for_attributes(Leadership& leadership, InodeId inode_id) {
  Result<Claim> claim =
      co_await leadership.claims.acquire_unless_in_doubt(inode_id, ClaimMode::kRead, {}, {.reads_all_entries = true});
  if (claim.is_ok()) co_return std::move(claim);
  co_return co_await claim_for_query(leadership, inode_id);
}

Task<Status> wait_for_creation(Leadership& leadership, InodeId inode_id) {
  if (leadership.claims.has_claim(inode_id, ClaimMode::kExclusive) &&
      !read_inode(leadership.get_state(), inode_id).is_ok()) {
    DCFS_CO_RETURN_IF_ERROR(co_await claim_for_query(leadership, inode_id));
  }
  co_return {};
}

Response<proto::PrepareTransaction> handle_request(Leadership& leadership,
                                                   const proto::PrepareTransaction::Request& request) {
  const auto guard = co_await leadership.key_mutex.lock(make_transaction_key(Table::kPrepared, request.id()));
  std::optional<proto::PreparedRecord> record = read_prepared(leadership, request.id());
  if (!record) {
    const TimePoint start_time = get_time();
    Result<std::vector<Claim>> claims = co_await claim_change(leadership, request.change(), 0, true);
    if (!claims.is_ok()) co_return Status(ErrorCode::kBusy, claims.get_status().get_message());
    // Each request that a coordinator has left in the queue would otherwise hold the claims until its first inquiry.
    if (get_time() >= start_time + kInquiryInterval) {
      const auto answer = co_await ask_coordinator(leadership, request.id(), /*prepare_index=*/0);
      if (!answer.is_ok() || answer->state() != GetTransactionState::RUNNING) {
        co_return make_error(ErrorCode::kUnavailable, "shard {} does not confirm that the transaction still runs",
                             request.id().coordinator_shard_id());
      }
    }
    proto::ShardCommand command;
    *command.mutable_prepare_transaction() = request;
    DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
    record = read_prepared(leadership, request.id());
    if (!record) co_return make_error(ErrorCode::kUnavailable, "shard {} cannot read its store", leadership.shard_id);
    hold_until_finished(leadership, *record, *std::move(claims));
  }
  proto::PrepareTransaction::Response response;
  response.set_prepare_index(record->prepare_index());
  *response.mutable_new_inode() = record->change().new_inode().attributes();
  co_return response;
}

Response<proto::FinishTransaction> handle_request(Leadership& leadership,
                                                  const proto::FinishTransaction::Request& request) {
  proto::ShardCommand command;
  *command.mutable_finish_transaction() = request;
  DCFS_CO_RETURN_IF_ERROR(co_await leadership.propose(std::move(command)));
  leadership.prepared_claims.erase(request.prepare_index());
  co_return proto::FinishTransaction::Response();
}

}  // namespace dcfs::metadata
