#pragma once

#include "raft/core/raft_storage.h"
#include "runtime/rpc/rpc.h"

namespace dcfs::raft {

// Streams a replica's applied state to one follower, from a store snapshot, while the replica keeps applying.
class SnapshotSender {
 public:
  // Takes the snapshot. Must not outlive `storage`.
  SnapshotSender(RaftStorage& storage, proto::RaftRequestHeader header, uint64_t chunk_bytes);

  // Returns once the follower has durably installed the snapshot.
  Task<Status> send(RpcEndpoint& endpoint, Address address, std::function<void(uint64_t byte_count)> on_chunk_stored);

 private:
  Task<Result<proto::InstallRaftSnapshot::Request>> read_chunk();

  const RaftStorage& storage_;
  uint64_t chunk_bytes_;
  std::unique_ptr<KeyValueReader> store_snapshot_;
  char state_prefix_;
  proto::InstallRaftSnapshot::Request next_chunk_;  // Without its pairs.
  std::string next_key_;
};

}  // namespace dcfs::raft
