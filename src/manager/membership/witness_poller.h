#pragma once

#include <functional>
#include <map>
#include <set>

#include "manager/state/manager_state.h"
#include "proto/recovery.pb.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::manager {

// No safety property depends on these.
struct WitnessPollerOptions {
  // Times the number of servers, it is the minimum time between two polls of one server.
  Duration poll_spacing = 1ms;
  // Without deletions, polls only admit servers and keep the status current. The spacing is added ten times.
  Duration idle_interval = 1s;
  // After a poll that failed or was refused.
  Duration retry_delay = 500ms;
  // The status reports a suspension once a confirmation has been pending for this long.
  Duration report_delay = 5s;
};

// Obtains the witnesses' confirmation of deletions, and keeps the witness set in line with the servers that are not
// out. docs/design/recovery.md has the protocol.
class WitnessPoller {
 public:
  // Returns once the edit is applied.
  using CommitEdit = std::function<Task<>(std::function<void(StateUpdate&)>)>;

  WitnessPoller(RpcEndpoint& endpoint, const ManagerState& state, CommitEdit commit_edit,
                WitnessPollerOptions options = {});

  // Returns kUnavailable if no quorum confirms by `deadline`.
  Task<Result<proto::ConfirmDeletions::Response>> confirm_deletions(TimePoint deadline);
  // For a server of which the operator has stated that it never runs again.
  Task<> remove_witness(ServerId id);
  Task<> lift_fence(uint64_t first_term);
  // Returns why no deletion is confirmed and what to do, or an empty string.
  std::string describe_suspension() const;

 private:
  // Each request for a confirmation takes the next sequence number. A poll answers those up to its start.
  struct Peer {
    bool is_polling = false;
    uint64_t answered_sequence = 0;
    uint64_t confirmed_sequence = 0;
    // For an EMPTY peer: the first sequence number after its incarnation was seen. A quorum that confirms it shows
    // that no recovery relies on a fence which the peer has lost.
    uint64_t admission_sequence = 0;
    std::optional<proto::PollWitness::Response> response;  // Unset if the last poll failed.

    bool has_verdict(proto::PollWitness::Verdict verdict) const { return response && response->verdict() == verdict; }
  };

  const proto::WitnessSet& get_set() const;
  std::set<ServerId> select_peers(const std::function<bool(const Peer&)>& predicate) const;
  bool has_stored_set(const Peer& peer) const;
  bool is_admissible(const Peer& peer) const;
  bool is_confirmed(uint64_t sequence) const;
  uint64_t request_confirmation();
  void wake_loop();

  Task<> run_loop();
  void start_polls();
  Task<> poll_server(ServerId id);
  void advance_confirmed_sequence();
  std::optional<proto::WitnessSet> plan_next_set() const;
  // Does nothing if the set has changed since `set` was copied from it.
  Task<> commit_set(proto::WitnessSet set);

  RpcEndpoint& endpoint_;
  const ManagerState& state_;
  const CommitEdit commit_edit_;
  const WitnessPollerOptions options_;
  std::map<ServerId, Peer> peers_;
  uint64_t requested_sequence_ = 0;
  uint64_t confirmed_sequence_ = 0;
  TimePoint wait_start_time_;  // Since when `confirmed_sequence_` has been unchanged and below `requested_sequence_`.
  bool has_work_ = false;
  Condition work_added_;
  Condition confirmation_advanced_;
  TaskScope scope_;
};

}  // namespace dcfs::manager
