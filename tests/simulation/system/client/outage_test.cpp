#include "client/io_timeout.h"
#include "client/volume/usage.h"
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr size_t kFileSize = 300 * kKiB;

// Calls of each kind, on a client each, wait during an outage of the whole cluster. The parameter is the seed.
class OutageTest : public testing::TestWithParam<uint64_t> {
 protected:
  // The power fails while the calls are in flight.
  void start_calls_and_cut_power(std::string_view io_timeout) {
    cluster.write_files(1, kFileSize);
    const auto add_client = [&]() -> TestClient& {
      return clients.emplace_back(cluster,
                                  FileSystemOptions{.memory_limit = 64 * kMiB,
                                                    .io_timeout_extension = *parse_io_timeout_extension(io_timeout)});
    };
    TestClient& reader = add_client();
    const FileHandle read_handle = reader.open(reader.lookup("0")->inode_id(), kReadOnly);
    TestClient& writer = add_client();
    const FileHandle write_handle = writer.create("1").handle;
    TestClient& creator = add_client();
    TestClient& capacity_client = add_client();
    TestClient& usage_client = add_client();
    const Buffer written_data = cluster.declare_file(kFileSize);
    const Buffer created_data = cluster.declare_file(kFileSize);
    ASSERT_EQ(reader.read(read_handle, kFileSize / 2, 1).size(), 1);

    start_call(writer, "write", [=](FileSystem& files) -> Task<Status> {
      DCFS_CO_RETURN_IF_ERROR(co_await files.write(write_handle, 0, written_data));
      co_return co_await files.sync(write_handle);
    });
    start_call(creator, "create", [=](FileSystem& files) -> Task<Status> {
      co_return (co_await write_file(files, kRootInode, "2", created_data)).get_status();
    });
    cluster.run_for(GetParam() * 100us);
    for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
    start_call(reader, "read", [=](FileSystem& files) -> Task<Status> {
      co_return (co_await files.read(read_handle, kFileSize - 1, 1)).get_status();
    });
    start_call(capacity_client, "get_capacity",
               [](FileSystem& files) -> Task<Status> { co_return (co_await files.get_capacity()).get_status(); });
    start_call(usage_client, "measure_usage", [&usage_client](FileSystem&) -> Task<Status> {
      co_return (co_await measure_usage(*usage_client.get_client().cluster, kRootInode)).get_status();
    });
  }

  void start_call(TestClient& client, const std::string& name, const auto& function) {
    client.spawn([=, this](FileSystem& files) -> Task<> {
      const Status status = co_await function(files);
      results[name] = status;
    });
  }

  void expect_results(int expected_errno, Duration timeout) {
    EXPECT_TRUE(cluster.get_simulator().run_until([&] { return results.size() == clients.size(); }, timeout));
    for (const auto& [name, status] : results)
      EXPECT_EQ(status.to_errno(), expected_errno) << name << ": " << status.to_string();
  }

  ClusterWithFiles cluster{make_small_stripe_options(GetParam())};
  std::deque<TestClient> clients;
  std::map<std::string, Status> results;
};

INSTANTIATE_TEST_SUITE_P(Seeds, OutageTest, testing::Range<uint64_t>(0, 3));

TEST_P(OutageTest, AnUnlimitedTimeoutOutlastsAPowerCutOfTenMinutes) {
  start_calls_and_cut_power("unlimited");
  cluster.run_for(10min);
  EXPECT_TRUE(results.empty());
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.begin_server_start(id);
  expect_results(0, 10s);
  cluster.expect_readable_files();
}

// Before a truncation, the kernel asks for the file's capabilities and ignores the error.
TEST_P(OutageTest, ATruncationWithBufferedWritesSharesItsTimeoutWithThePrecedingRequest) {
  TestClient& client = clients.emplace_back(cluster);
  const CreatedFile file = client.create("file");
  ASSERT_TRUE(client.write(file.handle, 0, "data").is_ok());
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.crash_server(id);
  cluster.run_for(4s);
  start_call(client, "truncate", [inode = file.attributes.inode_id()](FileSystem& files) -> Task<Status> {
    EXPECT_EQ((co_await files.get_extended_attribute(inode, "security.capability")).get_code(), ErrorCode::kIoError);
    proto::SetAttributes::Request changes;
    changes.set_inode_id(inode);
    changes.set_size(1);
    co_return (co_await files.set_attributes(changes)).get_status();
  });
  // This call times out while the truncation waits.
  client.spawn([](FileSystem& files) -> Task<> {
    co_await sleep_for(1s);
    EXPECT_EQ((co_await files.lookup(kRootInode, "other")).get_code(), ErrorCode::kIoError);
  });
  expect_results(EIO, 30s);

  // A later call has a timeout of its own.
  results.clear();
  cluster.run_for(1s);
  start_call(client, "sync", [handle = file.handle](FileSystem& files) { return files.sync(handle); });
  cluster.run_for(10s);
  for (ServerId id = 0; id < cluster.get_server_count(); ++id) cluster.begin_server_start(id);
  expect_results(0, 15s);
}

