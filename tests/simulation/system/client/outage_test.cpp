#include "client/io_timeout.h"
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

TEST_P(OutageTest, CallsFailShortlyBeforeALimitedTimeout) {
  start_calls_and_cut_power("2m");
  cluster.run_for(105s);
  EXPECT_TRUE(results.empty());
  expect_results(EIO, 15s);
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
