// fsck on the servers: its rate, its quick form, its resumption, and the failure of a server that works for it.
#include <gmock/gmock.h>

#include "cluster/recovery/generation.h"
#include "common/files.h"
#include "drive/superblock.h"
#include "simulation/system/support/recovery_fixture.h"

namespace dcfs {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class BackgroundCheck {
 public:
  BackgroundCheck(SimulatedCluster& cluster, CheckOptions options)
      : client(cluster.add_unconnected_client(Role::kAdministrator)), cluster_(cluster) {
    EXPECT_TRUE(cluster.run(client, [&] { return client.cluster->wait_for_map(1min); }).is_ok());
    client.process->run_function([&] {
      client.scope->spawn([this, options]() -> Task<> {
        const TimePoint start_time = get_time();
        report = co_await check_file_system(*client.cluster, *client.file_system, options);
        duration = get_time() - start_time;
      });
    });
  }
  ~BackgroundCheck() { cluster_.crash_client(client); }

  CheckReport wait_for_report() {
    EXPECT_TRUE(cluster_.get_simulator().run_until([&] { return report.has_value(); }, 10min));
    return report.value_or(CheckReport());
  }

  SimulatedClient& client;
  std::optional<CheckReport> report;
  Duration duration{};

 private:
  SimulatedCluster& cluster_;
};

class ParallelCheckTest : public testing::Test {
 protected:
  static constexpr uint64_t kFileCount = 600;

  ParallelCheckTest() {
    for (uint64_t index = 0; index < kFileCount; ++index) fixture.write_file(fmt::format("/{}", index), 1);
  }

  CheckReport run_check() { return BackgroundCheck(cluster, options).wait_for_report(); }
  void set_drive_delay(Duration delay) {
    for (const ServerId id : fixture.list_running_servers()) cluster.get_server(id).drives[0]->set_extra_delay(delay);
  }
  void restore_shard() {
    ASSERT_TRUE(fixture.back_up().is_ok());
    fixture.erase_replicas(get_raft_group_of_shard(0));
    ASSERT_EQ(fixture.restore().get_message(), "");
    fixture.run_for(30s);
    ASSERT_TRUE(is_collection_off());
  }
  bool is_collection_off() { return is_garbage_collection_off(cluster.get_administrator().cluster->get_map()); }
  // The first piece of every drive becomes unreadable, which no repair can undo.
  void damage_first_pieces() {
    const drive::Geometry geometry =
        drive::create_superblock({"", 0, 1}, SimulatedClusterOptions().drive_size / kBlockSize)->geometry;
    const uint64_t offset = geometry.get_data_area().first_block * kBlockSize;
    for (const ServerId id : fixture.list_running_servers())
      cluster.get_server(id).drives[0]->set_unreadable_range(offset, offset + kBlockSize);
  }
  // Leaves a state file.
  void interrupt_check_halfway() {
    set_drive_delay(50ms);
    options.state_path = fixture.directory.get_path() / "state";
    const BackgroundCheck check(cluster, options);
    ASSERT_TRUE(
        cluster.get_simulator().run_until([&] { return !progress.empty() && progress.back() > kFileCount / 2; }, 1min));
    ASSERT_FALSE(check.report);
  }

