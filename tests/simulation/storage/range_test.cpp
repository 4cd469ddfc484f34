// Other servers and threads decode ranges of a task.
#include <gmock/gmock.h>

#include "proto/rebuild.pb.h"
#include "simulation/storage/storage_test.h"
#include "storage/drives/map_queries.h"

namespace dcfs::storage {
namespace {

class RangeTest : public StorageTest {
 protected:
  static constexpr ServerId kWorker = 10;
  static constexpr uint32_t kPieceSize = 128 * kKiB;
  // Slot 0 has a data piece of eight stripes in ten.
  static constexpr size_t kStripeCount = 20;
  static constexpr size_t kDataPieceCount = 16;

  RangeTest() : StorageTest({.server_count = 14, .drive_bandwidth = 4 * kMiB}) {
    cluster.codec = CodecId::kClay;
    cluster.alter_decoded_pieces = [this](ServerId server, BufferChain& pieces) -> Task<> {
      decoded_counts[server] += pieces.size();
      if (server == 11 && alter_pieces) co_await alter_pieces(pieces);
    };
    stripes = commit_stripes(kStripeCount, kPieceSize);
    control.assistants[kWorker] = {11, 12};
    lose_server(0);
    cluster.run_for(1s);
  }

  void start_task(bool suspends_gentle_tasks = false) {
    if (task.destinations().empty()) task = cluster.announce_task(group, {{0, kWorker}});
    cluster.start_tasks({task}, suspends_gentle_tasks);
  }

  // Returns the time until the result.
  Duration expect_complete_slot() {
    const TimePoint start_time = cluster.get_simulator().get_time();
    const proto::GroupTaskResult result = cluster.wait_for_result(group);
    const Duration duration = cluster.get_simulator().get_time() - start_time;
    EXPECT_EQ(result.failure(), "");
    EXPECT_EQ(result.unavailable_stripe_count(), 0);
    EXPECT_EQ(result.reconstructed_bytes(), kStripeCount * kPieceSize);
    expect_pieces(stripes, {0, kWorker});
    return duration;
  }

