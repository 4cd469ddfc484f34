#include "client/stripe/stripe_io.h"

#include <gtest/gtest.h>

#include "simulation/client/mock_piece_servers.h"

namespace dcfs {
namespace {

constexpr uint32_t kServerCount = 24;
constexpr uint32_t kCellSize = ClusterSettings().cell_size;

class StripeIo : public testing::Test {
 protected:
  struct Client {
    Client(SimulatedProcess& process, Address seed)
        : transport(process.create_transport(Role::kClient)),
          endpoint(*transport),
          cluster(endpoint, {std::move(seed)}, ClusterClient::MapSource::kAnyServer) {}

    std::unique_ptr<Transport> transport;
    RpcEndpoint endpoint;
    ClusterClient cluster;
    StripeReader reader{cluster};
    StripeWriter writer{cluster, reader.get_monitor()};
  };

  StripeIo() {
    process_.run_function([&] { client_.emplace(process_, servers_.get_map_address()); });
    simulator_.run_for(100ms);
    for (uint8_t& byte : data_.get_span()) byte = simulator_.get_random()();
  }
  ~StripeIo() override {
    process_.run_function([&] { client_.reset(); });
  }

  Task<Result<std::vector<StripeWriter::StoredStripe>>> start_write(size_t length) {
    return client_->writer.write({data_.slice(0, length)},
                                 [this]() -> Task<Result<StripeId>> { co_return ++id_count_; });
  }
  proto::Stripe write_stripe(size_t length) {
    return simulator_.run_task(process_, [&] { return start_write(length); })->at(0).stripe;
  }
  // Returns the error code, after checking the bytes of a successful read.
  Task<ErrorCode> start_read(proto::Stripe stripe, uint32_t offset, uint32_t length) {
    const Result<BufferChain> result = co_await client_->reader.read(stripe, offset, length);
    if (result.is_ok())
      EXPECT_TRUE(flatten_chain(*result).get_string_view() == data_.slice(offset, length).get_string_view());
    co_return result.get_code();
  }
  ErrorCode read_stripe(const proto::Stripe& stripe, uint32_t offset, uint32_t length) {
    return simulator_.run_task(process_, [&] { return start_read(stripe, offset, length); });
  }
  Duration time_read(const proto::Stripe& stripe, uint32_t offset, uint32_t length) {
    const TimePoint start = simulator_.get_time();
    EXPECT_EQ(read_stripe(stripe, offset, length), ErrorCode::kOk);
    return simulator_.get_time() - start;
  }
  // Returns the longest time that one of `count` consecutive writes took.
  Duration time_writes(int count, size_t length) {
    Duration longest{};
    for (int index = 0; index < count; ++index) {
      const TimePoint start = simulator_.get_time();
      const proto::Stripe stripe = write_stripe(length);
      longest = std::max(longest, simulator_.get_time() - start);
      for (uint32_t piece = 0; piece < parse_layout(stripe.layout())->get_piece_count(); ++piece) {
        EXPECT_TRUE(get_holder(stripe, piece).pieces.contains(stripe.id()));
      }
    }
    return longest;
  }

  ServerId find_holder(const proto::Stripe& stripe, uint32_t piece_index) {
    const uint32_t slot = parse_layout(stripe.layout())->get_slot(stripe.id(), piece_index);
    return servers_.get_map().get_groups().find(stripe.group_id())->drive_ids(slot) - 1;
  }
  MockPieceServer& get_holder(const proto::Stripe& stripe, uint32_t piece_index) {
    return servers_.get_server(find_holder(stripe, piece_index));
  }
  void take_down(ServerId id) {
    servers_.get_process(id).pause();
    servers_.set_drive_state(id, proto::DOWN);
    simulator_.run_for(50ms);
  }
  void corrupt_piece(const proto::Stripe& stripe, uint32_t piece_index) {
    get_holder(stripe, piece_index).pieces.at(stripe.id()).checksums[0] ^= 1;
  }
  // Returns the sum of `counter` over all servers, and resets it.
  uint64_t take_total(uint64_t MockPieceServer::* counter) {
    uint64_t total = 0;
    for (const auto& server : servers_.get_members()) total += std::exchange((*server).*counter, 0);
    return total;
  }

