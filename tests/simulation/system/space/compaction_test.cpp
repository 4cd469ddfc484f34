#include <set>

#include "simulation/system/support/space_fixture.h"

namespace dcfs {
namespace {

// The bound of docs/design/space.md for 8+2: 4/3 x 10/8, and 2% for checksums.
constexpr double kMaxRawBytesPerLiveByte = 1.7;
// Covers the quiet period, the copy, and the collection of an abandoned copy.
constexpr Duration kSettlingTime = 90s;

class CompactionTest : public testing::Test, protected SpaceFixture {
 protected:
  explicit CompactionTest(uint64_t drive_bandwidth = 0, uint32_t server_count = 12)
      : SpaceFixture({.server_count = server_count,
                      .drive_bandwidth = drive_bandwidth,
                      .settings = {{"metadata.shards", "1"}, {"rebuild.grace_period", "5s"}}}) {}

  void overwrite_random_bytes(const std::string& name, uint64_t max_length) {
    std::mt19937_64& random = cluster.get_simulator().get_random();
    const uint64_t length = 1 + random() % max_length;
    write_and_sync(name, random() % (contents[name].size() - length), length);
  }

  std::set<uint32_t> list_group_widths(const std::string& name) {
    std::set<uint32_t> widths;
    for (const proto::Extent& extent : list_extents(name)) widths.insert(extent.stripe().layout().group_width());
    return widths;
  }

