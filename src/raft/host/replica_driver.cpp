#include "raft/host/replica_driver.h"

#include "common/log.h"
#include "common/timeouts.h"
#include "raft/core/membership.h"
#include "runtime/rpc/peer_health.h"

namespace dcfs::raft {
namespace {

constexpr uint64_t kMaxCommandBytes = 8 * kMiB;
constexpr uint64_t kMaxUnappliedBytes = 256 * kMiB;
// Keeps a long backlog from delaying heartbeats.
constexpr int kMaxAppliedEntriesPerStep = 256;
constexpr Duration kMaxApplyDuration = timeouts::kRaftHeartbeatInterval / 10;
// After that, a yield would let each other call advance by only one of its several turns.
constexpr Duration kApplyPause = kMaxApplyDuration / 10;
// It ends before the shortest election timeout, so a candidate knows of a backlog that its last leader left it.
constexpr Duration kMaxBacklogAge = timeouts::kMinElectionTimeout * 2 / 3;
constexpr Duration kVerificationInterval = 1s;

void observe_applied_commands(RaftStorage& storage, StateMachine& state_machine) {
  constexpr uint64_t kMaxEntryCount = 4096;
  constexpr uint64_t kMaxBytes = 4 * kMiB;
  const uint64_t applied_index = storage.get_applied_index();
  const uint64_t max_remaining_bytes = storage.count_bytes_after(applied_index) + kMaxBytes;
  uint64_t index = applied_index - std::min(kMaxEntryCount, applied_index - storage.get_base_index());
  while (storage.count_bytes_after(index) > max_remaining_bytes) ++index;
  while (++index <= applied_index) {
    const auto entry = storage.read_entry(index);
    if (!entry) return;  // The store has failed, so the replica stops.
    if (entry->has_command()) state_machine.observe_applied_command(entry->command());
  }
}

Future<Status> make_ready_future() {
  Future<Status> future;
  future.set({});
  return future;
}

}  // namespace

ReplicaDriver::ReplicaDriver(ReplicaIdentity identity, std::unique_ptr<RaftStorage> storage, RpcEndpoint& endpoint,
                             StateMachineFactory factory, RaftOptions options)
    : identity_(identity),
      storage_(std::move(storage)),
      endpoint_(endpoint),
      factory_(std::move(factory)),
      options_(std::move(options)),
      core_(identity, *storage_, get_random()(), get_time(), options_.absence_timeouts),
      current_sync_(make_ready_future()) {
  state_machine_ = factory_(*this);
  observe_applied_commands(*storage_, *state_machine_);
  if (options_.commit_marks) exchange_commit_marks();
  // After a restart the server has a backlog of handshakes, and a cold election waits for this replica's requests.
  for (const auto& member : storage_->get_membership().members()) endpoint_.prioritize_peer(member.address());
  tasks_.spawn(run());
  tasks_.spawn(run_syncs());
  tasks_.spawn(run_verifications());
}

ReplicaDriver::~ReplicaDriver() { shut_down(make_not_leader_error()); }

Status ReplicaDriver::check_store() const {
  const Status status = storage_->get_status();
  if (status.is_ok()) return {};
  return make_error(ErrorCode::kUnavailable, "the store of replica {} of Raft group {} has failed: {}",
                    identity_.replica_id, identity_.raft_group_id, status.get_message());
}

proto::GetRaftStatus::Response ReplicaDriver::get_status() const {
  proto::GetRaftStatus::Response status = core_.get_status();
  if (const auto* leader = find_member(storage_->get_membership(), core_.get_leader_id())) {
    status.set_leader_address(is_leader() && !options_.address.empty() ? options_.address
                                                                       : addresses_.get_address(*leader));
  }
  return status;
}

Address ReplicaDriver::get_address(ReplicaId replica_id, const Address& recorded_address) const {
  const proto::RaftMember* member = find_member(storage_->get_membership(), replica_id);
  return member == nullptr ? recorded_address : addresses_.get_address(*member);
}

bool ReplicaDriver::has_unconfirmed_address(ReplicaId replica_id) const {
  const proto::RaftMember* member = find_member(storage_->get_membership(), replica_id);
  return member != nullptr && addresses_.is_unconfirmed(*member, options_);
}

bool ReplicaDriver::has_other_address(ServerId server_id, const Address& address) const {
  return std::ranges::any_of(storage_->get_membership().members(), [&](const proto::RaftMember& member) {
    return member.server_id() == server_id && addresses_.get_address(member) != address;
  });
}

void ReplicaDriver::record_address(ReplicaId replica_id, const Address& address) {
  if (const auto* member = find_member(storage_->get_membership(), replica_id))
    addresses_.record_address(*member, address);
}

Task<> ReplicaDriver::run() {
  while (storage_->get_status().is_ok()) {
    is_step_requested_ = false;
    run_step();
    if (is_step_requested_) {
      co_await yield_now();
    } else {
      co_await step_requested_.wait_until(
          std::min(core_.get_deadline(), apply_resume_time_.value_or(TimePoint::max())));
    }
  }
  DCFS_LOG_ERROR("{}", check_store().get_message());
  shut_down(check_store());
  if (core_.has_diverged() && divergence_handler_) divergence_handler_();
}

// Everything that arrived since the last step shares one sync and one request per follower.
void ReplicaDriver::run_step() {
  is_read_round_open_ = false;
  if (core_.is_leader() && state_machine_) core_.get_leader()->set_handover_cost(state_machine_->get_handover_cost());
  record_address(identity_.replica_id, options_.address);
  core_.set_has_unconfirmed_address(has_unconfirmed_address(identity_.replica_id));
  if (options_.commit_marks) exchange_commit_marks();
  const TimePoint now = get_time();
  if (now >= core_.get_deadline()) core_.set_thread_times({measure_load(), Executor::get_current().get_wakeup_delay()});
  core_.set_has_apply_backlog(apply_backlog_.measure_age(core_.get_commit_index(), get_applied_index(), now) >
                              kMaxBacklogAge);
  send_requests(core_.poll(now));
  if (storage_->needs_sync()) sync_requested_.notify_all();
  if (!is_serving()) stop_serving();
  apply_entries();
  if (is_serving()) {
    complete_reads();
    if (core_.get_leader()->has_listener_outage()) state_machine_->record_listener_outage();
  } else {
    fail_pending_calls();
    start_serving();
  }
  const Leader* leader = core_.get_leader();
  storage_->compact_log(options_, leader != nullptr ? leader->get_needed_index(options_) : storage_->get_last_index());
  if (!storage_->get_status().is_ok()) request_step();
}

void ReplicaDriver::exchange_commit_marks() {
  if (!has_loaded_commit_mark_) {
    const std::optional<CommitMark> mark = options_.commit_marks->find_loaded_mark(identity_.replica_id);
    has_loaded_commit_mark_ = mark.has_value();
    core_.set_stored_commit_mark(mark);
    if (mark && core_.is_behind_commit_mark()) {
      DCFS_LOG_ERROR(
          "the store of Raft group {} was rolled back: its log ends at index {}, but this server's drives record the "
          "committed index {}. It does not vote until a leader has updated it. If the group elects none, start its "
          "other servers or run `dcfs metadata recover-quorum`",
          identity_.raft_group_id, storage_->get_last_index(), mark->index);
    }
  }
  if (get_time() < next_commit_mark_time_) return;
  next_commit_mark_time_ = get_time() + timeouts::kRaftHeartbeatInterval / 2;
  if (const auto mark = core_.find_durable_commit_mark()) options_.commit_marks->advance_mark(*mark);
}

// A leader stays while it is late because of its load. The time that a slow processor takes would not follow the
// leadership.
Duration ReplicaDriver::measure_load() {
  const Duration cpu_time = Executor::get_current().get_cpu_time();
  const Duration increase = cpu_time - std::exchange(last_cpu_time_, cpu_time);
  if (!endpoint_.get_peer_health()->has_slow_processor()) load_cpu_time_ += increase;
  return load_cpu_time_;
}

void ReplicaDriver::request_step() {
  is_step_requested_ = true;
  step_requested_.notify_all();
}

void ReplicaDriver::shut_down(const Status& reason) {
  stop_serving();
  state_machine_.reset();
  fail_pending_calls();
  current_sync_.set(reason);
  next_sync_.set(reason);
  for (const Future<Status>& outcome : std::exchange(requested_verifications_, {})) outcome.set(damage_);
}

Future<Status> ReplicaDriver::request_verification() {
  verification_requested_.notify_all();
  return requested_verifications_.emplace_back();
}

Task<> ReplicaDriver::run_verifications() {
  while (true) {
    if (requested_verifications_.empty())
      co_await verification_requested_.wait_until(get_time() + kVerificationInterval);
    if (!storage_->get_status().is_ok()) co_return;
    const size_t request_count = requested_verifications_.size();
    Status status = damage_;
    if (status.is_ok()) {
      status = co_await storage_->verify_files(request_count > 0 ? Verification::kComplete : Verification::kStep);
      if (!status.is_ok()) DCFS_LOG_ERROR("Raft group {}: {}", identity_.raft_group_id, status.get_message());
      if (status.get_code() != ErrorCode::kUnavailable) damage_ = status;
    }
    for (size_t count = 0; count < request_count && !requested_verifications_.empty(); ++count) {
      requested_verifications_.front().set(status);
      requested_verifications_.pop_front();
    }
  }
}

Task<> ReplicaDriver::run_syncs() {
  for (Status status; status.is_ok();) {
    while (!storage_->needs_sync()) co_await sync_requested_.wait();
    current_sync_ = std::exchange(next_sync_, {});
    status = co_await storage_->sync();
    current_sync_.set(check_store());
    request_step();
  }
  next_sync_.set(check_store());
}

// The future is set once everything written so far is durable.
Future<Status> ReplicaDriver::get_sync_future() {
  if (!storage_->needs_sync()) return current_sync_;
  sync_requested_.notify_all();
  return next_sync_;
}

Future<Status> ReplicaDriver::get_term_sync_future() {
  return storage_->get_durable_point().term == get_term() ? make_ready_future() : get_sync_future();
}

void ReplicaDriver::send_requests(Outbox outbox) {
  if (!storage_->get_status().is_ok()) return;
  for (auto& outgoing : outbox.votes) tasks_.spawn(send_vote_request(std::move(outgoing)));
  for (auto& outgoing : outbox.appends) tasks_.spawn(send_append_request(std::move(outgoing)));
  for (auto& destination : outbox.snapshot_destinations) {
    proto::RaftRequestHeader header = identity_.make_header(destination.replica_id(), get_term());
    header.set_source_address(options_.address);
    auto sender = std::make_unique<SnapshotSender>(*storage_, std::move(header), options_.snapshot_chunk_bytes);
    snapshot_tasks_.spawn(send_snapshot(std::move(sender), std::move(destination), get_term()));
  }
  if (!core_.is_leader()) snapshot_tasks_.cancel();
}

Task<> ReplicaDriver::send_vote_request(OutgoingRequest<Vote, VoteTicket> outgoing) {
  outgoing.request.mutable_header()->set_source_address(options_.address);
  using enum VoterMonitor::ProbeResult;
  const VoteTicket& ticket = outgoing.ticket;
  const Address address = get_address(ticket.voter_id, outgoing.address);
  TaskScope probe;
  if (ticket.should_probe) probe.spawn(probe_silent_voter(ticket, address));
  const bool is_unconfirmed_address = has_unconfirmed_address(ticket.voter_id);
  const TimePoint send_time = get_time();
  auto response =
      co_await endpoint_.call<Vote>(address, std::move(outgoing.request), {.timeout = timeouts::kPeerCallTimeout});
  probe.cancel();
  if (response.is_ok()) {
    if (is_unconfirmed_address && response->decision() == Vote::GRANTED) response->set_decision(Vote::ABSTAINED);
    core_.record_vote_round_trip(ticket.voter_id, get_time() - send_time);
    core_.handle_vote_response(ticket, *std::move(response), get_time());
    request_step();
  } else if (response.get_code() == ErrorCode::kUnavailable) {
    // The server is still opening its stores.
    core_.handle_listener_probe(ticket, kListening);
  } else if (response.get_code() == ErrorCode::kNotFound) {
    core_.handle_listener_probe(ticket, kStopped);
  } else if (response.get_code() == ErrorCode::kUnreachable && ticket.should_probe) {
    // A connection that was reset gives the same error as one that was refused.
    if (co_await probe_listener(address) == kStopped) core_.handle_listener_probe(ticket, kStopped);
  }
}

Task<VoterMonitor::ProbeResult> ReplicaDriver::probe_listener(Address address) {
  using enum VoterMonitor::ProbeResult;
  const std::optional<bool> is_listening =
      co_await run_with_deadline(endpoint_.probe_listener(std::move(address)), get_time() + timeouts::kRetryDelay);
  if (!is_listening.has_value()) co_return kTimeout;
  co_return *is_listening ? kListening : kStopped;
}

Task<> ReplicaDriver::probe_silent_voter(VoteTicket ticket, Address address) {
  co_await sleep_for(timeouts::kMinSilenceTimeout);
  core_.handle_listener_probe(ticket, co_await probe_listener(std::move(address)));
}

Task<> ReplicaDriver::send_append_request(OutgoingRequest<Append, AppendTicket> outgoing) {
  outgoing.request.mutable_header()->set_source_address(options_.address);
  outgoing.ticket.is_unconfirmed_address = has_unconfirmed_address(outgoing.ticket.follower_id);
  // The leader's ticks detect a silent follower. A late response to a heartbeat still confirms its round.
  const CallOptions options{.timeout = timeouts::kCallTimeout};
  const auto response = co_await endpoint_.call<Append>(get_address(outgoing.ticket.follower_id, outgoing.address),
                                                        std::move(outgoing.request), options);
  core_.handle_append_result(outgoing.ticket, response.is_ok() ? &*response : nullptr, get_time());
  request_step();
}

Task<> ReplicaDriver::send_snapshot(std::unique_ptr<SnapshotSender> sender, proto::RaftMember destination,
                                    uint64_t term) {
  const Status status = co_await sender->send(endpoint_, addresses_.get_address(destination), [&](uint64_t byte_count) {
    if (core_.is_leader()) core_.get_leader()->record_snapshot_progress(destination.replica_id(), byte_count);
  });
  DCFS_LOG_INFO("Raft group {}: snapshot for replica {} ended: {}", identity_.raft_group_id, destination.replica_id(),
                status.to_string());
  if (!core_.is_leader() || get_term() != term) co_return;
  core_.get_leader()->handle_snapshot_result(destination.replica_id(), status.is_ok());
  request_step();
}

Result<ReplicaDriver::DeferredResponse<Vote>> ReplicaDriver::handle_request(const Vote::Request& request) {
  record_address(request.header().source_replica_id(), request.header().source_address());
  Vote::Response response = core_.handle_vote_request(request, get_time());
  request_step();
  const bool is_promise = response.decision() == Vote::GRANTED && !request.is_pre_vote();
  return DeferredResponse<Vote>{std::move(response), is_promise ? get_term_sync_future() : make_ready_future()};
}

Result<ReplicaDriver::DeferredResponse<Append>> ReplicaDriver::handle_request(Append::Request request) {
  DCFS_RETURN_IF_ERROR(check_not_suspended());
  record_address(request.header().source_replica_id(), request.header().source_address());
  const bool has_entries = !request.entries().empty();
  request_step();
  auto response = core_.handle_append_request(std::move(request), get_time());
  if (!response.is_ok()) {
    DCFS_LOG_ERROR("Raft group {}: {}", identity_.raft_group_id, response.get_status().get_message());
    return response.get_status();
  }
  if (const auto* leader = find_member(storage_->get_membership(), core_.get_leader_id()); leader && !is_leader()) {
    leader_prober_.observe_leader(get_term(), addresses_.get_address(*leader));
    response->set_is_leader_unreachable(leader_prober_.is_leader_unreachable());
  }
  return DeferredResponse<Append>{*std::move(response), has_entries ? get_sync_future() : get_term_sync_future()};
}

Result<ReplicaDriver::DeferredResponse<proto::InstallRaftSnapshot>> ReplicaDriver::handle_request(
    const proto::InstallRaftSnapshot::Request& chunk) {
  DCFS_RETURN_IF_ERROR(check_not_suspended());
  const proto::RaftLogBase& base = chunk.base();
  if (base.membership_index() > base.index()) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot has membership_index {} above its index {}",
                      base.membership_index(), base.index());
  }
  request_step();
  if (!core_.accept_leader(chunk.header(), get_time())) {
    return make_error(ErrorCode::kStaleVersion, "snapshot has term {}, below {}", chunk.header().term(), get_term());
  }
  DCFS_RETURN_IF_ERROR(core_.check_snapshot(base));
  // Installing discards the log, which must not happen to acknowledged entries that follow the snapshot.
  if (base.index() <= core_.get_commit_index() || storage_->has_entry(base.index(), base.term())) {
    return make_error(ErrorCode::kAlreadyExists, "the log already reaches the snapshot's index {}", base.index());
  }
  if (chunk.chunk_index() != 0 && expected_chunk_ != std::pair(chunk.transfer_id(), chunk.chunk_index())) {
    return make_error(ErrorCode::kStaleVersion, "chunk_index {} of snapshot transfer {} is out of sequence",
                      chunk.chunk_index(), chunk.transfer_id());
  }
  expected_chunk_ = {chunk.transfer_id(), chunk.chunk_index() + 1};
  storage_->stage_snapshot_chunk(chunk);
  if (chunk.is_last()) install_snapshot(base);
  return DeferredResponse<proto::InstallRaftSnapshot>{{}, get_sync_future()};
}

