#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/map/cluster_map.h"
#include "common/commit_marks.h"
#include "common/ids.h"
#include "common/processor_times.h"
#include "drive/block_device.h"
#include "proto/manager.pb.h"

namespace dcfs {

struct DriveSource {
  std::string name;  // For messages.
  // Called at start-up, and again to bring a failed drive back.
  std::function<Result<std::unique_ptr<BlockDevice>>()> open_device;
};

struct StorageOptions {
  // Both are for messages.
  std::string get_drive_path(uint32_t index) const {
    return std::filesystem::path(drives[index].name).lexically_normal();
  }
  std::string describe_drive(uint32_t index) const {
    return dcfs::describe_drive(server.id(), index, get_drive_path(index));
  }

  ClusterId cluster_id;
  proto::ServerRecord server;  // The id, the addresses and the rack.
  std::vector<DriveSource> drives;
  uint64_t drive_bandwidth = 0;  // Bytes per second of each drive's throttle, or 0.
  // Shared with the server's Raft replicas.
  std::shared_ptr<CommitMarkTable> commit_marks = std::make_shared<CommitMarkTable>();
  // Returns the server's Raft replicas, for heartbeats.
  std::function<std::vector<proto::ReplicaReport>()> list_replicas;
  // Returns why the disk of those replicas should get no more of them, or an empty string. For heartbeats.
  std::function<std::string()> get_metadata_disk_fault;
  // Returns the time since the server last refused a connection for lack of descriptors. For heartbeats.
  std::function<std::optional<Duration>()> get_connection_refusal_age;
  std::function<ProcessorTimes()> read_processor_times = [] { return ProcessorTimes(); };
  // Simulations inject faults with these. One edits the assistants that the manager has assigned to this server. The
  // other delays or edits the pieces that this server has decoded for another.
  std::function<void(std::vector<ServerId>&)> alter_assistants;
  std::function<Task<>(BufferChain&)> alter_decoded_pieces;
};

}  // namespace dcfs
