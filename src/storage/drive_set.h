#pragma once

#include <map>
#include <optional>

#include "storage/drive_opener.h"

namespace dcfs::storage {

// The drives of this server: their health, their ids in the map, and their return after a failure.
//
// A reformat waits until the old LocalDrive is released. Hold its pointer only across operations on that drive, and
// refer to it by DriveId while waiting for anything else.
class DriveSet {
 public:
  DriveSet(ClusterClient& cluster, const StorageOptions& options, std::vector<DriveState> states);

  // By index.
  const std::vector<DriveState>& get_states() const { return states_; }
  // Random for each start of the service.
  uint64_t get_incarnation() const { return incarnation_; }
  // Returns the id of the drive at `index`, if the map has it.
  std::optional<DriveId> find_drive_id(uint32_t index);
  // Returns the open drives that the map has.
  std::vector<DriveId> list_drive_ids();

  // Returns kUnavailable unless `id` is an open drive of this server. The drive may have failed.
  Result<std::shared_ptr<LocalDrive>> find_readable_drive(DriveId id) const;
  // Also requires that the drive has not failed and that the map is current.
  Result<std::shared_ptr<LocalDrive>> find_writable_drive(DriveId id) const;

  // True once the map is at least as new as this incarnation's registration. A drive may have been rolled back while
  // the server was stopped, and until then an older map could admit a write that a lost seal would have refused.
  bool is_map_current() const;
  // Takes the epoch of a heartbeat reply. Only the first call counts.
  void set_registration_epoch(uint64_t epoch);
  // Like wait_for_map(), but also waits until the map is current.
  Task<bool> wait_for_current_map(TimePoint deadline, std::function<bool()> predicate);

  // Has the drive at `index` reformatted in the background if it has failed.
  void request_reformat(uint32_t index);
  // Notified when a drive fails or comes back.
  Condition& get_state_change() { return state_change_; }

 private:
  Task<> monitor_drive(uint32_t index);
  Task<> check_drive(uint32_t index);
  Task<> restore_drive(uint32_t index, bool should_reformat);

  ClusterClient& cluster_;
  const StorageOptions& options_;
  const uint64_t incarnation_;
  std::vector<DriveState> states_;
  std::vector<bool> is_reformat_requested_;
  std::map<uint32_t, std::string> restore_errors_;  // By index: the last one that was logged.
  std::map<uint64_t, DriveId> ids_by_format_;
  uint64_t scanned_epoch_ = 0;  // Up to which `ids_by_format_` reflects the map.
  std::optional<uint64_t> registration_epoch_;
  Condition registered_;
  Condition state_change_;
  TaskScope scope_;
};

}  // namespace dcfs::storage