void ReplicaDriver::install_snapshot(const proto::RaftLogBase& base) {
  stop_serving();
  fail_pending_calls();
  state_machine_.reset();
  storage_->install_staged_snapshot(base);
  expected_chunk_ = {};
  state_machine_ = factory_(*this);
}

Status ReplicaDriver::make_not_leader_error() const {
  return make_error(ErrorCode::kNotLeader, "replica {} does not lead Raft group {}", identity_.replica_id,
                    identity_.raft_group_id);
}

Status ReplicaDriver::check_serving() const {
  DCFS_RETURN_IF_ERROR(check_store());
  return is_serving() ? Status() : make_not_leader_error();
}

Status ReplicaDriver::check_not_suspended() const {
  if (!is_suspended()) return {};
  return make_error(ErrorCode::kUnavailable, "a recovery has suspended replica {} of Raft group {}",
                    identity_.replica_id, identity_.raft_group_id);
}

void ReplicaDriver::set_suspended(bool is_suspended) {
  core_.set_suspended(is_suspended, get_time());
  request_step();
}

Status ReplicaDriver::check_ready_for_transfer() const {
  if (state_machine_->is_ready_for_transfer()) return {};
  return make_error(ErrorCode::kUnavailable, "Raft group {} postpones a change of leader", identity_.raft_group_id);
}

