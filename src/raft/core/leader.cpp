#include "raft/core/leader.h"

#include <algorithm>

#include "common/timeouts.h"
#include "raft/core/membership.h"

namespace dcfs::raft {
namespace {

// Timeouts count ticks rather than time, so that a leader that was descheduled does not blame its followers.
constexpr int kTimeoutTickCount = timeouts::kMaxElectionTimeout / timeouts::kRaftHeartbeatInterval;
// A follower that is silent for this long was so before the leader lost its quorum.
constexpr int kAbsenceTickCount = 2 * kTimeoutTickCount;
// No request to a follower waits longer for its answer.
constexpr int kStallTickCount = timeouts::kLongCallTimeout / timeouts::kRaftHeartbeatInterval;
constexpr int kMaxAppendsInFlight = 8;
constexpr int kMaxHeartbeatsInFlight = 8;
constexpr uint64_t kMaxAppendBytes = 512 * kKiB;
constexpr int kMaxAppendEntryCount = 2048;
// The log that a follower may lack, in units of RaftOptions::retained_bytes.
constexpr uint64_t kMaxRetentionFactor = 32;
// The further log that it may lack for each byte of its snapshot. A follower that is fast enough to catch up needs no
// more, because appends have at most this many times as much in flight as a snapshot.
constexpr uint64_t kRetainedBytesPerSnapshotByte = kMaxAppendsInFlight * kMaxAppendBytes / kMiB;
// A follower counts as lagging for this many ticks for each one in which it lags, and for at most 10 s afterwards.
constexpr int kLagScorePerTick = 10;
constexpr int kMaxLagScore = 10s / timeouts::kRaftHeartbeatInterval;
constexpr int kMaxHighLatencyTickCount = kTimeoutTickCount / 2;

}  // namespace

Leader::Leader(ReplicaIdentity identity, RaftStorage& storage, RollbackDetector& detector,
               std::set<BootId> confirmed_boot_ids, SlownessDetector slowness)
    : identity_(identity),
      storage_(storage),
      detector_(detector),
      confirmed_boot_ids_(std::move(confirmed_boot_ids)),
      first_index_(storage.get_last_index() + 1),
      slowness_(slowness),
      recent_commit_indexes_{first_index_} {
  append_entry({});
  update_followers();
}

uint64_t Leader::append_entry(Entry entry) {
  const bool changes_membership = entry.has_membership();
  entry.set_term(storage_.get_term());
  std::vector<Entry> entries;
  entries.push_back(std::move(entry));
  storage_.write_entries(storage_.get_last_index() + 1, std::move(entries));
  if (changes_membership) update_followers();
  return storage_.get_last_index();
}

void Leader::update_followers() {
  const Membership& membership = storage_.get_membership();
  std::erase_if(followers_, [&](const auto& follower) { return find_member(membership, follower.first) == nullptr; });
  for (const auto& member : membership.members()) {
    if (member.replica_id() == identity_.replica_id) continue;
    followers_.try_emplace(member.replica_id(), Follower{.next_index = storage_.get_last_index()});
  }
}

uint64_t Leader::get_quorum_value(uint64_t own_value, uint64_t (*get_value)(const Follower&)) const {
  const auto get_voter_value = [&](ReplicaId id) -> uint64_t {
    if (id == identity_.replica_id) return has_unconfirmed_address_ ? 0 : own_value;
    const Follower& follower = followers_.at(id);
    return follower.has_unconfirmed_address ? 0 : get_value(follower);
  };
  return raft::get_quorum_value(storage_.get_membership(), std::ref(get_voter_value));
}

uint64_t Leader::get_commit_index() const {
  const uint64_t index = get_quorum_value(storage_.get_durable_point().last_index, [](const Follower& follower) {
    return follower.recovery == Recovery::kComplete ? follower.match_index : 0;
  });
  // Counting replicas cannot commit an entry of an earlier term (figure 8 of the Raft paper).
  return index >= first_index_ ? index : 0;
}

void Leader::update_confirmed_round() {
  const uint64_t round = get_quorum_value(round_, [](const Follower& follower) { return follower.confirmed_round; });
  if (round <= confirmed_round_) return;
  confirmed_round_ = round;
  unconfirmed_tick_count_ = 0;
  for (auto& [follower_id, follower] : followers_) {
    if (follower.recovery == Recovery::kConfirming && follower.recovery_round <= round) {
      follower.recovery = Recovery::kCatchingUp;
      follower.is_heartbeat_due = true;
    }
  }
}

bool Leader::has_follower_quorum(bool (*is_included)(const Follower&)) const {
  return has_quorum(storage_.get_membership(),
                    [&](ReplicaId id) { return id != identity_.replica_id && is_included(followers_.at(id)); });
}

bool Leader::is_unreachable() const {
  return has_follower_quorum(
      [](const Follower& follower) { return follower.cannot_call_leader && is_responsive(follower); });
}

bool Leader::has_listener_outage() const { return unreachable_tick_count_ > kTimeoutTickCount; }

Duration Leader::get_quorum_latency() const {
  static constexpr Duration kMaxLatency = timeouts::kRaftHeartbeatInterval;
  const uint64_t margin = get_quorum_value(kMaxLatency.count(), [](const Follower& follower) -> uint64_t {
    return std::max(kMaxLatency - follower.tick_latency.value_or(kMaxLatency), Duration::zero()).count();
  });
  return kMaxLatency - Duration(margin);
}

// A disk is slow if it lacks what a quorum had synced a tick ago, so disks that are all slow do not count.
void Leader::measure_lag(TimePoint now, ThreadTimes times) {
  const uint64_t commit_index = recent_commit_indexes_.back() > first_index_ ? recent_commit_indexes_.back() : 0;
  const bool has_slow_disk =
      storage_.get_durable_point().last_index < commit_index && get_commit_index() >= last_tick_index_;
  is_quorum_late_ = confirmed_round_ < last_tick_round_;
  unreachable_tick_count_ = is_unreachable() ? std::min(unreachable_tick_count_ + 1, kAbsenceTickCount) : 0;
  const Duration quorum_latency = get_quorum_latency();
  slowness_.record_tick(has_slow_disk || is_quorum_late_ || unreachable_tick_count_ > 0, quorum_latency, now, times);
  for (auto& [follower_id, follower] : followers_) {
    const bool is_late = follower.confirmed_round < last_tick_confirmed_round_ || follower.match_index < commit_index;
    const std::optional<Duration> latency = std::exchange(follower.tick_latency, std::nullopt);
    follower.high_latency_tick_count = latency && is_markedly_slower(*latency, quorum_latency)
                                           ? std::min(follower.high_latency_tick_count + 1, kMaxHighLatencyTickCount)
                                           : 0;
    if (follower.recovery != Recovery::kComplete) continue;
    follower.lag_score = std::clamp(follower.lag_score + (is_late ? kLagScorePerTick : -1), 0, kMaxLagScore);
  }
  last_tick_confirmed_round_ = confirmed_round_;
  last_tick_index_ = storage_.get_last_index();
}

bool Leader::tick(TimePoint now, ThreadTimes times) {
  update_confirmed_round();
  measure_lag(now, times);
  last_tick_time_ = now;
  last_tick_round_ = start_round();
  for (auto& [follower_id, follower] : followers_) {
    follower.is_heartbeat_due = true;
    follower.silent_tick_count = std::min(follower.silent_tick_count + 1, kAbsenceTickCount);
    follower.stalled_tick_count =
        is_current(follower_id) ? 0 : std::min(follower.stalled_tick_count + 1, kStallTickCount);
    if (is_current(follower_id)) follower.snapshot_bytes = 0;
    if (follower.recovery == Recovery::kDelayed && now >= follower.recovery_time) {
      follower.recovery = Recovery::kConfirming;
      follower.recovery_round = round_;
      follower.recovery_index = storage_.get_last_index();
    }
  }
  recent_commit_indexes_.push_back(std::max(recent_commit_indexes_.back(), get_commit_index()));
  if (recent_commit_indexes_.size() > kTimeoutTickCount) recent_commit_indexes_.pop_front();
  return ++unconfirmed_tick_count_ <= kTimeoutTickCount;
}

void Leader::expect_round_trip(Duration round_trip) {
  unconfirmed_tick_count_ = -static_cast<int>(round_trip / timeouts::kRaftHeartbeatInterval);
}

void Leader::collect_requests(uint64_t commit_index, Outbox& outbox) {
  update_confirmed_round();
  for (const auto& member : storage_.get_membership().members()) {
    if (member.replica_id() != identity_.replica_id) collect_follower_requests(member, commit_index, outbox);
  }
}

void Leader::collect_follower_requests(const proto::RaftMember& member, uint64_t commit_index, Outbox& outbox) {
  Follower& follower = followers_.at(member.replica_id());
  if (follower.mode == Mode::kSnapshotNeeded) {
    follower.mode = Mode::kSendingSnapshot;
    follower.next_index = storage_.get_applied_index() + 1;
    follower.snapshot_bytes = 0;
    outbox.snapshot_destinations.push_back(member);
  }
  if (follower.next_index <= storage_.get_base_index()) start_probing(follower, storage_.get_base_index() + 1);

  // Rounds use heartbeats, because the response to an append waits for a sync.
  const bool is_round_due = follower.sent_round < round_ && !member.is_learner() && !follower.has_failed;
  // A burst of rounds must not hold back the ticks' heartbeats, or a long round trip would look like silence.
  if (follower.is_heartbeat_due || (is_round_due && follower.heartbeats_in_flight < kMaxHeartbeatsInFlight)) {
    Append::Request& request = add_request(member, commit_index, /*has_entries=*/false, outbox);
    if (follower.is_heartbeat_due) *request.mutable_remembered_counters() = detector_.list_counters();
    follower.is_heartbeat_due = false;
    follower.sent_round = round_;
  }
  while (follower.mode == Mode::kReplicating && follower.next_index <= storage_.get_last_index() &&
         follower.appends_in_flight < kMaxAppendsInFlight) {
    if (!add_entries(follower, add_request(member, commit_index, /*has_entries=*/true, outbox))) return;
  }
}

Append::Request& Leader::add_request(const proto::RaftMember& member, uint64_t commit_index, bool has_entries,
                                     Outbox& outbox) {
  Follower& follower = followers_.at(member.replica_id());
  ++(has_entries ? follower.appends_in_flight : follower.heartbeats_in_flight);
  const uint64_t previous_index = std::max(follower.next_index - 1, storage_.get_base_index());
  auto& [address, ticket, request] = outbox.appends.emplace_back();
  address = member.address();
  ticket = {member.replica_id(), storage_.get_term(), ++follower.sent_sequence, round_, previous_index, has_entries};
  *request.mutable_header() = identity_.make_header(member.replica_id(), storage_.get_term());
  request.set_previous_index(previous_index);
  request.set_previous_term(storage_.get_entry_term(previous_index));
  request.set_commit_index(commit_index);
  if (follower.recovery == Recovery::kComplete) request.set_recovered_boot_id(follower.boot_id);
  return request;
}

// Returns false after a storage error.
bool Leader::add_entries(Follower& follower, Append::Request& request) const {
  const uint64_t unsent_bytes = storage_.count_bytes_after(follower.next_index - 1);
  do {
    const auto entry = storage_.read_entry(follower.next_index);
    if (!entry) return false;
    *request.add_entries() = *entry;
    ++follower.next_index;
  } while (follower.next_index <= storage_.get_last_index() && request.entries_size() < kMaxAppendEntryCount &&
           unsent_bytes - storage_.count_bytes_after(follower.next_index) <= kMaxAppendBytes);
  return true;
}

bool Leader::send_transfer(ReplicaId follower_id, uint64_t commit_index, Outbox& outbox) {
  if (!is_voter(storage_.get_membership(), follower_id)) return false;
  const Follower& follower = followers_.at(follower_id);
  if (follower.mode != Mode::kReplicating || follower.next_index <= storage_.get_last_index()) return false;
  const proto::RaftMember& member = *find_member(storage_.get_membership(), follower_id);
  add_request(member, commit_index, /*has_entries=*/false, outbox).set_should_campaign(true);
  return true;
}

void Leader::offer_leadership(ReplicaId follower_id, uint64_t commit_index, Outbox& outbox) {
  const proto::RaftMember& member = *find_member(storage_.get_membership(), follower_id);
  Append::Request& request = add_request(member, commit_index, /*has_entries=*/false, outbox);
  for (const ReplicaId id : slowness_.list_slow_leaders(identity_.replica_id)) request.add_slow_leader_ids(id);
  request.set_probe_timeout_us(slowness_.get_probe_timeout().value_or(0s) / 1us);
  // The next offer goes to another follower, because this one may be cut off from the rest.
  ++followers_.at(follower_id).offer_count;
}

void Leader::handle_append_result(const AppendTicket& ticket, const Append::Response* response, TimePoint now) {
  const auto position = followers_.find(ticket.follower_id);
  if (position == followers_.end()) return;
  Follower& follower = position->second;
  --(ticket.has_entries ? follower.appends_in_flight : follower.heartbeats_in_flight);
  if (response == nullptr) {
    if (follower.mode == Mode::kReplicating) start_probing(follower, follower.next_index);
    follower.has_failed = true;
    follower.is_heartbeat_due = false;
    return;
  }

  const proto::RaftResponseHeader& header = response->header();
  if (header.boot_id() != follower.boot_id) {
    if (ticket.sequence < follower.received_sequence) return;
    handle_new_boot(follower, header.boot_id(), now);
  }
  follower.received_sequence = std::max(follower.received_sequence, ticket.sequence);
  follower.silent_tick_count = 0;
  follower.has_failed = false;
  follower.has_unconfirmed_address = ticket.is_unconfirmed_address;
  follower.cannot_call_leader = response->is_leader_unreachable();
  follower.has_apply_backlog = response->has_apply_backlog();
  detector_.remember_counter(ticket.follower_id, header.counter());
  update_position(follower, ticket, *response);

  if (!header.is_recovering()) follower.recovery = Recovery::kComplete;
  if (follower.recovery == Recovery::kCatchingUp && follower.match_index >= follower.recovery_index) {
    follower.recovery = Recovery::kComplete;
    follower.is_heartbeat_due = true;
  }
  if (follower.recovery >= Recovery::kCatchingUp) {
    follower.confirmed_round = std::max(follower.confirmed_round, ticket.round);
    if (!follower.tick_latency && last_tick_round_ > 0 && ticket.round >= last_tick_round_)
      follower.tick_latency = now - last_tick_time_;
  }
}

// The follower may have been rolled back, so nothing that it acknowledged before counts any longer.
void Leader::handle_new_boot(Follower& follower, BootId boot_id, TimePoint now) {
  follower.boot_id = boot_id;
  follower.match_index = 0;
  follower.confirmed_round = 0;
  follower.lag_score = 0;
  follower.recovery = confirmed_boot_ids_.contains(boot_id) ? Recovery::kCatchingUp : Recovery::kDelayed;
  follower.recovery_time = now + timeouts::kVoteRecoveryDelay;
  follower.recovery_index = first_index_;
}

void Leader::update_position(Follower& follower, const AppendTicket& ticket, const Append::Response& response) const {
  const uint64_t index = std::min(response.index(), storage_.get_last_index());
  if (response.is_accepted() && index > follower.match_index) {
    follower.match_index = index;
    follower.stalled_tick_count = 0;
  }
  if (ticket.sequence <= follower.probe_sequence || follower.mode >= Mode::kSnapshotNeeded) return;
  if (response.is_accepted()) {
    follower.mode = Mode::kReplicating;
  } else if (ticket.previous_index <= storage_.get_base_index()) {
    follower.mode = Mode::kSnapshotNeeded;
  } else {
    start_probing(follower, std::clamp(response.index(), storage_.get_base_index(), ticket.previous_index - 1) + 1);
  }
}

void Leader::start_probing(Follower& follower, uint64_t next_index) {
  if (follower.mode >= Mode::kSnapshotNeeded) return;
  follower.mode = Mode::kProbing;
  follower.next_index = next_index;
  follower.probe_sequence = follower.sent_sequence;
  follower.is_heartbeat_due = true;
}

void Leader::record_snapshot_progress(ReplicaId follower_id, uint64_t byte_count) {
  const auto position = followers_.find(follower_id);
  if (position == followers_.end()) return;
  position->second.stalled_tick_count = 0;
  position->second.snapshot_bytes += byte_count;
}

void Leader::handle_snapshot_result(ReplicaId follower_id, bool is_installed) {
  const auto position = followers_.find(follower_id);
  if (position == followers_.end()) return;
  Follower& follower = position->second;
  follower.mode = Mode::kProbing;
  start_probing(follower, follower.next_index);
  follower.is_heartbeat_due = is_installed;
  follower.has_failed = !is_installed;
}

bool Leader::is_responsive(const Follower& follower) { return follower.silent_tick_count < kTimeoutTickCount; }

bool Leader::is_current(ReplicaId replica_id) const {
  const auto position = followers_.find(replica_id);
  if (position == followers_.end()) return replica_id == identity_.replica_id;
  const Follower& follower = position->second;
  return is_responsive(follower) && !follower.has_failed && !follower.has_unconfirmed_address &&
         follower.recovery == Recovery::kComplete && follower.match_index >= recent_commit_indexes_.front();
}

bool Leader::is_stalled(ReplicaId replica_id) const {
  const auto position = followers_.find(replica_id);
  return position != followers_.end() && position->second.stalled_tick_count == kStallTickCount;
}

bool Leader::has_apply_backlog(ReplicaId follower_id) const {
  const auto position = followers_.find(follower_id);
  return position != followers_.end() && position->second.has_apply_backlog && is_current(follower_id);
}

bool Leader::is_lagging(ReplicaId replica_id) const {
  const auto position = followers_.find(replica_id);
  if (position == followers_.end()) return false;
  const Follower& follower = position->second;
  return follower.lag_score > 0 || follower.high_latency_tick_count == kMaxHighLatencyTickCount ||
         follower.has_apply_backlog || is_quorum_late_;
}

std::optional<ReplicaId> Leader::choose_successor() const {
  const Membership& membership = storage_.get_membership();
  if (!slowness_.get_probe_timeout() && is_voter(membership, identity_.replica_id)) return std::nullopt;
  // A leader cannot see the lag of a follower that stalls at the same times, so a handover is the stronger evidence.
  const auto get_rank = [&](ReplicaId id) {
    return std::tuple(followers_.at(id).offer_count, slowness_.get_predecessor_rank(id), followers_.at(id).lag_score);
  };
  std::optional<ReplicaId> successor_id;
  for (const auto& [follower_id, follower] : followers_) {
    if (!is_voter(membership, follower_id) || !is_current(follower_id) || follower.has_apply_backlog) continue;
    if (!successor_id || get_rank(follower_id) < get_rank(*successor_id)) successor_id = follower_id;
  }
  return successor_id;
}

std::optional<ReplicaId> Leader::choose_follower_without_backlog() const {
  std::optional<ReplicaId> best_id;
  for (const auto& [follower_id, follower] : followers_) {
    if (!is_voter(storage_.get_membership(), follower_id) || !is_current(follower_id) || follower.has_apply_backlog)
      continue;
    if (!best_id || follower.lag_score < followers_.at(*best_id).lag_score) best_id = follower_id;
  }
  return best_id;
}

bool Leader::has_quorum_without_leader() const {
  return has_follower_quorum([](const Follower& follower) { return follower.silent_tick_count < kAbsenceTickCount; });
}

uint64_t Leader::get_needed_index(const RaftOptions& options) const {
  uint64_t index = storage_.get_last_index();
  for (const auto& [follower_id, follower] : followers_) {
    // Appends in flight may have to be repeated.
    const bool has_match = follower.match_index >= storage_.get_base_index();
    const uint64_t follower_index = has_match ? follower.match_index : follower.next_index - 1;
    if (!is_responsive(follower) || follower_index < storage_.get_base_index() || follower_index >= index) continue;
    const uint64_t max_bytes =
        kMaxRetentionFactor * options.retained_bytes + kRetainedBytesPerSnapshotByte * follower.snapshot_bytes;
    if (storage_.count_bytes_after(follower_index) <= max_bytes) index = follower_index;
  }
  return index;
}

}  // namespace dcfs::raft
