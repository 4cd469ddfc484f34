// Large cached reads are paced, and bulk transfers go around slow servers without adding load.
#include <gtest/gtest-spi.h>

#include <deque>

#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

class BulkReadTest : public testing::Test {
 protected:
  void start_cluster(uint32_t server_count, size_t file_count, size_t file_size, uint32_t drives_per_server = 1,
                     std::string piece_size = "1MiB") {
    cluster_.emplace(
        SimulatedClusterOptions{.server_count = server_count,
                                .drives_per_server = drives_per_server,
                                .drive_size = kGiB,
                                .settings = {{"layout.piece_size", std::move(piece_size)}, {"metadata.shards", "1"}}});
    cluster_->write_files(file_count, file_size);
  }
  void set_server_limits(const MachineLimits& limits) {
    for (ServerId id = 0; id < cluster_->get_server_count(); ++id)
      cluster_->set_limits(cluster_->get_server(id), limits);
  }
  TestClient& add_client(uint64_t memory_limit = 64 * kMiB) {
    return clients_.emplace_back(*cluster_, FileSystemOptions{.memory_limit = memory_limit});
  }
  static FileHandle open_file(TestClient& client, size_t index, OpenFlags flags = kReadOnly) {
    return client.open(client.lookup(std::to_string(index))->inode_id(), flags);
  }
  static void spawn_reads(TestClient& client, FileHandle handle, uint64_t offset, uint64_t length) {
    client.spawn([=](FileSystem& files) -> Task<> {
      for (uint64_t position = offset; position < offset + length; position += kMiB) {
        const Result<BufferChain> data = co_await files.read(handle, position, kMiB);
        EXPECT_TRUE(data.is_ok() && get_total_size(*data) == kMiB) << data.get_status().to_string();
      }
    });
  }
  bool are_clients_idle() const { return std::ranges::all_of(clients_, &TestClient::is_idle); }
  Duration wait_until_idle() {
    const TimePoint start_time = cluster_->get_now();
    EXPECT_TRUE(cluster_->get_simulator().run_until([&] { return are_clients_idle(); }, 10min));
    return cluster_->get_now() - start_time;
  }
  Duration time_read(TestClient& client, FileHandle handle, uint64_t offset, uint64_t length) {
    const TimePoint start_time = cluster_->get_now();
    EXPECT_EQ(client.read(handle, offset, length).size(), length);
    return cluster_->get_now() - start_time;
  }
  static uint64_t count_received_bytes(TestClient& client, TrafficClass traffic_class) {
    return client.get_client().endpoint->get_received_payload_bytes(traffic_class);
  }
  // Returns the bytes of server 0 over the mean of the others.
  double compute_first_server_share(uint64_t (RpcEndpoint::*get_bytes)(TrafficClass) const,
                                    TrafficClass traffic_class) {
    const auto count_bytes = [&](ServerId id) {
      return static_cast<double>((*cluster_->get_server(id).data_endpoint.*get_bytes)(traffic_class));
    };
    double other_bytes = 0;
    for (ServerId id = 1; id < cluster_->get_server_count(); ++id) other_bytes += count_bytes(id);
    return count_bytes(0) * (cluster_->get_server_count() - 1) / other_bytes;
  }

  std::optional<ClusterWithFiles> cluster_;
  std::deque<TestClient> clients_;
};

TEST_F(BulkReadTest, LargeCachedReadsArePacedAtAnyOffset) {
  start_cluster(12, 1, 4 * kMiB);
  cluster_->write_files(1, 512 * kKiB);
  const auto count_paced_bytes = [&](size_t file_index, OpenFlags flags, uint64_t offset, uint64_t length) {
    TestClient& client = add_client();
    time_read(client, open_file(client, file_index, flags), offset, length);
    return count_received_bytes(client, TrafficClass::kReadAhead);
  };
  EXPECT_EQ(count_paced_bytes(0, kReadOnly, kMiB, kMiB), kMiB);
  EXPECT_EQ(count_paced_bytes(0, kReadOnly, 3 * kMiB, kMiB), kMiB);
  EXPECT_EQ(count_paced_bytes(1, kReadOnly, 0, 512 * kKiB), 512 * kKiB);
  EXPECT_EQ(count_paced_bytes(0, kReadOnly, kMiB, 256 * kKiB), 0);
  EXPECT_EQ(count_paced_bytes(0, {.is_direct = true}, kMiB, kMiB), 0);
}

class LargeSampleTest : public BulkReadTest {
 protected:
  static constexpr uint64_t kSampleCount = 64;

  // Returns the time of cached reads of 1 MiB on idle links, over that of reads with priority. The first
  // `warm_up_count` reads of each kind open the connections and measure the links, and do not count.
  double measure_time_ratio(uint64_t bandwidth, uint64_t warm_up_count) {
    set_server_limits({.link = {bandwidth, kMiB}, .drive_speed = {.bandwidth = 3000 * kMiB}});
    const auto time_samples = [&](OpenFlags flags) {
      TestClient& client = add_client();
      const FileHandle handle = open_file(client, 0, flags);
      Duration total_time{};
      for (uint64_t index = 1; index < warm_up_count + kSampleCount / 2; ++index) {
        const Duration latency = time_read(client, handle, index * 7 % kSampleCount * kMiB, kMiB);
        if (index >= warm_up_count) total_time += latency;
        cluster_->run_for(5ms);
      }
      return to_seconds(total_time);
    };
    const double priority_seconds = time_samples({.is_direct = true});
    return time_samples(kReadOnly) / priority_seconds;
  }

  void SetUp() override {
    start_cluster(12, 1, kSampleCount * kMiB);
    cluster_->get_simulator().set_network_delay(40us, 60us);
  }
};

