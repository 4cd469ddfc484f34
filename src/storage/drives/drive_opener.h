#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "cluster/cluster_client.h"
#include "runtime/async/thread_bound.h"
#include "storage/drives/drive_directory.h"
#include "storage/drives/local_drive.h"
#include "storage/drives/storage_options.h"

namespace dcfs::storage {

// The state of one entry of StorageOptions::drives.
struct DriveState {
  std::shared_ptr<LocalDrive> drive;  // Null if it could not be opened.
  uint64_t format_id = 0;             // 0 if the identity could not be read, or the device is gone.
  Status failure;
};

using DriveStates = std::map<uint32_t, DriveState>;  // By drive index.

// What a device holds, before anything is written to it.
struct ProbeResult {
  bool is_open = false;
  Result<DriveIdentity> identity;

  bool is_blank() const { return is_open && identity.get_code() == ErrorCode::kNotFound; }
  bool has_foreign_data() const { return is_open && identity.get_code() == ErrorCode::kAlreadyExists; }
  bool is_in_use() const { return !is_open && identity.get_code() == ErrorCode::kUnavailable; }
};

// Holds one thread's devices during the start, because a device belongs to the executor that opened it.
class DriveOpener {
 public:
  explicit DriveOpener(const StorageOptions& options) : options_(options) {}

  Task<ProbeResult> probe_device(uint32_t index);
  // Loads the device that probe_device() opened, or formats it if `result` shows that it is blank.
  Task<> open_device(uint32_t index, ProbeResult result);
  // Ends the calls of open_device() that are still loading, and leaves their drives failed.
  void cancel_loads();
  DriveStates take_states() { return std::move(states_); }

 private:
  const StorageOptions& options_;
  std::map<uint32_t, std::unique_ptr<BlockDevice>> devices_;
  DriveStates states_;
  bool are_loads_cancelled_ = false;
  Condition opening_ended_;
};

using DriveOpeners = std::deque<ThreadBound<DriveOpener>>;  // By thread index.

// Opens every drive and formats the blank ones, after all have passed the checks of StorageService::start.
Task<Status> open_drives(ClusterClient& cluster, const StorageOptions& options, DriveOpeners& openers);

// Says whether the device that was probed may be formatted now.
using FormatCheck = std::function<bool(const ProbeResult& probe)>;

// Opens the device at `index` again, which had `format_id` and is closed. Loads whichever drive of this server it
// holds, and claims that in `directory`. Formats it only if it is blank or corrupt, holds no foreign data, and
// `may_format` agrees just before the write.
Task<DriveState> reopen_drive(const StorageOptions& options, DriveDirectory& directory, uint32_t index,
                              uint64_t format_id, FormatCheck may_format);

}  // namespace dcfs::storage
