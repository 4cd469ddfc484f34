#include "raft/core/rollback_detector.h"

#include <algorithm>

#include "raft/core/membership.h"

namespace dcfs::raft {
namespace {

constexpr Duration kCounterInterval = 1s;

}  // namespace

RollbackDetector::RollbackDetector(RaftStorage& storage, ReplicaId replica_id)
    : storage_(storage), replica_id_(replica_id) {
  remember_counters(storage.get_hard_state().remembered_counters());
}

void RollbackDetector::remember_counter(ReplicaId replica_id, uint64_t value) {
  counters_[replica_id] = std::max(get_remembered_counter(replica_id), value);
}

void RollbackDetector::remember_counters(const Counters& counters) {
  for (const auto& counter : counters) remember_counter(counter.replica_id(), counter.value());
}

uint64_t RollbackDetector::get_remembered_counter(ReplicaId replica_id) const {
  const auto counter = counters_.find(replica_id);
  return counter == counters_.end() ? 0 : counter->second;
}

RollbackDetector::Counters RollbackDetector::list_counters() const {
  Counters counters;
  for (const auto& member : storage_.get_membership().members()) {
    const uint64_t own_value = member.replica_id() == replica_id_ ? storage_.get_durable_point().counter : 0;
    proto::RaftCounter& counter = *counters.Add();
    counter.set_replica_id(member.replica_id());
    counter.set_value(std::max(own_value, get_remembered_counter(member.replica_id())));
  }
  return counters;
}

void RollbackDetector::advance_counter(TimePoint now) {
  if (now < next_advance_time_) return;
  next_advance_time_ = now + kCounterInterval;
  proto::RaftHardState hard_state = storage_.get_hard_state();
  hard_state.set_counter(std::max(hard_state.counter(), get_remembered_counter(replica_id_)) + 1);
  *hard_state.mutable_remembered_counters() = list_counters();
  storage_.save_hard_state(std::move(hard_state));
  std::erase_if(counters_,
                [&](const auto& counter) { return find_member(storage_.get_membership(), counter.first) == nullptr; });
}

}  // namespace dcfs::raft