  void expect_bounded_space_and_no_further_work() {
    run_for(kSettlingTime);
    EXPECT_LE(get_used_bytes(), kMaxRawBytesPerLiveByte * get_live_bytes());
    const uint64_t written_bytes = get_maintenance_written_bytes();
    run_for(30s);
    EXPECT_EQ(get_maintenance_written_bytes(), written_bytes);
    expect_contents();
  }
};

class SmallAppendTest : public CompactionTest, public testing::WithParamInterface<int> {};

TEST_P(SmallAppendTest, EachRunOf1024BecomesOneExtentAndChangesNoAttribute) {
  create_file("log", 100);
  for (int count = 0; count < GetParam(); ++count) write_and_sync("log", contents["log"].size(), 100);
  const proto::Attributes before = *client.lookup("log");
  EXPECT_GT(get_used_bytes(), 100 * get_live_bytes());
  expect_bounded_space_and_no_further_work();
  EXPECT_EQ(list_extents("log").size(), divide_round_up(1 + GetParam(), 1024));
  EXPECT_EQ(TestClient(cluster).lookup("log")->DebugString(), before.DebugString());
}

INSTANTIATE_TEST_SUITE_P(AppendCounts, SmallAppendTest, testing::Values(1023, 1500));

TEST_F(CompactionTest, MostlyDeadStripesAreFreed) {
  create_file("file", 32 * kMiB);
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += 4 * kMiB) write_and_sync("file", offset, 4 * kMiB - 100);
  create_file("truncated", 8 * kMiB);
  truncate_file("truncated", kMiB);
  EXPECT_GT(get_used_bytes(), 2.5 * get_live_bytes());
  expect_bounded_space_and_no_further_work();
}

TEST_F(CompactionTest, RandomOverwritesStayWithinTheBound) {
  create_file("file", 20 * kMiB);
  for (const uint64_t max_length : {8 * kKiB, 2 * kMiB, 100 * kKiB}) {
    for (uint64_t count = 0; count < std::min<uint64_t>(600, 64 * kMiB / max_length); ++count) {
      overwrite_random_bytes("file", max_length);
    }
    expect_bounded_space_and_no_further_work();
  }
}

TEST_F(CompactionTest, AnOverwriteWhoseCoveredExtentsAreNotErasedYetSurvives) {
  const auto create_fragmented_file = [&](const std::string& name, uint64_t extent_count, uint64_t stride) {
    create_file(name, 1);
    contents[name].resize(extent_count * stride + 1);
    for (uint64_t offset = stride; offset < contents[name].size(); offset += stride) {
      ASSERT_TRUE(client.write(handles[name], offset, "x").is_ok());
      contents[name][offset] = 'x';
    }
    ASSERT_TRUE(client.sync(handles[name]).is_ok());
  };
  create_fragmented_file("old", 100'000, 2);
  create_fragmented_file("file", 8192, 512);
  // The erasure of the older file's extents comes first, and now outlasts the quiet period.
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
    cluster.set_limits(cluster.get_server(id), {.store_syncs_per_second = 8});
  }
  remove_file("old");
  run_for(2s);
  write_and_sync("file", 256 * kKiB, 3 * kMiB);
  write_and_sync("file", kMiB, 2 * kMiB);
  expect_bounded_space_and_no_further_work();
  remove_file("file");
  run_for(kSettlingTime);
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST_F(CompactionTest, HolesStayHoles) {
  create_file("sparse", 1000);
  for (uint64_t index = 1; index < 200; ++index) write_and_sync("sparse", index * 10'000, 1000);
  const uint64_t used_bytes = get_used_bytes();
  run_for(20s);
  EXPECT_LT(get_used_bytes(), used_bytes / 5);
  EXPECT_EQ(TestClient(cluster).lookup("sparse")->allocated_bytes(), 200 * 1000);
  expect_contents();
}

TEST_F(CompactionTest, EfficientFilesAreNeverRewritten) {
  for (const uint64_t size : {uint64_t{1}, 5 * kKiB, 100 * kKiB, 8 * kMiB + 1, 20 * kMiB}) {
    create_file(std::to_string(size), size);
  }
  overwrite_random_bytes(std::to_string(20 * kMiB), 8 * kKiB);
  run_for(kSettlingTime);
  EXPECT_EQ(get_maintenance_written_bytes(), 0);
}

// The stripes straddle the segments, so a rewrite that split them would spread through the whole file.
TEST_F(CompactionTest, ARewriteDoesNotSpreadToOtherSegments) {
  create_file("file", 7 * kMiB);
  write_and_sync("file", 7 * kMiB, 40 * kMiB);
  write_and_sync("file", 0, 7 * kMiB - 1);
  expect_bounded_space_and_no_further_work();
  EXPECT_LE(get_maintenance_written_bytes(), 20 * kMiB);
}

TEST_F(CompactionTest, AFileThatNeverRestsIsCompactedRarelyAndItsWriterNeverWaits) {
  create_file("hot", 4 * kMiB);
  uint64_t max_used_bytes = 0;
  uint64_t last_used_bytes = 0;
  Duration max_latency{};
  for (int second = 0; second < 150; ++second) {
    for (int count = 0; count < 10; ++count) {
      const TimePoint start = get_time();
      overwrite_random_bytes("hot", 64 * kKiB);
      max_latency = std::max(max_latency, get_time() - start);
    }
    // One heartbeat can fall between a copy and the deletion of its sources.
    const uint64_t used_bytes = get_used_bytes();
    EXPECT_LE(used_bytes, (20 + 5.1) * kMiB);
    max_used_bytes = std::max(max_used_bytes, std::min(used_bytes, std::exchange(last_used_bytes, used_bytes)));
  }
  EXPECT_LE(max_used_bytes, 20 * kMiB);
  EXPECT_LE(get_maintenance_written_bytes(), 5 * 5.1 * kMiB);
  EXPECT_GE(get_maintenance_written_bytes(), 4 * 5 * kMiB);
  EXPECT_LT(max_latency, 50ms);
  expect_contents();
}

TEST_F(CompactionTest, StripesFromAnOutageAreWidenedAfterIt) {
  for (const ServerId id : {7, 8, 9, 10}) {
    if (id == 9) ASSERT_TRUE(cluster.wait_until_healthy());
    cluster.crash_server(id);
    ASSERT_TRUE(cluster.wait_for_server_state(id, proto::OUT));
  }
  create_file("file", 20 * kMiB);
  ASSERT_LT(*list_group_widths("file").rbegin(), 10);
  run_for(kSettlingTime);
  EXPECT_EQ(get_maintenance_written_bytes(), 0);
  for (const ServerId id : {7, 8, 9, 10}) cluster.start_server(id);
  run_for(10min);
  EXPECT_EQ(list_group_widths("file"), std::set<uint32_t>{10});
  expect_bounded_space_and_no_further_work();
}

// Slow drives keep a copy in flight for about a second.
class CompactionRaceTest : public CompactionTest {
 protected:
  CompactionRaceTest() : CompactionTest(/*drive_bandwidth=*/kMiB, /*server_count=*/14) {
    create_file("file", 6 * kMiB);
    write_and_sync("file", 100, 3 * kMiB);
    write_and_sync("file", 4 * kMiB, 100);
    extent_count_ = list_extents("file").size();
  }

  // Returns when a server has read the sources and is writing the copy, which is not committed yet.
  ServerId wait_for_copy() {
    std::vector<uint64_t> initial_bytes;
    initial_bytes.reserve(cluster.get_server_count());
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) initial_bytes.push_back(get_received_bytes(id));
    ServerId id = 0;
    const auto has_read_sources = [&] {
      id = (id + 1) % cluster.get_server_count();
      return get_received_bytes(id) >= initial_bytes[id] + 6 * kMiB;
    };
    EXPECT_TRUE(cluster.get_simulator().run_until(has_read_sources, 1min));
    EXPECT_EQ(list_extents("file").size(), extent_count_);
    return id;
  }

 private:
  uint64_t get_received_bytes(ServerId id) {
    return cluster.get_server(id).data_endpoint->get_received_payload_bytes(TrafficClass::kMaintenance);
  }

  size_t extent_count_ = 0;
};

TEST_F(CompactionRaceTest, AnOverwriteDuringTheCopyWinsAndTheRestCommits) {
  const std::string copier = cluster.get_server(wait_for_copy()).host;
  // The copier may lead the shard, so a pause of its process could end the compaction.
  const auto set_copy_blocked = [&](bool is_blocked) {
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) {
      const SimulatedServer& server = cluster.get_server(id);
      if (server.host == copier) continue;
      cluster.get_simulator().set_address_blocked(copier, server.record.data_address(), is_blocked);
    }
  };
  set_copy_blocked(true);
  write_and_sync("file", kMiB + 7, 1000);
  ASSERT_GT(list_extents("file").size(), 5);
  set_copy_blocked(false);
  run_for(3s);
  EXPECT_EQ(list_extents("file").size(), 3);
  expect_bounded_space_and_no_further_work();
}

TEST_F(CompactionRaceTest, ABufferedWriteIsNeitherFlushedNorLost) {
  wait_for_copy();
  ASSERT_TRUE(client.write(handles["file"], 5000, "buffered").is_ok());
  contents["file"].replace(5000, 8, "buffered");
  run_for(3s);
  EXPECT_TRUE(client.sync(handles["file"]).is_ok());
  expect_bounded_space_and_no_further_work();
}

TEST_F(CompactionRaceTest, TruncatedBytesDoNotReturn) {
  wait_for_copy();
  truncate_file("file", kMiB);
  truncate_file("file", 6 * kMiB);
  run_for(3s);
  ASSERT_EQ(list_extents("file").size(), 1);
  expect_contents();
  truncate_file("file", kMiB);
  expect_bounded_space_and_no_further_work();
}

TEST_F(CompactionRaceTest, AnUnlinkDuringTheCopyLeavesNothing) {
  wait_for_copy();
  remove_file("file");
  expect_bounded_space_and_no_further_work();
}

TEST_F(CompactionRaceTest, ANewLeaderRepeatsTheInterruptedPass) {
  const ServerId leader = cluster.find_leader(get_raft_group_of_shard(0));
  wait_for_copy();
  cluster.crash_server(leader);
  expect_bounded_space_and_no_further_work();
  EXPECT_EQ(list_extents("file").size(), 1);
}

TEST_F(CompactionRaceTest, ACopyIsRepeatedAfterItsServerCrashes) {
  cluster.crash_server(wait_for_copy());
  expect_bounded_space_and_no_further_work();
  EXPECT_EQ(list_extents("file").size(), 1);
}

// A rebuild closes the range and then treats the copy as garbage, so it must never commit.
TEST_F(CompactionRaceTest, ACopyWhoseIdRangeWasClosedDoesNotCommit) {
  StripeId last_client_id = 0;
  for (const proto::Extent& extent : list_extents("file"))
    last_client_id = std::max(last_client_id, extent.stripe().id());
  const size_t extent_count = list_extents("file").size();
  wait_for_copy();
  proto::ResolveStripes::Request request;
  request.set_close_ranges(true);
  for (StripeId id = last_client_id; id < last_client_id + 65536; id += 1024) request.add_stripe_ids(id);
  SimulatedClient& server = cluster.get_administrator();
  ASSERT_TRUE(cluster
                  .run(server,
                       [&] {
                         return server.cluster->call_leader<proto::ResolveStripes>(get_raft_group_of_shard(0), request,
                                                                                   5s);
                       })
                  .is_ok());
  run_for(3s);
  EXPECT_EQ(list_extents("file").size(), extent_count);
  expect_bounded_space_and_no_further_work();
  EXPECT_EQ(list_extents("file").size(), 1);
}

TEST_F(CompactionRaceTest, APausedReaderWithCachedExtentsReadsTheRightBytes) {
  ASSERT_TRUE(client.close(handles["file"]).is_ok());
  TestClient reader(cluster);
  const FileHandle handle = reader.open(reader.lookup("file")->inode_id(), {.is_direct = true});
  ASSERT_EQ(reader.read(handle, 0, 200), contents["file"].substr(0, 200));
  wait_for_copy();
  reader.get_client().process->pause();
  run_for(15s);
  ASSERT_EQ(list_extents("file").size(), 1);
  reader.get_client().process->resume();
  EXPECT_TRUE(reader.read(handle, 0, 6 * kMiB) == contents["file"]);
}

TEST_F(CompactionRaceTest, ReadsThroughoutTheCompactionAreRight) {
  TestClient reader(cluster);
  const FileHandle handle = reader.open(reader.lookup("file")->inode_id(), {.is_direct = true});
  wait_for_copy();
  for (const TimePoint end = get_time() + 5s; get_time() < end;) {
    ASSERT_EQ(reader.read(handle, 0, 200), contents["file"].substr(0, 200));
  }
  EXPECT_EQ(list_extents("file").size(), 1);
}

}  // namespace
}  // namespace dcfs