uint64_t ReplicaDriver::get_preceding_term() const {
  const uint64_t index = core_.get_leader()->get_first_index() - 1;
  return index < storage_->get_base_index() ? 0 : storage_->get_entry_term(index);
}

// Does nothing until this replica leads and has applied the first entry of its term.
void ReplicaDriver::start_serving() {
  const Leader* leader = core_.get_leader();
  if (leader == nullptr || get_applied_index() < leader->get_first_index() || !check_store().is_ok()) return;
  DCFS_LOG_INFO("Raft group {}: replica {} leads term {}", identity_.raft_group_id, identity_.replica_id, get_term());
  serving_term_ = get_term();
  serving_ended_ = {};
  state_machine_->start_leadership();
}

void ReplicaDriver::stop_serving() {
  if (serving_term_ == 0) return;
  DCFS_LOG_INFO("Raft group {}: replica {} stops leading term {}", identity_.raft_group_id, identity_.replica_id,
                serving_term_);
  serving_term_ = 0;
  serving_ended_.set({});
  state_machine_->stop_leadership();
}

Task<Result<std::string>> ReplicaDriver::propose(std::string command) {
  DCFS_CO_RETURN_IF_ERROR(check_serving());
  if (command.size() > kMaxCommandBytes) {
    co_return make_error(ErrorCode::kValueTooLarge, "command has {} bytes, above the limit of {}", command.size(),
                         kMaxCommandBytes);
  }
  if (const uint64_t bytes = storage_->count_bytes_after(get_applied_index()); bytes > kMaxUnappliedBytes) {
    co_return make_error(ErrorCode::kUnavailable, "Raft group {} has {} unapplied bytes, above the limit of {}",
                         identity_.raft_group_id, bytes, kMaxUnappliedBytes);
  }
  Entry entry;
  entry.set_command(std::move(command));
  co_return co_await track_proposal(core_.get_leader()->append_entry(std::move(entry))).wait();
}

