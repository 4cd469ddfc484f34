// A model of the kernel's caches, with its page locks, stays within the leases of its client.
#include "client/types/kernel_cache.h"

#include <gtest/gtest-spi.h>

#include <deque>

#include "admin/clients/client_calls.h"
#include "common/timeouts.h"
#include "simulation/system/support/space_budget_fixture.h"

namespace dcfs {
namespace {

constexpr OpenFlags kMappable{.is_writable = true, .may_dirty_pages = true};
constexpr uint64_t kPageCount = 4;
constexpr ClientId kClientId = 7;

// A client that has one file open and mapped.
class SimulatedMount : public TestClient, public KernelCache {
 public:
  SimulatedMount(SimulatedCluster& cluster, InodeId inode, OpenFlags flags, ClientId id = 0)
      : TestClient(cluster, {.memory_limit = 64 * kMiB, .client_id = id}) {
    get_client().process->run_function([this] { get_file_system().set_kernel_cache(this); });
    handle = open(inode, flags);
    cached_size = get_file_system().get_known_size(inode);
  }
  SimulatedMount(const SimulatedMount&) = delete;
  SimulatedMount& operator=(const SimulatedMount&) = delete;
  ~SimulatedMount() override {
    get_client().process->run_function([this] {
      get_client().scope->cancel();
      get_file_system().set_kernel_cache(nullptr);
    });
  }

  // Adds `increment` to a mapped byte, and returns the result.
  Task<uint8_t> access_byte(uint64_t offset, uint8_t increment) {
    Page& page = pages_.at(offset / kBlockSize);
    const Semaphore::Permit lock = co_await page.mutex.acquire();
    if (page.data.empty()) {
      ++fault_count;
      const auto data = co_await get_file_system().read_pages(handle, align_down(offset, kBlockSize), kBlockSize);
      page.data = Buffer::copy_from(flatten_chain(*data).get_span());
    }
    page.is_dirty |= increment != 0;
    co_return page.data.data()[offset % kBlockSize] += increment;
  }
  uint8_t run_access(uint64_t offset, uint8_t increment = 0) {
    return run([&](FileSystem&) { return access_byte(offset, increment); });
  }
  // Only the first pages are modelled, but the client counts all.
  void load_pages(uint64_t size) {
    run_access(0);
    for (uint64_t offset = 4 * kMiB; offset < size; offset += 4 * kMiB) {
      ASSERT_TRUE(run([&](FileSystem& files) { return files.read_pages(handle, offset, 4 * kMiB); }).is_ok());
    }
  }
  bool has_page(uint64_t index) const { return !pages_.at(index).data.empty(); }

  Task<> invalidate_pages(InodeId /*inode*/, Range range, bool /*may_be_dirty*/) override {
    if (invalidation_delay > 0s) co_await sleep_for(invalidation_delay);
    for (uint64_t offset = range.begin; offset < std::min(range.end, kPageCount * kBlockSize); offset += kBlockSize) {
      co_await sleep_for(get_random()() % 1000 * 1us);
      Page& page = pages_.at(offset / kBlockSize);
      const Semaphore::Permit lock = co_await page.mutex.acquire();
      if (std::exchange(page.is_dirty, false)) {
        co_await get_file_system().wait_for_write_admission();
        std::ignore = co_await get_file_system().write_back(handle, offset, page.data);
      }
      page.data = {};
    }
  }
  Task<> update_size(InodeId inode) override {
    co_await sleep_for(20ms);
    cached_size = get_file_system().get_known_size(inode);
  }

  FileHandle handle = 0;
  std::optional<uint64_t> cached_size;
  uint64_t fault_count = 0;
  Duration invalidation_delay{};

 private:
  struct Page {
    Buffer data;
    bool is_dirty = false;
    Semaphore mutex{1};
  };

  std::array<Page, kPageCount> pages_;
};

class KernelCacheTest : public testing::Test {
 protected:
  KernelCacheTest() { EXPECT_TRUE(writer_.write(file_.handle, 0, std::string(kPageCount * kBlockSize, '\0')).is_ok()); }

