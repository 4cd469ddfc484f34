// Replicas of different releases apply the same log, so a command must keep its effect for good. Each archive in
// recorded_logs has the Raft stores of a server: their whole logs, and the states that its release made from them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "cluster/command_fields.h"
#include "kv/memory_store.h"
#include "manager/state/manager_state.h"
#include "metadata/state/apply.h"
#include "raft/core/raft_storage.h"
#include "runtime/async/event_loop.h"
#include "unit/raft/temporary_directory.h"

namespace dcfs {
namespace {

std::map<std::string, std::string> read_pairs(const KeyValueReader& state) {
  std::map<std::string, std::string> pairs;
  state.scan("", "\xff",
             [&](std::string_view key, std::string_view value) { return pairs.emplace(key, value).second; });
  return pairs;
}

// Returns the level of the last command.
FeatureLevel replay_log(const raft::RaftStorage& storage, RaftGroupId raft_group, MemoryStore& store) {
  manager::ManagerState manager_state(store);
  FeatureLevel level{};
  for (uint64_t index = 1; index <= storage.get_applied_index(); ++index) {
    const auto entry = storage.read_entry(index);
    if (!entry->has_command()) continue;
    if (raft_group == kManagerRaftGroup) {
      auto change = metadata::parse_record<proto::StateChange>(entry->command());
      level = {change.cluster().format_version()};
      EXPECT_TRUE(prepare_logged_command(change, level).is_ok()) << index;
      manager_state.apply(change, store);
    } else {
      auto command = metadata::parse_record<proto::ShardCommand>(entry->command());
      level = {command.format_version()};
      EXPECT_TRUE(prepare_logged_command(command, level).is_ok()) << index;
      metadata::apply_command(get_shard_of_raft_group(raft_group), index, command, store, nullptr);
    }
  }
  return level;
}

void check_replay(std::unique_ptr<KeyValueStore> recorded_store, RaftGroupId raft_group, uint32_t expected_level) {
  const auto storage = *raft::RaftStorage::load(std::move(recorded_store));
  ASSERT_EQ(storage->get_base_index(), 0) << "the log was compacted";
  MemoryStore store;
  EXPECT_EQ(replay_log(*storage, raft_group, store).number, expected_level);
  const auto expected_pairs = read_pairs(storage->get_state());
  for (const auto& [key, value] : expected_pairs) ASSERT_EQ(store.get(key), value) << testing::PrintToString(key);
  EXPECT_EQ(read_pairs(store).size(), expected_pairs.size());
}

class RecordedLogTest : public testing::TestWithParam<uint32_t> {};

// tests/cluster/operations/record_logs.py makes the archive of a new level.
INSTANTIATE_TEST_SUITE_P(Levels, RecordedLogTest, testing::Range(kBaseFeatureLevel.number, kMaxFeatureLevel.number + 1),
                         testing::PrintToStringParamName());

TEST_P(RecordedLogTest, AReplayGivesTheRecordedState) {
  const raft::TemporaryDirectory directory;
  std::filesystem::copy(fmt::format("{}/level-{}", DCFS_RECORDED_LOG_DIRECTORY, GetParam()), directory.get_path(),
                        std::filesystem::copy_options::recursive);
  EventLoop loop("test");
  loop.run_task([&]() -> Task<> {
    const auto engine = *open_rocksdb_engine(directory.get_path());
    const std::vector<std::string> names = *engine->list_stores();
    EXPECT_EQ(names.size(), 3);
    for (const std::string& name : names) {
      auto store = co_await engine->open_store(name);
      SCOPED_TRACE(name);
      check_replay(*std::move(store), std::stoul(name), GetParam());
    }
  });
}

}  // namespace
}  // namespace dcfs
