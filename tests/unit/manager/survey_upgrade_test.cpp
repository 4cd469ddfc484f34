#include <gtest/gtest.h>

#include "cluster/recovery/generation.h"
#include "kv/memory_store.h"
#include "manager/controller.h"
#include "simulation/simulator.h"

namespace dcfs::manager {
namespace {

// Returns whether a drive awaits its survey after the first update of a manager with a state of format version 1.
bool plan_first_update(uint64_t first_term) {
  MemoryStore store;
  ManagerState state(store);
  StateUpdate initial_update(state);
  proto::RaftGroupRecord manager;
  manager.mutable_generation()->set_first_term(first_term);
  initial_update.put_raft_group(manager);
  initial_update.put_server({});
  initial_update.put_server_state({});
  proto::DriveRecord drive;
  proto::DriveState drive_state;
  drive.set_id(1);
  drive.set_capacity_bytes(kGiB);
  drive_state.set_id(1);
  initial_update.put_drive(drive, drive_state);
  initial_update.edit_cluster().set_format_version(1);
  state.apply(initial_update.get_change(), store);

  const Topology topology = compute_topology(state);
  const GroupMonitor monitor(state, [](GroupId) {});
  SpaceAllocator space(state, topology, monitor);
  StateUpdate update(state);
  Membership(state, topology, space).plan_changes(update);
  state.apply(update.get_change(), store);
  return state.get_drive(1).record->awaits_survey();
}

TEST(SurveyUpgrade, OnlyAManagerThatFormatVersion1RecoveredSurveysItsDrives) {
  Simulator simulator(1);
  simulator.create_process("manager").run_function([] {
    EXPECT_TRUE(plan_first_update(kTermsPerGeneration));
    EXPECT_FALSE(plan_first_update(0));
  });
}

}  // namespace
}  // namespace dcfs::manager
