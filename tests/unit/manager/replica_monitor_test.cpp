#include "manager/replicas/replica_monitor.h"

#include <gmock/gmock.h>

#include "simulation/simulator.h"

namespace dcfs::manager {
namespace {

TEST(ReplicaMonitorTest, AReplicaGetsAWarningWhileItsUnappliedEntriesLast) {
  proto::MapDelta delta;
  delta.set_epoch(1);
  proto::RaftGroupRecord& record = *delta.add_raft_groups();
  record.set_epoch(1);
  record.set_leader_address("server0:1");
  RaftStatus status;
  for (ServerId id = 0; id < 5; ++id) {
    proto::RaftMember& member = *record.add_members();
    member.set_server_id(id);
    member.set_replica_id(id + 1);
    status.add_current_replica_ids(id + 1);
  }
  *status.mutable_members() = record.members();
  ClusterMap map;
  map.apply(delta);

  Simulator simulator(1);
  simulator.run_task(simulator.create_process("manager"), [&]() -> Task<> {
    ReplicaMonitor monitor(map);
    const auto list_warnings = [&] {
      monitor.observe_members(kManagerRaftGroup, status, get_time());
      return monitor.get_summary().warnings;
    };
    status.add_backlogged_replica_ids(3);
    EXPECT_THAT(list_warnings(), testing::IsEmpty());
    co_await sleep_for(4s);
    EXPECT_THAT(list_warnings(), testing::ElementsAre(testing::HasSubstr("on server 2 has had unapplied log entries")));
    status.clear_backlogged_replica_ids();
    EXPECT_THAT(list_warnings(), testing::IsEmpty());
  });
}

}  // namespace
}  // namespace dcfs::manager
