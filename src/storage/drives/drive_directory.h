#pragma once

#include <atomic>
#include <cmath>
#include <mutex>
#include <optional>
#include <vector>

#include "cluster/map/cluster_map.h"

namespace dcfs::storage {

// Returns the data thread that owns a drive.
inline size_t get_thread_index(uint32_t drive_index, size_t thread_count) { return drive_index % thread_count; }

// Returns a thread's part of a limit for the whole server, rounded up. `share` is its fraction of the drives.
inline uint64_t scale_limit(uint64_t server_limit, double share) {
  return static_cast<uint64_t>(std::ceil(static_cast<double>(server_limit) * share));
}

// What all data threads of a server know about all its drives. Thread-safe.
class DriveDirectory {
 public:
  DriveDirectory(ServerId server, size_t drive_count, size_t thread_count);

  // Random for each start of the service.
  uint64_t get_incarnation() const { return incarnation_; }
  // Returns the thread that owns `drive`. For any other id it returns 0, a thread that then reports the error.
  size_t find_thread_index(const ClusterMap& map, DriveId drive) const;

  // Records that the drive at `drive_index` is open with `format_id`. If another one is, returns its index instead.
  std::optional<uint32_t> claim_format_id(uint32_t drive_index, uint64_t format_id);
  void release_format_id(uint32_t drive_index) { format_ids_[drive_index] = 0; }

 private:
  // Returns the index of the drive that has `format_id`, which no drive has if it is 0.
  std::optional<uint32_t> find_drive_index(uint64_t format_id) const;

  const ServerId server_;
  const size_t thread_count_;
  const uint64_t incarnation_;
  std::mutex claim_mutex_;
  std::vector<std::atomic<uint64_t>> format_ids_;  // By drive index.
};

}  // namespace dcfs::storage
