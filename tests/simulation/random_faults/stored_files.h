#pragma once

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::faults {

// Files in the root directory that fill most of the cluster before the faults begin.
class StoredFiles {
 public:
  explicit StoredFiles(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Returns a new directory for the workload, whose history does not include these files.
  InodeId create_workload_root();
  void fill_cluster(uint32_t fill_percent);
  Status verify_contents();
  // Also removes the workload's directory, which must be empty.
  Status delete_files();

 private:
  SimulatedCluster& cluster_;
  SimulatedClient& client_ = cluster_.add_client();
  uint64_t file_count_ = 0;
};

}  // namespace dcfs::faults