  Simulator simulator_{1};
  MockPieceServers servers_{simulator_, kServerCount};
  SimulatedProcess& process_ = simulator_.create_process("client");
  std::optional<Client> client_;
  Buffer data_ = Buffer::allocate(9 * kMiB);
  StripeId id_count_ = 0;
};

TEST_F(StripeIo, HealthyReadFetchesOnlyItsBlocks) {
  const proto::Stripe stripe = write_stripe(8 * kMiB);
  EXPECT_EQ(read_stripe(stripe, kCellSize - 1, 2), ErrorCode::kOk);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), 2 * kBlockSize);
  EXPECT_EQ(read_stripe(stripe, 0, 8 * kMiB), ErrorCode::kOk);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), 8 * kMiB);
  EXPECT_EQ(read_stripe(stripe, 1, 8 * kMiB), ErrorCode::kInvalidArgument);
}

TEST_F(StripeIo, DegradedReadOfWholeRowsFetchesNoExtraBytes) {
  const proto::Stripe stripe = write_stripe(8 * kMiB);
  take_down(find_holder(stripe, 2));
  take_down(find_holder(stripe, 5));
  EXPECT_LT(time_read(stripe, 8 * kCellSize, 16 * kCellSize), 10ms);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), 16 * kCellSize);
}

TEST_F(StripeIo, DegradedReadOfAClayStripeUsesTheRepair) {
  const proto::Stripe stripe = write_stripe(8 * kMiB);
  take_down(find_holder(stripe, 2));
  EXPECT_EQ(read_stripe(stripe, 2 * kCellSize, kCellSize), ErrorCode::kOk);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), 9 * kCellSize / 2);
  EXPECT_EQ(read_stripe(stripe, 2 * kCellSize + 5000, 100), ErrorCode::kOk);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), 13 * kBlockSize);
  EXPECT_EQ(read_stripe(stripe, 0, 8 * kMiB), ErrorCode::kOk);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), 8 * kMiB);
}

TEST_F(StripeIo, ThreeParityPiecesUseClayOnceEveryClientSupportsIt) {
  for (GroupId id = 1; id <= MockPieceServers::kGroupCount; ++id)
    servers_.put_group(id, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, /*parity_count=*/3);
  servers_.put_setting(kFeatureLevelKey, "4");
  simulator_.run_for(1s);
  EXPECT_EQ(parse_layout(write_stripe(8 * kMiB).layout())->codec, CodecId::kReedSolomon);
  servers_.put_setting(kMinClientLevelKey, "4");
  simulator_.run_for(1s);
  const proto::Stripe stripe = write_stripe(8 * kMiB);
  take_down(find_holder(stripe, 2));
  const auto count_read_cells = [&](uint32_t first_cell, uint32_t cell_count) {
    time_read(stripe, first_cell * kCellSize, cell_count * kCellSize);
    return static_cast<double>(take_total(&MockPieceServer::read_bytes)) / kCellSize;
  };
  EXPECT_EQ(count_read_cells(2, 1), 5);
  EXPECT_EQ(count_read_cells(10, 1), 4.5);
  EXPECT_EQ(count_read_cells(0, 8), 9);
  EXPECT_EQ(count_read_cells(8, 8), 8);
  EXPECT_EQ(count_read_cells(0, 64), 64);

  for (const uint32_t lost_piece : {10, 3}) {
    take_down(find_holder(stripe, lost_piece));
    for (int read = 0; read < 100; ++read)
      time_read(stripe, simulator_.get_random()() % (6 * kMiB),
                1 + simulator_.get_random()() % (2 * kMiB >> read % 10));
  }
}

TEST_F(StripeIo, RepairSurvivesADamagedChecksumOfABlockThatItOmits) {
  const proto::Stripe stripe = write_stripe(kMiB);
  take_down(find_holder(stripe, 0));
  // The repair of piece 0 reads the even blocks. This is the checksum of its block 1, as the first parity carries it.
  get_holder(stripe, 8).pieces.at(stripe.id()).checksums[parse_layout(stripe.layout())->get_checksum_stride(8) + 4] ^=
      1;
  EXPECT_EQ(read_stripe(stripe, 0, kCellSize), ErrorCode::kOk);
  simulator_.run_for(1s);
  EXPECT_EQ(get_holder(stripe, 8).reported_piece_count, 1);
}