TEST_P(OutageTest, CallsFailShortlyBeforeALimitedTimeout) {
  start_calls_and_cut_power("2m");
  cluster.run_for(105s);
  EXPECT_TRUE(results.empty());
  expect_results(EIO, 15s);
}

class OutageDeadlineTest : public testing::Test {
 protected:
  void cut_power() {
    for (ServerId id = 0; id < cluster_.get_server_count(); ++id) cluster_.crash_server(id);
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient client_{cluster_};
};

TEST_F(OutageDeadlineTest, AWaitForALockFailsWithinTheTimeout) {
  proto::SetLock::Request request;
  request.set_inode_id(client_.create("file").attributes.inode_id());
  request.set_wait_ms(10'000);
  request.mutable_lock()->set_is_flock(true);
  request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
  ASSERT_TRUE(client_.run([&](FileSystem& files) { return files.set_lock(request); }).is_ok());
  request.mutable_lock()->set_owner(1);
  Status status;
  client_.spawn([&](FileSystem& files) -> Task<> { status = (co_await files.set_lock(request)).get_status(); });
  simulator_.run_for(1s);
  cut_power();
  simulator_.run_for(30s);
  EXPECT_EQ(status.to_errno(), EIO);
}

// As the kernel does with renames between directories.
TEST_F(OutageDeadlineTest, CallsThatRunInTurnShareOneTimeoutAcrossShards) {
  std::map<ShardId, InodeId> directories;
  for (int count = 0; directories.size() < 3; ++count) {
    const InodeId directory = client_.make_directory(std::to_string(count));
    if (directories.try_emplace(get_owner_shard(directory), directory).second)
      client_.create("file", kWritable, directory);
  }
  cut_power();
  const TimePoint start_time = simulator_.get_time();
  for (const auto& [shard, directory] : directories) EXPECT_EQ(client_.remove("file", directory).to_errno(), EIO);
  EXPECT_LT(simulator_.get_time() - start_time, 30s);
}

TEST(ConsecutiveWriterCrashTest, AQueryDoesNotWaitForAWriterThatCrashesAfterItsAnswer) {
  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();
  TestClient first_writer(cluster), second_writer(cluster), first_reader(cluster), second_reader(cluster);
  const CreatedFile file = first_writer.create("file");
  const InodeId inode = file.attributes.inode_id();
  const FileHandle handle = second_writer.open(inode, kWritable);
  ASSERT_TRUE(second_writer.write(handle, kGiB, "second").is_ok());
  ASSERT_TRUE(first_writer.write(file.handle, 0, "first").is_ok());
  cluster.crash_client(first_writer.get_client());
  first_reader.spawn([&](FileSystem& files) -> Task<> { EXPECT_TRUE((co_await files.get_attributes(inode)).is_ok()); });
  simulator.run_for(200ms);
  const TimePoint start_time = simulator.get_time();
  simulator.schedule_event(start_time + 2s, [&] { cluster.crash_client(second_writer.get_client()); });
  EXPECT_EQ(second_reader.get_attributes(inode).size(), kGiB + 6);
  EXPECT_GT(simulator.get_time() - start_time, 2s);
  EXPECT_LT(simulator.get_time() - start_time, 3200ms);
}

TEST(IoTimeoutTest, AcceptsOnlyDurationsFromTheDefaultUp) {
  EXPECT_EQ(*parse_io_timeout_extension("30s"), 0s);
  EXPECT_EQ(*parse_io_timeout_extension("10m"), 570s);
  EXPECT_GT(*parse_io_timeout_extension(" Unlimited "), std::chrono::years(10));
  for (const char* text : {"29s", "0", "", "-1m", "never"}) {
    EXPECT_EQ(parse_io_timeout_extension(text).get_code(), ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace dcfs