  void crash_leader() { cluster_.crash_server(cluster_.find_leader(get_raft_group_of_shard(get_owner_shard(inode_)))); }
  Status truncate(uint64_t size) {
    proto::SetAttributes::Request request;
    request.set_inode_id(inode_);
    request.set_size(size);
    return writer_.run([&](FileSystem& files) { return files.set_attributes(request); }).get_status();
  }
  Duration measure_write(uint64_t offset) {
    const TimePoint start_time = simulator_.get_time();
    EXPECT_TRUE(writer_.write(file_.handle, offset, "x").is_ok());
    return simulator_.get_time() - start_time;
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient writer_{cluster_};
  const CreatedFile file_ = writer_.create("file");
  const InodeId inode_ = file_.attributes.inode_id();
};

TEST_F(KernelCacheTest, ContendedPagesLoseNoStoreAndShowNoOldOneThroughTwoFailovers) {
  constexpr uint8_t kIncrementCount = 100;
  constexpr uint64_t kWriterCount = 3;
  std::deque<SimulatedMount> mounts;
  std::array<std::array<uint8_t, kWriterCount>, kPageCount> counters{};
  for (uint64_t index = 0; index <= kWriterCount; ++index) {
    SimulatedMount& mount = mounts.emplace_back(cluster_, inode_, index < kWriterCount ? kMappable : kReadOnly);
    for (uint64_t page = 0; page < kPageCount; ++page) {
      mount.spawn([&mount, &counters, index, page](FileSystem&) -> Task<> {
        for (int step = 0; step < kIncrementCount; ++step) {
          co_await sleep_for(get_random()() % 20 * 1ms);
          if (index < kWriterCount) counters[page][index] = co_await mount.access_byte(page * kBlockSize + index, 1);
          const uint64_t other_index = get_random()() % kWriterCount;
          const uint8_t value = co_await mount.access_byte(page * kBlockSize + other_index, 0);
          EXPECT_EQ(value, counters[page][other_index]);
        }
      });
    }
  }
  for (const int count : {20, 50}) {
    ASSERT_TRUE(simulator_.run_until([&] { return counters[0][0] >= count; }, 1min));
    crash_leader();
  }
  ASSERT_TRUE(simulator_.run_until([&] { return std::ranges::all_of(mounts, &TestClient::is_idle); }, 1min));
  for (uint64_t page = 0; page < kPageCount; ++page) {
    EXPECT_EQ(writer_.read(file_.handle, page * kBlockSize, kWriterCount), std::string(kWriterCount, kIncrementCount));
  }
}

TEST_F(KernelCacheTest, AWriteBackThatQueuesBehindTheWritesOfOtherFilesKeepsItsLease) {
  SimulatedMount mount(cluster_, inode_, kMappable);
  mount.run_access(0, 's');
  const FileHandle other_handle = mount.create("other").handle;
  simulator_.set_link_capacity(mount.get_client().host, {.bandwidth = kMiB, .queue_bytes = 64 * kKiB});
  const Buffer data = make_test_data(kMiB, 1);
  for (uint64_t index = 0; index < 120; ++index) {
    mount.spawn([&, index](FileSystem& files) -> Task<> {
      EXPECT_TRUE((co_await files.write(other_handle, index * kMiB, data)).is_ok());
    });
  }
  simulator_.run_for(100ms);
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(writer_.read(file_.handle, 0, 1), "s");
  EXPECT_GT(simulator_.get_time() - start_time, 25s);
}

TEST(StoreCreditTest, AStoreToAPageThatWasReadWithoutAManagerSurvivesInAFullCluster) {
  SpaceBudgetFixture fixture({.server_count = 6, .drive_size = 32 * kMiB, .settings = {{"metadata.shards", "3"}}});
  TestClient& client = fixture.client;
  const ServerId manager = fixture.cluster.find_leader(kManagerRaftGroup);
  InodeId directory = kRootInode;
  for (int index = 0; fixture.cluster.find_leader(get_raft_group_of_shard(get_owner_shard(directory))) == manager;)
    directory = client.make_directory(fmt::format("directory-{}", ++index));
  const CreatedFile file = client.create("file", kWritable, directory);
  ASSERT_TRUE(client.write(file.handle, kBlockSize, "x").is_ok());
  ASSERT_TRUE(client.sync(file.handle).is_ok());
  SimulatedMount mount(fixture.cluster, file.attributes.inode_id(), kMappable);
  fixture.cluster.get_server(manager).process->pause();
  mount.run_access(0, 's');
  fixture.cluster.get_server(manager).process->resume();

  fixture.fill_until_refused();
  const FileHandle handle = client.create("rest", kAppending).handle;
  for (uint64_t length = kMiB; length >= kBlockSize; length /= 16) {
    while (client.write(handle, 0, std::string(length, 'x')).is_ok()) ASSERT_TRUE(client.sync(handle).is_ok());
  }
  ASSERT_TRUE(mount.has_page(0));
  EXPECT_EQ(client.read(file.handle, 0, 1), "s");
  EXPECT_EQ(mount.sync(mount.handle).get_message(), "");
}

TEST_F(KernelCacheTest, ACutOffMountDropsItsPagesAndKeepsStoresThatNobodyNeeded) {
  SimulatedMount mount(cluster_, inode_, kMappable);
  mount.run_access(0, 's');
  simulator_.set_host_isolated(mount.get_client().host, true);
  simulator_.run_for(3s);
  EXPECT_FALSE(mount.has_page(0));
  simulator_.run_for(1min);
  simulator_.set_host_isolated(mount.get_client().host, false);
  EXPECT_TRUE(mount.sync(mount.handle).is_ok());
  EXPECT_EQ(writer_.read(file_.handle, 0, 1), "s");
}

// Each mount has a shared lock on the file. The first one has written to it, which gave it the write lease.
class LostStoreTest : public KernelCacheTest {
 protected:
  LostStoreTest() {
    EXPECT_TRUE(storing_mount_.write(storing_mount_.handle, 0, "w").is_ok());
    EXPECT_TRUE(set_lock(idle_mount_, proto::FileLock::SHARED).is_ok());
  }