TEST_F(StripeIo, RandomRangesSurviveAnyTwoFaults) {
  std::mt19937_64& random = simulator_.get_random();
  for (int iteration = 0; iteration < 300; ++iteration) {
    // Whole rows of cells make a Clay stripe.
    const uint32_t size = iteration < 150 ? 1 + random() % (3 * kMiB >> random() % 8) : (1 + random() % 3) * kMiB;
    const proto::Stripe stripe = write_stripe(size);
    const uint32_t piece_count = parse_layout(stripe.layout())->get_piece_count();
    const std::array victims{find_holder(stripe, random() % piece_count), find_holder(stripe, random() % piece_count)};
    for (const ServerId id : victims) {
      const uint64_t fault = random() % 4;
      if (fault == 0) take_down(id);
      if (fault == 1) servers_.get_process(id).pause();
      if (fault == 2) servers_.get_server(id).pieces.clear();
      if (fault == 3 && servers_.get_server(id).pieces.contains(stripe.id())) {
        for (char& byte : servers_.get_server(id).pieces[stripe.id()].checksums) byte = random();
      }
    }
    for (int read = 0; read < 4; ++read) {
      const uint32_t offset = random() % size;
      ASSERT_LT(time_read(stripe, offset, 1 + random() % (size - offset) / (1 + read * read)), 400ms);
    }
    for (const ServerId id : victims) {
      servers_.get_process(id).resume();
      servers_.set_drive_state(id, proto::UP);
    }
    simulator_.run_for(200ms);
  }
}

TEST_F(StripeIo, SilentServerIsAvoidedUntilItAnswers) {
  const proto::Stripe stripe = write_stripe(8 * kMiB);
  servers_.get_process(find_holder(stripe, 0)).pause();
  servers_.get_process(find_holder(stripe, 1)).pause();
  Duration total{};
  for (int read = 0; read < 100; ++read) total += time_read(stripe, 0, kCellSize);
  EXPECT_LT(total, 700ms);
  EXPECT_LT(time_read(stripe, 0, kCellSize), 3ms);

  servers_.get_process(find_holder(stripe, 0)).resume();
  simulator_.run_for(200ms);
  take_total(&MockPieceServer::read_bytes);
  time_read(stripe, 0, kCellSize);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), kCellSize);
}

TEST_F(StripeIo, SlowDriveOfALiveServerIsAvoided) {
  const proto::Stripe stripe = write_stripe(8 * kMiB);
  get_holder(stripe, 0).bandwidth = 10 * kKiB;
  Duration total{};
  for (int read = 0; read < 200; ++read) total += time_read(stripe, 0, kCellSize);
  EXPECT_LT(total, 1500ms);
}

TEST_F(StripeIo, SaturationCausesFewHedges) {
  constexpr int kReaderCount = 400;
  constexpr int kReadCount = 15;
  std::vector<proto::Stripe> stripes(40);
  for (proto::Stripe& stripe : stripes) stripe = write_stripe(kMiB);
  // After these fast reads, every read in the sudden overload looks late.
  for (const proto::Stripe& stripe : stripes) time_read(stripe, 0, kMiB);
  take_total(&MockPieceServer::read_bytes);
  for (const auto& server : servers_.get_members()) server->bandwidth = 10 * kMiB;
  simulator_.run_task(process_, [&]() -> Task<> {
    TaskScope scope;
    for (int reader = 0; reader < kReaderCount; ++reader) {
      scope.spawn([&]() -> Task<> {
        for (int read = 0; read < kReadCount; ++read) {
          const proto::Stripe& stripe = stripes[get_random()() % stripes.size()];
          EXPECT_EQ(co_await start_read(stripe, get_random()() % 8 * kCellSize, kCellSize), ErrorCode::kOk);
        }
      });
    }
    co_await scope.join();
  });
  EXPECT_LT(take_total(&MockPieceServer::read_bytes), 1.15 * kReaderCount * kReadCount * kCellSize);
}

