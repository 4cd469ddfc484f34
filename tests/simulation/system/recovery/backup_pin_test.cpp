#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <fstream>

#include "admin/recovery/backup/backup.h"
#include "admin/recovery/import/remote_export.h"
#include "admin/service_modes.h"
#include "proto/storage.pb.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

constexpr size_t kAppendCount = 20;
constexpr size_t kAppendSize = 100;
constexpr Duration kCompactionTime = 1min;

class BackupPinTest : public testing::Test, public RecoveryFixture {
 protected:
  // Each append is a stripe, so compaction replaces them all.
  void write_fragmented_file(const std::string& name) {
    const InodeId inode = write_file("/" + name, 0);
    const auto handle = writer.open(inode, kWritable);
    for (size_t index = 0; index < kAppendCount; ++index) {
      const Buffer data = make_test_data(kAppendSize, index);
      ASSERT_TRUE(writer.write(handle, index * kAppendSize, data.get_string_view()).is_ok());
      ASSERT_TRUE(writer.sync(handle).is_ok());
      expected["/" + name] += data.get_string_view();
    }
    ASSERT_TRUE(writer.close(handle).is_ok());
  }

  void expect_complete_restore() {
    erase_stores(list_running_servers(), "");
    ASSERT_TRUE(restore().is_ok()) << output;
    EXPECT_THAT(list_differences(read_tree(), expected), testing::IsEmpty());
  }

  uint64_t count_stripes_after_compaction() {
    run_for(kCompactionTime);
    return get_status().stripe_count();
  }
};

TEST_F(BackupPinTest, ABackupThroughASymbolicLinkReplacesItsTarget) {
  const std::filesystem::path target = directory.get_path() / "target";
  std::filesystem::create_symlink(target.filename(), backup_path);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(back_up().is_ok());
    EXPECT_TRUE(std::filesystem::is_symlink(backup_path));
    EXPECT_TRUE(std::filesystem::is_regular_file(target));
  }
}

TEST_F(BackupPinTest, CompactionAndCodeChangesWaitWhileGarbageCollectionIsOff) {
  ASSERT_TRUE(back_up().is_ok());
  expect_complete_restore();
  ASSERT_TRUE(cluster.wait_until_healthy());
  write_file("/large", 256 * kKiB);
  write_fragmented_file("log");
  run_for(1s);
  const uint64_t used_bytes = get_status().used_raw_bytes();
  const uint64_t stripe_count = get_status().stripe_count();
  proto::SetSetting::Request request;
  request.set_key("layout.parity_pieces");
  request.set_value("3");
  SimulatedClient& administrator = cluster.add_rpc_client(Role::kAdministrator);
  const auto set_code = [&] {
    return administrator.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 10s);
  };
  ASSERT_EQ(cluster.run(administrator, set_code).get_status().get_message(), "");
  run_for(3min);
  ASSERT_TRUE(get_status().is_garbage_collection_off());
  EXPECT_EQ(get_status().used_raw_bytes(), used_bytes);

  EXPECT_TRUE(run_fsck().is_clean());
  EXPECT_LT(count_stripes_after_compaction(), stripe_count);
  const auto status = get_status();
  for (const auto& code : status.stored_codes()) EXPECT_EQ(code.parity_count(), 3);
}

TEST_F(BackupPinTest, ACompactedFileSurvivesRebuildsAndRepeatedRestores) {
  write_fragmented_file("log");
  ASSERT_TRUE(back_up().is_ok());
  EXPECT_EQ(count_stripes_after_compaction(), kAppendCount + 1);
  // Every piece is rebuilt, and checked for garbage.
  for (const ServerId id : list_running_servers()) {
    cluster.wipe_server(id);
    cluster.start_server(id);
    run_for(30s);
    ASSERT_TRUE(cluster.wait_until_healthy());
  }
  expect_complete_restore();

  ASSERT_TRUE(cluster.wait_until_healthy(15min));
  EXPECT_TRUE(run_fsck().is_clean());
  run_for(kCompactionTime);
  expect_complete_restore();
}

