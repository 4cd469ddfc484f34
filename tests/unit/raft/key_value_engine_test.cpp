#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "kv/state_cache.h"
#include "simulation/simulated_key_value_engine.h"
#include "simulation/simulator.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs::raft {
namespace {

using Pairs = std::map<std::string, std::string>;

Pairs read_pairs(const KeyValueReader& reader, std::string_view begin = "", std::string_view end = "~",
                 size_t limit = SIZE_MAX) {
  Pairs pairs;
  reader.scan(begin, end, [&](std::string_view key, std::string_view value) {
    EXPECT_TRUE(pairs.empty() || pairs.rbegin()->first < key);
    pairs.emplace(key, value);
    return pairs.size() < limit;
  });
  return pairs;
}

void put_value(KeyValueStore& store, std::string key, std::string value) {
  WriteBatch batch;
  batch.put(std::move(key), std::move(value));
  store.write(batch);
}

class EngineTest : public testing::Test {
 protected:
  Result<std::unique_ptr<KeyValueStore>> open_store(KeyValueEngine& engine, const std::string& name = "store") {
    return simulator.run_task(process, [&] { return engine.open_store(name); });
  }
  Status sync_store(KeyValueStore& store) {
    return simulator.run_task(process, [&] { return store.sync(); });
  }

