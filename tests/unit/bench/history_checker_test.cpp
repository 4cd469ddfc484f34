#include "bench/history/history_checker.h"

#include <gmock/gmock.h>

#include <cerrno>

#include "bench/history/write_pattern.h"

namespace dcfs::history {
namespace {

using enum OperationType;

constexpr InodeId kFile = 10;
constexpr int kNever = -1;

// Times are in milliseconds, and each client has one handle.
class HistoryCheckerTest : public testing::Test {
 protected:
  Operation& add(ClientId client, int start, int end, Operation operation) {
    operation.client = client;
    operation.start_time = TimePoint(start * 1ms);
    operation.end_time = end == kNever ? TimePoint::max() : TimePoint(end * 1ms);
    if (!operation.is_namespace_operation()) {
      operation.inode = kFile;
      operation.handle = 1;
    }
    return history.operations.emplace_back(std::move(operation));
  }
  void add_write(ClientId client, int start, int end, WriteId id, uint64_t length = kBlockSize) {
    add(client, start, end, {.type = kWrite, .write_id = id, .length = length});
  }
  void add_sync(ClientId client) { add(client, 100, 101, {.type = kSync}); }
  // The read returns one block, in equal parts from `sources`.
  void add_read(ClientId client, int start, int end, const std::vector<WriteId>& sources) {
    Operation& read = add(client, start, end, {.type = kRead, .length = kBlockSize});
    for (const WriteId id : sources) read.runs.push_back({read.get_read_end(), kBlockSize / sources.size(), id});
  }
  void add_crash(ClientId client) { history.outages.push_back({.client = client, .may_fail_operations = true}); }

  void expect_clean() {
    for (const Violation& violation : check_history(history)) ADD_FAILURE() << violation.description;
  }
  void expect_violation(const std::string& text) {
    EXPECT_THAT(check_history(history),
                testing::ElementsAre(testing::Field(&Violation::description, testing::HasSubstr(text))));
  }