  RecoveryFixture fixture;
  SimulatedCluster& cluster = fixture.cluster;
  std::vector<uint64_t> progress;
  CheckOptions options{
      .report_progress = [this](const auto& update) { progress.push_back(update.checked_stripe_count); },
      .progress_interval = 100ms,
      .stripes_per_page = 8};
};

TEST_F(ParallelCheckTest, AQuickCheckCountsEachStripeOnceAndReadsNone) {
  const CheckReport full_report = run_check();
  EXPECT_EQ(full_report.stripe_count, kFileCount);
  EXPECT_EQ(full_report.verified_bytes, 3 * kFileCount * kBlockSize);
  options.is_quick = true;
  const CheckReport report = run_check();
  EXPECT_TRUE(report.is_clean());
  EXPECT_EQ(report.stripe_count, kFileCount);
  EXPECT_EQ(report.piece_count, full_report.piece_count);
  EXPECT_EQ(report.verified_bytes, 0);
}

TEST_F(ParallelCheckTest, ThePagesOfOneShardRunOnManyServers) {
  constexpr Duration kOneWayDelay = 20ms;
  options.is_quick = true;
  options.stripes_per_page = 1;
  cluster.get_simulator().set_network_delay(kOneWayDelay, kOneWayDelay + 1ms);
  BackgroundCheck check(cluster, options);
  EXPECT_EQ(check.wait_for_report().stripe_count, kFileCount);
  // A page takes at least five round trips.
  EXPECT_LT(to_seconds(check.duration), to_seconds(kFileCount * 10 * kOneWayDelay) / 6);
}

TEST_F(ParallelCheckTest, AServerThatPausesOrCrashesLosesNoPage) {
  set_drive_delay(200ms);
  BackgroundCheck check(cluster, options);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return !progress.empty(); }, 1min));
  cluster.get_server(0).process->pause();
  cluster.crash_server(1);
  const CheckReport report = check.wait_for_report();
  cluster.get_server(0).process->resume();
  EXPECT_EQ(report.stripe_count, kFileCount);
  EXPECT_EQ(report.unavailable_stripe_count, 0);
  EXPECT_THAT(report.errors, IsEmpty());
}

TEST_F(ParallelCheckTest, AServerThatCannotReachOtherDrivesCausesNoFinding) {
  cluster.get_simulator().set_address_blocked(cluster.get_server(0).host, cluster.get_server(5).record.data_address(),
                                              true);
  const CheckReport report = run_check();
  EXPECT_EQ(report.unreachable_piece_count, 0);
  EXPECT_THAT(report.errors, IsEmpty());
}

TEST_F(ParallelCheckTest, AnInterruptedCheckResumesFromItsStateFile) {
  ASSERT_NO_FATAL_FAILURE(interrupt_check_halfway());
  progress.clear();
  const CheckReport report = run_check();
  EXPECT_TRUE(report.is_clean());
  EXPECT_EQ(report.stripe_count, kFileCount);
  EXPECT_GT(progress.at(0), kFileCount / 2);
  EXPECT_FALSE(std::filesystem::exists(options.state_path));
}

TEST_F(ParallelCheckTest, AResumedCheckRepeatsThePagesThatHadFindings) {
  damage_first_pieces();
  ASSERT_NO_FATAL_FAILURE(interrupt_check_halfway());
  const CheckReport report = run_check();
  EXPECT_EQ(report.stripe_count, kFileCount);
  EXPECT_GT(report.unavailable_stripe_count, 0);
  EXPECT_EQ(report.affected_files.at(0).path, "/0");
}

TEST_F(ParallelCheckTest, AResumedCheckIncludesTheStripesThatWereCommittedMeanwhile) {
  // Each client has its own range of ids, so the first one then commits ids below those that were checked.
  const InodeId directory = fixture.resolve_path(fixture.make_directory_on("", 1));
  const auto write_stripes = [&](TestClient& client, InodeId parent, const std::string& prefix, uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      const std::string name = prefix + std::to_string(index);
      ASSERT_TRUE(
          client.run([&](FileSystem& files) { return write_file(files, parent, name, make_test_data(1, 1)); }).is_ok());
    }
  };
  TestClient second_writer(cluster);
  write_stripes(fixture.writer, directory, "first", 1);
  write_stripes(second_writer, directory, "second", 1);
  ASSERT_NO_FATAL_FAILURE(interrupt_check_halfway());
  set_drive_delay(0s);
  write_stripes(fixture.writer, directory, "lower", 3);
  write_stripes(second_writer, directory, "higher", 3);
  write_stripes(second_writer, fixture.resolve_path(fixture.make_directory_on("", 2)), "other", 3);
  EXPECT_EQ(run_check().stripe_count, kFileCount + 11);
}

