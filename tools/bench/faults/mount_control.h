#pragma once

#include <set>

#include "admin/local/background_process.h"
#include "bench/faults/fault_log.h"
#include "bench/file_set.h"

namespace dcfs::bench {

// Mount daemons that can be paused and killed. Each client's path is a symbolic link to its current mount point, so
// that the workload never sees the bare directory under a mount.
class MountControl {
 public:
  // With `restarts_mounts`, a killed daemon's supervisor replaces it. Otherwise a kill is a crash of its host.
  MountControl(std::filesystem::path config_path, FaultLog& fault_log, bool restarts_mounts)
      : config_path_(std::move(config_path)), fault_log_(fault_log), restarts_mounts_(restarts_mounts) {}
  ~MountControl();

  const MountList& get_mounts() const { return mounts_; }
  Status add_client();
  // These two begin an outage. They return an error if the daemon has ended by itself.
  Status pause_client(size_t index);
  Status kill_client(size_t index);
  // Resumes or replaces the daemon.
  Status restore_client(size_t index);
  Status check_running(size_t index) const;

 private:
  Status start_daemon(size_t index);
  Status wait_for_successor(size_t index);
  std::filesystem::path get_log_path(size_t index) const;

  const std::filesystem::path config_path_;
  FaultLog& fault_log_;
  const bool restarts_mounts_;
  MountList mounts_;
  std::vector<ProcessIdentity> processes_;
  // A killed daemon can outlive its kill: a thread that waits for its own mount ends when the successor answers.
  std::set<size_t> killed_clients_;
  std::vector<std::filesystem::path> dead_mount_points_;
  size_t start_count_ = 0;
};

}  // namespace dcfs::bench
