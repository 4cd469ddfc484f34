#include "raft/core/voter_monitor.h"

#include <set>

#include "common/timeouts.h"
#include "raft/core/membership.h"

namespace dcfs::raft {
namespace {

constexpr int kMaxIntervalsWithoutQuorum = timeouts::kFailoverTime / timeouts::kRaftHeartbeatInterval;
// A voter behind a lossy link must not count as listening, so one late probe cancels this many prompt ones.
constexpr int kLateProbeWeight = 4;
// Each probe occupies the listen backlog of a paused process, and each request loads a slow one. From this score on,
// only some rounds have them.
constexpr int kConclusiveProbeScore = 4;
constexpr int kRoundsPerSparseProbe = 4;

int64_t to_round_trips(Duration duration) { return duration / timeouts::kRaftHeartbeatInterval; }

}  // namespace

static_assert(AbsenceTimeouts().failed_voter >= timeouts::kVoteRecoveryDelay,
              "a cold election ends the recovery of its voters");
static_assert(AbsenceTimeouts().silent_voter + timeouts::kFailoverTime < 2 * timeouts::kNoProgressTimeout,
              "a call must outlast the election");

void VoterMonitor::reset(bool is_recovering) {
  is_recovering_ = is_recovering;
  voters_.clear();
  best_request_.Clear();
  first_round_ = pending_round_ = round_ + 1;
  count_since_restart_ = 0;
  intervals_without_quorum_ = 0;
}

void VoterMonitor::record_better_candidate(const Vote::Request& request) {
  if (std::pair(request.last_term(), request.last_index()) >
          std::pair(best_request_.last_term(), best_request_.last_index()) &&
      request.has_membership()) {
    best_request_ = request;
  }
}

void VoterMonitor::count_round_trip(const Membership& membership, TimePoint now) {
  if (now < next_count_time_) return;
  next_count_time_ = now + timeouts::kRaftHeartbeatInterval;
  const auto has_answered = [&](ReplicaId id) {
    return id == own_id_ || get_voter(id).answered_round >= pending_round_;
  };
  if (!has_quorum(membership, has_answered) && !has_quorum(get_candidate_membership(), has_answered)) {
    intervals_without_quorum_ = std::min(intervals_without_quorum_ + 1, kMaxIntervalsWithoutQuorum);
    return;
  }
  intervals_without_quorum_ = 0;
  ++count_since_restart_;
  std::set<ReplicaId> voter_ids;
  for (const Membership* observed : {&membership, &get_candidate_membership()}) {
    std::ranges::copy(list_other_voters(*observed, own_id_), std::inserter(voter_ids, voter_ids.end()));
  }
  for (const ReplicaId voter_id : voter_ids) {
    Voter& voter = voters_[voter_id];
    if (!has_answered(voter_id) || voter.missed_count > 0) ++voter.total_missed_count;
    ++voter.missed_count;
  }
  pending_round_ = round_ + 1;
}

void VoterMonitor::record_response(const VoteTicket& ticket, const Vote::Response& response) {
  if (ticket.round < std::max(first_round_, get_voter(ticket.voter_id).answered_round)) return;
  Voter& voter = voters_[ticket.voter_id];
  const proto::RaftResponseHeader& header = response.header();
  if (header.is_recovering() && header.boot_id() != voter.boot_id) {
    // Before its restart, it may have committed further entries with the other voters.
    count_since_restart_ = 0;
    for (auto& [other_id, other] : voters_) {
      other.may_have_better_log = true;
      other.has_waived_wait = false;
    }
  }
  // A voter that can call no quorum cannot win, so its better log must not block the other candidates forever.
  const bool is_disconnected = response.has_better_log() && response.lacks_quorum_contact();
  voter = {.boot_id = header.boot_id(),
           .term = header.term(),
           .answered_round = ticket.round,
           .missed_count = is_disconnected || response.decision() == Vote::ABSTAINED ? voter.missed_count : 0,
           .total_missed_count = response.has_better_log() && !is_disconnected ? 0 : voter.total_missed_count,
           .is_recovering = header.is_recovering(),
           .has_voted = response.has_voted(),
           .may_have_better_log = response.has_better_log()};
  if (is_disconnected) record_probe(ticket, ProbeResult::kListening);
}

void VoterMonitor::record_request(ReplicaId voter_id, bool has_better_log) {
  if (const auto entry = voters_.find(voter_id); entry != voters_.end())
    entry->second.has_waived_wait = !has_better_log;
}

bool VoterMonitor::has_recovering_voter() const {
  return is_recovering_ || std::ranges::any_of(voters_, [](const auto& entry) { return entry.second.is_recovering; });
}

bool VoterMonitor::should_send_request(ReplicaId voter_id) const {
  return get_voter(voter_id).probe_score < kConclusiveProbeScore || round_ % kRoundsPerSparseProbe == 0;
}

bool VoterMonitor::should_probe(ReplicaId voter_id) const {
  const Voter voter = get_voter(voter_id);
  return has_recovering_voter() && has_quorum_contact() && voter.missed_count > 0 &&
         (std::abs(voter.probe_score) < kConclusiveProbeScore || round_ % kRoundsPerSparseProbe == 0);
}

void VoterMonitor::record_probe(const VoteTicket& ticket, ProbeResult result) {
  if (ticket.round < std::max(first_round_, get_voter(ticket.voter_id).answered_round)) return;
  Voter& voter = voters_[ticket.voter_id];
  voter.is_stopped = result == ProbeResult::kStopped;
  if (result == ProbeResult::kListening) {
    ++voter.probe_score;
    voter.listening_end_count = voter.missed_count + to_round_trips(absence_timeouts_.failed_voter);
  } else {
    voter.probe_score = voter.is_stopped ? 0 : voter.probe_score - kLateProbeWeight;
  }
  if (voter.probe_score <= 0) voter.listening_end_count = 0;
}

VoterMonitor::Voter VoterMonitor::get_voter(ReplicaId voter_id) const {
  const auto position = voters_.find(voter_id);
  return position == voters_.end() ? Voter() : position->second;
}

bool VoterMonitor::has_failed(ReplicaId voter_id) const {
  const Voter voter = get_voter(voter_id);
  return voter_id == own_id_ ? is_recovering_ : voter.is_recovering || voter.is_stopped;
}

bool VoterMonitor::has_quorum_failed(const Membership& membership) const {
  return has_quorum(membership, [this](ReplicaId id) { return has_failed(id); });
}

bool VoterMonitor::has_quorum_contact() const { return intervals_without_quorum_ < kMaxIntervalsWithoutQuorum; }

bool VoterMonitor::is_absent(const Membership& membership, ReplicaId voter_id) const {
  const Voter voter = get_voter(voter_id);
  const int64_t min_count = to_round_trips(absence_timeouts_.failed_voter);
  if (count_since_restart_ < min_count || voter.total_missed_count < min_count) return false;
  if (!has_failed(voter_id) && !has_quorum_failed(membership)) {
    return voter.missed_count >= to_round_trips(absence_timeouts_.silent_voter);
  }
  if (voter.is_listening()) {
    return voter.missed_count >= to_round_trips(absence_timeouts_.listening_voter);
  }
  // A voter behind a lossy link gets `failed_voter` once, and not again for each phase of the election.
  return voter.missed_count > 1;
}

bool VoterMonitor::is_wait_prolonged() const {
  return has_recovering_voter() && has_quorum_contact() &&
         count_since_restart_ > to_round_trips(absence_timeouts_.failed_voter);
}

// A voter is exempt if it has reached the candidate's term, and would still grant its vote. It then acknowledges no
// earlier leader. Without that, a group in which no candidate reaches every running voter could not restart. The
// exemption rests on an earlier response, so it applies only once a quorum has failed.
std::vector<ReplicaId> VoterMonitor::list_required_voters(const Vote::Request& request) const {
  const Membership& membership = request.membership();
  std::vector<ReplicaId> voter_ids = list_other_voters(membership, own_id_);
  std::erase_if(voter_ids, [&](ReplicaId id) {
    const Voter voter = get_voter(id);
    const bool is_vote_available = request.is_pre_vote() || (voter.term == request.header().term() && !voter.has_voted);
    const bool is_exempt = is_vote_available && !voter.may_have_better_log;
    return voter.is_stopped || is_absent(membership, id) || (is_exempt && has_quorum_failed(membership));
  });
  return voter_ids;
}

}  // namespace dcfs::raft
