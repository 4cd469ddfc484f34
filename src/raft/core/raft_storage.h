#pragma once

#include <deque>
#include <map>

#include "kv/state_cache.h"
#include "proto/recovery.pb.h"
#include "raft/core/protocol.h"
#include "raft/core/raft_options.h"

namespace dcfs::raft {

// The persistent state of one replica: hard state, log and applied state, in one key-value store (docs/design/raft.md
// has the format). No method waits. Updates are visible at once, and durable after the driver's next sync.
class RaftStorage {
 public:
  // What a sync has made durable.
  struct SyncPoint {
    uint64_t term = 0;
    uint64_t counter = 0;
    uint64_t last_index = 0;
  };

  // Initializes an empty store. A `initial_membership` with members becomes log entry 1.
  static void format_store(KeyValueStore& store, const Membership& initial_membership, uint64_t first_term = 0);
  // Adds keys of the applied state to a new store, which load() refuses until finish_import() has run.
  static void import_page(KeyValueStore& store, const proto::StatePage& page);
  // Makes the imported keys the state as of `base`, with an empty log.
  static void finish_import(KeyValueStore& store, const proto::RaftLogBase& base);
  // Everything in `store` must be durable.
  static Result<std::unique_ptr<RaftStorage>> load(std::unique_ptr<KeyValueStore> store);

  // After an error, reads return incomplete results and nothing becomes durable.
  Status get_status() const;
  // Makes `reason` the status, unless there was an error before.
  void stop(Status reason);
  Task<Status> verify_files(Verification verification) { return store_->verify_files(verification); }

  const proto::RaftHardState& get_hard_state() const { return hard_state_; }
  uint64_t get_term() const { return hard_state_.term(); }
  void save_hard_state(proto::RaftHardState hard_state);

  // A lower bound on the commit index, which lets a restarted replica recognize a leader that lacks committed entries.
  uint64_t get_saved_commit_index() const { return saved_commit_index_; }
  void save_commit_index(uint64_t index);

  // The log holds the entries in (base index, last index].
  const proto::RaftLogBase& get_base() const { return base_; }
  uint64_t get_base_index() const { return base_.index(); }
  uint64_t get_last_index() const { return base_.index() + summaries_.size(); }
  // `index` must be in [base index, last index].
  uint64_t get_entry_term(uint64_t index) const;
  uint64_t get_last_term() const { return get_entry_term(get_last_index()); }
  // Returns whether this log, with its committed base, contains a leader's entry `index` of `term`.
  bool has_entry(uint64_t index, uint64_t term) const;
  // The encoded size of the entries after `index`.
  uint64_t count_bytes_after(uint64_t index) const { return get_end_offset(get_last_index()) - get_end_offset(index); }
  // Returns null after a storage error.
  std::shared_ptr<const Entry> read_entry(uint64_t index) const;
  // Replaces the entries from `first_index` on, which must not be applied.
  void write_entries(uint64_t first_index, std::vector<Entry> entries);
  // Discards old applied entries. Keeps those after `needed_index` too.
  void compact_log(const RaftOptions& options, uint64_t needed_index);

  // The latest membership in the log, committed or not. It has no members in a replica that has received none.
  const Membership& get_membership() const { return memberships_.rbegin()->second; }
  uint64_t get_membership_index() const { return memberships_.rbegin()->first; }
  // Describes the log up to `index`, which must be in [base index, last index].
  proto::RaftLogBase describe_prefix(uint64_t index) const;

  const KeyValueReader& get_state() const { return state_cache_; }
  std::shared_ptr<const KeyValueReader> create_state_snapshot();
  // Writes the cached updates of the applied state to the store.
  void write_state();
  char get_state_prefix() const { return state_.get_prefix(); }
  uint64_t get_applied_index() const { return applied_index_; }
  // Lets `update` change the state, and advances the applied index. This needs no sync: a restart applies the log
  // again.
  void apply_next_entry(const std::function<void(KeyValueTransaction&)>& update);

  // A snapshot is staged beside the applied state, and then replaces that state and the whole log atomically.
  std::unique_ptr<KeyValueReader> create_store_snapshot();
  void stage_snapshot_chunk(const proto::InstallRaftSnapshot::Request& chunk);
  void install_staged_snapshot(const proto::RaftLogBase& base);

  // Whether something that must become durable was written since the last sync began.
  bool needs_sync() const { return needs_sync_; }
  // At most one runs at a time.
  Task<Status> sync();
  const SyncPoint& get_durable_point() const { return durable_point_; }

 private:
  struct EntrySummary {
    uint64_t term = 0;
    uint64_t end_offset = 0;  // The running total of encoded sizes.
  };

  explicit RaftStorage(std::unique_ptr<KeyValueStore> store);

  Status load_records();
  Status load_log();
  SyncPoint get_current_point() const { return {get_term(), hard_state_.counter(), get_last_index()}; }
  uint64_t get_end_offset(uint64_t index) const;
  char get_staging_prefix() const;
  void add_entry(Entry entry, uint64_t encoded_size);
  void truncate_log(uint64_t last_index, WriteBatch& batch);
  void set_base(proto::RaftLogBase base);
  void write_pending_entries() const;
  void write_durably(const WriteBatch& batch);

  std::unique_ptr<KeyValueStore> store_;
  mutable Status status_;
  PrefixReader state_;
  StateCache state_cache_{state_};
  uint64_t applied_index_ = 0;
  uint64_t saved_commit_index_ = 0;
  mutable WriteBatch pending_entries_;  // Changes of the log that the store gets before any other write, read or sync.
  proto::RaftHardState hard_state_;
  proto::RaftLogBase base_;
  uint64_t base_offset_ = 0;
  std::deque<EntrySummary> summaries_;
  std::deque<std::shared_ptr<const Entry>> cached_entries_;  // A suffix of the log.
  std::map<uint64_t, Membership> memberships_;               // By log index. Includes that of the base.
  bool needs_sync_ = false;
  SyncPoint syncing_point_;
  SyncPoint durable_point_;
};

}  // namespace dcfs::raft
