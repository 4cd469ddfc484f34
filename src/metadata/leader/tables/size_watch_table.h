#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "cluster/files/file_size.h"
#include "metadata/leader/tables/read_lease_table.h"

namespace dcfs::metadata {

// The size watches of one term (proto/metadata.proto), and the announcements to their holders.
class SizeWatchTable {
 public:
  SizeWatchTable(SessionTable& sessions, InodeSignals& signals, ReadLeaseTable& read_leases)
      : sessions_(sessions), signals_(signals), read_leases_(read_leases) {}

  // Does nothing if `listing_number` is 0.
  void add(InodeId inode_id, SessionId session_id, uint64_t listing_number, bool is_executed = false);
  // Ends the watches that the renewal omits. It starts the others until one renewal `acknowledges_term`.
  void apply_renewal(const proto::RenewSession::Request& renewal, bool acknowledges_term);
  void remove_all(SessionId session_id);
  bool has_other_watcher(InodeId inode_id, SessionId requester_id) const;

  // See proto::AnnounceSize. One round of messages serves all callers that queued before it began.
  Task<> announce(InodeId inode_id, SessionId requester_id, std::optional<FileSize> size);
  // Makes the watchers read the size again, after a session has lost its buffered writes.
  void announce_loss(InodeId inode_id);
  // Asks the other watchers that have run the file whether they still do. An expired one counts as not.
  Task<bool> is_executed_by_other(InodeId inode_id, SessionId requester_id);
  // Notes the answer to an announcement of this term.
  void record_answer(SessionId session_id, const proto::Recall& release);

 private:
  struct Watcher {
    std::map<InodeId, uint64_t> listing_numbers;  // Of the first renewal that can end each watch.
    std::set<InodeId> executed_inode_ids;         // The files that it has run at some time during their watch.
    bool has_acknowledged_term = false;
  };
  struct Announcements {
    // The latest size that no round has taken, and its sender.
    std::optional<std::pair<FileSize, SessionId>> unsent;
    size_t caller_count = 0;
    uint64_t finished_round_count = 0;
    bool is_round_running = false;
    Condition round_finished;
  };

  proto::Recall& add_announcement(SessionId session_id, InodeId inode_id, FileSize size);
  void remove_from_index(InodeId inode_id, SessionId session_id);
  // Ends all watches of a session that expires first.
  Task<> wait_for_answer(InodeId inode_id, SessionId session_id, uint64_t sequence);
  Task<> run_round(InodeId inode_id, FileSize size, SessionId sender_id);

  SessionTable& sessions_;
  InodeSignals& signals_;
  ReadLeaseTable& read_leases_;
  std::unordered_map<SessionId, Watcher> watchers_;
  std::unordered_map<InodeId, std::set<SessionId>> watcher_ids_by_inode_;
  std::unordered_map<InodeId, Announcements> announcements_;
};

}  // namespace dcfs::metadata
