#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster_client.h"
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

// A server's drives and everything that works on them. Serves proto/storage.proto and sends the heartbeats.
class StorageService {
 public:
  // Opens the drives and formats blank ones. A damaged drive is reported as failed. Fails, having written nothing, if
  // a drive belongs to another cluster or server, is in use, or has a newer format, or if the cluster has never used
  // it and it holds foreign data or cannot be opened.
  static Task<Result<std::unique_ptr<StorageService>>> start(ClusterClient& cluster, StorageOptions options);

  ~StorageService();

  void set_drive_bandwidth(uint64_t bandwidth);

 private:
  struct Components;

  explicit StorageService(std::unique_ptr<Components> components);

  std::unique_ptr<Components> components_;
};

}  // namespace dcfs
