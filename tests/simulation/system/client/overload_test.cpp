// Overload costs only time: a queue that advances causes no error and no extra work.
#include <deque>
#include <set>

#include "client/stripe/stripe_io.h"
#include "common/timeouts.h"
#include "proto/storage.pb.h"
#include "simulation/system/support/fault_fixture.h"

namespace dcfs {
namespace {

constexpr OpenFlags kDirect{.is_direct = true};

class OverloadTest : public testing::Test {
 protected:
  void start_cluster(uint32_t server_count, uint32_t drives_per_server, std::string piece_size) {
    cluster_.emplace(
        SimulatedClusterOptions{.server_count = server_count,
                                .drives_per_server = drives_per_server,
                                .drive_size = kGiB,
                                .settings = {{"layout.piece_size", std::move(piece_size)}, {"metadata.shards", "1"}}});
  }
  void set_bandwidth(ServerId first_id, ServerId end_id, uint64_t bandwidth) {
    for (ServerId id = first_id; id < end_id; ++id) {
      for (const auto& drive : cluster_->get_server(id).drives) drive->set_speed({.bandwidth = bandwidth});
    }
  }
  TestClient& add_client(uint64_t memory_limit = 64 * kMiB) {
    return clients_.emplace_back(*cluster_, FileSystemOptions{.memory_limit = memory_limit});
  }
  // Returns how long the clients' background tasks took.
  Duration wait_until_idle() {
    const TimePoint start_time = cluster_->get_now();
    EXPECT_TRUE(cluster_->get_simulator().run_until([&] { return std::ranges::all_of(clients_, &TestClient::is_idle); },
                                                    20min));
    return cluster_->get_now() - start_time;
  }

  // Writes `chunk_count` copies of `chunk_`, and closes the file.
  InodeId spawn_writer(TestClient& client, int chunk_count) {
    const CreatedFile file = client.create(std::to_string(file_count_++));
    client.spawn([this, handle = file.handle, chunk_count](FileSystem& files) -> Task<> {
      for (int index = 0; index < chunk_count; ++index) {
        const Status status = (co_await files.write(handle, index * kMiB, chunk_, {})).get_status();
        EXPECT_TRUE(status.is_ok()) << status.to_string();
      }
      const Status status = co_await files.close(handle);
      EXPECT_TRUE(status.is_ok()) << status.to_string();
    });
    return file.attributes.inode_id();
  }
  InodeId write_chunks(TestClient& client, int chunk_count) {
    const InodeId inode = spawn_writer(client, chunk_count);
    wait_until_idle();
    return inode;
  }
  // Checks the bytes of a range within one chunk, and updates `max_read_latency_`.
  void spawn_reader(TestClient& client, FileHandle handle, uint64_t offset, uint64_t length) {
    client.spawn([this, handle, offset, length](FileSystem& files) -> Task<> {
      const TimePoint start_time = get_time();
      co_await files.wait_for_write_admission();  // As a mount does before it receives a request.
      const Result<BufferChain> data = co_await files.read(handle, offset, length, {});
      EXPECT_TRUE(data.is_ok() &&
                  flatten_chain(*data).get_string_view() == chunk_.slice(offset % kMiB, length).get_string_view())
          << data.get_status().to_string();
      max_read_latency_ = std::max(max_read_latency_, get_time() - start_time);
    });
  }
  // Returns the drives that `client` reports until it is idle.
  std::set<DriveId> collect_impaired_drives(TestClient& client) {
    std::set<DriveId> drives;
    for (int count = 0; count < 600 && !client.is_idle(); ++count) {
      cluster_->run_for(100ms);
      client.run([&](FileSystem& files) -> Task<> {
        for (const DriveId drive : files.list_impaired_drives()) drives.insert(drive);
        co_return;
      });
    }
    return drives;
  }
  uint64_t count_written_bytes() {
    uint64_t byte_count = 0;
    for (TestClient& client : clients_) {
      byte_count += client.get_client().endpoint->get_sent_payload_bytes(TrafficClass::kClientWrite);
    }
    return byte_count;
  }
  static uint64_t count_read_bytes(TestClient& client) {
    return client.get_client().endpoint->get_received_payload_bytes(TrafficClass::kClientRead);
  }

