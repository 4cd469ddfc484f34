#include "simulation/system/support/space_fixture.h"

namespace dcfs {
namespace {

constexpr uint64_t kDriveSize = 64 * kMiB;
constexpr Duration kMaxOperationLatency = 5s;

// Fills a cluster from concurrent clients, and checks every result against the rules for a full cluster.
class FullCluster : public SpaceFixture {
 public:
  explicit FullCluster(uint32_t server_count, uint64_t drive_size = kDriveSize, uint32_t shard_count = 0)
      : SpaceFixture({.server_count = server_count,
                      .drive_size = drive_size,
                      .settings = {{"rebuild.grace_period", "5s"}, {"metadata.shards", std::to_string(shard_count)}}}) {
  }

  explicit FullCluster(SimulatedClusterOptions options) : SpaceFixture(std::move(options)) {}

  // Each writer keeps `open_file_count` files open at a time, and ends at its first kNoSpace.
  void fill(int client_count, uint64_t file_size, int open_file_count = 1) {
    while (std::ssize(writers_) < client_count) writers_.emplace_back(cluster);
    for (int index = 0; index < client_count; ++index) {
      for (int count = 0; count < open_file_count; ++count) {
        writers_[index].spawn([this, file_size](FileSystem& files) -> Task<> {
          while (co_await write_next_file(files, file_size)) {
          }
        });
      }
    }
    ASSERT_TRUE(
        cluster.get_simulator().run_until([&] { return std::ranges::all_of(writers_, &TestClient::is_idle); }, 10min));
  }

  // Removes every `stride`th file.
  void remove_files(size_t stride) {
    std::vector<std::string> names;
    names.reserve(contents.size());
    for (const auto& [name, data] : contents) names.push_back(name);
    for (size_t index = 0; index < names.size(); index += stride) remove_file(names[index]);
  }

  void destroy_and_recover(const std::vector<ServerId>& ids) {
    for (const ServerId id : ids) cluster.wipe_server(id);
    for (const ServerId id : ids) ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
    ASSERT_TRUE(cluster.wait_until_healthy()) << cluster.get_status()->DebugString();
  }

 private:
  Task<bool> write_next_file(FileSystem& files, uint64_t size) {
    const std::string name = std::to_string(++file_count_);
    const Buffer data = make_test_data(size, file_count_);
    const auto file = co_await files.create_file(kRootInode, name, {.mode = S_IFREG | 0644}, kWritable);
    uint64_t accepted_bytes = 0;
    while (accepted_bytes < size) {
      const Buffer chunk = data.slice(accepted_bytes, std::min(kMiB, size - accepted_bytes));
      const TimePoint start = dcfs::get_time();
      const Status status = (co_await files.write(file->handle, accepted_bytes, chunk)).get_status();
      EXPECT_LE(dcfs::get_time() - start, kMaxOperationLatency);
      if (status.get_code() == ErrorCode::kNoSpace) {
        const auto capacity = co_await files.get_capacity();
        EXPECT_LE(capacity->available_bytes(), 0.03 * capacity->total_bytes());
        break;
      }
      EXPECT_EQ(status.get_message(), "");
      accepted_bytes += chunk.size();
    }
    const TimePoint start = dcfs::get_time();
    EXPECT_EQ((co_await files.close(file->handle)).get_message(), "");
    EXPECT_LE(dcfs::get_time() - start, kMaxOperationLatency);
    contents[name] = data.get_string_view().substr(0, accepted_bytes);
    co_return accepted_bytes == size;
  }