TEST_F(StripeIo, BulkTransfersWhosePiecesAreAllLateCauseNoProbesOrExtraReads) {
  const proto::Stripe stripe = write_stripe(8 * kMiB);
  for (const auto& server : servers_.get_members()) server->bandwidth = 2 * kMiB;
  write_stripe(8 * kMiB);
  EXPECT_LE(take_total(&MockPieceServer::probe_count), 2);
  const auto read_ahead = [&] { return client_->reader.read(stripe, 0, 8 * kMiB, {TrafficClass::kReadAhead}); };
  EXPECT_TRUE(simulator_.run_task(process_, read_ahead).is_ok());
  EXPECT_LE(take_total(&MockPieceServer::probe_count), 2);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), 8 * kMiB);
}

TEST_F(StripeIo, AReadIsNotReconstructedAtAHigherCostThanItsDelay) {
  const proto::Stripe stripe = write_stripe(8 * kMiB);
  for (const auto& server : servers_.get_members()) server->bandwidth = 2 * kMiB;
  for (uint32_t index = 0; index < 64; ++index) time_read(stripe, index * kCellSize, kCellSize);
  simulator_.run_for(10s);
  take_total(&MockPieceServer::read_bytes);
  // Its cell takes 3 times as long as the others, and a repair reads 4.5 cells.
  get_holder(stripe, 0).bandwidth = 2 * kMiB / 3;
  time_read(stripe, 0, kCellSize);
  EXPECT_EQ(take_total(&MockPieceServer::read_bytes), kCellSize);
  get_holder(stripe, 0).bandwidth = 10 * kKiB;
  EXPECT_LT(time_read(stripe, 0, kCellSize), 1s);
}

TEST_F(StripeIo, LargeReadsWaitForMemoryAndSmallOnesPassThem) {
  constexpr uint64_t kMemoryLimit = 8 * kMiB;
  const proto::Stripe stripe = write_stripe(kMiB);
  for (const auto& server : servers_.get_members()) server->bandwidth = kMiB;
  simulator_.run_task(process_, [&]() -> Task<> {
    StripeReader reader(client_->cluster, nullptr, kMemoryLimit);
    TaskScope scope;
    for (int count = 0; count < 100; ++count) {
      scope.spawn([&]() -> Task<> { EXPECT_TRUE((co_await reader.read(stripe, 0, kMiB)).is_ok()); });
    }
    co_await sleep_for(100ms);
    EXPECT_LE(take_total(&MockPieceServer::read_bytes), kMemoryLimit);
    EXPECT_TRUE((co_await reader.read(stripe, 0, kBlockSize)).is_ok());
    EXPECT_GT(scope.get_task_count(), 90);
    co_await scope.join();
  });
}

TEST_F(StripeIo, DamagedPiecesAreReportedOnce) {
  const proto::Stripe stripe = write_stripe(kMiB);
  corrupt_piece(stripe, 3);
  get_holder(stripe, 4).pieces.clear();
  for (int read = 0; read < 10; ++read) time_read(stripe, 0, kMiB);
  EXPECT_EQ(get_holder(stripe, 3).reported_piece_count, 1);
  EXPECT_EQ(take_total(&MockPieceServer::reported_piece_count), 2);
}

TEST_F(StripeIo, AReadSurvivesALostServerAndBadBlocksInDifferentRowsOfTwoPieces) {
  for (const bool is_down : {true, false}) {
    const proto::Stripe stripe = write_stripe(kMiB);
    corrupt_piece(stripe, 1);
    std::string& checksums = get_holder(stripe, 2).pieces.at(stripe.id()).checksums;
    checksums.back() ^= 1;
    const ServerId id = find_holder(stripe, 0);
    if (is_down) take_down(id);
    servers_.get_process(id).pause();
    EXPECT_LT(time_read(stripe, 0, kMiB), 2s);
    servers_.get_process(id).resume();
    servers_.set_drive_state(id, proto::UP);
  }
}

TEST_F(StripeIo, ThreeFaultsAreAnIoErrorButIntactPiecesStayReadable) {
  const proto::Stripe stripe = write_stripe(kMiB);
  take_down(find_holder(stripe, 0));
  servers_.get_process(find_holder(stripe, 1)).pause();
  get_holder(stripe, 2).pieces.clear();
  const TimePoint start = simulator_.get_time();
  EXPECT_EQ(read_stripe(stripe, 0, kMiB), ErrorCode::kIoError);
  EXPECT_LT(simulator_.get_time() - start, 20s);
  EXPECT_EQ(read_stripe(stripe, 3 * kCellSize, kCellSize), ErrorCode::kOk);
}

