#pragma once

#include "common/ids.h"
#include "kv/key_value_store.h"
#include "proto/recovery.pb.h"

namespace dcfs::raft {

// A store that a recovery fills with a state. Until finish() has run, it is not a valid replica.
class StateImport {
 public:
  StateImport(ReplicaId replica_id, std::unique_ptr<KeyValueStore> store)
      : replica_id_(replica_id), store_(std::move(store)) {}

  ReplicaId get_replica_id() const { return replica_id_; }
  Task<Status> add_page(const proto::ImportState::Request& request);
  // Makes the store that of an initial member of `request`, durably, and closes it.
  Task<Status> finish(const proto::ActivateImport::Request& request, ServerId server_id);

 private:
  Status check_progress(ReplicaId replica_id, uint64_t page_count) const;

  ReplicaId replica_id_;
  std::unique_ptr<KeyValueStore> store_;
  uint64_t page_count_ = 0;
};

}  // namespace dcfs::raft