  std::vector<TestClient> writers_;
  uint64_t file_count_ = 0;
};

class FullClusterTest : public testing::TestWithParam<uint32_t> {};

TEST_P(FullClusterTest, RefusesWritesAndStillDeletesAndRebuilds) {
  const uint32_t server_count = GetParam();
  FullCluster fixture(server_count);
  fixture.fill(/*client_count=*/3, 10 * kMiB);
  const double usable_fraction = static_cast<double>(fixture.get_live_bytes()) / (server_count * kDriveSize);
  fmt::print("{} servers: {:.3f} of the raw capacity is usable\n", server_count, usable_fraction);
  if (server_count >= 12) EXPECT_GE(usable_fraction, 0.5);

  EXPECT_TRUE(fixture.cluster.get_status()->is_full());
  EXPECT_FALSE(fixture.cluster.get_status()->accepts_writes());

  const uint64_t full_bytes = fixture.get_live_bytes();
  fixture.remove_files(/*stride=*/2);
  fixture.fill(/*client_count=*/1, 10 * kMiB);
  EXPECT_GE(fixture.get_live_bytes(), 0.9 * full_bytes);

  // Five replicas of the metadata need five servers.
  if (server_count < 7) {
    for (const ServerId id : {1, 2}) fixture.cluster.wipe_server(id);
    fixture.run_for(1min);
  } else {
    fixture.destroy_and_recover({1, 2});
    for (const ServerId id : {3, 4}) fixture.cluster.wipe_server(id);
  }
  fixture.expect_contents();
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, FullClusterTest, testing::Values(5, 6, 7, 9, 12, 16));

TEST(SpaceTest, OneLostDriveLeavesAsMuchSpaceAsTheLossOfItsServer) {
  FullCluster fixture({.server_count = 5, .drives_per_server = 2, .drive_size = kDriveSize});
  const auto get_total_bytes = [&] {
    return fixture.client.run([](FileSystem& files) { return files.get_capacity(); })->total_bytes();
  };
  const uint64_t total_bytes = get_total_bytes();
  fixture.create_file("file", total_bytes * 55 / 100);
  fixture.cluster.get_server(4).drives[1]->set_failing(true);
  fixture.run_for(10s);
  ASSERT_TRUE(fixture.cluster.wait_until_healthy());
  EXPECT_EQ(get_total_bytes(), total_bytes);
  fixture.fill(/*client_count=*/1, 10 * kMiB);
  EXPECT_GE(fixture.get_live_bytes(), 0.9 * total_bytes);
  fixture.expect_contents();
}

class SkewedWriterTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SkewedWriterTest, AcceptedWritesAreStoredAfterThreeDrivesHaveTakenAllOthersWhileAServerIsDown) {
  SpaceFixture fixture(
      {.seed = GetParam(), .server_count = 6, .drive_size = kDriveSize, .settings = {{"rebuild.grace_period", "1h"}}});
  TestClient writer(fixture.cluster, {.memory_limit = kGiB});
  const FileHandle handle = writer.create("file").handle;
  fixture.cluster.crash_server(5);
  fixture.run_for(5s);
  const auto set_blocked = [&](bool is_blocked) {
    for (const ServerId id : {3, 4}) {
      fixture.cluster.get_simulator().set_link_blocked(writer.get_client().host, fixture.cluster.get_server(id).host,
                                                       is_blocked);
    }
  };
  set_blocked(true);
  // The three drives hold about 61 MiB of the file.
  constexpr uint64_t kSyncedSize = 56 * kMiB;
  uint64_t accepted_bytes = 0;
  const auto write_range = [&](FileSystem& files, uint64_t begin, uint64_t end) -> Task<> {
    for (uint64_t offset = begin; offset < end; offset += kMiB) {
      EXPECT_EQ((co_await files.write(handle, offset, make_test_data(kMiB, 1))).get_status().get_message(), "")
          << offset;
      accepted_bytes += kMiB;
    }
  };
  writer.run([&](FileSystem& files) { return write_range(files, 0, kSyncedSize); });
  ASSERT_EQ(writer.sync(handle).get_message(), "");
  writer.spawn([&](FileSystem& files) { return write_range(files, kSyncedSize, 70 * kMiB); });
  fixture.run_for(3s);
  EXPECT_GE(accepted_bytes, 58 * kMiB);  // Only above 95% of those drives may a write wait for credit.
  set_blocked(false);
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until([&] { return writer.is_idle(); }, 30s));
  EXPECT_EQ(writer.sync(handle).get_message(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SkewedWriterTest, testing::Range<uint64_t>(1, 13));

TEST(SpaceTest, ManyClientsShareTheLastSpace) {
  FullCluster fixture(12);
  fixture.fill(/*client_count=*/24, 3 * kMiB);
  EXPECT_GE(fixture.get_live_bytes(), 6 * kDriveSize);
  fixture.expect_contents();
}

// The manager briefly counts stored bytes twice, so that it allows no spare credit when the first writers finish.
TEST(SpaceTest, ConcurrentWritersOfWhatFitsAreNeverRefused) {
  constexpr int kWriterCount = 16;
  FullCluster fixture(24);
  const auto capacity = fixture.client.run([](FileSystem& files) { return files.get_capacity(); });
  const uint64_t file_size = align_down(capacity->available_bytes() * 98 / 100 / kWriterCount, kMiB);
  const Buffer data = make_test_data(kMiB, 1);
  std::vector<TestClient> writers;
  while (writers.size() < kWriterCount) writers.emplace_back(fixture.cluster);
  for (int index = 0; index < kWriterCount; ++index) {
    writers[index].spawn([&, index](FileSystem& files) -> Task<> {
      const auto file = co_await files.create_file(kRootInode, std::to_string(index), {.mode = S_IFREG}, kWritable);
      Status status;
      for (uint64_t offset = 0; offset < file_size && status.is_ok(); offset += data.size()) {
        status = (co_await files.write(file->handle, offset, data)).get_status();
        co_await sleep_for(index * 2ms);
      }
      EXPECT_EQ(status.get_message(), "");
      EXPECT_EQ((co_await files.close(file->handle)).get_message(), "");
    });
  }
  const auto is_finished = [&] { return std::ranges::all_of(writers, &TestClient::is_idle); };
  ASSERT_TRUE(fixture.cluster.get_simulator().run_until(is_finished, 1min));
}

TEST(SpaceTest, SpareCreditOfSlowWritersDoesNotFillAnEmptyCluster) {
  FullCluster fixture(12);
  for (int index = 0; index < 100; ++index) {
    TestClient writer(fixture.cluster);
    writer.spawn([handle = writer.create(std::to_string(index)).handle](FileSystem& files) -> Task<> {
      for (uint64_t offset = 0;; ++offset) {
        EXPECT_EQ((co_await files.write(handle, offset, Buffer::copy_from("x"))).get_status().get_message(), "");
        co_await sleep_for(1s);
      }
    });
  }
  fixture.run_for(3s);
  fixture.create_file("large", 32 * kMiB);
}

TEST(SpaceTest, TinyFilesMeetTheLimitInWrite) {
  FullCluster fixture(12, 16 * kMiB);
  fixture.fill(/*client_count=*/3, 10, /*open_file_count=*/500);
  EXPECT_GE(fixture.get_used_bytes(), 8 * 16 * kMiB);
  fixture.expect_contents();
}

TEST(SpaceTest, ARebuildThatUsesTheReserveFailsNoAcceptedWrite) {
  FullCluster fixture(12);
  fixture.fill(/*client_count=*/1, 10 * kMiB);
  fixture.remove_files(/*stride=*/20);
  fixture.run_for(3s);
  const FileHandle handle = fixture.client.create("log").handle;
  for (int count = 0; count < 300; ++count) {
    if (count == 10) {
      for (const ServerId id : {1, 2}) fixture.cluster.wipe_server(id);
    }
    const Status status = fixture.client.write(handle, count, "x").get_status();
    ASSERT_TRUE(status.is_ok() || status.get_code() == ErrorCode::kNoSpace) << status.to_string();
    ASSERT_EQ(fixture.client.sync(handle).get_message(), "");
    fixture.run_for(100ms);
  }
}

TEST(SpaceTest, CompactionFreesSpaceInAFullCluster) {
  FullCluster fixture(12);
  fixture.fill(/*client_count=*/1, 8 * kMiB);
  for (const auto& [name, data] : fixture.contents) fixture.truncate_file(name, std::min(data.size(), kMiB));
  fixture.run_for(20s);
  EXPECT_LE(fixture.get_used_bytes(), 1.3 * fixture.get_live_bytes());
  fixture.fill(/*client_count=*/1, 8 * kMiB);
  EXPECT_GE(fixture.get_live_bytes(), 6 * kDriveSize);
  fixture.expect_contents();
}

TEST(SpaceTest, AWriteWaitsForTheDeadBytesThatCompactionFrees) {
  FullCluster fixture(12);
  fixture.fill(/*client_count=*/1, 8 * kMiB);
  for (const auto& [name, data] : fixture.contents) fixture.truncate_file(name, std::min(data.size(), kMiB));
  fixture.create_file("next", 16 * kMiB);
  fixture.expect_contents();
}

TEST(SpaceTest, SmallOverwritesDoNotKeepALargeWriteWaitingInAFullCluster) {
  FullCluster fixture(5);
  fixture.create_file("spare", kMiB);
  fixture.fill(/*client_count=*/1, 8 * kMiB);
  fixture.remove_file("spare");
  const FileHandle small_handle = fixture.client.create("small").handle;
  fixture.client.spawn([&](FileSystem& files) -> Task<> {
    for (uint64_t count = 0; (co_await files.write(small_handle, count % 16 * 100, make_test_data(100, count))).is_ok();
         ++count) {
      EXPECT_TRUE((co_await files.sync(small_handle)).is_ok());
      co_await sleep_for(20ms);
    }
  });
  TestClient writer(fixture.cluster);
  const FileHandle handle = writer.create("large").handle;
  writer.spawn([&](FileSystem& files) -> Task<> {
    EXPECT_EQ((co_await files.write(handle, 0, make_test_data(8 * kMiB, 1))).get_code(), ErrorCode::kNoSpace);
  });
  EXPECT_TRUE(fixture.cluster.get_simulator().run_until([&] { return writer.is_idle(); }, 30s));
}

TEST(SpaceTest, AWriteWaitsForTheDeletionsThatReturningServersMissed) {
  FullCluster fixture(12, kDriveSize, /*shard_count=*/1);
  fixture.fill(/*client_count=*/1, 8 * kMiB);
  const auto status = fixture.cluster.get_status();
  std::vector<ServerId> ids;
  for (ServerId id = 0; id < 12 && ids.empty(); ++id) {
    if (std::ranges::count(status->replica_servers(), id) == 0) ids = {id, (id + 1) % 12, (id + 2) % 12};
  }
  ASSERT_FALSE(ids.empty());
  for (const ServerId id : ids) fixture.cluster.crash_server(id);
  fixture.run_for(3s);
  fixture.remove_files(/*stride=*/1);
  fixture.run_for(1500ms);
  for (const ServerId id : ids) fixture.cluster.start_server(id);
  fixture.run_for(2s);
  fixture.create_file("next", 100 * kMiB);
}

class DepartedClientsTest : public testing::TestWithParam<bool> {};

TEST_P(DepartedClientsTest, TheirCreditDoesNotMakeTheClusterFull) {
  FullCluster fixture(12);
  for (int index = 0; index < 100; ++index) {
    TestClient writer(fixture.cluster);
    const auto inode = writer.run([&](FileSystem& files) {
      return write_file(files, kRootInode, fmt::format("departed-{}", index), make_test_data(2 * kMiB, index));
    });
    ASSERT_EQ(inode.get_status().get_message(), "") << index;
    if (!GetParam()) ASSERT_TRUE(writer.run([](FileSystem& files) { return files.disconnect(); }).is_ok());
    fixture.cluster.crash_client(writer.get_client());
  }
  fixture.fill(/*client_count=*/2, 10 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(ClientsCrash, DepartedClientsTest, testing::Bool());

TEST(SpaceTest, SpaceReturnsAfterOverwritesTruncationAndDeletion) {
  SpaceFixture fixture({});
  fixture.create_file("file", 32 * kMiB);
  const uint64_t used_bytes = fixture.get_used_bytes();
  for (int count = 0; count < 3; ++count) fixture.write_and_sync("file", 0, 32 * kMiB);
  EXPECT_EQ(fixture.get_used_bytes(), used_bytes);
  fixture.truncate_file("file", 16 * kMiB);
  EXPECT_EQ(fixture.get_used_bytes(), used_bytes / 2);
  fixture.remove_file("file");
  fixture.run_for(1s);
  EXPECT_EQ(fixture.get_used_bytes(), 0);
}

TEST(SpaceTest, StripesThatWereRewrittenAroundAPausedServerAreDeleted) {
  SpaceFixture fixture({});
  fixture.create_file("first", 32 * kMiB);
  const uint64_t used_bytes = fixture.get_used_bytes();
  const ServerId id = fixture.cluster.get_server_count() - 1;
  fixture.cluster.get_server(id).process->pause();
  fixture.create_file("second", 32 * kMiB);
  fixture.cluster.get_server(id).process->resume();
  fixture.run_for(2s);
  EXPECT_LE(fixture.get_used_bytes(), 2.2 * used_bytes);
}

TEST(SpaceTest, AbandonedStripesAreDeletedBeforeTheirRewriteSucceeds) {
  SpaceFixture fixture({.server_count = 5});
  const FileHandle handle = fixture.client.create("file").handle;
  const auto set_drives_failing = [&](bool is_failing) {
    for (const ServerId id : {0, 1, 2}) fixture.cluster.get_server(id).drives[0]->set_failing(is_failing);
  };
  set_drives_failing(true);
  ASSERT_TRUE(fixture.client.write(handle, 0, make_test_string(8 * kMiB, 1)).is_ok());
  fixture.run_for(5s);
  // A rebuild can copy the last of them just before their deletion.
  EXPECT_LT(fixture.get_used_bytes(), 8 * kMiB);
  set_drives_failing(false);
  EXPECT_EQ(fixture.client.sync(handle).get_message(), "");
}

// Until the manager notices, the clients write 1+2 stripes in groups of 2+2.
TEST(SpaceTest, CreditCoversTheNarrowerStripesOfTwoUndetectedFaults) {
  // The used bytes would include both copies of each slot that rebalancing has just moved.
  SpaceFixture fixture({.server_count = 6, .drive_size = kDriveSize, .settings = {{"rebalance.mode", "off"}}});
  TestClient writer(fixture.cluster, {.memory_limit = kGiB});
  const FileHandle handle = writer.create("file").handle;
  const uint64_t usable_raw_bytes = 6 * kDriveSize * fixture.cluster.get_status()->fill_limit();
  for (const ServerId id : {4, 5}) {
    fixture.cluster.get_simulator().set_link_blocked(writer.get_client().host, fixture.cluster.get_server(id).host,
                                                     true);
  }
  const std::string data = make_test_string(kMiB, 1);
  uint64_t size = 0;
  while (writer.write(handle, size, data).is_ok()) size += kMiB;
  EXPECT_EQ(writer.sync(handle).get_message(), "");
  EXPECT_GT(fixture.get_used_bytes(), usable_raw_bytes / 2);
  EXPECT_LE(fixture.get_used_bytes(), usable_raw_bytes);
}

TEST(SpaceTest, ACrashedClientsCreditAndUnlinkedFilesReturn) {
  FullCluster fixture(12);
  TestClient victim(fixture.cluster);
  const FileHandle handle = victim.create("unlinked").handle;
  for (uint64_t offset = 0; offset < 200 * kMiB; offset += 4 * kMiB) {
    ASSERT_TRUE(victim.write(handle, offset, std::string(4 * kMiB, 'x')).is_ok());
  }
  ASSERT_TRUE(victim.remove("unlinked").is_ok());
  fixture.cluster.crash_client(victim.get_client());
  fixture.fill(/*client_count=*/1, 10 * kMiB);
  fixture.run_for(7min);
  fixture.fill(/*client_count=*/1, 10 * kMiB);
  EXPECT_GE(fixture.get_live_bytes(), 6.5 * kDriveSize);
}

// Below ten domains the 8+2 groups cannot be rebuilt, and only restriping restores their redundancy.
TEST(SpaceTest, RedundancyReturnsAfterEachPermanentLossDownToFiveServers) {
  FullCluster fixture(12);
  fixture.create_file("large", 20 * kMiB);
  fixture.create_file("small", 100);
  for (const std::vector<ServerId>& ids : std::vector<std::vector<ServerId>>{{0}, {1}, {2}, {3, 4}, {5}, {6}}) {
    ASSERT_NO_FATAL_FAILURE(fixture.destroy_and_recover(ids)) << ids.front();
    fixture.create_file(std::to_string(ids.front()), kMiB);
  }
  for (const ServerId id : {7, 8}) fixture.cluster.wipe_server(id);
  fixture.expect_contents();
}

}  // namespace
}  // namespace dcfs