ReplicaDriver::Outcome ReplicaDriver::track_proposal(uint64_t index) {
  request_step();
  pending_proposals_.push_back({index, get_term(), {}});
  return pending_proposals_.back().outcome;
}

Task<Status> ReplicaDriver::confirm_leadership() {
  DCFS_CO_RETURN_IF_ERROR(check_serving());
  // The commit index advances only in a step, so all calls between two steps can share one record.
  if (!std::exchange(is_read_round_open_, true)) {
    pending_reads_.push_back({core_.get_leader()->start_round(), core_.get_commit_index(), {}});
    request_step();
  }
  co_return co_await pending_reads_.back().outcome.wait();
}

Result<ReplicaDriver::Outcome> ReplicaDriver::change_membership(const proto::ChangeMembership::Request& request) {
  DCFS_RETURN_IF_ERROR(check_serving());
  if (request.remove_replica_id() == identity_.replica_id ||
      request.replace_voter().voter_id() == identity_.replica_id) {
    DCFS_RETURN_IF_ERROR(check_ready_for_transfer());
  }
  DCFS_ASSIGN_OR_RETURN(const uint64_t index, core_.change_membership(request));
  return track_proposal(index);
}

Result<Future<Status>> ReplicaDriver::transfer_leadership(ReplicaId replica_id) {
  DCFS_RETURN_IF_ERROR(check_serving());
  DCFS_RETURN_IF_ERROR(check_ready_for_transfer());
  DCFS_RETURN_IF_ERROR(core_.transfer_leadership(replica_id, get_time()));
  request_step();
  return replica_id == identity_.replica_id ? make_ready_future() : serving_ended_;
}

