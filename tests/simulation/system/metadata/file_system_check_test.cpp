// The evidence on which fsck calls a file unavailable, and the names that it gives.
#include <gmock/gmock.h>

#include "metadata/state/schema.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

std::set<std::string> list_unavailable_paths(const CheckReport& report) {
  std::set<std::string> paths;
  for (const AffectedFile& file : report.affected_files) {
    if (file.unavailable_stripe_count > 0) paths.insert(file.path);
  }
  return paths;
}

// Three servers that leave every Raft group its quorum.
std::vector<ServerId> choose_victims(RecoveryFixture& fixture) {
  std::vector<std::vector<ServerId>> groups;
  groups.reserve(RecoveryFixture::kGroupCount);
  for (RaftGroupId id = 0; id < RecoveryFixture::kGroupCount; ++id) groups.push_back(fixture.list_voters(id));
  for (ServerId third = 1; third < 11; ++third) {
    const auto has_all = [&](const std::vector<ServerId>& voters) {
      return std::ranges::count_if(voters, [&](ServerId id) { return id == 0 || id == 11 || id == third; }) == 3;
    };
    if (std::ranges::none_of(groups, has_all)) return {0, third, 11};
  }
  return {};
}

// Leaves an extent as the compaction of 0.2.0 and 0.2.1 could.
void erase_stripe_record(RecoveryFixture& fixture, StripeId stripe_id) {
  const std::vector<ServerId> servers = fixture.list_running_servers();
  fixture.crash_servers(servers);
  const std::string stripe_key = metadata::make_key(metadata::Table::kStripes, stripe_id);
  for (const ServerId id : servers) {
    SimulatedKeyValueEngine& engine = fixture.cluster.get_server(id).engine;
    const Status status = fixture.cluster.run(fixture.cluster.get_administrator(), [&]() -> Task<Status> {
      DCFS_CO_ASSIGN_OR_RETURN(const std::vector<std::string> names, engine.list_stores());
      for (const std::string& name : names) {
        DCFS_CO_ASSIGN_OR_RETURN(const auto store, co_await engine.open_store(name));
        WriteBatch batch;
        store->scan("", "\xff", [&](std::string_view key, std::string_view) {
          if (key.ends_with(stripe_key)) batch.erase(std::string(key));
          return true;
        });
        store->write(batch);
        DCFS_CO_RETURN_IF_ERROR(co_await store->sync());
      }
      co_return Status();
    });
    ASSERT_EQ(status.get_message(), "");
  }
  fixture.start_servers(servers);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
}

TEST(FileSystemCheckTest, AFileWhoseStripeWasReleasedIsUnavailable) {
  RecoveryFixture fixture;
  // The extent comes after more than a page each of empty files, of other files' extents, and of its file's.
  for (int index = 0; index < 300; ++index) fixture.write_file(fmt::format("/empty-{}", index), 0);
  for (int index = 0; index < 300; ++index) fixture.write_file(fmt::format("/{}", index), 1);
  TestClient& writer = fixture.writer;
  const CreatedFile file = writer.create("damaged");
  for (uint64_t index = 0; index < 600; ++index) ASSERT_TRUE(writer.write(file.handle, 2 * index, "x").is_ok());
  ASSERT_TRUE(writer.sync(file.handle).is_ok());
  ASSERT_TRUE(writer.write(file.handle, 8 * kMiB, make_test_string(kMiB, 0)).is_ok());
  ASSERT_TRUE(writer.close(file.handle).is_ok());
  fixture.run_for(30s);
  fixture.write_file("/last", 1);
  ASSERT_TRUE(fixture.run_fsck().is_clean());

  const auto extents = writer.run([&](FileSystem& files) { return files.list_extents(file.attributes.inode_id()); });
  erase_stripe_record(fixture, extents->back().stripe().id());
  const CheckReport report = fixture.run_fsck();
  EXPECT_EQ(report.unavailable_stripe_count, 1);
  EXPECT_THAT(list_unavailable_paths(report), testing::ElementsAre("/damaged"));
  ASSERT_TRUE(TestClient(fixture.cluster).remove("damaged").is_ok());
  fixture.run_for(10s);
  EXPECT_TRUE(fixture.run_fsck().is_clean());
}

TEST(FileSystemCheckTest, ARollingRestartMakesNoFileUnavailable) {
  SimulatedClusterOptions options = RecoveryFixture::make_cluster_options(1);
  options.drive_bandwidth = 64 * kKiB;
  RecoveryFixture fixture(options);
  for (int index = 0; index < 60; ++index) fixture.write_file(fmt::format("/{}", index), 512 * kKiB);
  SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
  ASSERT_TRUE(fixture.cluster.run(client, [&] { return client.cluster->wait_for_map(1min); }).is_ok());
  std::optional<CheckReport> report;
  client.process->run_function([&] {
    client.scope->spawn([&]() -> Task<> { report = co_await check_file_system(*client.cluster, *client.file_system); });
  });
  for (const ServerId id : {8, 9, 10, 11}) {
    fixture.run_for(3s);
    fixture.cluster.crash_server(id);
    fixture.run_for(id % 2 == 0 ? 3s : 100ms);
    fixture.cluster.start_server(id);
  }
  ASSERT_FALSE(report);
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return report.has_value(); }, 30min));
  EXPECT_EQ(report->unavailable_stripe_count, 0);
  EXPECT_EQ(report->unreachable_piece_count, 0);
  EXPECT_THAT(report->errors, IsEmpty());
}