  Result<std::optional<proto::FileLock>> set_lock(TestClient& client, proto::FileLock::Type type) {
    proto::SetLock::Request request;
    request.set_inode_id(inode_);
    request.mutable_lock()->set_type(type);
    *request.mutable_lock()->mutable_range() = kWholeFile.to_proto();
    return client.run([&](FileSystem& files) { return files.set_lock(request); });
  }
  void store_under_lock() {
    EXPECT_TRUE(set_lock(storing_mount_, proto::FileLock::SHARED).is_ok());
    storing_mount_.run_access(0, 1);
  }
  void set_isolated(bool is_isolated) { simulator_.set_host_isolated(storing_mount_.get_client().host, is_isolated); }
  // Returns whether the idle mount still has its lock after that.
  bool revoke_write_lease() {
    writer_.read(file_.handle, 0, 1);
    return set_lock(idle_mount_, proto::FileLock::SHARED).is_ok();
  }

  SimulatedMount idle_mount_{cluster_, inode_, kMappable};
  SimulatedMount storing_mount_{cluster_, inode_, kMappable, kClientId};
};

TEST_F(LostStoreTest, ACutOffMountWithStoresEndsAllLocksOnTheFile) {
  store_under_lock();
  set_isolated(true);
  EXPECT_FALSE(revoke_write_lease());
  set_isolated(false);
  EXPECT_FALSE(set_lock(storing_mount_, proto::FileLock::SHARED).is_ok());
  EXPECT_FALSE(set_lock(writer_, proto::FileLock::EXCLUSIVE)->has_value());
  simulator_.run_for(10s);
  EXPECT_TRUE(set_lock(writer_, proto::FileLock::UNLOCKED).is_ok());
}

TEST_F(LostStoreTest, APageFromBeforeTheLockAndALaterGrantForWritingHideNoStore) {
  storing_mount_.run_access(kBlockSize);
  EXPECT_TRUE(set_lock(storing_mount_, proto::FileLock::SHARED).is_ok());
  storing_mount_.run_access(kBlockSize, 1);
  EXPECT_TRUE(writer_.write(file_.handle, 0, "x").is_ok());
  EXPECT_TRUE(storing_mount_.write(storing_mount_.handle, 0, "y").is_ok());
  set_isolated(true);
  EXPECT_FALSE(revoke_write_lease());
}

TEST_F(LostStoreTest, TheRevocationOfOnlyItsLockEndsTheOthersToo) {
  EXPECT_TRUE(set_lock(idle_mount_, proto::FileLock::UNLOCKED).is_ok());
  store_under_lock();
  EXPECT_TRUE(set_lock(idle_mount_, proto::FileLock::SHARED).is_ok());
  set_isolated(true);
  simulator_.run_for(4s);
  EXPECT_FALSE(set_lock(writer_, proto::FileLock::EXCLUSIVE)->has_value());
  EXPECT_FALSE(set_lock(idle_mount_, proto::FileLock::SHARED).is_ok());
}

TEST_F(LostStoreTest, AnOwnerThatFoundASharedLockBeforeTheLossGetsNoSharedLock) {
  store_under_lock();
  EXPECT_TRUE(set_lock(writer_, proto::FileLock::EXCLUSIVE)->has_value());
  set_isolated(true);
  revoke_write_lease();
  EXPECT_EQ(set_lock(writer_, proto::FileLock::SHARED).get_code(), ErrorCode::kIoError);
  EXPECT_FALSE(set_lock(writer_, proto::FileLock::EXCLUSIVE)->has_value());
  EXPECT_TRUE(set_lock(writer_, proto::FileLock::SHARED).is_ok());
}

TEST_F(LostStoreTest, ADisconnectionThatCommitsTheStoresEndsNoOtherLock) {
  store_under_lock();
  storing_mount_.run([&](FileSystem& files) { return files.write_back_pages(inode_); });
  EXPECT_TRUE(storing_mount_.run([](FileSystem& files) { return files.disconnect(); }).is_ok());
  EXPECT_TRUE(revoke_write_lease());
}

TEST_F(LostStoreTest, AnEvictionEndsAllLocksOnTheFile) {
  store_under_lock();
  set_isolated(true);
  SimulatedClient& administrator = cluster_.get_administrator();
  EXPECT_TRUE(cluster_.run(administrator, [&] { return evict_client(*administrator.cluster, kClientId); }).is_ok());
  EXPECT_FALSE(set_lock(idle_mount_, proto::FileLock::SHARED).is_ok());
}

TEST_F(LostStoreTest, APageThatIsLoadedDuringAPunchHidesNoStore) {
  EXPECT_TRUE(set_lock(storing_mount_, proto::FileLock::SHARED).is_ok());
  proto::SetAttributes::Request request;
  request.set_inode_id(inode_);
  *request.mutable_punch_hole() = Range{kBlockSize, 2 * kBlockSize}.to_proto();
  storing_mount_.run([&](FileSystem& files) -> Task<> {
    const auto pin = co_await files.punch_hole(request, {});
    EXPECT_TRUE(pin.is_ok());
    co_await storing_mount_.access_byte(0, 1);
  });
  set_isolated(true);
  EXPECT_FALSE(revoke_write_lease());
}

// The storing mount also has a buffered write to a log without a lock, which its store describes.
class ReleaseOrderTest : public LostStoreTest {
 protected:
  ReleaseOrderTest() {
    store_under_lock();
    EXPECT_TRUE(storing_mount_.write(log_.handle, 0, "l").is_ok());
  }

