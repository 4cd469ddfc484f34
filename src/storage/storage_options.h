#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"
#include "drive/block_device.h"
#include "proto/manager.pb.h"

namespace dcfs {

struct DriveSource {
  std::string name;  // For messages.
  // Called at start-up, and again to bring a failed drive back.
  std::function<Result<std::unique_ptr<BlockDevice>>()> open_device;
};

struct StorageOptions {
  ClusterId cluster_id;
  proto::ServerRecord server;  // The id, the addresses and the rack.
  std::vector<DriveSource> drives;
  uint64_t drive_bandwidth = 0;  // Bytes per second of each drive's throttle, or 0.
  // Returns the server's Raft replicas, for heartbeats.
  std::function<std::vector<proto::ReplicaReport>()> list_replicas;
};

}  // namespace dcfs