// A client caches what it has read, so the reads that measure the servers' links are those of earlier clients.
TEST_F(LargeSampleTest, OnMeasuredIdleLinksTheyTakeNoLongerThanWithPriority) {
  for (const uint64_t bandwidth : {100 * kMiB, 1200 * kMiB}) {
    measure_time_ratio(bandwidth, kSampleCount / 2);
    EXPECT_LT(measure_time_ratio(bandwidth, kSampleCount / 2), 1.1) << bandwidth;
  }
}

using LargeSampleKnownIssueTest = LargeSampleTest;

TEST_F(LargeSampleKnownIssueTest, OnUnmeasuredIdleLinksTheyTakeNoLongerThanWithPriority) {
  const double ratio = measure_time_ratio(100 * kMiB, /*warm_up_count=*/1);
  fmt::print("time ratio {:.2f}\n", ratio);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ratio, 1.1), "ratio");
}

TEST_F(BulkReadTest, ARestoreByNewProcessesOnSaturatedLinksReceivesLittleMoreThanItsBytes) {
  constexpr size_t kClientCount = 64;
  constexpr uint64_t kFileSize = 2 * kMiB;
  start_cluster(16, kClientCount, kFileSize);
  std::vector<FileHandle> handles(kClientCount);
  for (size_t index = 0; index < kClientCount; ++index) handles[index] = open_file(add_client(), index);
  set_server_limits({.cpu_costs = {.per_handshake = 2ms}, .link = {2560 * kKiB, 256 * kKiB}});
  for (size_t index = 0; index < kClientCount; ++index) spawn_reads(clients_[index], handles[index], 0, kFileSize);
  wait_until_idle();
  uint64_t byte_count = 0;
  for (TestClient& client : clients_) {
    byte_count += count_received_bytes(client, TrafficClass::kReadAhead) +
                  count_received_bytes(client, TrafficClass::kClientRead);
  }
  EXPECT_LT(byte_count, 1.04 * kClientCount * kFileSize);
}

TEST_F(BulkReadTest, ReadAheadKeepsSlowDrivesBusy) {
  constexpr size_t kFileCount = 8;
  constexpr uint64_t kFileSize = 48 * kMiB;
  constexpr uint64_t kDriveBandwidth = 2560 * kKiB;
  start_cluster(12, kFileCount, kFileSize, 4);
  TestClient& client = add_client(kGiB);
  set_server_limits({.drive_speed = {.bandwidth = kDriveBandwidth}});
  for (size_t index = 0; index < kFileCount; ++index) spawn_reads(client, open_file(client, index), 0, kFileSize);
  EXPECT_GT(kFileCount * kFileSize / to_seconds(wait_until_idle()), 0.5 * 12 * 4 * kDriveBandwidth);
  EXPECT_LT(count_received_bytes(client, TrafficClass::kReadAhead), 1.02 * kFileCount * kFileSize);
}

TEST_F(BulkReadTest, TwoSilentServersDelayALargeReadBriefly) {
  constexpr uint64_t kSampleCount = 32;
  start_cluster(12, 1, kSampleCount * kMiB);
  for (const uint64_t bandwidth : {5 * kMiB, 1200 * kMiB}) {
    set_server_limits({.link = {bandwidth, 256 * kKiB}});
    TestClient& client = add_client();
    const FileHandle handle = open_file(client, 0);
    for (const ServerId id : {7, 9}) {
      const Address address = client.get_client().cluster->get_map().get_servers().find(id)->data_address();
      cluster_->get_simulator().set_address_blocked(client.get_client().host, address, true);
    }
    for (uint64_t index = 1; index < kSampleCount; ++index)
      EXPECT_LT(time_read(client, handle, index * 7 % kSampleCount * kMiB, 512 * kKiB), 500ms) << bandwidth;
  }
}

TEST_F(BulkReadTest, ReadsOfWholeRowsOmitASlowServer) {
  constexpr size_t kFileCount = 4;
  constexpr uint64_t kFileSize = 32 * kMiB;
  start_cluster(12, kFileCount, kFileSize);
  set_server_limits({.link = {4 * kMiB, 256 * kKiB}});
  cluster_->set_limits(cluster_->get_server(0), {.link = {1600 * kKiB, 256 * kKiB}});
  uint64_t byte_count = 0;
  for (size_t index = 0; index < kFileCount; ++index) {
    TestClient& client = add_client();
    spawn_reads(client, open_file(client, index), 0, kFileSize);
  }
  wait_until_idle();
  for (TestClient& client : clients_) byte_count += count_received_bytes(client, TrafficClass::kReadAhead);
  EXPECT_LT(compute_first_server_share(&RpcEndpoint::get_sent_payload_bytes, TrafficClass::kReadAhead), 0.55);
  EXPECT_LT(byte_count, 1.04 * kFileCount * kFileSize);
}

TEST_F(BulkReadTest, WritersSendLessToASlowServer) {
  constexpr size_t kClientCount = 8;
  constexpr uint64_t kFileSize = 48 * kMiB;
  start_cluster(24, 0, 0, 1, "128KiB");
  set_server_limits({.drive_speed = {.bandwidth = 4 * kMiB}});
  cluster_->set_limits(cluster_->get_server(0), {.drive_speed = {.bandwidth = 2 * kMiB}});
  for (size_t index = 0; index < kClientCount; ++index) {
    add_client().spawn([index, data = cluster_->declare_file(kFileSize)](FileSystem& files) -> Task<> {
      EXPECT_TRUE((co_await write_file(files, kRootInode, std::to_string(index), data)).is_ok());
    });
  }
  wait_until_idle();
  EXPECT_LT(compute_first_server_share(&RpcEndpoint::get_received_payload_bytes, TrafficClass::kClientWrite), 0.7);
}

}  // namespace
}  // namespace dcfs