  // Cuts the storing mount off, so that its buffered writes are lost.
  std::string read_committed_log() {
    set_isolated(true);
    return writer_.read(writer_.open(log_.attributes.inode_id(), kReadOnly), 0, 1);
  }

  const CreatedFile log_ = storing_mount_.create("log");
};

TEST_F(ReleaseOrderTest, TheLogIsCommittedBeforeAnotherClientGetsTheStores) {
  EXPECT_EQ(writer_.read(file_.handle, 0, 1), "x");
  EXPECT_EQ(read_committed_log(), "l");
}

TEST_F(ReleaseOrderTest, TheLogIsCommittedBeforeTheLastLockEnds) {
  storing_mount_.run([&](FileSystem& files) { return files.write_back_pages(inode_); });
  EXPECT_TRUE(set_lock(storing_mount_, proto::FileLock::UNLOCKED).is_ok());
  EXPECT_EQ(read_committed_log(), "l");
}

TEST_F(ReleaseOrderTest, TheLossOfTheLogEndsAllLocksOnTheMappedFile) {
  EXPECT_EQ(read_committed_log(), "");
  set_isolated(false);
  simulator_.run_for(10s);
  EXPECT_FALSE(set_lock(idle_mount_, proto::FileLock::SHARED).is_ok());
  EXPECT_FALSE(set_lock(storing_mount_, proto::FileLock::SHARED).is_ok());
}

TEST_F(LostStoreTest, WritesToAnotherLockedFileDelayNoInvalidationBeforeTheExpiry) {
  const CreatedFile large = writer_.create("large");
  ASSERT_TRUE(writer_.write(large.handle, 3 * kGiB, "x").is_ok());
  const FileHandle handle = storing_mount_.open(large.attributes.inode_id(), kReadOnly);
  for (uint64_t offset = 0; offset < 3 * kGiB; offset += 4 * kMiB) {
    ASSERT_TRUE(
        storing_mount_.run([&](FileSystem& files) { return files.read_pages(handle, offset, 4 * kMiB); }).is_ok());
  }
  store_under_lock();
  storing_mount_.run_access(kBlockSize);
  const CreatedFile log = storing_mount_.create("log");
  proto::SetLock::Request request;
  request.set_inode_id(log.attributes.inode_id());
  request.mutable_lock()->set_type(proto::FileLock::EXCLUSIVE);
  *request.mutable_lock()->mutable_range() = kWholeFile.to_proto();
  ASSERT_TRUE(storing_mount_.run([&](FileSystem& files) { return files.set_lock(request); }).is_ok());
  ASSERT_TRUE(storing_mount_.write(log.handle, 0, "l").is_ok());
  ASSERT_TRUE(storing_mount_.has_page(1));
  set_isolated(true);
  // The pages take 1.5 s to drop, and the lease lasts at least a renewal interval less than its duration.
  simulator_.run_for(timeouts::kClientLeaseDuration - timeouts::kSessionRenewalInterval - 200ms);
  EXPECT_FALSE(storing_mount_.has_page(1));
}

// The parameter is the time from the partition to the crash of the leader.
class LostStoreFailoverTest : public LostStoreTest, public testing::WithParamInterface<Duration> {
 protected:
  bool revoke_write_lease_with_failover() {
    set_isolated(true);
    writer_.spawn([this](FileSystem& files) -> Task<> { std::ignore = co_await files.read(file_.handle, 0, 1); });
    simulator_.run_for(GetParam());
    crash_leader();
    return revoke_write_lease();
  }
};

TEST_P(LostStoreFailoverTest, TheNextLeaderEndsAllLocks) {
  store_under_lock();
  EXPECT_FALSE(revoke_write_lease_with_failover());
}

TEST_P(LostStoreFailoverTest, LostWritesWithoutAMappingEndNoLock) {
  EXPECT_TRUE(set_lock(storing_mount_, proto::FileLock::SHARED).is_ok());
  EXPECT_TRUE(revoke_write_lease_with_failover());
  set_isolated(false);
  EXPECT_TRUE(set_lock(storing_mount_, proto::FileLock::SHARED).is_ok());
}

INSTANTIATE_TEST_SUITE_P(Delays, LostStoreFailoverTest, testing::Values(0ms, 4000ms, 8000ms));

TEST_F(KernelCacheTest, ANewLeaderAdmitsNoWriteWhileAMountDropsItsPages) {
  SimulatedMount mount(cluster_, inode_, kReadOnly);
  mount.run_access(0);
  mount.invalidation_delay = 8s;
  crash_leader();
  measure_write(0);
  EXPECT_FALSE(mount.has_page(0));
}

TEST_F(KernelCacheTest, ACutOffMountStartsEarlyToDropManyPages) {
  ASSERT_TRUE(truncate(3 * kGiB).is_ok());
  SimulatedMount mount(cluster_, inode_, kReadOnly);
  mount.load_pages(3 * kGiB);
  mount.invalidation_delay = 1s;
  simulator_.set_host_isolated(mount.get_client().host, true);
  measure_write(0);
  EXPECT_FALSE(mount.has_page(0));
}

// Expected to fail. See journal/open-client-limits.md.
TEST_F(KernelCacheTest, ACutOffMountWithManyPagesDelaysAWriteByAtMost5Seconds) {
  ASSERT_TRUE(truncate(20 * kGiB).is_ok());
  SimulatedMount mount(cluster_, inode_, kReadOnly);
  mount.load_pages(20 * kGiB);
  simulator_.run_for(1s);
  simulator_.set_host_isolated(mount.get_client().host, true);
  const Duration delay = measure_write(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay, 5s), "delay");
}

// The parameter is the time from the partition to the crash of the leader, if it crashes.
class HugeKernelCacheTest : public KernelCacheTest, public testing::WithParamInterface<std::optional<Duration>> {};

TEST_P(HugeKernelCacheTest, AWriteWaitsUntilACutOffMountHasDroppedItsPages) {
  const CreatedFile other = writer_.create("other");
  ASSERT_TRUE(writer_.close(other.handle).is_ok());
  ASSERT_TRUE(truncate(20 * kGiB).is_ok());
  SimulatedMount mount(cluster_, inode_, kReadOnly);
  mount.load_pages(20 * kGiB);
  simulator_.run_for(1s);
  mount.invalidation_delay = 10s;
  simulator_.set_host_isolated(mount.get_client().host, true);
  if (GetParam()) {
    simulator_.run_for(*GetParam());
    crash_leader();
  }
  writer_.spawn([&](FileSystem& files) -> Task<> {
    EXPECT_TRUE((co_await files.write(file_.handle, 0, make_test_data(1, 1))).is_ok());
    EXPECT_FALSE(mount.has_page(0));
  });
  simulator_.run_for(4s);
  // A new leader knows the open files of the mount only if its session had become dormant.
  if (GetParam() != 0s) {
    TestClient client(cluster_);
    EXPECT_TRUE(client.write(client.open(other.attributes.inode_id(), {.is_writable = true}), 0, "x").is_ok());
    EXPECT_TRUE(mount.has_page(0));
  }
  EXPECT_TRUE(simulator_.run_until([&] { return writer_.is_idle(); }, 20s));
}

INSTANTIATE_TEST_SUITE_P(Failovers, HugeKernelCacheTest, testing::Values(std::nullopt, 0s, 5s));

TEST_F(KernelCacheTest, AnExecutedFileCannotBeChangedBeforeOrAfterAFailover) {
  SimulatedMount mount(cluster_, inode_, {.is_executed = true});
  mount.run_access(0);
  EXPECT_EQ(writer_.write(file_.handle, 0, "x").get_code(), ErrorCode::kExecutableBusy);
  crash_leader();
  EXPECT_EQ(truncate(0).get_code(), ErrorCode::kExecutableBusy);
  EXPECT_TRUE(writer_.sync(file_.handle).is_ok());
  ASSERT_TRUE(mount.close(mount.handle).is_ok());
  EXPECT_LT(measure_write(0), 1s);
}

TEST_F(KernelCacheTest, TheCachedSizeForgetsAnExtensionThatWasLost) {
  ASSERT_TRUE(writer_.sync(file_.handle).is_ok());
  const SimulatedMount mount(cluster_, inode_, kReadOnly);
  measure_write(kMiB);
  ASSERT_EQ(mount.cached_size, kMiB + 1);
  cluster_.crash_client(writer_.get_client());
  TestClient reader(cluster_);
  ASSERT_EQ(reader.get_attributes(inode_).size(), kPageCount * kBlockSize);
  EXPECT_TRUE(simulator_.run_until([&] { return mount.cached_size == kPageCount * kBlockSize; }, 100ms));
}

TEST_F(KernelCacheTest, AShortReadOfPagesEndsOnlyAfterTheCachedSizeHasFallen) {
  SimulatedMount mount(cluster_, inode_, kReadOnly);
  writer_.spawn([this](FileSystem& files) -> Task<> {
    proto::SetAttributes::Request truncation;
    truncation.set_inode_id(inode_);
    truncation.set_size(0);
    EXPECT_TRUE((co_await files.set_attributes(truncation)).is_ok());
  });
  // The announcement has arrived, but the kernel does not have it yet.
  ASSERT_TRUE(simulator_.run_until([&] { return mount.get_file_system().get_known_size(inode_) == 0; }, 1s));
  ASSERT_EQ(mount.cached_size, kPageCount * kBlockSize);
  const auto data = mount.run([&](FileSystem& files) { return files.read_pages(mount.handle, 0, kBlockSize); });
  EXPECT_EQ(get_total_size(*data), 0);
  EXPECT_EQ(mount.cached_size, 0);
}

TEST_F(KernelCacheTest, AReadOfPagesWithManyExtentsDoesNotStallAWriter) {
  constexpr uint64_t kExtentCount = 10000;
  constexpr uint64_t kLength = kExtentCount * 16;
  const CreatedFile file = writer_.create("fragmented");
  for (uint64_t index = 0; index < kExtentCount; ++index)
    ASSERT_TRUE(writer_.write(file.handle, index * 16, "x").is_ok());
  ASSERT_TRUE(writer_.sync(file.handle).is_ok());
  for (Duration delay = 100us; delay < 50ms; delay *= 2) {
    SimulatedMount mount(cluster_, file.attributes.inode_id(), kReadOnly);
    const TimePoint start_time = simulator_.get_time();
    mount.spawn([&mount](FileSystem& files) -> Task<> {
      EXPECT_TRUE((co_await files.read_pages(mount.handle, 0, align_down(kLength, kBlockSize))).is_ok());
    });
    simulator_.run_for(delay);
    ASSERT_TRUE(writer_.write(file.handle, kLength - 2 * kBlockSize, "y").is_ok());
    ASSERT_TRUE(simulator_.run_until([&] { return mount.is_idle(); }, 1min));
    EXPECT_LT(simulator_.get_time() - start_time, 4s);
    ASSERT_TRUE(writer_.sync(file.handle).is_ok());
  }
}

TEST_F(KernelCacheTest, ReadOnlyMappingsShareAContendedFile) {
  SimulatedMount first(cluster_, inode_, kReadOnly);
  SimulatedMount second(cluster_, inode_, kReadOnly);
  for (const char value : {'a', 'b', 'c'}) {
    ASSERT_TRUE(writer_.write(file_.handle, 0, {&value, 1}).is_ok());
    for (SimulatedMount* mount : {&first, &second, &first, &second}) EXPECT_EQ(mount->run_access(0), value);
  }
  EXPECT_EQ(first.fault_count + second.fault_count, 6);
}

TEST_F(KernelCacheTest, OtherPagesSurviveARecallAndAllSurviveAStat) {
  SimulatedMount mount(cluster_, inode_, kMappable);
  for (uint64_t page = 0; page < kPageCount; ++page) mount.run_access(page * kBlockSize);
  simulator_.run_for(2s);
  writer_.get_attributes(inode_);
  measure_write(kBlockSize);
  for (uint64_t page = 0; page < kPageCount; ++page) EXPECT_EQ(mount.has_page(page), page != 1);
}

TEST_F(KernelCacheTest, ACallOfSeveralRequestsAnnouncesItsSizeOnceWhetherItReturnsOrIsAborted) {
  const SimulatedMount mount(cluster_, inode_, kReadOnly);
  const std::string block(kBlockSize, 'x');
  constexpr CallContinuation kContinuingPart{.thread_id = 1, .may_continue = true, .will_continue = true};
  uint64_t size = kPageCount * kBlockSize;
  const auto write_block = [&](CallContinuation call) {
    EXPECT_TRUE(writer_.write(file_.handle, std::exchange(size, size + kBlockSize), block, call).is_ok());
  };
  write_block(kContinuingPart);
  write_block(kContinuingPart);
  EXPECT_EQ(mount.cached_size, kPageCount * kBlockSize);
  write_block({.thread_id = 1});
  EXPECT_EQ(mount.cached_size, size);

  write_block(kContinuingPart);
  writer_.get_client().process->run_function([&] { writer_.get_split_io_tracker().end_call(inode_, /*thread_id=*/1); });
  EXPECT_TRUE(simulator_.run_until([&] { return mount.cached_size == size; }, 1s));
  EXPECT_TRUE(writer_.sync(file_.handle).is_ok());
}

TEST_F(KernelCacheTest, OnlyExtensionsOfAWatchedFileWait) {
  SimulatedMount mount(cluster_, inode_, kReadOnly);
  measure_write(kMiB);
  EXPECT_EQ(mount.cached_size, kMiB + 1);
  EXPECT_EQ(measure_write(kMiB - 1), 0s);
  crash_leader();
  measure_write(2 * kMiB);
  EXPECT_EQ(mount.cached_size, 2 * kMiB + 1);

  ASSERT_TRUE(mount.close(mount.handle).is_ok());
  simulator_.run_for(2s);
  measure_write(3 * kMiB);
  EXPECT_EQ(measure_write(4 * kMiB), 0s);
}

}  // namespace
}  // namespace dcfs