TEST(FileSystemCheckTest, DrivesThatOnlyTheCheckCannotReachLeaveStripesUnchecked) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 3);
  SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
  for (const ServerId id : {8, 9, 10, 11}) {
    const Address& address = fixture.cluster.get_server(id).record.data_address();
    fixture.cluster.get_simulator().set_address_blocked(client.host, address, true);
  }
  ASSERT_TRUE(fixture.cluster.run(client, [&] { return client.cluster->wait_for_map(1min); }).is_ok());
  const CheckReport report =
      fixture.cluster.run(client, [&] { return check_file_system(*client.cluster, *client.file_system); });
  EXPECT_THAT(list_unavailable_paths(report), IsEmpty());
  EXPECT_THAT(report.errors, testing::Contains(HasSubstr("but did not answer")));
}

TEST(FileSystemCheckTest, ServersThatMissedARestoreHaveTheirPiecesFoundAtOnce) {
  RecoveryFixture fixture;
  fixture.write_directories("/d", 12);
  ASSERT_TRUE(fixture.back_up().is_ok());
  std::vector<ServerId> new_servers(8);
  for (ServerId& id : new_servers) id = fixture.cluster.add_server();
  fixture.run_for(2min);
  fixture.crash_servers(new_servers);
  fixture.erase_stores(fixture.list_running_servers(), "");
  ASSERT_TRUE(fixture.restore().is_ok()) << fixture.output;
  fixture.run_for(20s);
  ASSERT_THAT(list_unavailable_paths(fixture.run_fsck()), testing::Not(IsEmpty()));

  fixture.start_servers(new_servers);
  for (const ServerId id : new_servers) ASSERT_TRUE(fixture.cluster.wait_for_server_state(id, proto::UP));
  const CheckReport report = fixture.run_fsck();
  EXPECT_THAT(list_unavailable_paths(report), IsEmpty());
  EXPECT_THAT(report.errors, IsEmpty());
  fixture.run_for(2min);
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST(FileSystemCheckTest, EveryLinkOfAnUnavailableFileIsNamed) {
  RecoveryFixture fixture;
  const InodeId directory = fixture.make_directory("/snapshot");
  for (int index = 0; index < 8; ++index) {
    const std::string name = std::to_string(index);
    const InodeId inode = fixture.write_file("/" + name, kMiB);
    ASSERT_TRUE(fixture.writer.run([&](FileSystem& files) { return files.link(inode, directory, name); }).is_ok());
  }
  fixture.crash_servers(choose_victims(fixture));
  const std::set<std::string> paths = list_unavailable_paths(fixture.run_fsck());
  ASSERT_THAT(paths, testing::Not(IsEmpty()));
  for (const std::string& path : paths) fixture.remove_file(path);
  fixture.run_for(5s);
  EXPECT_EQ(fixture.run_fsck().unavailable_stripe_count, 0);
}

TEST(FileSystemCheckTest, EndsBesideAWriterAndVerifiesEveryEarlierStripe) {
  SimulatedClusterOptions options = RecoveryFixture::make_cluster_options(1);
  options.drive_bandwidth = 256 * kKiB;
  RecoveryFixture fixture(options);
  fixture.write_directories("/directory-", 3);
  const uint64_t earlier_stripe_count = fixture.run_fsck().stripe_count;
  SimulatedClient& writer = fixture.cluster.add_client();
  writer.process->run_function([&] {
    writer.scope->spawn([&]() -> Task<> {
      for (int index = 0;; ++index) {
        const Buffer data = make_test_data(64 * kKiB, index);
        EXPECT_TRUE((co_await write_file(*writer.file_system, kRootInode, std::to_string(index), data)).is_ok());
      }
    });
  });
  SimulatedClient& client = fixture.cluster.add_unconnected_client(Role::kAdministrator);
  ASSERT_TRUE(fixture.cluster.run(client, [&] { return client.cluster->wait_for_map(1min); }).is_ok());
  std::optional<CheckReport> report;
  client.process->run_function([&] {
    client.scope->spawn([&]() -> Task<> { report = co_await check_file_system(*client.cluster, *client.file_system); });
  });
  const bool has_ended = fixture.cluster.get_simulator().run_until([&] { return report.has_value(); }, 1min);
  fixture.cluster.crash_client(client);
  fixture.cluster.crash_client(writer);
  ASSERT_TRUE(has_ended);
  EXPECT_TRUE(report->is_clean());
  EXPECT_GT(report->stripe_count, earlier_stripe_count);
}

}  // namespace
}  // namespace dcfs