TEST_F(StripeIo, AReadThatWaitsForASilentPieceAsksTheFailedOnesAgain) {
  const proto::Stripe stripe = write_stripe(kBlockSize);
  servers_.get_process(find_holder(stripe, 0)).pause();
  for (const uint32_t index : {1, 2}) get_holder(stripe, index).read_error = {ErrorCode::kUnavailable, "not open"};
  const ErrorCode code = simulator_.run_task(process_, [&]() -> Task<ErrorCode> {
    TaskScope opener;
    opener.spawn([&]() -> Task<> {
      co_await sleep_for(1s);
      get_holder(stripe, 1).read_error = {};
    });
    const TimePoint start = get_time();
    const ErrorCode result = co_await start_read(stripe, 0, kBlockSize);
    EXPECT_LT(get_time() - start, 2s);
    co_return result;
  });
  EXPECT_EQ(code, ErrorCode::kOk);
}

TEST_F(StripeIo, ANewClientWaitsForEachSilentSeedAtMostOnce) {
  for (const ServerId id : {0, 1}) servers_.get_process(id).pause();
  for (int index = 0; index < 20; ++index) {
    simulator_.run_task(process_, [&]() -> Task<> {
      ClusterClient cluster(client_->endpoint, {"server0:1", "server1:1", servers_.get_map_address()},
                            ClusterClient::MapSource::kAnyServer);
      EXPECT_TRUE((co_await cluster.wait_for_map(3s)).is_ok());
    });
  }
}

TEST_F(StripeIo, HalfDeletedStripeIsNotFoundPromptlyAlthoughAServerIsSilent) {
  const proto::Stripe stripe = write_stripe(kMiB);
  for (const uint32_t piece : {1, 2}) get_holder(stripe, piece).pieces.clear();
  servers_.get_process(find_holder(stripe, 0)).pause();
  const TimePoint start = simulator_.get_time();
  simulator_.schedule_event(start + 500ms, [&] {
    for (const auto& server : servers_.get_members()) server->pieces.clear();
  });
  EXPECT_EQ(read_stripe(stripe, 0, 100), ErrorCode::kNotFound);
  EXPECT_LT(simulator_.get_time() - start, 1500ms);
}

TEST_F(StripeIo, DeletedStripeIsNotFoundPromptly) {
  for (const size_t length : {4 * kKiB, kMiB}) {
    const proto::Stripe stripe = write_stripe(length);
    take_down(find_holder(stripe, 1));
    for (const auto& server : servers_.get_members()) server->pieces.clear();
    const TimePoint start = simulator_.get_time();
    EXPECT_EQ(read_stripe(stripe, 0, 100), ErrorCode::kNotFound);
    EXPECT_LT(simulator_.get_time() - start, 1500ms);
  }
  EXPECT_EQ(take_total(&MockPieceServer::reported_piece_count), 0);
}

TEST_F(StripeIo, StaleMapIsNotMistakenForADeletion) {
  const proto::Stripe stripe = write_stripe(kMiB);
  servers_.get_server(kServerCount).is_long_poll_stalled = true;
  const auto& members = servers_.get_map().get_groups().find(stripe.group_id())->drive_ids();
  std::vector<DriveId> drives(members.begin(), members.end());
  for (DriveId destination = 1, slot = 0; slot < drives.size(); ++destination) {
    if (std::ranges::count(members, destination) > 0) continue;
    std::swap(servers_.get_server(drives[slot] - 1).pieces, servers_.get_server(destination - 1).pieces);
    drives[slot++] = destination;
  }
  servers_.put_group(stripe.group_id(), drives);
  EXPECT_EQ(read_stripe(stripe, 0, kMiB), ErrorCode::kOk);
}

TEST_F(StripeIo, LongDataBecomesSeveralStripes) {
  const auto stripes = simulator_.run_task(process_, [&] { return start_write(9 * kMiB); });
  ASSERT_EQ(stripes->size(), 2);
  EXPECT_EQ((*stripes)[0].length, 8 * kMiB);
  EXPECT_EQ((*stripes)[1].length, kMiB);
  EXPECT_NE((*stripes)[0].stripe.group_id(), (*stripes)[1].stripe.group_id());
}

