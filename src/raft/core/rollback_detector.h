#pragma once

#include <map>

#include "raft/core/raft_storage.h"

namespace dcfs::raft {

// Detects old disks. Each replica advances a durable counter every second, except while it recovers, and the members
// remember each other's counters. A recovering replica whose counter is below the remembered value has lost state.
class RollbackDetector {
 public:
  using Counters = google::protobuf::RepeatedPtrField<proto::RaftCounter>;

  RollbackDetector(RaftStorage& storage, ReplicaId replica_id);

  void remember_counter(ReplicaId replica_id, uint64_t value);
  void remember_counters(const Counters& counters);
  // Returns the remembered counters of the members. All of them were durable at their owners.
  Counters list_counters() const;
  bool is_behind(ReplicaId replica_id, uint64_t counter) const { return counter < get_remembered_counter(replica_id); }

  // At most once per second: advances this replica's counter, and saves it with the remembered ones.
  void advance_counter(TimePoint now);

 private:
  uint64_t get_remembered_counter(ReplicaId replica_id) const;

  RaftStorage& storage_;
  ReplicaId replica_id_;
  std::map<ReplicaId, uint64_t> counters_;
  TimePoint next_advance_time_ = TimePoint::min();
};

}  // namespace dcfs::raft
