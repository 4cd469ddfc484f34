#include "raft/core/raft_core.h"

#include <algorithm>

#include "common/timeouts.h"
#include "raft/core/membership.h"

namespace dcfs::raft {
namespace {

// The range of the election timeout when this replica knows that the group has no leader.
constexpr Duration kMinShortTimeout = 30ms;
constexpr Duration kMaxShortTimeout = 250ms;
// A leader that handed over or lost its quorum leaves two elections to the others. If it is slow, it would keep them
// from campaigning while its votes expire, or win and have to hand over again.
constexpr Duration kYieldDuration = timeouts::kFailoverTime;
// For the entries in a vote response, which each candidate requests at every tick.
constexpr uint64_t kMaxMissingEntryBytes = 64 * kKiB;

}  // namespace

RaftCore::RaftCore(ReplicaIdentity identity, RaftStorage& storage, uint64_t seed, TimePoint now,
                   const AbsenceTimeouts& absence_timeouts)
    : identity_(identity),
      storage_(storage),
      random_(seed),
      boot_id_(random_() | 1),
      detector_(storage, identity.replica_id),
      monitor_(identity.replica_id, absence_timeouts),
      commit_index_(storage.get_saved_commit_index()),
      voted_boot_id_(boot_id_) {
  // A pre-vote disturbs no leader, so there is no reason to wait for one.
  reset_election_timer(now);
  shorten_election_timer(now);
}

Outbox RaftCore::poll(TimePoint now) {
  Outbox outbox;
  if (!leader_ && !election_ && now >= get_election_deadline()) handle_election_timeout(now);
  if (is_probing()) poll_probe(now, outbox);
  if (is_monitoring_voters()) monitor_.count_round_trip(storage_.get_membership(), now);
  if (election_ && !is_probing()) poll_election(now);
  if (is_monitoring_voters() && now >= next_tick_time_) request_votes(now, outbox);
  if (leader_) poll_leader(now, outbox);
  return outbox;
}

// A timer that is late shows that this process has stalled. If the leader stalled with it, its heartbeats resume now.
void RaftCore::handle_election_timeout(TimePoint now) {
  const bool has_stalled = now > election_deadline_ + timeouts::kRaftHeartbeatInterval;
  if (leader_id_ != 0 && has_stalled && std::exchange(may_postpone_election_, false)) {
    election_deadline_ = now + timeouts::kRaftHeartbeatInterval + choose_duration(kMinShortTimeout, kMaxShortTimeout);
  } else if (leader_id_ != 0 && has_apply_backlog_ && now < leader_contact_time_ + timeouts::kMaxElectionTimeout) {
    election_deadline_ =
        leader_contact_time_ + timeouts::kMaxElectionTimeout + choose_duration(kMinShortTimeout, kMaxShortTimeout);
  } else {
    start_election(Election::Kind::kPreVote, now);
  }
}

TimePoint RaftCore::get_deadline() const {
  if (leader_) return next_tick_time_;
  if (is_monitoring_voters()) return std::min({next_tick_time_, get_election_deadline(), monitor_.get_deadline()});
  return election_ ? std::min(next_tick_time_, get_election_deadline()) : election_deadline_;
}

// A cold election uses the observations of its supporters too, so they send pre-vote requests without campaigning.
bool RaftCore::is_monitoring_voters() const {
  if (election_) return !is_probing();
  if (leader_id_ != 0 || has_lost_state() || is_suspended_) return false;
  return can_campaign() ? monitor_.has_recovering_voter()
                        : is_voter(monitor_.get_candidate_membership(), identity_.replica_id);
}

Duration RaftCore::choose_duration(Duration minimum, Duration maximum) {
  return minimum + Duration(random_() % (maximum - minimum).count());
}

void RaftCore::record_vote_round_trip(ReplicaId voter_id, Duration round_trip) {
  if (leader_id_ == 0) vote_latency_.record_round_trip(voter_id, round_trip);
}

Duration RaftCore::get_congested_round_trip() const {
  const Duration round_trip = vote_latency_.get_min_round_trip();
  return round_trip >= timeouts::kMinElectionTimeout ? round_trip : 0s;
}

// Adds 1 to 4 round trips, so that candidates rarely start within one round trip of each other. The low digits of
// `election_deadline_` are random. It is computed at each use, so that one timely response ends the extension.
TimePoint RaftCore::get_election_deadline() const {
  constexpr int kStepCount = 1000;
  const int64_t random_step_count = election_deadline_.time_since_epoch().count() % (3 * kStepCount);
  return election_deadline_ + get_congested_round_trip() * (kStepCount + random_step_count) / kStepCount;
}

void RaftCore::reset_election_timer(TimePoint now) {
  election_deadline_ = now + choose_duration(timeouts::kMinElectionTimeout, timeouts::kMaxElectionTimeout);
}

void RaftCore::shorten_election_timer(TimePoint now) {
  if (election_deadline_ <= now + kMaxShortTimeout) return;
  election_deadline_ = now + choose_duration(kMinShortTimeout, kMaxShortTimeout);
}

void RaftCore::advance_term(uint64_t term, TimePoint now) {
  proto::RaftHardState hard_state = storage_.get_hard_state();
  hard_state.set_term(term);
  storage_.save_hard_state(std::move(hard_state));
  voted_boot_id_.reset();
  become_follower(now);
}

void RaftCore::become_follower(TimePoint now) {
  if (leader_) reset_election_timer(now);
  leader_.reset();
  election_.reset();
  leader_id_ = 0;
  transfer_deadline_ = TimePoint::min();
}

void RaftCore::set_suspended(bool is_suspended, TimePoint now) {
  if (std::exchange(is_suspended_, is_suspended) == is_suspended) return;
  become_follower(now);
  monitor_.reset(is_recovering_);
}

// For a leader that knows of no successor. Its pre-vote tells the followers that it no longer leads.
void RaftCore::resign_leadership(TimePoint now) {
  become_follower(now);
  election_deadline_ = now;
}

proto::RaftResponseHeader RaftCore::make_response_header() const {
  proto::RaftResponseHeader header;
  header.set_term(storage_.get_term());
  header.set_boot_id(boot_id_);
  header.set_is_recovering(is_recovering_);
  header.set_counter(storage_.get_durable_point().counter);
  return header;
}

bool RaftCore::is_behind_commit_mark() const {
  return stored_commit_mark_ && stored_commit_mark_->is_after(storage_.get_last_term(), storage_.get_last_index());
}

std::optional<CommitMark> RaftCore::find_durable_commit_mark() const {
  const uint64_t index = std::min(get_commit_index(), storage_.get_durable_point().last_index);
  if (index == 0 || index < storage_.get_base_index()) return std::nullopt;
  return CommitMark{identity_.replica_id, storage_.get_entry_term(index), index};
}

// A legitimate voter has a log, because only a learner that has caught up is promoted.
bool RaftCore::has_lost_state() const {
  return is_recovering_ && (storage_.get_last_index() == 0 || is_behind_commit_mark() ||
                            detector_.is_behind(identity_.replica_id, storage_.get_hard_state().counter()));
}

// Whether no log can hold both this replica's committed entries and an entry with `index` and `term`.
bool RaftCore::contradicts_committed_log(uint64_t index, uint64_t term) const {
  const uint64_t known_index = std::clamp(index, storage_.get_base_index(), get_commit_index());
  const uint64_t known_term = storage_.get_entry_term(known_index);
  return (index <= known_index && term > known_term) || (index >= known_index && term < known_term) ||
         is_entry_superseded_by_term_gap(storage_.get_base().term_gaps(), index, term);
}

// More replicas were lost or rolled back than a group tolerates, and this one may be the only copy of those entries.
void RaftCore::record_divergence() {
  has_diverged_ = true;
  storage_.stop(make_error(ErrorCode::kCorruption, "it has committed entries up to index {} that the leader lacks",
                           get_commit_index()));
}

Status RaftCore::check_snapshot(const proto::RaftLogBase& base) {
  if (is_entry_superseded_by_term_gap(base.term_gaps(), get_commit_index(),
                                      storage_.get_entry_term(get_commit_index())))
    record_divergence();
  return storage_.get_status();
}

bool RaftCore::can_campaign() const {
  if (has_lost_state()) return false;
  if (is_voter(storage_.get_membership(), identity_.replica_id)) return true;
  // Until its removal commits, a voter may be the only one whose log can win.
  const uint64_t index = storage_.get_membership_index();
  return index > get_commit_index() && is_voter(storage_.describe_prefix(index - 1).membership(), identity_.replica_id);
}

bool RaftCore::has_live_leader(TimePoint now) const {
  return leader_ || (leader_id_ != 0 && now - leader_contact_time_ < timeouts::kMinElectionTimeout);
}

Vote::Response RaftCore::handle_vote_request(const Vote::Request& request, TimePoint now) {
  detector_.remember_counters(request.remembered_counters());
  Vote::Response response;
  if (is_suspended_) {
    // With `has_better_log`, no cold election omits this voter.
    response.set_has_better_log(true);
    *response.mutable_header() = make_response_header();
    return response;
  }
  const Vote::Decision decision = decide_vote(request, now);
  const bool must_abstain = has_lost_state() || (decision == Vote::GRANTED && awaits_commit_mark());
  response.set_decision(must_abstain ? Vote::ABSTAINED : decision);
  response.set_has_better_log(can_campaign() && has_better_log(request));
  response.set_has_voted(voted_boot_id_.has_value());
  response.set_lacks_quorum_contact(!monitor_.has_quorum_contact());
  const bool is_better_candidate =
      !has_better_log(request) && !storage_.has_entry(request.last_index(), request.last_term());
  if (is_better_candidate) monitor_.record_better_candidate(request);
  monitor_.record_request(request.header().source_replica_id(), is_better_candidate);
  for (const ReplicaId id : monitor_.list_required_voters(request)) response.add_required_voter_ids(id);
  response.set_lacks_committed_entry(leader_ &&
                                     contradicts_committed_log(request.commit_index(), request.commit_term()) &&
                                     request.commit_term() < storage_.get_term());
  if (response.has_better_log() && !has_live_leader(now)) add_missing_entries(request, response);
  *response.mutable_header() = make_response_header();
  *response.mutable_remembered_counters() = detector_.list_counters();
  return response;
}

void RaftCore::add_missing_entries(const Vote::Request& request, Vote::Response& response) const {
  if (request.last_index() < storage_.get_base_index() ||
      !storage_.has_entry(request.last_index(), request.last_term())) {
    return;
  }
  response.set_previous_index(request.last_index());
  response.set_previous_term(request.last_term());
  const uint64_t missing_bytes = storage_.count_bytes_after(request.last_index());
  for (uint64_t index = request.last_index() + 1; index <= storage_.get_last_index(); ++index) {
    if (missing_bytes - storage_.count_bytes_after(index - 1) >= kMaxMissingEntryBytes) return;
    const auto entry = storage_.read_entry(index);
    if (!entry) return;
    *response.add_missing_entries() = *entry;
  }
}

// The log becomes a longer prefix of some leader's log, as through a delayed append. It loses no entry, and nobody
// counts these as acknowledged, so the election restriction still holds.
bool RaftCore::try_append_missing_entries(const Vote::Response& response, TimePoint now) {
  if (response.missing_entries().empty() || response.previous_index() != storage_.get_last_index() ||
      response.previous_term() != storage_.get_last_term()) {
    return false;
  }
  if (response.header().term() > storage_.get_term()) advance_term(response.header().term(), now);
  storage_.write_entries(response.previous_index() + 1,
                         {response.missing_entries().begin(), response.missing_entries().end()});
  return true;
}

bool RaftCore::has_better_log(const Vote::Request& request) const {
  return std::pair(request.last_term(), request.last_index()) <
         std::pair(storage_.get_last_term(), storage_.get_last_index());
}

Vote::Decision RaftCore::decide_vote(const Vote::Request& request, TimePoint now) {
  const uint64_t term = request.header().term();
  if (request.header().source_replica_id() == leader_id_ && term > storage_.get_term()) leader_id_ = 0;
  if (term < storage_.get_term() || (has_live_leader(now) && !request.is_transfer())) return Vote::REJECTED;
  if (request.is_pre_vote() && request.is_transfer()) return Vote::GRANTED;
  if (!request.is_pre_vote() && term > storage_.get_term()) advance_term(term, now);

  const bool is_vote_available =
      term > storage_.get_term() ||
      (!request.is_pre_vote() && voted_boot_id_.value_or(request.boot_id()) == request.boot_id());
  if (!is_vote_available) return Vote::REJECTED;
  if (has_better_log(request)) {
    // This replica is the better candidate.
    if (!request.is_pre_vote()) shorten_election_timer(now);
    return Vote::REJECTED;
  }
  if (!request.is_pre_vote()) {
    voted_boot_id_ = request.boot_id();
    election_.reset();
    reset_election_timer(now);
  }
  return Vote::GRANTED;
}

void RaftCore::handle_vote_response(const VoteTicket& ticket, Vote::Response response, TimePoint now) {
  if (response.lacks_committed_entry()) return record_divergence();
  if (is_suspended_) return;
  detector_.remember_counters(response.remembered_counters());
  if (response.decision() == Vote::GRANTED && response.header().is_recovering() &&
      detector_.is_behind(ticket.voter_id, response.header().counter())) {
    response.set_decision(Vote::ABSTAINED);
  }
  monitor_.record_response(ticket, response);
  // A cold election needs the vote of the replica with the best log, which may be too slow to win itself.
  if (is_recovering_ && leader_id_ == 0 && try_append_missing_entries(response, now)) {
    election_.reset();
    shorten_election_timer(now);
  }
  if (election_ ? ticket.election_id != election_id_ : !is_monitoring_voters()) return;
  if (response.header().term() > storage_.get_term()) {
    if (election_) shorten_election_timer(now);
    advance_term(response.header().term(), now);
    return;
  }
  if (election_) election_->record_vote(ticket, response);
}

void RaftCore::start_election(Election::Kind kind, TimePoint now, uint64_t min_term) {
  become_follower(now);
  reset_election_timer(now);
  if (!can_campaign() || awaits_commit_mark() || is_suspended_) return;
  if (kind != Election::Kind::kPreVote) {
    advance_term(std::max(storage_.get_term() + 1, min_term), now);
    voted_boot_id_ = boot_id_;
  }
  election_.emplace(kind, identity_.replica_id, storage_.get_membership(), monitor_);
  ++election_id_;
  next_tick_time_ = now;
}

void RaftCore::record_own_vote() {
  if (!has_unconfirmed_address_) election_->record_own_vote(make_response_header());
}

void RaftCore::start_probe(Duration timeout, TimePoint now) {
  if (election_ || is_recovering_) return;
  election_.emplace(Election::Kind::kProbe, identity_.replica_id, storage_.get_membership(), monitor_);
  record_own_vote();
  ++election_id_;
  next_tick_time_ = now;
  probe_deadline_ = now + timeout;
}

void RaftCore::poll_probe(TimePoint now, Outbox& outbox) {
  if (now >= probe_deadline_) return election_.reset();
  if (election_->get_outcome() == Election::Outcome::kWon) return start_election(Election::Kind::kTransfer, now);
  if (now >= next_tick_time_) request_votes(now, outbox);
}

void RaftCore::poll_election(TimePoint now) {
  using enum Election::Outcome;
  if (has_lost_state()) return become_follower(now);
  const bool is_pre_vote = election_->is_pre_vote();
  // The candidate's own sync runs in parallel with the voters'. Until it ends, the candidate cannot time out, and can
  // win only without its own vote: waiting for a slow disk would leave the group without a leader.
  const bool is_synced = is_pre_vote || storage_.get_durable_point().term == storage_.get_term();
  if (is_synced) record_own_vote();
  const Election::Outcome outcome = election_->get_outcome();
  // An ordinary vote must time out, because its requests keep the voters from electing another candidate.
  const bool may_wait =
      (is_pre_vote || election_->get_kind() == Election::Kind::kColdVote) && monitor_.has_quorum_contact();

  if (outcome == kWon || outcome == kWonCold) {
    finish_election(/*is_cold=*/outcome == kWonCold, now);
  } else if (outcome == kUnconfirmed && election_->try_start_confirmation()) {
    reset_election_timer(now);
    next_tick_time_ = now;
  } else if (!is_synced || (may_wait && (outcome == kAwaitingVoters || outcome == kUnconfirmed))) {
    reset_election_timer(now);
  } else if (now >= get_election_deadline()) {
    start_election(Election::Kind::kPreVote, now);
  } else if (outcome == kContested && !is_pre_vote) {
    shorten_election_timer(now);
  }
}

void RaftCore::finish_election(bool is_cold, TimePoint now) {
  if (!election_->is_pre_vote()) {
    become_leader(is_cold ? election_->list_cold_supporters() : std::set<BootId>(), now);
  } else if (is_cold) {
    // A log with only entry 1 belongs to a new group.
    const uint64_t min_term = storage_.get_last_index() > 1 ? storage_.get_last_term() + kRecoveryTermGap : 0;
    start_election(Election::Kind::kColdVote, now, min_term);
  } else if (now < yield_end_time_) {
    become_follower(now);
  } else {
    start_election(Election::Kind::kVote, now);
  }
}

std::vector<proto::RaftMember> RaftCore::list_vote_destinations(bool is_pre_vote) const {
  const Membership& membership = storage_.get_membership();
  std::vector<proto::RaftMember> members(membership.members().begin(), membership.members().end());
  for (const proto::RaftMember& member : monitor_.get_candidate_membership().members()) {
    if (is_pre_vote && !is_voter(membership, member.replica_id())) members.push_back(member);
  }
  std::erase_if(members, [&](const proto::RaftMember& member) {
    return member.is_learner() || member.replica_id() == identity_.replica_id ||
           !monitor_.should_send_request(member.replica_id());
  });
  return members;
}

// Repeated requests reach voters that are starting, confirm votes, and keep the voters from campaigning.
void RaftCore::request_votes(TimePoint now, Outbox& outbox) {
  next_tick_time_ = now + timeouts::kRaftHeartbeatInterval;
  const bool is_pre_vote = !election_ || election_->is_pre_vote();
  const bool is_transfer = is_probing() || (election_ && election_->get_kind() == Election::Kind::kTransfer);
  const uint64_t round = monitor_.start_round();
  for (const proto::RaftMember& member : list_vote_destinations(is_pre_vote)) {
    auto& [address, ticket, request] = outbox.votes.emplace_back();
    address = member.address();
    ticket = {member.replica_id(), election_id_, round, monitor_.should_probe(member.replica_id())};
    *request.mutable_header() = identity_.make_header(member.replica_id(), storage_.get_term() + (is_pre_vote ? 1 : 0));
    request.set_boot_id(boot_id_);
    request.set_last_index(storage_.get_last_index());
    request.set_last_term(storage_.get_last_term());
    request.set_commit_index(get_commit_index());
    request.set_commit_term(storage_.get_entry_term(get_commit_index()));
    request.set_is_pre_vote(is_pre_vote);
    request.set_is_transfer(is_transfer);
    *request.mutable_membership() = storage_.get_membership();
    *request.mutable_remembered_counters() = detector_.list_counters();
  }
}

void RaftCore::become_leader(std::set<BootId> confirmed_boot_ids, TimePoint now) {
  election_.reset();
  is_recovering_ = false;
  monitor_.reset(is_recovering_);
  leader_id_ = identity_.replica_id;
  leader_.emplace(identity_, storage_, detector_, std::move(confirmed_boot_ids),
                  SlownessDetector(std::exchange(slow_leader_ids_, {}), now));
  leader_->expect_round_trip(get_congested_round_trip());
  vote_latency_ = {};
  next_tick_time_ = now + timeouts::kRaftHeartbeatInterval;
}

// Returns the entry that must commit before the next membership change. Without a committed entry of this term, a
// change by an earlier leader could still commit with a disjoint quorum.
uint64_t RaftCore::get_membership_barrier() const {
  return std::max(storage_.get_membership_index(), leader_->get_first_index());
}

void RaftCore::poll_leader(TimePoint now, Outbox& outbox) {
  leader_->set_has_unconfirmed_address(has_unconfirmed_address_);
  const bool is_tick = now >= next_tick_time_;
  if (is_tick) {
    next_tick_time_ = now + timeouts::kRaftHeartbeatInterval;
    if (!leader_->tick(now, thread_times_)) {
      if (leader_->has_quorum_without_leader()) yield_end_time_ = now + kYieldDuration;
      return resign_leadership(now);
    }
    detector_.advance_counter(now);
  }
  commit_index_ = std::max(get_commit_index(), leader_->get_commit_index());
  if (is_tick) storage_.save_commit_index(commit_index_);
  if (is_joint(storage_.get_membership()) && get_membership_barrier() <= commit_index_) {
    Entry entry;
    *entry.mutable_membership() = finish_joint_membership(storage_.get_membership());
    leader_->append_entry(std::move(entry));
  }
  leader_->collect_requests(commit_index_, outbox);

  if (now < transfer_deadline_ && leader_->send_transfer(transfer_target_id_, commit_index_, outbox)) {
    return become_follower(now);
  }
  if (storage_.get_membership_index() > commit_index_) return;
  // Its heartbeats would keep the group from electing a replica that can serve.
  if (is_tick && has_apply_backlog_ && storage_.get_applied_index() < leader_->get_first_index()) {
    const std::optional<ReplicaId> follower_id = leader_->choose_follower_without_backlog();
    if (follower_id && leader_->send_transfer(*follower_id, commit_index_, outbox)) return become_follower(now);
  }
  const std::optional<ReplicaId> successor_id = leader_->choose_successor();
  if (!is_voter(storage_.get_membership(), identity_.replica_id)) {
    if (successor_id) leader_->send_transfer(*successor_id, commit_index_, outbox);
    return become_follower(now);
  }
  // A slow leader stays until it is replaced. If the whole group is slow, no election could succeed.
  if (!is_tick || !successor_id) return;
  leader_->offer_leadership(*successor_id, commit_index_, outbox);
  if (leader_->is_too_slow() && leader_->has_quorum_without_leader()) yield_end_time_ = now + kYieldDuration;
}

bool RaftCore::accept_leader(const proto::RaftRequestHeader& header, TimePoint now) {
  if (header.term() < storage_.get_term()) return false;
  if (header.term() > storage_.get_term()) advance_term(header.term(), now);
  if (!is_probing()) become_follower(now);
  voted_boot_id_ = boot_id_;
  leader_id_ = header.source_replica_id();
  leader_contact_time_ = now;
  vote_latency_ = {};
  may_postpone_election_ = true;
  monitor_.reset(is_recovering_);
  reset_election_timer(now);
  return true;
}

Result<Append::Response> RaftCore::handle_append_request(Append::Request request, TimePoint now) {
  Append::Response response;
  if (accept_leader(request.header(), now)) {
    if (contradicts_committed_log(request.previous_index(), request.previous_term())) {
      record_divergence();
      return storage_.get_status();
    }
    detector_.remember_counters(request.remembered_counters());
    if (request.recovered_boot_id() == boot_id_) {
      is_recovering_ = false;
      monitor_.reset(is_recovering_);
    }
    if (!is_recovering_) detector_.advance_counter(now);
    if (storage_.has_entry(request.previous_index(), request.previous_term())) {
      const uint64_t last_index = request.previous_index() + request.entries_size();
      const bool is_heartbeat = request.entries().empty();
      DCFS_RETURN_IF_ERROR(append_new_entries(request));
      commit_index_ = std::max(commit_index_, std::min(request.commit_index(), last_index));
      // Only the leader's ticks carry counters.
      if (!request.remembered_counters().empty()) storage_.save_commit_index(get_commit_index());
      response.set_is_accepted(true);
      response.set_index(is_heartbeat ? std::min(last_index, storage_.get_durable_point().last_index) : last_index);
    } else {
      response.set_index(find_retry_index(request.previous_index()));
    }
  }
  *response.mutable_header() = make_response_header();
  response.set_has_apply_backlog(has_apply_backlog_);
  if (response.is_accepted()) {
    if (!is_probing()) slow_leader_ids_.assign(request.slow_leader_ids().begin(), request.slow_leader_ids().end());
    if (!request.slow_leader_ids().empty()) start_probe(request.probe_timeout_us() * 1us, now);
    if (request.should_campaign()) start_election(Election::Kind::kTransfer, now);
  }
  return response;
}

Status RaftCore::append_new_entries(Append::Request& request) {
  auto& entries = *request.mutable_entries();
  auto entry = entries.begin();
  uint64_t index = request.previous_index() + 1;
  for (; entry != entries.end() && storage_.has_entry(index, entry->term()); ++entry) ++index;
  if (entry == entries.end()) return {};
  if (index <= get_commit_index()) {
    record_divergence();
    return storage_.get_status();
  }
  storage_.write_entries(index, {std::make_move_iterator(entry), std::make_move_iterator(entries.end())});
  return {};
}

// Skips the whole conflicting term, so that a long divergence costs few round trips.
uint64_t RaftCore::find_retry_index(uint64_t rejected_index) const {
  if (rejected_index > storage_.get_last_index()) return storage_.get_last_index();
  const uint64_t conflicting_term = storage_.get_entry_term(rejected_index);
  uint64_t index = rejected_index;
  while (index > get_commit_index() && storage_.get_entry_term(index) == conflicting_term) --index;
  return index;
}

void RaftCore::handle_append_result(const AppendTicket& ticket, const Append::Response* response, TimePoint now) {
  if (!leader_ || ticket.term != storage_.get_term()) return;
  if (response != nullptr && response->header().term() > storage_.get_term()) {
    advance_term(response->header().term(), now);
    return resign_leadership(now);
  }
  leader_->handle_append_result(ticket, response, now);
}

Result<uint64_t> RaftCore::change_membership(const proto::ChangeMembership::Request& request) {
  const uint64_t membership_index = storage_.get_membership_index();
  if (request.expected_membership_index() != membership_index) {
    return make_error(ErrorCode::kStaleVersion, "expected_membership_index is {}, but the membership has index {}",
                      request.expected_membership_index(), membership_index);
  }
  if (const uint64_t index = get_membership_barrier(); index > commit_index_) {
    return make_error(ErrorCode::kUnavailable, "entry {} must commit before the next membership change", index);
  }
  Entry entry;
  DCFS_ASSIGN_OR_RETURN(*entry.mutable_membership(), apply_membership_change(storage_.get_membership(), request));
  const ReplicaId promoted_id =
      request.has_replace_voter() ? request.replace_voter().learner_id() : request.promote_replica_id();
  if (promoted_id != 0 && !leader_->is_current(promoted_id)) {
    return make_error(ErrorCode::kUnavailable, "learner {} has not caught up", promoted_id);
  }
  return leader_->append_entry(std::move(entry));
}

Status RaftCore::transfer_leadership(ReplicaId replica_id, TimePoint now) {
  if (!is_voter(storage_.get_membership(), replica_id)) {
    return make_error(ErrorCode::kInvalidArgument, "replica_id {} is not a voter", replica_id);
  }
  if (!leader_->is_current(replica_id)) {
    return make_error(ErrorCode::kUnavailable, "replica {} has not caught up", replica_id);
  }
  if (leader_->is_lagging(replica_id)) return make_error(ErrorCode::kUnavailable, "replica {} is slow", replica_id);
  transfer_target_id_ = replica_id;
  transfer_deadline_ = replica_id == identity_.replica_id ? TimePoint::min() : now + timeouts::kMaxElectionTimeout;
  return {};
}

proto::GetRaftStatus::Response RaftCore::get_status() const {
  const Membership& membership = storage_.get_membership();
  proto::GetRaftStatus::Response status;
  status.set_replica_id(identity_.replica_id);
  status.set_term(storage_.get_term());
  status.set_is_leader(is_leader());
  *status.mutable_members() = membership.members();
  status.set_membership_index(storage_.get_membership_index());
  status.set_is_membership_committed(storage_.get_membership_index() <= get_commit_index() && !is_joint(membership));
  status.set_is_election_waiting(election_ && monitor_.is_wait_prolonged() &&
                                 election_->get_outcome() == Election::Outcome::kAwaitingVoters);
  for (const auto& member : membership.members()) {
    if (leader_ && leader_->is_current(member.replica_id())) status.add_current_replica_ids(member.replica_id());
    if (leader_ && leader_->is_stalled(member.replica_id())) status.add_stalled_replica_ids(member.replica_id());
    if (leader_ && (member.replica_id() == identity_.replica_id ? has_apply_backlog_
                                                                : leader_->has_apply_backlog(member.replica_id())))
      status.add_backlogged_replica_ids(member.replica_id());
  }
  return status;
}

}  // namespace dcfs::raft
