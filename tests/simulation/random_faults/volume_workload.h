#pragma once

#include "client/volume/trash_client.h"
#include "simulation/random_faults/random.h"
#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::faults {

// Creates a volume for the Workload, and a small one that a further client repeatedly fills, moves to the trash,
// restores, verifies and purges.
class VolumeWorkload {
 public:
  // With `has_teams`, all clients use a team credential, and the small volume is emptied through the trash.
  VolumeWorkload(SimulatedCluster& cluster, uint64_t seed, bool has_teams);
  ~VolumeWorkload() { cluster_.crash_client(client_); }

  const PeerIdentity& get_client_identity() const { return client_identity_; }
  InodeId get_workload_root() const { return workload_volume_id_; }
  // Ends the current cycle, and returns the first violation.
  Status stop_client(Duration timeout);
  // Requires that both volumes are empty, by their counters too.
  Status delete_volumes();

 private:
  Task<Result<VolumeId>> add_volume(std::string name, uint64_t byte_limit);
  Task<Status> run_cycle();
  // Writes `data` until a write is refused. Returns the accepted length.
  Task<Result<uint64_t>> fill_file(InodeId directory, Buffer data);

  SimulatedCluster& cluster_;
  Random random_;
  const PeerIdentity client_identity_;
  const Buffer data_;
  const Identity identity_{0, {0}, Identity::kAllCapabilities};
  SimulatedClient& administrator_;
  SimulatedClient& client_;
  VolumeId workload_volume_id_ = 0;
  VolumeId small_volume_id_ = 0;
  Status failure_;
  bool is_stopping_ = false;
};

}  // namespace dcfs::faults
