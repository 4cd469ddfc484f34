#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "kv/key_value_store.h"
#include "runtime/async/task.h"

namespace dcfs {

// What a state machine sees of its Raft replica.
class Replica {
 public:
  virtual ~Replica() = default;

  virtual RaftGroupId get_raft_group_id() const = 0;
  virtual uint64_t get_term() const = 0;
  // For start_leadership(): the term of the log's last entry before this term, or 0 if that is compacted. No leader has
  // served between the two terms.
  virtual uint64_t get_preceding_term() const = 0;
  virtual uint64_t get_applied_index() const = 0;
  // The applied state. A reply that depends on it needs propose() or confirm_leadership() first, and check_store()
  // after the reads.
  virtual const KeyValueReader& get_state() const = 0;
  // Returns the state at get_applied_index(), which later commands do not change. It must not outlive the state
  // machine.
  virtual std::shared_ptr<const KeyValueReader> create_state_snapshot() = 0;
  // Returns kUnavailable if a read of the store has ever failed.
  virtual Status check_store() const = 0;

  // Appends `command` to the log as soon as the task starts, and returns the result of StateMachine::apply. After
  // kNotLeader or a cancellation, the command may still commit. Concurrent proposals share one write and one sync.
  // Appends nothing and returns kValueTooLarge above 8 MiB, or kUnavailable while 256 MiB of commands are unapplied.
  virtual Task<Result<std::string>> propose(std::string command) = 0;
  // Returns once a quorum has confirmed this leader after the call began, and everything committed before it is
  // applied. Concurrent calls share one round of messages. Otherwise returns kNotLeader.
  virtual Task<Status> confirm_leadership() = 0;
};

// A service whose state is replicated. All of that state is in the replica's store: snapshots copy the store.
// The replica creates a new state machine at start-up and after installing a snapshot.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed command, deterministically, on every replica. The result goes to the proposer.
  virtual std::string apply(uint64_t log_index, std::string_view command, KeyValueTransaction& transaction) = 0;
  // At start-up, before any apply(), it receives in order the last commands that the stored state includes.
  virtual void observe_applied_command(std::string_view /*command*/) {}
  // Returns a function for KeyValueReader::prefetch() that reads what apply() will, or null if that is a few records.
  virtual KeyValueReader::ReadFunction make_prefetch_function(uint64_t /*log_index*/,
                                                              std::string_view /*command*/) const {
    return nullptr;
  }
  // Called once this replica leads and has applied every entry of earlier terms.
  virtual void start_leadership() = 0;
  // Called when it stops leading, and before destruction if it leads. Never called from inside one of the state
  // machine's own coroutines, so it may cancel them.
  virtual void stop_leadership() = 0;
  // While it leads: false if a change of leader would be unusually costly now. It postpones only requested transfers,
  // and the removal of this replica.
  virtual bool is_ready_for_transfer() const { return true; }
  // While it leads: called repeatedly while a quorum of followers cannot call this server. The silence of the state
  // machine's own callers then says nothing about them.
  virtual void record_listener_outage() {}
  // What a change of leader costs, if that is much. A leader hands over only after being slow for as long.
  virtual Duration get_handover_cost() const { return {}; }
};

// The replica outlives the state machine.
using StateMachineFactory = std::function<std::unique_ptr<StateMachine>(Replica&)>;

}  // namespace dcfs
