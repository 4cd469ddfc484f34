#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "raft/host/replica_driver.h"
#include "simulation/simulator.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs::raft {
namespace {

constexpr size_t kKeyCount = 2'000;
constexpr size_t kValueSize = 1'000;

class EmptyStateMachine : public StateMachine {
 public:
  std::string apply(uint64_t /*log_index*/, std::string_view /*command*/, KeyValueTransaction& /*state*/) override {
    return {};
  }
  void start_leadership() override {}
  void stop_leadership() override {}
};

class StoreFaultTest : public testing::Test {
 protected:
  std::unique_ptr<KeyValueStore> open_store() {
    return *simulator.run_task(process, [&] { return engine->open_store("store"); });
  }
  Status sync_store(KeyValueStore& store) {
    return simulator.run_task(process, [&] { return store.sync(); });
  }

  // Creates a replica's store whose state spans many tables of one level, and returns their paths in key order.
  std::vector<std::string> create_tables() {
    proto::StatePage page;
    for (size_t index = 0; index < kKeyCount; ++index) {
      auto& pair = *page.add_pairs();
      pair.set_key(fmt::format("{:08}", index));
      pair.set_value(std::string(kValueSize, 'v'));
    }
    RaftStorage::import_page(*open_store(), page);
    RaftStorage::finish_import(*open_store(), {});
    engine = *open_rocksdb_engine(directory.get_path());

    rocksdb::Options options;
    options.compression = rocksdb::kNoCompression;
    options.target_file_size_base = kKeyCount * kValueSize / 8;
    rocksdb::DB* handle = nullptr;
    DCFS_CHECK(rocksdb::DB::Open(options, directory.get_path() / "store", &handle).ok());
    const std::unique_ptr<rocksdb::DB> database(handle);
    DCFS_CHECK(database->CompactRange({}, nullptr, nullptr).ok());
    std::vector<rocksdb::LiveFileMetaData> tables;
    database->GetLiveFilesMetaData(&tables);
    std::ranges::sort(tables, {}, &rocksdb::LiveFileMetaData::smallestkey);
    std::vector<std::string> paths;
    paths.reserve(tables.size());
    for (const auto& table : tables) paths.push_back(table.db_path + table.name);
    return paths;
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.create_process("host");
  TemporaryDirectory directory;
  std::unique_ptr<KeyValueEngine> engine = *open_rocksdb_engine(directory.get_path());
};

// The parameters are the index of the damaged table, and whether it is truncated or has its first block overwritten.
class DamagedTableTest : public StoreFaultTest, public testing::WithParamInterface<std::tuple<int, bool>> {};

INSTANTIATE_TEST_SUITE_P(Tables, DamagedTableTest, testing::Combine(testing::Values(1, 3), testing::Bool()));

TEST_P(DamagedTableTest, AnExportFailsAndStopsTheReplica) {
  const auto [table_index, is_truncated] = GetParam();
  const std::string table_path = create_tables().at(table_index);
  auto storage = *RaftStorage::load(open_store());
  process.run_function([&] {
    const auto transport = process.create_transport(Role::kServer);
    RpcEndpoint endpoint(*transport);
    ReplicaDriver replica({0, 1}, std::move(storage), endpoint,
                          [](Replica&) { return std::make_unique<EmptyStateMachine>(); }, {});
    proto::ReadStateExport::Request request;
    request.set_export_id(replica.open_export(proto::OpenStateExport::SURVIVOR)->export_id());
    request.set_end_key("~");
    if (is_truncated) {
      std::filesystem::resize_file(table_path, 0);
    } else {
      std::fstream(table_path).seekp(100) << "damage";
    }

    auto response = replica.get_exporter().read_page(request);
    while (response.is_ok() && !response->is_last()) {
      request.set_begin_key(response->page().pairs().rbegin()->key() + '\0');
      response = replica.get_exporter().read_page(request);
    }
    EXPECT_EQ(response.get_code(), ErrorCode::kCorruption);
    EXPECT_EQ(replica.check_store().get_code(), ErrorCode::kUnavailable);
  });
}

// The server reopens a store that has stopped with kIoError.
TEST_F(StoreFaultTest, ExhaustedDescriptorsStopAStoreWithAnErrorThatIsRetried) {
  auto store = open_store();
  rlimit original_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit limit{0, original_limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  for (int count = 0; count < 64 && sync_store(*store).is_ok(); ++count) {
    WriteBatch batch;
    batch.put(std::to_string(count), std::string(kMiB, 'v'));
    store->write(batch);
  }
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_EQ(store->get_status().get_code(), ErrorCode::kIoError);
  store.reset();
  EXPECT_TRUE(open_store()->get("0"));
}

// RLIMIT_FSIZE makes writes fail as a full disk does, and needs no privilege.
TEST_F(StoreFaultTest, AWriteErrorStopsTheStoreAndLosesNoSyncedBatch) {
  rlimit original_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  size_t synced_count = 0;
  for (const rlim_t max_file_size : {0, 100, 10'000, 100'000, 20'000, 1'000'000}) {
    const rlimit limit{max_file_size, original_limit.rlim_max};
    ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &limit), 0);
    if (const auto store = simulator.run_task(process, [&] { return engine->open_store("store"); }); store.is_ok()) {
      for (int failure_count = 0; failure_count < 3;) {
        WriteBatch batch;
        batch.put(std::to_string(synced_count), std::string(kValueSize, 'v'));
        (*store)->write(batch);
        if (sync_store(**store).is_ok()) {
          ++synced_count;
        } else {
          ++failure_count;
        }
      }
    }
    ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  }
  EXPECT_GT(synced_count, 900);
  const auto store = open_store();
  for (size_t index = 0; index < synced_count; ++index) ASSERT_TRUE(store->get(std::to_string(index))) << index;
}

}  // namespace
}  // namespace dcfs::raft
