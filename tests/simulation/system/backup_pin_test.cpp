#include <gmock/gmock.h>

#include "admin/recovery/backup.h"
#include "admin/recovery/remote_export.h"
#include "simulation/system/recovery_fixture.h"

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
  ASSERT_TRUE(cluster.run(client, [&] { return recovery::release_backup(*client.cluster); }).is_ok());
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

}  // namespace
}  // namespace dcfs