  History history;
};

TEST(WritePatternTest, DecodingTellsWritesZerosAndGarbageApart) {
  std::vector<uint8_t> data(6 * kCellSize);
  fill_write_data(7, std::span(data).first(4 * kCellSize));
  data[3 * kCellSize] ^= 1;
  const std::vector<DataRun> runs = decode_read_data(1024 + kCellSize, std::span(data).subspan(kCellSize));
  ASSERT_EQ(runs.size(), 3);
  EXPECT_EQ(std::tuple(runs[0].write_id, runs[0].write_offset, runs[0].length), std::tuple(7, 1024, 2 * kCellSize));
  EXPECT_EQ(runs[1].write_id, DataRun::kGarbage);
  EXPECT_EQ(runs[2].write_id, DataRun::kZeros);
}

TEST_F(HistoryCheckerTest, ReadsDuringAWriteMayReturnEitherValueButNeverGoBack) {
  add_write(1, 0, 1, 1);
  add_write(1, 2, 20, 2);
  add_sync(1);
  add_read(2, 3, 4, {1});
  add_read(2, 5, 6, {2});
  expect_clean();
  add_read(3, 7, 8, {1});
  expect_violation("stale or lost data");
}

TEST_F(HistoryCheckerTest, OnlyAnUnsyncedWriteMayBeLost) {
  add_write(1, 0, 1, 1);
  add_sync(1);
  add_write(2, 2, 3, 2);
  add_read(2, 4, 5, {2});
  add_read(3, 6, 7, {1});
  expect_clean();
  add_sync(2);
  expect_violation("stale or lost data");
}

TEST_F(HistoryCheckerTest, AWriteThatAnotherClientHasSeenMayNotBeLost) {
  add_write(1, 0, 1, 1);
  add_read(2, 2, 3, {1});
  add_read(2, 4, 5, {DataRun::kZeros});
  expect_violation("zeros instead of a write");
}

TEST_F(HistoryCheckerTest, AFencedClientMayNotReadItsOverwrittenBuffer) {
  add_write(1, 0, 1, 1);
  add_write(2, 2, 3, 2);
  add_sync(2);
  add_read(1, 4, 5, {1});
  expect_violation("stale or lost data");
}

TEST_F(HistoryCheckerTest, AHalfWrittenBlockIsTorn) {
  add_write(1, 0, 1, 1);
  add_write(1, 2, 20, 2);
  add_read(2, 3, 4, {2, 1});
  expect_violation("torn");
}

TEST_F(HistoryCheckerTest, AShortWriteMayEndInsideABlockButOnlyAtItsCount) {
  add_write(1, 0, 1, 1);
  add_crash(2);
  Operation& write = add(2, 2, 3, {.type = kWrite, .error = EIO, .write_id = 2, .length = kBlockSize});
  write.size = kBlockSize / 2;
  add_read(3, 4, 5, {2, 1});
  expect_clean();
  write.size += kCellSize;
  expect_violation("torn");
}

TEST_F(HistoryCheckerTest, AShortWriteMayMixOnlyTheCellOfItsCount) {
  add_write(1, 0, 1, 1);
  add_crash(2);
  Operation& write = add(2, 2, 3, {.type = kWrite, .error = EIO, .write_id = 2, .length = kBlockSize});
  write.size = 2 * kCellSize + 5;
  add_sync(1);
  Operation& read = add(3, 4, 5, {.type = kRead, .length = kBlockSize});
  const auto read_with_cell_end = [&](const std::array<uint8_t, kCellSize>& cell) {
    std::vector<uint8_t> data(kBlockSize);
    fill_write_data(1, data);
    fill_write_data(2, std::span(data).first(3 * kCellSize));
    std::copy(cell.begin() + 5, cell.end(), &data[2 * kCellSize + 5]);
    read.runs = decode_read_data(0, data);
  };
  add_write(1, -3, -2, 3);
  // Zeros, misplaced bytes, and bytes that write 1 has replaced.
  for (const auto& cell : {make_cell(DataRun::kZeros, 0), make_cell(1, 0), make_cell(3, 2 * kCellSize)}) {
    read_with_cell_end(cell);
    expect_violation("corrupt");
  }
  read_with_cell_end(make_cell(1, 2 * kCellSize));
  expect_clean();
  write.size += kCellSize;
  expect_violation("corrupt");
}

TEST_F(HistoryCheckerTest, GarbageIsCorruption) {
  add_write(1, 0, 1, 1);
  add_read(2, 3, 4, {1, DataRun::kGarbage});
  expect_violation("corrupt");
}

TEST_F(HistoryCheckerTest, OnlyATruncationExplainsASmallerSize) {
  add_write(1, 0, 1, 1);
  add_sync(1);
  add(2, 4, 5, {.type = kGetSize, .size = 0});
  expect_violation("too small");
  add(3, 2, 6, {.type = kTruncate, .size = 0});
  expect_clean();
  add(2, 7, 8, {.type = kGetSize, .size = kBlockSize});
  expect_violation("too large");
}

TEST_F(HistoryCheckerTest, ConcurrentAppendsMayNotOverlap) {
  for (const ClientId client : {1, 2}) {
    add(client, 0, 1, {.type = kAppend, .write_id = client, .length = kCellSize});
    add_sync(client);
  }
  expect_violation("appends overlap");
}

TEST_F(HistoryCheckerTest, ALookupMustSeeACompletedRename) {
  add(1, 0, 1, {.type = kCreateFile, .inode = kFile, .entry = {kRootInode, "a"}});
  add(1, 2, 5, {.type = kRename, .entry = {kRootInode, "a"}, .target = {kRootInode, "b"}});
  add(2, 3, 4, {.type = kLookup, .inode = kFile, .entry = {kRootInode, "a"}});
  expect_clean();
  add(2, 6, 7, {.type = kLookup, .inode = kFile, .entry = {kRootInode, "a"}});
  expect_violation("no order");
}

TEST_F(HistoryCheckerTest, TwoMovesMayNotCloseACycle) {
  add(1, 0, 1, {.type = kCreateDirectory, .inode = 2, .entry = {kRootInode, "a"}});
  add(1, 2, 3, {.type = kCreateDirectory, .inode = 3, .entry = {kRootInode, "b"}});
  add(1, 4, 5, {.type = kRename, .entry = {kRootInode, "a"}, .target = {3, "a"}});
  Operation& second = add(2, 4, 5, {.type = kRename, .entry = {kRootInode, "b"}, .target = {2, "b"}});
  expect_violation("no order");
  second.error = EINVAL;
  expect_clean();
}

TEST_F(HistoryCheckerTest, TheCreationOfACrashedClientMayTakeEffectLateButOnlyOnce) {
  add_crash(1);
  add(1, 0, kNever, {.type = kCreateDirectory, .entry = {kRootInode, "a"}});
  add(2, 1, 2, {.type = kList, .inode = kRootInode});
  add(2, 3, 4, {.type = kList, .inode = kRootInode, .listing = {{"a", 5}}});
  add(2, 5, 6, {.type = kGetLinkCount, .inode = kRootInode, .link_count = 3});
  add(2, 7, 8, {.type = kRemoveDirectory, .entry = {kRootInode, "a"}});
  expect_clean();
  add(2, 9, 10, {.type = kLookup, .inode = 6, .entry = {kRootInode, "a"}});
  expect_violation("no order");
}

TEST_F(HistoryCheckerTest, DecidesAListingAfterManyOperationsWithUnknownOutcomes) {
  add_crash(1);
  std::map<std::string, InodeId> listing;
  for (InodeId inode = 10; inode < 70; ++inode) {
    const EntryName entry{kRootInode, std::to_string(inode)};
    add(2, inode * 2, 1 + inode * 2, {.type = kCreateDirectory, .inode = inode, .entry = entry});
    add(1, 200, kNever, {.type = kRemoveDirectory, .entry = entry});
    if (inode % 2 == 0) listing[entry.name] = inode;
  }
  add(2, 300, 301, {.type = kList, .inode = kRootInode, .listing = listing});
  expect_clean();
}

TEST_F(HistoryCheckerTest, DecidesManyRenamesWithUnknownOutcomesWhoseTargetsWereRemovedLater) {
  add_crash(1);
  for (InodeId inode = 10; inode < 40; ++inode) {
    const EntryName source{kRootInode, "source" + std::to_string(inode)};
    const EntryName target{kRootInode, "target" + std::to_string(inode)};
    add(2, inode * 10, inode * 10 + 1, {.type = kCreateDirectory, .inode = inode, .entry = source});
    add(2, inode * 10 + 2, inode * 10 + 3, {.type = kCreateDirectory, .inode = inode + 100, .entry = target});
    add(1, inode * 10 + 4, kNever, {.type = kRename, .entry = source, .target = target});
    add(2, inode * 10 + 5, inode * 10 + 6, {.type = kRemoveDirectory, .entry = target});
  }
  add(2, 500, 501, {.type = kList, .inode = kRootInode});
  expect_clean();
}

TEST_F(HistoryCheckerTest, DecidesAnExchangeWithAnUnknownOutcomeThatShowsOnlyAfterManyOthers) {
  add_crash(1);
  for (InodeId inode = 10; inode < 40; ++inode) {
    const auto get_entry = [&](const std::string& prefix) {
      return EntryName{kRootInode, prefix + std::to_string(inode)};
    };
    add(2, inode * 10, inode * 10 + 1, {.type = kCreateDirectory, .inode = inode, .entry = get_entry("a")});
    add(2, inode * 10 + 2, inode * 10 + 3, {.type = kCreateDirectory, .inode = inode + 100, .entry = get_entry("b")});
    add(1, inode * 10 + 4, kNever, {.type = kExchange, .entry = get_entry("a"), .target = get_entry("b")});
    add(2, inode * 10 + 5, inode * 10 + 6, {.type = kRename, .entry = get_entry("a"), .target = get_entry("c")});
  }
  add(2, 500, 501, {.type = kLookup, .inode = 110, .entry = {kRootInode, "c10"}});
  expect_clean();
}

TEST_F(HistoryCheckerTest, DecidesARaceAmongManyConcurrentCreations) {
  for (InodeId inode = 100; inode < 200; ++inode) {
    const EntryName entry{kRootInode, std::to_string(inode)};
    add(1, 0, 50, {.type = kCreateFile, .inode = inode, .entry = entry});
    add(1, 60, 70, {.type = kUnlink, .entry = entry});
  }
  add(2, 1, 2, {.type = kCreateDirectory, .inode = 10, .entry = {kRootInode, "a"}});
  add(3, 1, 55, {.type = kLookup, .error = ENOENT, .entry = {kRootInode, "a"}});
  expect_clean();
  add(3, 3, 55, {.type = kLookup, .error = ENOENT, .entry = {kRootInode, "a"}});
  expect_violation("no order");
}

TEST_F(HistoryCheckerTest, OnlyAnOutageOfItsOwnClientAllowsAFailure) {
  add(1, 0, 1, {.type = kSync, .error = EIO});
  add_crash(2);
  expect_violation("an operation failed");
  add_crash(1);
  expect_clean();
}

TEST_F(HistoryCheckerTest, APausedClientMayLoseOnlyAFileThatAnotherNeededMeanwhile) {
  history.outages.push_back({.client = 1,
                             .start_time = TimePoint(1s),
                             .end_time = TimePoint(9s),
                             .may_fail_operations = true,
                             .is_client_alive = true});
  add(1, 0, 1, {.type = kCreateFile, .inode = kFile, .entry = {kRootInode, "a"}});
  add(2, 2, 3, {.type = kRename, .entry = {kRootInode, "a"}, .target = {kRootInode, "b"}});
  add(2, 2000, 2001, {.type = kCreateFile, .inode = kFile + 1, .entry = {kRootInode, "c"}});
  add(1, 9000, 9001, {.type = kSync, .error = EIO});
  expect_violation("an operation failed");
  add(2, 3000, 4000, {.type = kUnlink, .entry = {kRootInode, "b"}});
  expect_clean();
}

TEST_F(HistoryCheckerTest, OnlyTheNextSyncMayReportALossThatFollowsATimeout) {
  history.outages.push_back({.client = 1, .end_time = TimePoint(30s), .may_fail_operations = true});
  add(1, 0, 25'000, {.type = kSync, .error = EIO});
  add(1, 40'000, 40'001, {.type = kSync, .error = EIO}).handle = 2;
  expect_clean();
  add(1, 39'000, 39'001, {.type = kSync}).handle = 2;
  expect_violation("an operation failed");
}

TEST_F(HistoryCheckerTest, ACloseNeitherReportsNorHidesALossThatFollowsATimeout) {
  history.outages.push_back({.client = 1, .end_time = TimePoint(30s), .may_fail_operations = true});
  add(1, 0, 25'000, {.type = kSync, .error = EIO});
  add(1, 39'000, 39'001, {.type = kSync, .is_implicit_sync = true}).handle = 2;
  Operation& report = add(1, 40'000, 40'001, {.type = kSync, .error = EIO});
  report.handle = 3;
  expect_clean();
  report.is_implicit_sync = true;
  expect_violation("an operation failed");
}

TEST_F(HistoryCheckerTest, OnlyTheFirstReportOfAnUnsyncedWriteOfAFencedClientIsAllowed) {
  history.outages.push_back({.client = 1,
                             .start_time = TimePoint(1s),
                             .end_time = TimePoint(9s),
                             .may_fail_operations = true,
                             .is_client_alive = true});
  const auto count_violations = [&] { return check_availability(history, {}).size(); };
  add(1, 0, 1, {.type = kWrite, .write_id = 1, .length = kBlockSize});
  add(1, 20'000, 20'001, {.type = kSync, .error = EIO}).handle = 2;
  EXPECT_EQ(count_violations(), 1) << "no other client has needed the file";
  add(2, 2000, 4000, {.type = kGetSize});
  EXPECT_EQ(count_violations(), 0);
  for (const uint64_t handle : {2, 3}) {
    add(1, 21'000, 21'001, {.type = kSync, .error = EIO}).handle = handle;
    EXPECT_EQ(count_violations(), 1) << "a second report, through handle " << handle;
    history.operations.pop_back();
  }
  for (const OperationType type : {kSync, kTruncate}) {
    add(1, 2, 3, {.type = type});
    EXPECT_EQ(count_violations(), 1) << "the write was synced or removed";
    history.operations.pop_back();
  }
}

TEST_F(HistoryCheckerTest, AFullClusterMayRefuseAWriteButNotASync) {
  history.outages.push_back({.end_time = TimePoint(1s), .may_refuse_writes = true});
  add(1, 0, 1, {.type = kWrite, .error = ENOSPC, .write_id = 1, .length = kBlockSize});
  expect_clean();
  add(1, 2, 3, {.type = kSync, .error = ENOSPC});
  expect_violation("an operation failed");
}

TEST_F(HistoryCheckerTest, AClientFaultAddsItsDelayToTheLimit) {
  constexpr LatencyLimits kLimits{.client_fault_delay = 3s};
  add(1, 0, 8000, {.type = kSync});
  EXPECT_EQ(check_availability(history, kLimits).size(), 1);
  history.outages.push_back({.client = 2, .start_time = TimePoint(1s), .may_fail_operations = true});
  EXPECT_EQ(check_availability(history, kLimits).size(), 0);
  EXPECT_EQ(check_availability(history, {}).size(), 1);
}

TEST_F(HistoryCheckerTest, TheLatencyLimitAppliesOnceHoweverManyOutagesOfOtherClientsOverlap) {
  add(1, 0, 8000, {.type = kSync});
  expect_violation("latency");
  history.outages.push_back({.client = 2, .start_time = TimePoint(4s), .end_time = TimePoint(6s)});
  history.outages.push_back({.client = 3, .start_time = TimePoint(1s), .end_time = TimePoint(2s)});
  expect_violation("latency");
}

TEST_F(HistoryCheckerTest, OnlyConsecutiveClientFaultsExtendTheLatencyLimit) {
  const auto is_late = [this](int latency_ms, const std::vector<Duration>& crash_times) {
    history = {};
    add(1, 500, 500 + latency_ms, {.type = kSync});
    for (const Duration time : crash_times) {
      history.outages.push_back({.client = 2 + history.outages.size(), .start_time = TimePoint(time)});
    }
    return !check_availability(history, {}).empty();
  };
  EXPECT_TRUE(is_late(5600, {2600ms}));
  EXPECT_TRUE(is_late(5600, {1s, 1s}));
  EXPECT_FALSE(is_late(5730, {0s, 2600ms}));
  EXPECT_TRUE(is_late(6600, {0s, 2600ms}));
}

}  // namespace
}  // namespace dcfs::history