proto::LogPosition ReplicaDriver::get_last_position() const {
  return make_log_position(storage_->get_last_term(), storage_->get_last_index());
}

proto::LogPosition ReplicaDriver::get_commit_position() const {
  return make_log_position(storage_->get_entry_term(core_.get_commit_index()), core_.get_commit_index());
}

Result<proto::OpenStateExport::Response> ReplicaDriver::open_export(proto::OpenStateExport::Kind kind) {
  if (kind == proto::OpenStateExport::SURVIVOR) return exporter_.export_whole_log(*factory_(*this));
  DCFS_RETURN_IF_ERROR(check_serving());
  return exporter_.export_and_pause();
}

void ReplicaDriver::apply_entries() {
  const TimePoint start_time = get_time();
  if (apply_resume_time_ > start_time) return;
  apply_resume_time_.reset();
  if (exporter_.is_paused() || is_prefetching_) return;
  for (int count = 0; get_applied_index() < core_.get_commit_index(); ++count) {
    if (count == kMaxAppliedEntriesPerStep) return request_step();
    if (count > 0 && get_time() >= start_time + kMaxApplyDuration) {
      apply_resume_time_ = get_time() + kApplyPause;
      return;
    }
    const uint64_t index = get_applied_index() + 1;
    const auto entry = storage_->read_entry(index);
    if (!entry || start_prefetch(index, *entry)) return;
    std::string result;
    storage_->apply_next_entry([&](KeyValueTransaction& transaction) {
      if (entry->has_command()) result = state_machine_->apply(index, entry->command(), transaction);
    });
    if (!storage_->get_status().is_ok()) return;
    if (pending_proposals_.empty()) continue;
    if (const auto& proposal = pending_proposals_.front(); proposal.index == index && proposal.term == entry->term()) {
      proposal.outcome.set(std::move(result));
      pending_proposals_.pop_front();
    }
  }
}