  // Waits until the destroyed stores are closed.
  void restart_engine() {
    rocksdb_engine.reset();
    rocksdb_engine = *open_rocksdb_engine(directory.get_path() / "raft");
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.create_process("host");
  TemporaryDirectory directory;
  SimulatedKeyValueEngine simulated_engine;
  std::unique_ptr<KeyValueEngine> rocksdb_engine = *open_rocksdb_engine(directory.get_path() / "raft");
};

// The parameter selects RocksDB.
class EitherEngineTest : public EngineTest, public testing::WithParamInterface<bool> {
 protected:
  KeyValueEngine& engine = GetParam() ? *rocksdb_engine : simulated_engine;
};

INSTANTIATE_TEST_SUITE_P(Engines, EitherEngineTest, testing::Bool());

TEST_F(EngineTest, APrefetchRunsOnAWorkerOnlyWhileItsKeysAreOnTheDisk) {
  auto store = *open_store(*rocksdb_engine);
  for (int index = 0; index < 1000; ++index) put_value(*store, fmt::format("s{:04}", index), std::string(1000, 'v'));
  ASSERT_TRUE(sync_store(*store).is_ok());
  store.reset();
  restart_engine();
  store = *open_store(*rocksdb_engine);

  const PrefixReader state(*store, 's');
  // Returns the number of keys that each run of `count_keys` found.
  const auto prefetch = [&](auto count_keys) {
    std::vector<size_t> key_counts;
    simulator.run_task(process, [&] {
      return state.prefetch([&](const KeyValueReader& reader) { key_counts.push_back(count_keys(reader)); });
    });
    return key_counts;
  };
  const auto get_key = [](const KeyValueReader& reader) { return reader.get("0100") ? 1 : 0; };
  EXPECT_THAT(prefetch(get_key), testing::ElementsAre(0, 1));
  EXPECT_THAT(prefetch(get_key), testing::ElementsAre(1));
  const auto scan_keys = [](const KeyValueReader& reader) { return read_pairs(reader, "0500", "0600").size(); };
  EXPECT_THAT(prefetch(scan_keys), testing::ElementsAre(0, 100));
  EXPECT_THAT(prefetch(scan_keys), testing::ElementsAre(100));
  EXPECT_TRUE(store->get_status().is_ok());
}

TEST_P(EitherEngineTest, BatchesApplyInOrderAndSnapshotsDoNotChange) {
  auto store = *open_store(engine);
  for (const char* key : {"a", "b", "c", "d"}) put_value(*store, key, "old");
  auto snapshot = store->create_snapshot();
  WriteBatch batch;
  batch.erase("a");
  batch.erase_range("b", "d");
  batch.put("c", "new");
  store->write(batch);
  EXPECT_EQ(read_pairs(*snapshot, "a", "c"), (Pairs{{"a", "old"}, {"b", "old"}}));
  EXPECT_EQ(store->get("b"), std::nullopt);
  ASSERT_TRUE(sync_store(*store).is_ok());
  snapshot.reset();
  store.reset();
  EXPECT_EQ(read_pairs(**open_store(engine)), (Pairs{{"c", "new"}, {"d", "old"}}));
}

TEST_P(EitherEngineTest, ABackgroundReadSeesItsSnapshot) {
  auto store = *open_store(engine);
  put_value(*store, "sa", "old");
  const auto snapshot = store->create_snapshot();
  put_value(*store, "sa", "new");
  put_value(*store, "sb", "new");
  const PrefixReader state(*snapshot, 's');
  Pairs pairs;
  const auto read_state = [&](const KeyValueReader& reader) { pairs = read_pairs(reader, "a", "z"); };
  EXPECT_TRUE(simulator.run_task(process, [&] { return state.read_in_background(read_state); }).is_ok());
  EXPECT_EQ(pairs, (Pairs{{"a", "old"}}));
}

TEST_F(EngineTest, ABackgroundReadOfAReleasedSnapshotFails) {
  auto store = *open_store(*rocksdb_engine);
  auto snapshot = store->create_snapshot();
  size_t run_count = 0;
  std::vector<Status> statuses;
  simulator.run_task(process, [&]() -> Task<> {
    // Only a few reads run at once, so the last ones still wait when the store closes.
    TaskScope scope;
    for (int count = 0; count < 16; ++count) {
      scope.spawn([&]() -> Task<> {
        statuses.push_back(co_await snapshot->read_in_background([&](const KeyValueReader&) { ++run_count; }));
      });
    }
    co_await yield_now();
    snapshot.reset();
    store.reset();
    co_await scope.join();
  });
  EXPECT_EQ(statuses.back().get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(std::ranges::count_if(statuses, &Status::is_ok), run_count);
}

TEST_P(EitherEngineTest, DeletedStoreIsNotListedAndReturnsEmpty) {
  for (const char* name : {"second", "first"}) put_value(**open_store(engine, name), "key", "value");
  EXPECT_THAT(*engine.list_stores(), testing::ElementsAre("first", "second"));
  ASSERT_TRUE(simulator.run_task(process, [&] { return engine.delete_store("first"); }).is_ok());
  EXPECT_THAT(*engine.list_stores(), testing::ElementsAre("second"));
  EXPECT_EQ((*open_store(engine, "first"))->get("key"), std::nullopt);
}

TEST_P(EitherEngineTest, TransactionsBehaveLikeAnOrderedMap) {
  auto store = *open_store(engine);
  put_value(*store, "w", "below the prefix");
  put_value(*store, "y", "above the prefix");
  const PrefixReader state(*store, 'x');
  std::mt19937_64& random = simulator.get_random();
  const auto choose_key = [&] { return std::string(random() % 3, static_cast<char>('a' + random() % 5)); };
  Pairs expected;
  StateCache transaction(state);
  for (int step = 0; step < 5000; ++step) {
    const std::string key = choose_key();
    if (random() % 2 == 0) {
      transaction.put(key, expected[key] = std::to_string(step));
    } else {
      transaction.erase(key);
      expected.erase(key);
    }
    if (random() % 5 == 0) store->write(transaction.take_batch(state.get_prefix()));

    const std::string begin = choose_key();
    const std::string end = choose_key();
    const size_t limit = 1 + random() % 6;
    Pairs expected_range;
    for (const auto& pair : expected) {
      if (pair.first >= begin && pair.first < end && expected_range.size() < limit) expected_range.insert(pair);
    }
    ASSERT_EQ(read_pairs(transaction, begin, end, limit), expected_range);
    ASSERT_EQ(transaction.get(begin), expected.contains(begin) ? std::optional(expected[begin]) : std::nullopt);
  }
}

TEST_F(EngineTest, PowerLossKeepsAPrefixWithEverySyncedBatch) {
  auto store = *open_store(simulated_engine);
  for (int value = 0; value < 5; ++value) {
    put_value(*store, "key", std::to_string(value));
    if (value == 2) ASSERT_TRUE(sync_store(*store).is_ok());
  }
  std::set<std::string> values;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SimulatedKeyValueEngine copy = simulated_engine;
    copy.lose_power(seed);
    values.insert(*(*open_store(copy))->get("key"));
  }
  EXPECT_THAT(values, testing::ElementsAre("2", "3", "4"));
}

TEST_F(EngineTest, FlushesUnderSnapshotsLoseNoBatch) {
  const std::string value(10'000, 'v');
  for (int round = 0; round < 3; ++round) {
    const auto store = open_store(*rocksdb_engine);
    ASSERT_TRUE(store.is_ok()) << store.get_status().to_string();
    std::vector<std::unique_ptr<KeyValueReader>> snapshots;
    for (int index = 0; index < 5'000; ++index) {
      put_value(**store, std::to_string(index), value);
      if (index % 700 == 0) snapshots.push_back((*store)->create_snapshot());
    }
  }
}

// RocksDB takes a truncated manifest for an interrupted update: it drops the last table and replays the later writes.
TEST_F(EngineTest, TruncatedManifestLeavesAPrefixOrFailsTheStore) {
  const std::vector<std::string> keys{"a", "b", "c"};
  for (int cut_size = 1; cut_size < 200; cut_size += 20) {
    for (const std::string& key : keys) {
      const auto store = *open_store(*rocksdb_engine);
      put_value(*store, key, "value");
      ASSERT_TRUE(sync_store(*store).is_ok());
    }
    restart_engine();
    std::filesystem::path store_path;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
      if (!entry.path().filename().string().starts_with("MANIFEST")) continue;
      std::filesystem::resize_file(entry.path(), entry.file_size() - cut_size);
      store_path = entry.path().parent_path();
    }
    if (const auto store = open_store(*rocksdb_engine); store.is_ok()) {
      const auto is_stored = [&](const std::string& key) { return (*store)->get(key).has_value(); };
      EXPECT_TRUE(std::ranges::is_partitioned(keys, is_stored)) << "cut_size " << cut_size;
    } else {
      EXPECT_EQ(store.get_code(), ErrorCode::kCorruption);
    }
    restart_engine();
    std::filesystem::remove_all(store_path);
  }
}

TEST_F(EngineTest, DamagedTableFailsTheStore) {
  auto store = *open_store(*rocksdb_engine);
  for (int index = 0; index < 10'000; ++index) put_value(*store, std::to_string(index), "value");
  ASSERT_TRUE(sync_store(*store).is_ok());
  store.reset();
  // Recovery writes the write-ahead log to a table.
  store = *open_store(*rocksdb_engine);
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory.get_path())) {
    if (entry.path().extension() == ".sst") std::fstream(entry.path()).seekp(10'000) << "damage";
  }
  EXPECT_LT(read_pairs(*store).size(), 10'000);
  EXPECT_EQ(store->get_status().get_code(), ErrorCode::kCorruption);
  EXPECT_EQ(sync_store(*store).get_code(), ErrorCode::kCorruption);
  store.reset();
  EXPECT_EQ(open_store(*rocksdb_engine).get_code(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace dcfs::raft
