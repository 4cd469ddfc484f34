#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include "kv/memory_store.h"
#include "simulation/simulator.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs::raft {
namespace {

std::string make_key(uint64_t index) { return fmt::format("k{:08}", index); }

std::vector<std::string> list_keys(const KeyValueReader& reader, uint64_t begin, uint64_t end, size_t max_count) {
  std::vector<std::string> keys;
  reader.scan(make_key(begin), make_key(end), [&](std::string_view key, std::string_view) {
    keys.emplace_back(key);
    return keys.size() < max_count;
  });
  return keys;
}

class TombstoneTest : public testing::Test {
 protected:
  void set_keys(uint64_t begin, uint64_t end, uint64_t stride, bool is_present) {
    WriteBatch batch;
    for (uint64_t index = begin; index < end; index += stride) {
      if (is_present) {
        batch.put(make_key(index), "value");
        model.put(make_key(index), "value");
      } else {
        batch.erase(make_key(index));
        model.erase(make_key(index));
      }
    }
    store->write(batch);
  }

  Simulator simulator{1};
  TemporaryDirectory directory;
  std::unique_ptr<KeyValueEngine> engine = *open_rocksdb_engine(directory.get_path() / "raft");
  std::unique_ptr<KeyValueStore> store =
      *simulator.run_task(simulator.create_process("host"), [&] { return engine->open_store("store"); });
  MemoryStore model;
};

// As a commit does, it scans for the successor of each key that it is about to write.
TEST_F(TombstoneTest, RewritingErasedKeysInAnyOrderStepsOverEachTombstoneOnlyAFewTimes) {
  constexpr uint64_t kKeyCount = 8192;
  constexpr uint64_t kBatchSize = 1024;
  for (const uint64_t stride : {uint64_t{1}, kKeyCount - 1, uint64_t{2731}}) {
    set_keys(0, kKeyCount, 1, true);
    set_keys(0, kKeyCount, 1, false);
    const uint64_t earlier_count = rocksdb::get_perf_context()->internal_delete_skipped_count;
    WriteBatch batch;
    for (uint64_t step = 0; step < kKeyCount; ++step) {
      const uint64_t index = step * stride % kKeyCount;
      list_keys(*store, index, kKeyCount, 1);
      batch.put(make_key(index), "value");
      if (batch.operations.size() < kBatchSize) continue;
      std::ranges::sort(batch.operations, {}, &WriteBatch::Operation::key);
      store->write(std::exchange(batch, {}));
    }
    const uint64_t count = rocksdb::get_perf_context()->internal_delete_skipped_count - earlier_count;
    EXPECT_GT(count, 0) << "stride " << stride;
    EXPECT_LT(count, 40 * kKeyCount) << "stride " << stride;
  }
}

// The dry run of a commit makes the same scans as the commit.
TEST_F(TombstoneTest, APrefetchStepsOverEachTombstoneOnlyAFewTimes) {
  constexpr uint64_t kKeyCount = 2048;
  set_keys(0, kKeyCount + 1, 1, true);
  set_keys(0, kKeyCount, 1, false);
  for (const uint64_t stride : {uint64_t{1}, kKeyCount - 1, uint64_t{683}}) {
    uint64_t count = 0;
    const auto scan_successors = [&](const KeyValueReader& reader) {
      const uint64_t earlier_count = rocksdb::get_perf_context()->internal_delete_skipped_count;
      for (uint64_t step = 0; step < kKeyCount; ++step) {
        ASSERT_EQ(list_keys(reader, step * stride % kKeyCount, 2 * kKeyCount, 2), std::vector{make_key(kKeyCount)});
      }
      count += rocksdb::get_perf_context()->internal_delete_skipped_count - earlier_count;
    };
    simulator.run_task(simulator.create_process(fmt::format("prefetcher-{}", stride)),
                       [&] { return store->prefetch(scan_successors); });
    EXPECT_GT(count, 0) << "stride " << stride;
    EXPECT_LT(count, 40 * kKeyCount) << "stride " << stride;
  }
}

TEST_F(TombstoneTest, ScansMatchAModelWhileRangesAreErasedAndWrittenAgain) {
  constexpr uint64_t kKeyCount = 3000;
  std::mt19937_64& random = simulator.get_random();
  for (int step = 0; step < 20'000; ++step) {
    const uint64_t begin = random() % kKeyCount;
    const uint64_t end = begin + 1 + random() % (kKeyCount >> random() % 8);
    if (const uint64_t choice = random() % 40; choice < 2) {
      set_keys(begin, end, 1 + random() % 200, true);
    } else if (choice == 2) {
      set_keys(begin, end, 1, false);
    } else {
      const size_t max_count = 1 + random() % 20;
      ASSERT_EQ(list_keys(*store, begin, end, max_count), list_keys(model, begin, end, max_count)) << "step " << step;
    }
  }
}

}  // namespace
}  // namespace dcfs::raft