TEST_F(StripeIo, WritesGoAroundSilentServersAtFullWidth) {
  servers_.get_process(3).pause();
  servers_.get_process(4).pause();
  EXPECT_LT(time_writes(50, kMiB), 400ms);
  EXPECT_LE(id_count_, 52);
  EXPECT_EQ(write_stripe(kMiB).layout().data_count(), 8);
}

TEST_F(StripeIo, WritesGoAroundSlowAndRefusingDrives) {
  servers_.get_server(3).bandwidth = kKiB;
  servers_.get_server(4).write_error = make_error(ErrorCode::kIoError, "the drive has failed");
  EXPECT_LT(time_writes(50, kMiB), 2s);
  EXPECT_LE(id_count_, 55);
}

TEST_F(StripeIo, SlowDriveInEveryWritableGroupStillAcceptsWrites) {
  servers_.put_group(MockPieceServers::kGroupCount + 1, {1, 2, 3, 4, 5});
  for (ServerId id = 5; id < kServerCount; ++id) take_down(id);
  servers_.get_server(0).bandwidth = 20 * kKiB;
  EXPECT_LT(time_writes(3, 128 * kKiB), 6s);
}

TEST_F(StripeIo, AGroupWithASlowDriveIsPreferredToOneWithASilentServer) {
  for (GroupId index = 1; index <= 6; ++index) servers_.put_group(MockPieceServers::kGroupCount + index, {4, 5, 6});
  servers_.put_group(MockPieceServers::kGroupCount + 7, {1, 2, 3});
  for (ServerId id = 6; id < kServerCount; ++id) take_down(id);
  servers_.get_server(0).bandwidth = 20 * kKiB;
  servers_.get_process(3).pause();
  EXPECT_LT(time_writes(5, 32 * kKiB), 5s);
}

TEST_F(StripeIo, NarrowGroupsAreALastResort) {
  for (GroupId id = 1; id <= 20; ++id) servers_.put_group(id * 10, {1, 2, 3, 4, 5});
  for (int index = 0; index < 30; ++index) EXPECT_EQ(write_stripe(kBlockSize).layout().group_width(), 10);
}

TEST_F(StripeIo, OverloadKeepsDrivesBusyWithShortQueuesAndNoRewrites) {
  constexpr int kStripeCount = 100;
  constexpr uint64_t kBandwidth = 10 * kMiB;
  for (const auto& server : servers_.get_members()) server->bandwidth = kBandwidth;
  const TimePoint start = simulator_.get_time();
  simulator_.run_task(process_, [&]() -> Task<> {
    std::vector<Task<Result<std::vector<StripeWriter::StoredStripe>>>> writes;
    writes.reserve(kStripeCount);
    for (int index = 0; index < kStripeCount; ++index) writes.push_back(start_write(8 * kMiB));
    for (const auto& result : co_await when_all(std::move(writes))) EXPECT_TRUE(result.is_ok());
  });
  EXPECT_EQ(id_count_, kStripeCount);
  const double limit_seconds = 1.0 * kStripeCount * 10 * kMiB / (kServerCount * kBandwidth);
  EXPECT_GT(limit_seconds / to_seconds(simulator_.get_time() - start), 0.85);
  for (const auto& server : servers_.get_members()) EXPECT_LT(server->max_queue_delay, 400ms);
}

TEST_F(StripeIo, AStripeWaitsForSpaceAndReportsItsLack) {
  const auto set_write_error = [&](const Status& error) {
    for (const auto& server : servers_.get_members()) server->write_error = error;
  };
  set_write_error(make_error(ErrorCode::kNoSpace, "the drive is full"));
  simulator_.schedule_event(simulator_.get_time() + 1min, [&] {
    EXPECT_EQ(client_->writer.get_progress().count, 0);
    EXPECT_EQ(client_->writer.get_progress().last_failure.get_code(), ErrorCode::kNoSpace);
    set_write_error({});
  });
  EXPECT_LT(time_writes(1, kBlockSize), 61s);
}

}  // namespace
}  // namespace dcfs