// The survivor has the file's first copy, which the second compaction has freed.
class LaggingSurvivorTest : public BackupPinTest {
 protected:
  void SetUp() override {
    write_fragmented_file("log");
    ASSERT_TRUE(back_up().is_ok());
    run_for(kCompactionTime);
    const ServerId lagging_id = list_voters(kRaftGroup).back();
    crash_servers({lagging_id});
    const auto handle = writer.open(resolve_path("/log"), kAppending);
    for (size_t index = 0; index < kAppendCount; ++index) {
      ASSERT_TRUE(writer.write(handle, (kAppendCount + index) * kAppendSize, make_test_string(kAppendSize, 1)).is_ok());
      ASSERT_TRUE(writer.sync(handle).is_ok());
    }
    ASSERT_TRUE(writer.close(handle).is_ok());
    run_for(kCompactionTime);
    erase_replicas(kRaftGroup);
    start_servers({lagging_id});
  }

  Status restore_preferring_backup(ShardId shard) {
    recovery::RecoveryOptions options = make_options(true);
    options.shards_from_backup = {shard};
    return run_recovery(options);
  }

  static constexpr RaftGroupId kRaftGroup = get_raft_group_of_shard(0);
};

// A known issue (L111).
TEST_F(LaggingSurvivorTest, AFileThatWasCompactedTwiceIsRestoredBesideALaggingSurvivor) {
  ASSERT_EQ(restore().get_message(), "");
  const bool is_readable = read_tree()["/log"] != kUnreadable;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable), "is_readable");

  erase_replicas(kRaftGroup);
  ASSERT_EQ(restore().get_message(), "");
  EXPECT_THAT(list_differences(read_tree(), expected), testing::IsEmpty());
}

TEST_F(LaggingSurvivorTest, APreferredBackupReplacesTheSurvivor) {
  ASSERT_EQ(restore_preferring_backup(0).get_message(), "");
  expect_whole_cluster();
}

TEST_F(LaggingSurvivorTest, APreferredBackupReplacesTheShardThatWasRecoveredFromTheSurvivor) {
  ASSERT_EQ(restore().get_message(), "");
  EXPECT_THAT(output, testing::HasSubstr("--prefer-backup 0"));
  run_fsck();
  run_for(kCompactionTime);
  ASSERT_EQ(read_tree()["/log"], kUnreadable);
  ASSERT_EQ(restore_preferring_backup(0).get_message(), "");
  expect_whole_cluster();
}

TEST_F(LaggingSurvivorTest, APreferredBackupReplacesNoShardThatWasNeverLost) {
  EXPECT_THAT(restore_preferring_backup(1).get_message(), testing::HasSubstr("was not recovered since this backup"));
  EXPECT_THAT(restore_preferring_backup(3).get_message(), testing::HasSubstr("has shards 0 to 2"));
}

class SilentHolderTest : public testing::Test, public RecoveryFixture {
 protected:
  SilentHolderTest() : RecoveryFixture(make_options_with_spare_servers()) {}

  static SimulatedClusterOptions make_options_with_spare_servers() {
    SimulatedClusterOptions options = make_deployment_options(/*seed=*/1, /*server_count=*/14);
    options.settings["metadata.shards"] = "1";
    return options;
  }
};

// A rebuild swaps the silent servers out, and they keep the pieces of the unavailable stripes as former members.
TEST_F(SilentHolderTest, AFileKeepsTheLaterVersionThatSilentServersHave) {
  constexpr int kFileCount = 30;
  const auto append_data = [&](size_t size) {
    for (int index = 0; index < kFileCount; ++index) {
      const std::string path = fmt::format("/{}", index);
      const auto handle = writer.open(expected.contains(path) ? resolve_path(path) : write_file(path, 0), kAppending);
      const std::string data = make_test_string(size, index);
      ASSERT_TRUE(writer.write(handle, expected[path].size(), data).is_ok());
      ASSERT_TRUE(writer.close(handle).is_ok());
      expected[path] += data;
    }
  };
  append_data(120 * kKiB);
  ASSERT_TRUE(back_up().is_ok());
  for (size_t count = 0; count < kAppendCount; ++count) append_data(kAppendSize);
  for (int index = 0; index < 400; ++index) write_file(fmt::format("/short-{}", index), kAppendSize);
  run_for(kCompactionTime);
  std::vector<ServerId> lost_servers = list_voters(get_raft_group_of_shard(0));
  lost_servers.resize(3);
  crash_servers(lost_servers);
  run_for(1min);
  ASSERT_EQ(restore().get_message(), "");
  start_servers(lost_servers);
  run_for(1min);
  EXPECT_THAT(list_differences(read_tree(), expected), testing::IsEmpty());
}

