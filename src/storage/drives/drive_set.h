#pragma once

#include <functional>
#include <map>
#include <optional>

#include "runtime/async/thread_bound.h"
#include "storage/drives/deletion_confirmer.h"
#include "storage/drives/drive_opener.h"

namespace dcfs::storage {

// What the manager's reply to a heartbeat means for the drives.
struct HeartbeatReply {
  struct FailedDrive {
    uint64_t format_id = 0;  // As reported.
    bool permits_format = false;
  };

  TimePoint request_time;
  uint64_t map_epoch = 0;                         // The map reflects the heartbeat from this epoch on.
  std::map<uint32_t, FailedDrive> failed_drives;  // By index.
};

// The drives of one data thread: their health, their ids in the map, and their return after a failure.
//
// Reopening waits until the old LocalDrive is released. Hold its pointer only across operations on that drive, and
// refer to it by DriveId while waiting for anything else.
class DriveSet {
 public:
  // Keeps their format ids in `directory` up to date. Calls `on_state_change` when a drive fails or comes back.
  DriveSet(ClusterClient& cluster, const StorageOptions& options, DriveDirectory& directory,
           ThreadBound<DeletionConfirmer>& confirmer, DriveStates states, std::function<void()> on_state_change);

  const DriveStates& get_states() const { return states_; }
  // Returns why the failed drive could not be reopened or reformatted, or an empty string before the first attempt.
  std::string get_restore_error(uint32_t index) const {
    return restore_errors_.contains(index) ? restore_errors_.at(index) : "";
  }
  uint64_t get_incarnation() const { return directory_.get_incarnation(); }
  // Returns the id of the drive at `index`, if the map has it.
  std::optional<DriveId> find_drive_id(uint32_t index) { return find_id_by_format(states_.at(index).format_id); }
  // Returns the id of this server's drive with `format_id`, if the map has it.
  std::optional<DriveId> find_id_by_format(uint64_t format_id);
  // Returns the open drives that the map has.
  std::vector<DriveId> list_drive_ids();

  // Returns kUnavailable unless `id` is an open drive of this set. The drive may have failed.
  Result<std::shared_ptr<LocalDrive>> find_readable_drive(DriveId id) const;
  // Also requires that the drive has not failed and that the map is current.
  Result<std::shared_ptr<LocalDrive>> find_writable_drive(DriveId id) const;

  // True once the map is at least as new as this incarnation's registration. A drive may have been rolled back while
  // the server was stopped, and until then an older map could admit a write that a lost seal would have refused.
  // False while one of the drives has served a later generation of the manager.
  bool is_map_current() const;
  void observe_heartbeat(HeartbeatReply reply);
  // Returns a recent time at which the manager's map was no newer than this thread's is now, if one is known.
  std::optional<TimePoint> find_map_confirmation_time() const;
  // Like wait_for_map(), but also waits until the map is current.
  Task<bool> wait_for_current_map(TimePoint deadline, std::function<bool()> predicate);

  // True if the group table lists every slot that the drive `id` must keep. Nothing else permits deleting a slot or
  // formatting a drive because the table does not list it.
  bool is_table_complete_for(DriveId id) const;
  // Every destruction of a piece awaits this between its decision and its execution. It succeeds if the decision
  // precedes every recovery after `recovery_term`, which is get_last_recovery_term() of the map before the decision,
  // and if garbage collection is on.
  Task<Status> confirm_deletion(uint64_t recovery_term);

 private:
  struct FailureHistory {
    TimePoint failure_time;
    Duration reopen_delay{};
    std::optional<TimePoint> reopen_time;
  };

  // Returns the marks of a drive whose manager has superseded that of the map, or null.
  const GenerationMarks* find_later_generation() const;
  // Requires a current map.
  void mark_generation(PieceStore& store) const;
  Task<> report_later_generation();
  Task<> monitor_drive(uint32_t index);
  Task<> check_drive(uint32_t index);
  // Returns false if the failed drive stays open. Neither gives up its pieces without `is_loss_confirmed`.
  Task<bool> close_drive(uint32_t index, bool is_loss_confirmed);
  Task<> restore_drive(uint32_t index, bool is_loss_confirmed);
  // Returns null unless the manager knows of the drive's current failure, and this thread's map shows it.
  const HeartbeatReply::FailedDrive* find_failure_reply(uint32_t index) const;
  bool has_format_permission(uint32_t index) const;
  // True if the drive at `index` may lose whatever it holds.
  bool is_expendable(uint32_t index);

  ClusterClient& cluster_;
  const StorageOptions& options_;
  DriveDirectory& directory_;
  ThreadBound<DeletionConfirmer>& confirmer_;
  DriveStates states_;
  const std::function<void()> on_state_change_;
  std::optional<HeartbeatReply> last_reply_;
  std::map<uint32_t, FailureHistory> failures_;     // By index, of drives that failed while they were open.
  std::map<uint32_t, std::string> restore_errors_;  // By index: the last one that was logged.
  std::map<uint64_t, DriveId> ids_by_format_;
  uint64_t scanned_epoch_ = 0;  // Up to which `ids_by_format_` reflects the map.
  std::optional<uint64_t> registration_epoch_;
  Condition registered_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