TEST_F(ParallelCheckTest, AQuickCheckReportsTheCorruptionThatTheServersKnow) {
  damage_first_pieces();
  const uint64_t unavailable_stripe_count = run_check().unavailable_stripe_count;
  ASSERT_GT(unavailable_stripe_count, 0);
  options.is_quick = true;
  EXPECT_EQ(run_check().unavailable_stripe_count, unavailable_stripe_count);
}

// Creates a directory and a file in `source`, moves both to `target`, and removes them there.
Task<Status> move_new_inodes(FileSystem& files, InodeId source, InodeId target, std::string name) {
  for (const bool is_directory : {false, true}) {
    DCFS_CO_RETURN_IF_ERROR(
        co_await files.create_inode(source, name, {.mode = static_cast<uint32_t>(is_directory ? S_IFDIR : S_IFREG)}));
    proto::Rename::Request request;
    request.set_source_directory_id(source);
    request.set_source_name(name);
    request.set_target_directory_id(target);
    request.set_target_name(name);
    DCFS_CO_RETURN_IF_ERROR(co_await files.rename(std::move(request)));
    DCFS_CO_RETURN_IF_ERROR(co_await files.remove(target, name, is_directory));
  }
  co_return Status();
}

TEST(NameCheckTest, TransactionsInFlightNeedNoRepair) {
  RecoveryFixture fixture;
  std::array<InodeId, 3> directories{};
  for (ShardId shard = 0; shard < directories.size(); ++shard) {
    directories[shard] = fixture.resolve_path(fixture.make_directory_on("", shard));
  }
  bool is_stopping = false;
  for (size_t index = 0; index < 6; ++index) {
    fixture.writer.spawn([&, index](FileSystem& files) -> Task<> {
      const InodeId target = directories[(index + 1 + index / 3) % 3];
      while (!is_stopping) {
        EXPECT_EQ(
            (co_await move_new_inodes(files, directories[index % 3], target, std::to_string(index))).get_message(), "");
      }
    });
  }
  for (int count = 0; count < 30; ++count) {
    const CheckReport report = BackgroundCheck(fixture.cluster, {.is_quick = true}).wait_for_report();
    EXPECT_THAT(report.name_repairs, IsEmpty());
    EXPECT_THAT(report.errors, IsEmpty());
  }
  is_stopping = true;
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return fixture.writer.is_idle(); }, 1min));
  EXPECT_THAT(list_differences(fixture.read_tree(), fixture.expected), IsEmpty());
}

TEST_F(ParallelCheckTest, AStateFileThatIsDamagedOrPrecedesARecoveryIsRefused) {
  ASSERT_NO_FATAL_FAILURE(interrupt_check_halfway());
  set_drive_delay(0s);
  ASSERT_NO_FATAL_FAILURE(restore_shard());
  EXPECT_THAT(run_check().errors, Contains(HasSubstr("from before a recovery")));
  std::filesystem::resize_file(options.state_path, std::filesystem::file_size(options.state_path) - 1);
  EXPECT_THAT(run_check().errors, Contains(HasSubstr("is damaged")));
}

TEST_F(ParallelCheckTest, GarbageCollectionResumesBeforeThePiecesAreRead) {
  ASSERT_NO_FATAL_FAILURE(restore_shard());
  set_drive_delay(200ms);
  BackgroundCheck check(cluster, options);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return !is_collection_off(); }, 5min));
  fixture.run_for(2s);
  EXPECT_FALSE(check.report);
  const CheckReport report = check.wait_for_report();
  EXPECT_TRUE(report.is_clean());
  EXPECT_TRUE(report.recovery_status);
}

TEST_F(ParallelCheckTest, AQuickCheckEndsNoRecoveryWhileAServerIsAbsent) {
  ASSERT_NO_FATAL_FAILURE(restore_shard());
  cluster.crash_server(11);
  ASSERT_TRUE(cluster.wait_for_server_state(11, proto::DOWN));
  options.is_quick = true;
  EXPECT_THAT(run_check().recovery_status.value().get_message(), HasSubstr("servers 11 are absent"));
  fixture.run_for(2s);
  EXPECT_TRUE(is_collection_off());
}

}  // namespace
}  // namespace dcfs