TEST_F(BackupPinTest, ABackupReplacesNoFileWithOtherContents) {
  std::ofstream(backup_path) << "-----BEGIN PRIVATE KEY-----";
  EXPECT_THAT(back_up().get_message(), testing::HasSubstr("it is no backup"));
  std::filesystem::resize_file(backup_path, 0);
  ASSERT_TRUE(back_up().is_ok());
  std::filesystem::resize_file(backup_path, 100);
  EXPECT_TRUE(back_up().is_ok());
}

TEST_F(BackupPinTest, OnlyACompleteBackupOrAReleaseFreesPinnedStripes) {
  write_fragmented_file("first");
  ASSERT_TRUE(back_up().is_ok());
  run_for(kCompactionTime);
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  const auto invalid_path = directory.get_path() / "absent/backup";
  EXPECT_FALSE(
      cluster.run(client, [&] { return recovery::back_up_metadata(*client.cluster, "", invalid_path); }).is_ok());
  EXPECT_EQ(count_stripes_after_compaction(), kAppendCount + 1);

  write_fragmented_file("second");
  ASSERT_TRUE(back_up().is_ok());
  EXPECT_EQ(count_stripes_after_compaction(), kAppendCount + 2);
  EXPECT_TRUE(get_status().has_backup_age_ms());
  ASSERT_TRUE(cluster.run(client, [&] { return recovery::release_backup(*client.cluster); }).is_ok());
  EXPECT_FALSE(get_status().has_backup_age_ms());
  EXPECT_EQ(count_stripes_after_compaction(), 2);
}

TEST_F(BackupPinTest, DeletedAndLaterFilesAreNotPinned) {
  write_file("/deleted", 40 * kKiB);
  ASSERT_TRUE(back_up().is_ok());
  remove_file("/deleted");
  run_for(kCompactionTime);  // The stripe ids that the writer held at the backup are protected too.
  write_fragmented_file("later");
  EXPECT_EQ(count_stripes_after_compaction(), 1);
}

TEST_F(BackupPinTest, AnExportThatCompactionHasOvertakenIsRefused) {
  write_fragmented_file("log");
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  int attempt_count = 0;
  const auto protect_late = [&](const std::vector<recovery::RemoteExport>& exports) -> Task<Status> {
    if (++attempt_count == 1) co_await sleep_for(kCompactionTime / 2);
    proto::ProtectBackup::Request request;
    request.set_backup_log_index(exports[1].position.index());
    co_return (co_await client.cluster->call_leader<proto::ProtectBackup>(1, request, 10s)).get_status();
  };
  EXPECT_TRUE(
      cluster.run(client, [&] { return recovery::open_consistent_exports(*client.cluster, protect_late); }).is_ok());
  EXPECT_EQ(attempt_count, 2);
}

TEST_F(BackupPinTest, ABackupThatANewerOneHasOvertakenFails) {
  write_fragmented_file("log");
  const raft::TemporaryDirectory slow_directory;
  const std::filesystem::path slow_path = slow_directory.get_path() / "backup";
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  std::optional<Status> outcome;
  client.process->run_function([&] {
    client.scope->spawn([&]() -> Task<> {
      outcome = (co_await recovery::back_up_metadata(*client.cluster, "", slow_path)).get_status();
    });
  });
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return !is_empty(slow_directory.get_path()); }, 1min));
  client.process->pause();
  run_for(kCompactionTime / 2);
  ASSERT_GT(get_status().pinned_raw_bytes(), 0);
  ASSERT_TRUE(back_up().is_ok());

  client.process->resume();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return outcome.has_value(); }, 1min));
  EXPECT_THAT(outcome->get_message(), testing::HasSubstr("a newer backup"));
  EXPECT_FALSE(exists(slow_path));
  expect_complete_restore();
}