  std::optional<ClusterWithFiles> cluster_;
  std::deque<TestClient> clients_;
  const Buffer chunk_ = make_test_data(kMiB, 1);
  int file_count_ = 0;
  Duration max_read_latency_{};
};

TEST_F(OverloadTest, WritersWhoseStripesTakeAMinuteGetNoErrorAndMostOfTheBandwidth) {
  constexpr int kClientCount = 16;
  constexpr uint64_t kBandwidth = 200 * kKiB;
  constexpr uint64_t kRawBytes = kClientCount * 20 * kMiB;
  start_cluster(12, 1, "1MiB");
  for (int count = 0; count < kClientCount; ++count) add_client();
  set_bandwidth(0, 12, kBandwidth);
  for (TestClient& client : clients_) spawn_writer(client, 16);
  EXPECT_GT(kRawBytes / to_seconds(wait_until_idle()), 0.8 * 12 * kBandwidth);
  EXPECT_LT(count_written_bytes(), 1.1 * kRawBytes);
}

TEST_F(OverloadTest, OneClientKeepsDrivesBusyThatHaveAllBecomeSlow) {
  constexpr uint32_t kServerCount = 24;
  constexpr uint64_t kBandwidth = 2 * kMiB;
  constexpr int kFileCount = 8;
  start_cluster(kServerCount, 1, "1MiB");
  TestClient& client = add_client(kGiB);
  write_chunks(client, 1);
  set_bandwidth(0, kServerCount, kBandwidth);
  for (int count = 0; count < kFileCount; ++count) spawn_writer(client, 48);
  // One stripe at a time would use 10 of the 24 drives.
  EXPECT_GT(kFileCount * 60 * kMiB / to_seconds(wait_until_idle()), 0.6 * kServerCount * kBandwidth);
}

TEST_F(OverloadTest, DrivesThatReadersSaturateNeitherFillTheWriteWindowNorCountAsImpaired) {
  constexpr uint32_t kServerCount = 10;
  start_cluster(kServerCount, 1, "1MiB");
  TestClient& reader = add_client();
  TestClient& writer = add_client(kGiB);
  set_bandwidth(0, kServerCount, 2 * kMiB);
  const FileHandle handle = reader.open(write_chunks(reader, 8), kDirect);
  const uint64_t initial_bytes = count_written_bytes();
  spawn_writer(writer, 64);
  for (const uint64_t cell_index : {0, 0, 0, 0, 1, 1, 1, 1}) {
    reader.spawn([&, cell_index](FileSystem& files) -> Task<> {
      while (!writer.is_idle()) EXPECT_TRUE((co_await files.read(handle, cell_index * 128 * kKiB, 128 * kKiB)).is_ok());
    });
  }
  // The first stripe's last pieces take over 3 s.
  cluster_->run_for(2500ms);
  EXPECT_GE(count_written_bytes() - initial_bytes, 30 * kMiB);
  EXPECT_EQ(collect_impaired_drives(writer), std::set<DriveId>());
  wait_until_idle();
}

TEST_F(OverloadTest, OnlyASlowDriveCountsAsImpairedBesideAMuchFasterOne) {
  start_cluster(12, 1, "1MiB");
  TestClient& client = add_client(kGiB);
  set_bandwidth(0, 1, kGiB);
  set_bandwidth(1, 11, 2 * kMiB);
  set_bandwidth(11, 12, 128 * kKiB);
  spawn_writer(client, 96);
  const std::set<DriveId> drives = collect_impaired_drives(client);
  ASSERT_EQ(drives.size(), 1);
  EXPECT_EQ(client.get_client().cluster->get_map().find_server_of_drive(*drives.begin())->id(), 11);
}

TEST_F(OverloadTest, AMinuteOfQueuedReadsEndsWithoutErrorsOrExtraReads) {
  constexpr int kChunkCount = 48;
  start_cluster(12, 1, "1MiB");
  TestClient& client = add_client(kGiB);
  const FileHandle handle = client.open(write_chunks(client, kChunkCount), kDirect);
  set_bandwidth(0, 12, 64 * kKiB);
  for (int index = 0; index < kChunkCount; ++index) spawn_reader(client, handle, index * kMiB, kMiB);
  EXPECT_GT(wait_until_idle(), 2 * timeouts::kIoErrorDeadline);
  EXPECT_LT(count_read_bytes(client), 1.1 * kChunkCount * kMiB);
}

TEST_F(OverloadTest, ManyRestoresDelayAnotherReadByAtMost2Seconds) {
  constexpr uint32_t kServerCount = 12;
  start_cluster(kServerCount, 1, "1MiB");
  TestClient& reader = add_client();
  const FileHandle handle = reader.open(write_chunks(reader, 1), kDirect);
  std::vector<std::pair<TestClient*, FileHandle>> restores;
  while (restores.size() < 48) {
    TestClient& client = add_client();
    restores.emplace_back(&client, client.open(write_chunks(reader, 1), kReadOnly));
  }
  for (ServerId id = 0; id < kServerCount; ++id)
    cluster_->set_limits(cluster_->get_server(id), {.link = {kMiB, 128 * kKiB}});
  for (const auto& [client, file] : restores) {
    client->spawn([file](FileSystem& files) -> Task<> { EXPECT_TRUE((co_await files.read(file, 0, kMiB)).is_ok()); });
  }
  cluster_->run_for(100ms);
  spawn_reader(reader, handle, 0, 128 * kKiB);
  wait_until_idle();
  EXPECT_LE(max_read_latency_, 2s);
}

TEST_F(OverloadTest, RepliesThatCrossASlowLinkAreProgress) {
  start_cluster(5, 2, "1MiB");
  TestClient& client = add_client(kGiB);
  const FileHandle handle = client.open(write_chunks(client, 24), kDirect);
  cluster_->get_simulator().set_link_capacity(client.get_client().host, {256 * kKiB, 32 * kKiB});
  for (int index = 0; index < 24; ++index) spawn_reader(client, handle, index * kMiB, kMiB);
  EXPECT_GT(wait_until_idle(), 2 * timeouts::kIoErrorDeadline);
}

// Probes use another connection than these transfers, so they are answered while no piece completes.
TEST_F(OverloadTest, BulkTransfersThatCrossASlowLinkAreProgress) {
  start_cluster(12, 1, "1MiB");
  TestClient& writer = add_client(kGiB);
  cluster_->get_simulator().set_link_capacity(writer.get_client().host, {128 * kKiB, 32 * kKiB});
  const InodeId inode = write_chunks(writer, 16);
  EXPECT_EQ(count_written_bytes(), 20 * kMiB);

  TestClient& reader = add_client(kGiB);
  cluster_->get_simulator().set_link_capacity(reader.get_client().host, {128 * kKiB, 32 * kKiB});
  const FileHandle handle = reader.open(inode, kReadOnly);
  for (int index = 0; index < 16; ++index) {
    spawn_reader(reader, handle, index * kMiB, kMiB);
    wait_until_idle();
  }
}

TEST_F(OverloadTest, ALossUnderHighLoadCostsOnlyTheDegradedReads) {
  constexpr uint32_t kServerCount = 24;
  constexpr uint64_t kBandwidth = 2 * kMiB;
  constexpr uint64_t kReadSize = 128 * kKiB;
  constexpr int kChunkCount = 192;
  constexpr int kReadsPerSecond = kServerCount * kBandwidth / kReadSize * 3 / 4;
  start_cluster(kServerCount, 1, "128KiB");
  TestClient& client = add_client(kGiB);
  const FileHandle handle = client.open(write_chunks(client, kChunkCount), kDirect);
  set_bandwidth(0, kServerCount, kBandwidth);
  const auto read_randomly = [&](int read_count) {
    for (; read_count > 0; --read_count) {
      const uint64_t offset = align_down(cluster_->get_simulator().get_random()() % (kChunkCount * kMiB), kReadSize);
      spawn_reader(client, handle, offset, kReadSize);
      cluster_->run_for(Duration(1s) / kReadsPerSecond);
    }
  };
  read_randomly(5 * kReadsPerSecond);
  cluster_->crash_server(kServerCount - 1);
  const uint64_t healthy_bytes = count_read_bytes(client);
  read_randomly(10 * kReadsPerSecond);
  wait_until_idle();
  EXPECT_LT(max_read_latency_, 5s);
  const double necessary_bytes = 10.0 * kReadsPerSecond * kReadSize * (kServerCount - 1 + 8) / kServerCount;
  EXPECT_LT(count_read_bytes(client) - healthy_bytes, 1.04 * necessary_bytes);
}

TEST_F(OverloadTest, ManyWritersDelayNeitherReadsNorSmallSynchronousWritesOfTheirClient) {
  start_cluster(12, 1, "1MiB");
  TestClient& client = add_client(256 * kMiB);
  set_bandwidth(0, 12, 2 * kMiB);
  const FileHandle handle = client.open(write_chunks(client, 16), kDirect);
  const FileHandle log = client.create("log").handle;
  for (int count = 0; count < 64; ++count) spawn_writer(client, 4);
  for (uint64_t index = 0; index < 20; ++index) {
    spawn_reader(client, handle, index * kBlockSize, kBlockSize);
    const TimePoint start_time = cluster_->get_now();
    ASSERT_TRUE(client.write(log, index, "x").is_ok());
    ASSERT_TRUE(client.sync(log).is_ok());
    EXPECT_LT(cluster_->get_now() - start_time, 1s);
    cluster_->run_for(100ms);
  }
  wait_until_idle();
  EXPECT_LT(max_read_latency_, 100ms);
}

TEST_F(OverloadTest, ASlowStreamDoesNotWaitBehindTheReadAheadOfARestore) {
  constexpr int kChunkCount = 48;
  start_cluster(12, 1, "1MiB");
  std::array<InodeId, 7> inodes{};
  for (InodeId& inode : inodes) inode = write_chunks(add_client(), kChunkCount);
  TestClient& client = add_client(kGiB);
  set_bandwidth(0, 12, 10 * kMiB);
  for (const InodeId inode : std::span(inodes).subspan(1)) {
    client.spawn([handle = client.open(inode, kReadOnly)](FileSystem& files) -> Task<> {
      for (int index = 0; index < kChunkCount; ++index) {
        EXPECT_TRUE((co_await files.read(handle, index * kMiB, kMiB, {})).is_ok());
      }
    });
  }
  const FileHandle handle = client.open(inodes[0], kReadOnly);
  cluster_->run_for(500ms);
  for (uint64_t index = 0; index < 20; ++index) {
    spawn_reader(client, handle, index * 128 * kKiB, 128 * kKiB);
    cluster_->run_for(100ms);
  }
  wait_until_idle();
  EXPECT_LT(max_read_latency_, 200ms);
}

TEST_F(OverloadTest, TwoServersWithSlowDrivesCostFewRewrites) {
  constexpr int kFileCount = 30;
  start_cluster(12, 4, "1MiB");
  TestClient& client = add_client(kGiB);
  set_bandwidth(3, 5, kMiB);
  for (int count = 0; count < kFileCount; count += 3) {
    for (int index = 0; index < 3; ++index) spawn_writer(client, 16);
    EXPECT_LT(wait_until_idle(), 5s);
    cluster_->run_for(500ms);
  }
  EXPECT_LT(count_written_bytes(), 1.4 * kFileCount * 20 * kMiB);
}

TEST_F(OverloadTest, MoreSlowServersThanParityDoNotKeepAStripeMoving) {
  start_cluster(5, 1, "1MiB");
  TestClient& client = add_client();
  const FileHandle handle = client.create("file").handle;
  for (const ServerId id : {0, 2, 4}) cluster_->get_server(id).drives[0]->set_extra_delay(400ms);
  for (uint64_t offset = 0; offset < 10; ++offset) {
    ASSERT_TRUE(client.write(handle, offset, "x").is_ok());
    ASSERT_TRUE(client.sync(handle).is_ok());
  }
}

TEST_F(OverloadTest, WritesThatMeetFullDrivesAreKeptUntilTheirFileIsDeleted) {
  cluster_.emplace(SimulatedClusterOptions{.server_count = 5, .drive_size = 64 * kMiB});
  TestClient& client = add_client();
  const CreatedFile file = client.create("file");
  cluster_->set_drives_reachable(client.get_client(), false);
  ASSERT_TRUE(client.write(file.handle, 0, chunk_.get_string_view()).is_ok());
  // This writer takes no space credit, and so uses up the space that the other has reserved.
  SimulatedClient& filler = add_client().get_client();
  clients_.back().spawn([&](FileSystem&) -> Task<> {
    StripeWriter writer(*filler.cluster);
    StripeId stripe = kGiB;
    const auto allocate_id = [&]() -> Task<Result<StripeId>> { co_return ++stripe; };
    while (true) EXPECT_TRUE((co_await writer.write({chunk_}, allocate_id)).is_ok());
  });
  cluster_->run_for(5s);
  cluster_->set_drives_reachable(client.get_client(), true);
  EXPECT_EQ(client.sync(file.handle).get_code(), ErrorCode::kNoSpace);
  EXPECT_TRUE(client.read(file.handle, 0, kMiB) == chunk_.get_string_view());
  EXPECT_EQ(client.close(file.handle).get_code(), ErrorCode::kNoSpace);

  ASSERT_TRUE(client.remove("file").is_ok());
  cluster_->run_for(timeouts::kIoErrorDeadline);
  EXPECT_TRUE(client.run([](FileSystem& files) { return files.disconnect(); }).is_ok());
}

TEST_F(OverloadTest, WithoutProgressCallsFailInTimeAndBufferedWritesAreKept) {
  start_cluster(12, 1, "1MiB");
  TestClient& client = add_client();
  const CreatedFile file = client.create("file");
  cluster_->set_drives_reachable(client.get_client(), false);
  TimePoint start_time = cluster_->get_now();
  uint64_t size = 0;
  while (client.write(file.handle, size, chunk_.get_string_view()).is_ok()) size += kMiB;
  EXPECT_LT(cluster_->get_now() - std::exchange(start_time, cluster_->get_now()), timeouts::kIoErrorDeadline);
  EXPECT_EQ(client.sync(file.handle).get_code(), ErrorCode::kIoError);
  EXPECT_LT(cluster_->get_now() - start_time, timeouts::kIoErrorDeadline);

  cluster_->run_for(2min);
  cluster_->set_drives_reachable(client.get_client(), true);
  EXPECT_TRUE(client.close(file.handle).is_ok());
  TestClient& reader = add_client();
  const FileHandle handle = reader.open(file.attributes.inode_id(), kDirect);
  ASSERT_GT(size, 0);
  for (uint64_t offset = 0; offset < size; offset += kMiB) spawn_reader(reader, handle, offset, kMiB);
  wait_until_idle();
}

TEST_F(OverloadTest, APauseOfTheClientIsNoLackOfProgress) {
  start_cluster(12, 1, "1MiB");
  TestClient& client = add_client();
  set_bandwidth(0, 12, kMiB);
  const FileHandle handle = client.open(write_chunks(client, 1), kDirect);
  spawn_writer(client, 32);
  for (int count = 0; count < 4; ++count) spawn_reader(client, handle, 0, kMiB);
  cluster_->run_for(50ms);
  cluster_->set_drives_reachable(client.get_client(), false);
  client.get_client().process->pause();
  cluster_->run_for(timeouts::kIoErrorDeadline);
  client.get_client().process->resume();
  cluster_->run_for(1s);
  cluster_->set_drives_reachable(client.get_client(), true);
  wait_until_idle();
}

// A system call asks again after a short count. The pieces are first unreachable, and then turn out to be missing.
TEST_F(OverloadTest, ACallThatAsksTwiceForALostStripeFailsInTime) {
  constexpr Duration kOutage = 15s;
  start_cluster(12, 1, "1MiB");
  TestClient& client = add_client();
  const InodeId inode = write_chunks(client, 1);
  const FileHandle handle = client.open(inode, kDirect);
  proto::DeleteStripes::Request deletion;
  *deletion.add_stripes() = client.run([&](FileSystem& files) { return files.list_extents(inode); })->front().stripe();
  SimulatedClient& peer = cluster_->add_rpc_client(Role::kServer);
  cluster_->run(peer, [&]() -> Task<> {
    for (const auto& [id, server] : peer.cluster->get_map().get_servers().get_records()) {
      EXPECT_TRUE((co_await peer.endpoint->call<proto::DeleteStripes>(server.data_address(), deletion)).is_ok());
    }
  });
  cluster_->set_drives_reachable(client.get_client(), false);
  client.spawn([handle](FileSystem& files) -> Task<> {
    for (int count = 0; count < 2; ++count) {
      const Status status = (co_await files.read(handle, 0, kMiB, {})).get_status();
      EXPECT_EQ(status.get_code(), ErrorCode::kIoError);
      EXPECT_NE(status.get_message().find("not found"), std::string::npos) << status.to_string();
    }
  });
  cluster_->run_for(kOutage);
  cluster_->set_drives_reachable(client.get_client(), true);
  EXPECT_LT(kOutage + wait_until_idle(), timeouts::kIoErrorDeadline);
}

TEST_F(OverloadTest, AReadThatJoinsAnOlderFetchHasItsOwnTimeout) {
  start_cluster(12, 1, "1MiB");
  const InodeId inode = write_chunks(add_client(), 1);
  TestClient& client = add_client();
  const FileHandle handle = client.open(inode, kReadOnly);
  cluster_->set_drives_reachable(client.get_client(), false);
  client.spawn([handle](FileSystem& files) -> Task<> {
    EXPECT_EQ((co_await files.read(handle, 0, kBlockSize)).get_code(), ErrorCode::kIoError);
  });
  cluster_->run_for(timeouts::kReadTimeout - 1s);
  spawn_reader(client, handle, 0, kBlockSize);
  cluster_->run_for(5s);
  cluster_->set_drives_reachable(client.get_client(), true);
  wait_until_idle();
}

TEST_F(OverloadTest, AReadThatJoinsAPrefetchFailsInTime) {
  start_cluster(12, 1, "1MiB");
  const InodeId inode = write_chunks(add_client(), 1);
  TestClient& client = add_client();
  const FileHandle handle = client.open(inode, kReadOnly);
  cluster_->set_drives_reachable(client.get_client(), false);
  for (const uint64_t block_index : {0, 1}) {
    client.spawn([handle, block_index](FileSystem& files) -> Task<> {
      EXPECT_EQ((co_await files.read(handle, block_index * kBlockSize, kBlockSize)).get_code(), ErrorCode::kIoError);
    });
    cluster_->run_for(10ms);
  }
  EXPECT_LT(wait_until_idle(), timeouts::kIoErrorDeadline);
}

// A page fault makes several requests in a row.
TEST_F(OverloadTest, ConsecutiveRequestsToASilentShardShareOneTimeout) {
  start_cluster(5, 1, "1MiB");
  TestClient& client = add_client();
  write_chunks(client, 1);
  const auto set_isolated = [&](bool is_isolated) {
    for (ServerId id = 0; id < 5; ++id) cluster_->set_isolated(id, is_isolated);
  };
  const auto time_failed_lookups = [&](int count) {
    const TimePoint start_time = cluster_->get_now();
    for (; count > 0; --count) EXPECT_EQ(client.lookup("absent").get_code(), ErrorCode::kIoError);
    return cluster_->get_now() - start_time;
  };
  set_isolated(true);
  cluster_->run_for(timeouts::kSessionTerm);
  EXPECT_LT(time_failed_lookups(4), timeouts::kIoErrorDeadline);
  cluster_->run_for(1s);
  EXPECT_GE(time_failed_lookups(1), timeouts::kNoProgressTimeout);
  set_isolated(false);
  EXPECT_TRUE(client.lookup("0").is_ok());
}

TEST_F(OverloadTest, StalledDrivesOfLiveServersAreNoProgress) {
  start_cluster(12, 1, "1MiB");
  TestClient& client = add_client();
  const FileHandle handle = client.open(write_chunks(client, 1), kDirect);
  const FileHandle output = client.create("output").handle;
  ASSERT_TRUE(client.write(output, 0, "x").is_ok());
  for (ServerId id = 0; id < 12; ++id) cluster_->get_server(id).drives[0]->set_extra_delay(1h);
  client.spawn([&](FileSystem& files) -> Task<> {
    EXPECT_EQ((co_await files.read(handle, 0, kMiB, {})).get_code(), ErrorCode::kIoError);
  });
  client.spawn(
      [&](FileSystem& files) -> Task<> { EXPECT_EQ((co_await files.sync(output)).get_code(), ErrorCode::kIoError); });
  EXPECT_LT(wait_until_idle(), timeouts::kIoErrorDeadline);
}

}  // namespace
}  // namespace dcfs
