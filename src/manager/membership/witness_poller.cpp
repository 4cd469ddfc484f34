#include "manager/membership/witness_poller.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "cluster/recovery/generation.h"
#include "cluster/recovery/witness_set.h"
#include "common/timeouts.h"

namespace dcfs::manager {

using proto::PollWitness;

WitnessPoller::WitnessPoller(RpcEndpoint& endpoint, const ManagerState& state, CommitEdit commit_edit,
                             WitnessPollerOptions options)
    : endpoint_(endpoint), state_(state), commit_edit_(std::move(commit_edit)), options_(options) {
  scope_.spawn(run_loop());
}

Task<Result<proto::ConfirmDeletions::Response>> WitnessPoller::confirm_deletions(TimePoint deadline) {
  for (const uint64_t sequence = request_confirmation(); confirmed_sequence_ < sequence;) {
    if (!co_await confirmation_advanced_.wait_until(deadline))
      co_return Status(ErrorCode::kUnavailable, "no quorum of witnesses confirms deletions");
  }
  // If a recovery was published during the polls, this differs from the caller's term, so the caller deletes nothing.
  proto::ConfirmDeletions::Response response;
  response.set_last_recovery_term(get_last_recovery_term(state_.get_map()));
  response.set_lineage_id(*find_lineage_id(state_.get_map()));
  co_return response;
}

Task<> WitnessPoller::remove_witness(ServerId id) {
  while (list_witness_ids(get_set()).contains(id)) {
    proto::WitnessSet set = get_set();
    erase_witness(set, id);
    co_await commit_set(std::move(set));
  }
}

Task<> WitnessPoller::lift_fence(uint64_t first_term) {
  while (get_set().lifted_first_term() < first_term) {
    proto::WitnessSet set = get_set();
    set.set_lifted_first_term(first_term);
    co_await commit_set(std::move(set));
  }
}

std::string WitnessPoller::describe_suspension() const {
  if (confirmed_sequence_ == requested_sequence_ || get_time() < wait_start_time_ + options_.report_delay) return {};
  if (!select_peers([](const Peer& peer) { return peer.has_verdict(PollWitness::FENCED); }).empty()) {
    return "a recovery has fenced them and has not finished. Unless the command is still running, run `dcfs metadata "
           "recover-quorum`";
  }
  const auto answering = select_peers([](const Peer& peer) {
    return peer.has_verdict(PollWitness::CONFIRMED) || peer.has_verdict(PollWitness::EMPTY);
  });
  return fmt::format(
      "too few failure domains confirm that no recovery has superseded the metadata. Start servers {}, or run `dcfs "
      "remove --force` for those that are destroyed",
      fmt::join(list_other_witness_ids(get_set(), answering), ", "));
}

const proto::WitnessSet& WitnessPoller::get_set() const { return get_witness_set(state_.get_map()); }

std::set<ServerId> WitnessPoller::select_peers(const std::function<bool(const Peer&)>& predicate) const {
  std::set<ServerId> ids;
  for (const auto& [id, peer] : peers_) {
    if (predicate(peer)) ids.insert(ids.end(), id);
  }
  return ids;
}

bool WitnessPoller::has_stored_set(const Peer& peer) const {
  return peer.has_verdict(PollWitness::CONFIRMED) && peer.response->durable_version() == get_set().version();
}

bool WitnessPoller::is_admissible(const Peer& peer) const {
  return peer.has_verdict(PollWitness::EMPTY) &&
         (get_set().is_initial() || confirmed_sequence_ >= peer.admission_sequence);
}

// Without a quorum of stores, the answers of all witnesses still show that none has a replica of a later generation.
bool WitnessPoller::is_confirmed(uint64_t sequence) const {
  const auto has_confirmed = [&](const Peer& peer) { return peer.confirmed_sequence >= sequence; };
  const auto has_no_objection = [&](const Peer& peer) {
    return has_confirmed(peer) || (peer.answered_sequence >= sequence && peer.has_verdict(PollWitness::EMPTY));
  };
  return is_deletion_quorum(state_.get_map(), get_set(), select_peers(has_confirmed)) ||
         (!get_set().witnesses().empty() && list_other_witness_ids(get_set(), select_peers(has_no_objection)).empty());
}

uint64_t WitnessPoller::request_confirmation() {
  if (confirmed_sequence_ == requested_sequence_) wait_start_time_ = get_time();
  wake_loop();
  return ++requested_sequence_;
}

void WitnessPoller::wake_loop() {
  has_work_ = true;
  work_added_.notify_all();
}

Task<> WitnessPoller::run_loop() {
  const ClusterMap& map = state_.get_map();
  while (!map.has_feature(features::kDeletionWitnesses) || !state_.get_cluster().is_initialized() ||
         !find_lineage_id(map)) {
    co_await sleep_for(timeouts::kRetryDelay);
  }
  for (TimePoint idle_deadline = get_time();;) {
    const Duration spacing = options_.poll_spacing * std::ssize(state_.get_servers());
    if (get_time() >= idle_deadline) {
      request_confirmation();
      idle_deadline = get_time() + options_.idle_interval + 10 * spacing;
    }
    has_work_ = false;
    advance_confirmed_sequence();
    if (std::optional<proto::WitnessSet> set = plan_next_set()) co_await commit_set(*std::move(set));
    start_polls();
    co_await sleep_for(spacing);
    if (!has_work_) co_await work_added_.wait_until(idle_deadline);
  }
}

void WitnessPoller::start_polls() {
  if (get_set().version() == 0) return;
  const std::set<ServerId> witness_ids = list_witness_ids(get_set());
  for (const auto& [id, server] : state_.get_servers()) {
    Peer& peer = peers_[id];
    if (peer.is_polling) continue;
    if (server.record->address().empty() || (server.record->state() != proto::UP && !witness_ids.contains(id))) {
      peer.response.reset();
    } else if (peer.answered_sequence < requested_sequence_ || is_admissible(peer) ||
               (peer.has_verdict(PollWitness::CONFIRMED) && !has_stored_set(peer))) {
      peer.is_polling = true;
      scope_.spawn(poll_server(id));
    }
  }
}

Task<> WitnessPoller::poll_server(ServerId id) {
  const ClusterMap& map = state_.get_map();
  Peer& peer = peers_.at(id);
  PollWitness::Request request;
  request.set_server_id(id);
  request.set_lineage_id(*find_lineage_id(map));
  request.set_manager_first_term(map.get_published_first_term(kManagerRaftGroup));
  request.set_max_first_term(std::max(get_last_recovery_term(map), get_set().lifted_first_term()));
  request.set_witness_set_version(get_set().version());
  if (!has_stored_set(peer)) *request.mutable_witness_set() = get_set();
  if (is_admissible(peer)) request.set_admitted_incarnation(peer.response->incarnation());
  const uint64_t sequence = requested_sequence_;
  const auto response =
      co_await endpoint_.call<PollWitness>(map.get_servers().find(id)->address(), request, {timeouts::kCallTimeout});
  if (response.is_ok()) {
    const bool was_empty =
        peer.has_verdict(PollWitness::EMPTY) && peer.response->incarnation() == response->incarnation();
    peer.response = *response;
    peer.answered_sequence = sequence;
    if (peer.has_verdict(PollWitness::CONFIRMED)) peer.confirmed_sequence = sequence;
    if (peer.has_verdict(PollWitness::EMPTY) && !was_empty) peer.admission_sequence = request_confirmation();
    wake_loop();
  } else {
    peer.response.reset();
  }
  if (!peer.has_verdict(PollWitness::CONFIRMED) && !peer.has_verdict(PollWitness::EMPTY))
    co_await sleep_for(options_.retry_delay);
  peer.is_polling = false;
}

void WitnessPoller::advance_confirmed_sequence() {
  const auto pending = std::views::iota(confirmed_sequence_ + 1, requested_sequence_ + 1);
  const auto end = std::ranges::partition_point(pending, [this](uint64_t sequence) { return is_confirmed(sequence); });
  if (end == pending.begin()) return;
  confirmed_sequence_ = *std::ranges::prev(end);
  wait_start_time_ = get_time();
  confirmation_advanced_.notify_all();
}

// A change ends only once a quorum of both lists has stored it. So a recovery that has fenced a member of every quorum
// of the latest set that it finds has not missed a later one.
std::optional<proto::WitnessSet> WitnessPoller::plan_next_set() const {
  const ClusterMap& map = state_.get_map();
  proto::WitnessSet set = get_set();
  if (set.witnesses().empty()) {
    *set.mutable_witnesses() = select_witnesses(map);
    set.set_is_initial(true);
    return set;
  }
  const std::set<ServerId> stored_ids = select_peers([this](const Peer& peer) { return has_stored_set(peer); });
  if (!is_deletion_quorum(map, set, stored_ids)) return std::nullopt;
  if (set.is_initial()) {
    const auto is_pending = [&](const auto& entry) {
      const proto::ServerState& server = entry.second.state;
      return entry.second.record->state() == proto::UP && !stored_ids.contains(entry.first) &&
             server.metadata_disk_fault().empty();
    };
    if (std::ranges::none_of(state_.get_servers(), is_pending)) {
      set.clear_is_initial();
      return set;
    }
  }
  if (!set.next_witnesses().empty()) {
    *set.mutable_witnesses() = std::exchange(*set.mutable_next_witnesses(), {});
    return set;
  }
  const std::set<ServerId> witness_ids = list_witness_ids(set);
  std::set<ServerId> ineligible_ids;
  for (const auto& [id, server] : state_.get_servers()) {
    if (!witness_ids.contains(id) && !stored_ids.contains(id)) ineligible_ids.insert(id);
  }
  *set.mutable_next_witnesses() = select_witnesses(map, set.witnesses(), ineligible_ids);
  const bool is_unchanged =
      std::ranges::equal(set.next_witnesses(), set.witnesses(), [](const auto& left, const auto& right) {
        return left.server_id() == right.server_id() && left.failure_domain() == right.failure_domain();
      });
  return is_unchanged || !is_quorum(set, stored_ids) ? std::nullopt : std::optional(set);
}

Task<> WitnessPoller::commit_set(proto::WitnessSet set) {
  co_await commit_edit_([this, set = std::move(set)](StateUpdate& update) {
    if (get_set().version() != set.version()) return;
    proto::RaftGroupRecord record = *state_.get_map().get_raft_groups().find(kManagerRaftGroup);
    *record.mutable_witness_set() = set;
    record.mutable_witness_set()->set_version(update.get_epoch());
    update.put_raft_group(std::move(record));
  });
  request_confirmation();
}

}  // namespace dcfs::manager