bool ReplicaDriver::start_prefetch(uint64_t index, const Entry& entry) {
  if (index == prefetched_index_ || !entry.has_command() || !get_state().needs_prefetch()) return false;
  KeyValueReader::ReadFunction function = state_machine_->make_prefetch_function(index, entry.command());
  if (!function) return false;
  // A prefetch reads the store, and the keys that it reads depend on the latest values.
  storage_->write_state();
  prefetched_index_ = index;
  is_prefetching_ = true;
  tasks_.spawn([this, function = std::move(function)]() -> Task<> {
    co_await get_state().prefetch(function);
    is_prefetching_ = false;
    request_step();
  });
  return true;
}

void ReplicaDriver::complete_reads() {
  const uint64_t confirmed_round = core_.get_leader()->get_confirmed_round();
  while (!pending_reads_.empty() && pending_reads_.front().round <= confirmed_round &&
         pending_reads_.front().commit_index <= get_applied_index()) {
    pending_reads_.front().outcome.set(check_store());
    pending_reads_.pop_front();
  }
}

void ReplicaDriver::fail_pending_calls() {
  if (pending_proposals_.empty() && pending_reads_.empty()) return;
  const Status reason = check_serving();
  for (const auto& proposal : std::exchange(pending_proposals_, {})) proposal.outcome.set(reason);
  for (const auto& read : std::exchange(pending_reads_, {})) read.outcome.set(reason);
}

}  // namespace dcfs::raft