TEST_F(BackupPinTest, TwoBackupsToOneFileTakeTurns) {
  write_fragmented_file("log");
  Simulator& simulator = cluster.get_simulator();
  std::vector<Status> outcomes;
  const auto start_backup = [&]() -> SimulatedClient& {
    SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
    client.process->run_function([&] {
      client.scope->spawn([&]() -> Task<> {
        const auto summary = co_await recovery::back_up_metadata(*client.cluster, "simulated", backup_path);
        outcomes.push_back(summary.get_status());
      });
    });
    return client;
  };
  SimulatedClient& slow_client = start_backup();
  ASSERT_TRUE(simulator.run_until([&] { return !is_empty(directory.get_path()); }, 1min));
  slow_client.process->pause();
  run_for(kCompactionTime / 2);
  start_backup();
  run_for(10s);
  slow_client.process->resume();
  ASSERT_TRUE(simulator.run_until([&] { return outcomes.size() == 2; }, 1min));
  for (const Status& outcome : outcomes) EXPECT_TRUE(outcome.is_ok()) << outcome.to_string();
  run_for(10s);
  expect_complete_restore();
}

TEST_F(BackupPinTest, FsckReportsLostPinnedStripesUntilTheNextBackup) {
  write_fragmented_file("log");
  const InodeId inode = resolve_path("/log");
  const proto::Stripe stripe =
      writer.run([&](FileSystem& files) { return files.list_extents(inode); })->front().stripe();
  ASSERT_TRUE(back_up().is_ok());
  run_for(kCompactionTime);
  proto::DeleteStripes::Request request;
  *request.add_stripes() = stripe;
  SimulatedClient& client = cluster.get_administrator();
  for (const ServerId id : list_running_servers()) {
    const Address& address = cluster.get_server(id).record.data_address();
    ASSERT_TRUE(
        cluster.run(client, [&] { return client.endpoint->call<proto::DeleteStripes>(address, request); }).is_ok());
  }
  const CheckReport report = run_fsck();
  EXPECT_EQ(report.unavailable_pinned_stripe_count, 1);
  EXPECT_THAT(report.affected_files, testing::IsEmpty());
  EXPECT_FALSE(report.is_clean());
  ASSERT_TRUE(back_up().is_ok());
  EXPECT_TRUE(run_fsck().is_clean());
}

TEST_F(BackupPinTest, ABackupDoesNotReplaceAFifo) {
  ASSERT_EQ(::mkfifo(backup_path.c_str(), 0600), 0);
  EXPECT_THAT(back_up().get_message(), testing::HasSubstr("is not a regular file"));
  EXPECT_TRUE(std::filesystem::is_fifo(backup_path));
}

TEST_F(BackupPinTest, ADrainThatPinnedWideStripesPreventSaysSoAndSucceedsAfterTheNextBackup) {
  SimulatedClient& client = cluster.add_rpc_client(Role::kAdministrator);
  const auto drain_server = [&](ServerId id) {
    return cluster.run(client, [&] { return set_service_mode(*client.cluster, {id, {}}, proto::DRAINING); });
  };
  write_file("/file", 2 * kMiB);
  ASSERT_TRUE(back_up().is_ok());
  proto::SetSetting::Request request;
  request.set_key("layout.data_pieces");
  request.set_value("3");
  const auto set_code = [&] { return client.cluster->call_leader<proto::SetSetting>(kManagerRaftGroup, request, 10s); };
  ASSERT_TRUE(cluster.run(client, set_code).is_ok());
  run_for(3min);
  for (const ServerId id : {10, 11}) ASSERT_EQ(drain_server(id).get_message(), "");
  EXPECT_THAT(drain_server(9).get_message(), testing::HasSubstr("replace any metadata backup, which pins them"));
  ASSERT_TRUE(back_up().is_ok());
  run_for(3min);
  EXPECT_EQ(drain_server(9).get_message(), "");
}

}  // namespace
}  // namespace dcfs
