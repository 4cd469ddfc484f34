#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cluster/cluster_client.h"
#include "storage/local_drive.h"
#include "storage/storage_options.h"

namespace dcfs::storage {

// The state of one entry of StorageOptions::drives.
struct DriveState {
  std::shared_ptr<LocalDrive> drive;  // Null if it could not be opened.
  uint64_t format_id = 0;             // 0 if the identity could not be read.
  Status failure;
};

// Opens every drive and formats the blank ones, after all have passed the checks of StorageService::start.
Task<Result<std::vector<DriveState>>> open_drives(ClusterClient& cluster, const StorageOptions& options);

// Opens the drive at `index` again with its contents, if it has the format id of its state, or if that had none.
Task<Result<DriveState>> reopen_drive(const StorageOptions& options, std::span<const DriveState> states,
                                      uint32_t index);

// Opens the drive at `index` again and formats it, unless it now fails the checks of StorageService::start. A device
// that is not dedicated keeps foreign data, and is loaded instead if it is another drive of this server.
Task<Result<DriveState>> reformat_drive(const ClusterMap& map, const StorageOptions& options,
                                        std::span<const DriveState> states, uint32_t index);

}  // namespace dcfs::storage