  std::vector<TestStripe> stripes;
  proto::GroupTask task;
  std::map<ServerId, size_t> decoded_counts;
  std::function<Task<>(BufferChain&)> alter_pieces;  // Of server 11.
};

TEST_F(RangeTest, AssistantsDecodeEachDataPieceOnceAndNoParityPiece) {
  start_task();
  expect_complete_slot();
  EXPECT_GT(decoded_counts[11], 0);
  EXPECT_EQ(decoded_counts[11] + decoded_counts[12], kDataPieceCount);
}

TEST_F(RangeTest, AssistantsDecodeTwoSlotsFromOneRead) {
  lose_server(1);
  const proto::GroupTaskResult result = cluster.run_task(cluster.announce_task(group, {{0, kWorker}, {1, 13}}));
  EXPECT_EQ(result.failure(), "");
  expect_pieces(stripes, {0, kWorker});
  expect_pieces(stripes, {1, 13});
  EXPECT_EQ(decoded_counts[11] + decoded_counts[12], 2 * kStripeCount * 7 / 10);
}

TEST_F(RangeTest, AWrongPieceIsNotStored) {
  alter_pieces = [](BufferChain& pieces) -> Task<> {
    pieces.back().data()[kPieceSize - 1] ^= 1;
    co_return;
  };
  start_task();
  expect_complete_slot();
  EXPECT_GT(decoded_counts[11], 0);
}

TEST_F(RangeTest, AnIntactPieceOfAnotherStripeIsNotStored) {
  alter_pieces = [this](BufferChain& pieces) -> Task<> {
    pieces.front() = flatten_chain(cluster.make_stripe(group, kPieceSize).pieces[0].data);
    co_return;
  };
  start_task();
  expect_complete_slot();
  EXPECT_GT(decoded_counts[11], 0);
}

TEST_F(RangeTest, ATruncatedResultIsNotStored) {
  alter_pieces = [](BufferChain& pieces) -> Task<> {
    pieces.back() = pieces.back().slice(0, kBlockSize);
    co_return;
  };
  start_task();
  expect_complete_slot();
  EXPECT_GT(decoded_counts[11], 0);
}

// One of the delays ends while the worker repeats the range, and others before and after that.
TEST(LateRangeTest, ALateResultCountsOnce) {
  struct Fixture : RangeTest {
    void TestBody() override {}
    void run_with_delay(Duration delay) {
      alter_pieces = [delay](BufferChain&) { return sleep_for(delay); };
      start_task();
      EXPECT_LT(expect_complete_slot(), 2s) << format_duration(delay);
    }
  };
  for (Duration delay = 800ms; delay < 1500ms; delay += 30ms) Fixture().run_with_delay(delay);
  Fixture().run_with_delay(1h);
}

TEST_F(RangeTest, TheWorkerTakesOverFromAssistantsThatAreSilent) {
  for (const ServerId id : {11, 12}) cluster.get_server(id).process->pause();
  start_task();
  EXPECT_LT(expect_complete_slot(), 2s);
  for (const ServerId id : {11, 12}) cluster.get_server(id).process->resume();
}

TEST_F(RangeTest, ALongTaskDoesNotWaitAgainForAssistantsWhoseRangesHang) {
  cluster.alter_decoded_pieces = [](ServerId, BufferChain&) { return sleep_for(1h); };
  for (ServerId source = 1; source < StorageCluster::kWidth; ++source) get_drive(source).set_extra_delay(300ms);
  start_task();
  EXPECT_LT(expect_complete_slot(), kBackgroundTimeout);
}

TEST_F(RangeTest, TheWorkerTakesOverFromAssistantsThatCrashOrDoNotExist) {
  control.assistants[kWorker] = {11, 12, 99};
  cluster.run_for(1s);
  start_task();
  cluster.run_for(100ms);
  cluster.crash_server(11);
  cluster.crash_server(12);
  EXPECT_LT(expect_complete_slot(), 1s);
}

TEST_F(RangeTest, AssistantsThatReachNoSourceMakeNoStripeUnavailable) {
  for (ServerId source = 1; source < StorageCluster::kWidth; ++source) {
    for (const char* host : {"server-11", "server-12"})
      cluster.get_simulator().set_link_blocked(host, fmt::format("server-{}", source), true);
  }
  start_task();
  expect_complete_slot();
  EXPECT_EQ(decoded_counts[11] + decoded_counts[12], 0);
}

TEST_F(RangeTest, ASuspensionCancelsRangesWhichLaterStartAgain) {
  start_task();
  cluster.run_for(30ms);
  start_task(/*suspends_gentle_tasks=*/true);
  cluster.run_for(3s);
  EXPECT_EQ(decoded_counts[11] + decoded_counts[12], 0);
  expect_complete_slot();
  EXPECT_EQ(decoded_counts[11] + decoded_counts[12], kDataPieceCount);
}

TEST_F(RangeTest, AResultIsNotStoredAfterItsTaskHasEnded) {
  control.assistants[kWorker] = {11};
  alter_pieces = [](BufferChain&) { return sleep_for(400ms); };
  cluster.run_for(1s);
  start_task();
  cluster.run_for(300ms);
  cluster.end_task(group, /*should_swap=*/false);
  cluster.run_for(100ms);
  const auto count_stored_pieces = [&] {
    return std::ranges::count_if(stripes, [&](const TestStripe& stripe) { return has_piece(stripe, {0, kWorker}); });
  };
  ASSERT_GT(decoded_counts[11], 0);
  cluster.run_for(5s);
  EXPECT_LE(count_stored_pieces(), kStripeCount - decoded_counts[11]);
  EXPECT_FALSE(control.results.contains(group));
}

TEST_F(RangeTest, RefusesInvalidRanges) {
  const auto decode = [&](std::vector<uint32_t> targets, int entry_count, TrafficClass traffic_class) {
    proto::DecodeRange::Request request;
    while (request.entries_size() < entry_count) {
      proto::DecodeRange::Entry& entry = *request.add_entries();
      *entry.mutable_stripe() = stripes[0].serialize();
      entry.mutable_target_indexes()->Assign(targets.begin(), targets.end());
    }
    return cluster.call<proto::DecodeRange>(11, request, traffic_class).get_status().get_message();
  };
  EXPECT_EQ(decode({0}, 32, TrafficClass::kGentleRebuild), "");
  EXPECT_THAT(decode({0}, 33, TrafficClass::kGentleRebuild), testing::HasSubstr("exceeds 4"));
  EXPECT_THAT(decode({}, 1, TrafficClass::kGentleRebuild), testing::HasSubstr("0 targets"));
  EXPECT_THAT(decode({1, 1}, 1, TrafficClass::kGentleRebuild), testing::HasSubstr("repeated"));
  EXPECT_THAT(decode({10}, 1, TrafficClass::kGentleRebuild), testing::HasSubstr("out of range"));
  EXPECT_THAT(decode({0}, 1, TrafficClass::kClientRead), testing::HasSubstr("not one of a rebuild"));
}

// Returns the time of one task on a server whose processors are the limit.
Duration measure_task_time(uint32_t thread_count) {
  StorageCluster cluster({.drives_per_server = thread_count});
  const GroupId group = cluster.create_group();
  std::vector<TestStripe> stripes;
  while (stripes.size() < 100) stripes.push_back(cluster.commit_stripe(group, 64 * kKiB));
  cluster.crash_server(0);
  cluster.set_server_state(0, proto::OUT);
  cluster.get_server(10).process->set_cpu_costs({.per_mebibyte = 80ms});
  const TimePoint start_time = cluster.get_simulator().get_time();
  EXPECT_EQ(cluster.run_task(cluster.announce_task(group, {{0, 10}})).failure(), "");
  const Duration duration = cluster.get_simulator().get_time() - start_time;
  for (const TestStripe& stripe : stripes) EXPECT_EQ(cluster.check_piece(stripe, {0, 10}).get_message(), "");
  return duration;
}

TEST(ThreadRangeTest, IdleThreadsShareATask) { EXPECT_LT(measure_task_time(4), measure_task_time(1) / 2); }

}  // namespace
}  // namespace dcfs::storage
