// A command that was delayed after its audit applies no repair that has become wrong.
#include <gmock/gmock.h>

#include "admin/recovery/repair/namespace_audit.h"
#include "admin/recovery/repair/namespace_repair.h"
#include "simulation/system/support/volume_fixture.h"

namespace dcfs {
namespace {

using testing::IsEmpty;

// The file has the link count 2, but only the name `path`.
class StaleRepairTest : public testing::Test, public VolumeFixture {
 protected:
  StaleRepairTest() {
    add_link("removed");
    proto::RepairNamespace::Request request;
    *request.add_steps() = recovery::make_entry_step(kRootInode, "removed", inode, std::nullopt);
    EXPECT_EQ(call_root_shard(request).get_status().get_message(), "");
  }

  Result<proto::RepairNamespace::Response> call_root_shard(const proto::RepairNamespace::Request& request) {
    return administer(call_shard_leader<proto::RepairNamespace>, kRootShard, request, Duration(10s));
  }

  void add_link(const std::string& name) {
    ASSERT_TRUE(writer.run([&](FileSystem& files) { return files.link(inode, kRootInode, name); }).is_ok());
  }

  void set_command_cut_off(bool is_cut_off) {
    for (const ServerId id : list_running_servers())
      cluster.get_simulator().set_link_blocked(command.host, cluster.get_server(id).host, is_cut_off);
  }

  // Returns once the command has reported another line. It is then cut off from the servers.
  void run_command_until_report() {
    const int previous_count = line_count;
    set_command_cut_off(false);
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return status || line_count > previous_count; }, 1min));
  }

  void start_command(auto function) {
    command.process->run_function([&] {
      command.scope->spawn([this, function]() -> Task<> {
        status = co_await function(*command.cluster, [this](const std::string&) {
          ++line_count;
          set_command_cut_off(true);
        });
      });
    });
  }

  const std::string path = make_directory_on("", 1) + "/file";
  const InodeId inode = write_file(path, 1000);
  SimulatedClient& command = cluster.add_rpc_client(Role::kAdministrator);
  std::optional<Status> status;
  int line_count = 0;
};

TEST_F(StaleRepairTest, ADelayedFsckDoesNotLowerALinkCountThatAnotherHasCorrected) {
  start_command(recovery::check_namespace);
  ASSERT_NO_FATAL_FAILURE(run_command_until_report());
  ASSERT_THAT(run_fsck().name_repairs, testing::Not(IsEmpty()));
  add_link("second");
  ASSERT_NO_FATAL_FAILURE(run_command_until_report());
  ASSERT_TRUE(writer.remove("second").is_ok());
  run_for(10s);
  EXPECT_THAT(list_differences(read_tree(), expected), IsEmpty());
}

TEST_F(StaleRepairTest, ARepeatedRequestIsAppliedOnce) {
  proto::RepairNamespace::Request request;
  request.set_begins_audit(true);
  request.set_audit_id(call_root_shard(request)->audit_id());
  request.clear_begins_audit();
  proto::NamespaceStep& step = *request.add_steps();
  step.set_inode_id(inode);
  step.mutable_change_links()->set_link_delta(-1);
  step.mutable_change_links()->set_expected_link_count(2);
  ASSERT_TRUE(call_root_shard(request).is_ok());
  add_link("second");
  ASSERT_TRUE(call_root_shard(request).is_ok());
  EXPECT_EQ(writer.get_attributes(inode).link_count(), 2);
}

TEST_F(StaleRepairTest, ADelayedRecoveryDoesNotEndTheRepairOfALaterOne) {
  proto::EndNamespaceRepair::Request request;
  ASSERT_TRUE(back_up().is_ok());
  const RaftGroupId raft_group = get_raft_group_of_shard(kRootShard);
  for (int round = 0; round < 2; ++round) {
    request.set_first_term(cluster.get_administrator().cluster->get_map().get_published_first_term(raft_group));
    erase_replicas(raft_group);
    ASSERT_EQ(restore().get_message(), "");
    run_for(2s);
  }
  EXPECT_EQ(administer(call_shard_leader<proto::EndNamespaceRepair>, kRootShard, request, Duration(10s)).get_code(),
            ErrorCode::kStaleVersion);
}

TEST_F(StaleRepairTest, TwoConcurrentChecksBothSucceed) {
  command.process->run_function([&] {
    command.scope->spawn(
        [&]() -> Task<> { status = co_await recovery::check_namespace(*command.cluster, [](const std::string&) {}); });
  });
  EXPECT_EQ(administer(recovery::check_namespace, [](const std::string&) {}).get_message(), "");
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return status.has_value(); }, 1min));
  EXPECT_EQ(status->get_message(), "");
  EXPECT_THAT(list_differences(read_tree(), expected), IsEmpty());
}

}  // namespace
}  // namespace dcfs
