#include <gtest/gtest.h>

#include "raft/core/raft_storage.h"
#include "simulation/raft/raft_cluster.h"

namespace dcfs::raft {
namespace {

// Adds uncommitted entries of `term` to the log of a server that is stopped.
void append_entries(RaftCluster& cluster, ServerId server_id, uint64_t term, size_t count, size_t size) {
  SimulatedKeyValueEngine& engine = cluster.get_engine(server_id);
  cluster.get_simulator().run_task(cluster.get_process(server_id), [&]() -> Task<> {
    const auto storage = *RaftStorage::load(*co_await engine.open_store(engine.list_stores()->front()));
    proto::RaftHardState hard_state = storage->get_hard_state();
    hard_state.set_term(term);
    storage->save_hard_state(hard_state);
    Entry entry;
    entry.set_term(term);
    entry.set_command(std::string(size, 'x'));
    storage->write_entries(storage->get_last_index() + 1, std::vector(count, entry));
    EXPECT_TRUE((co_await storage->sync()).is_ok());
  });
}

// After a power cut, server 0 has the best log. It accepts connections, but can open none.
class DisconnectedVoterTest : public testing::TestWithParam<uint64_t> {
 protected:
  DisconnectedVoterTest() {
    for (ServerId id = 0; id < RaftCluster::kVoterCount; ++id) cluster.crash_server(id);
  }

  bool elect_leader(Duration timeout) {
    for (ServerId id = 0; id < RaftCluster::kVoterCount; ++id) {
      cluster.get_simulator().set_address_blocked(cluster.get_process(0).get_host(),
                                                  cluster.get_process(id).get_host() + ":1", true);
      cluster.start_server(id);
    }
    return cluster.wait_for_leader(timeout, term).has_value();
  }

  RaftCluster cluster{GetParam()};
  const uint64_t term = cluster.get_leader_term();
};

INSTANTIATE_TEST_SUITE_P(Seeds, DisconnectedVoterTest, testing::Range<uint64_t>(0, 10));

TEST_P(DisconnectedVoterTest, TheOthersCopyALongSuffixInParts) {
  append_entries(cluster, 0, term, 5, 50 * kKiB);
  EXPECT_TRUE(elect_leader(3s));
}

TEST_P(DisconnectedVoterTest, ItIsOmittedIfTheOthersCannotCopyItsEntries) {
  append_entries(cluster, 0, term + 1, 1, 10);
  for (ServerId id = 1; id < RaftCluster::kVoterCount; ++id) append_entries(cluster, id, term, 1, 10);
  EXPECT_TRUE(elect_leader(20s));
}

}  // namespace
}  // namespace dcfs::raft
