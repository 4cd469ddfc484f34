// Mutations that are in flight when their session closes.
#include "simulation/system/support/test_client.h"

namespace dcfs {
namespace {

constexpr Duration kNetworkDelay = 5ms;

class SessionClosureTest : public testing::Test {
 protected:
  // A client that is to move the only file of `source` to `target`, which is on another shard.
  struct Mover {
    TestClient client;
    InodeId source = 0;
    InodeId target = 0;
    std::optional<Status> result;
  };

  SessionClosureTest() {
    for (int index = 0; index < 48; ++index) {
      Mover& mover = movers_.emplace_back(TestClient(cluster_), other_.make_directory(fmt::format("source-{}", index)),
                                          other_.make_directory(fmt::format("target-{}", index)));
      EXPECT_TRUE(other_.close(other_.create("file", kWritable, mover.source).handle).is_ok());
    }
    simulator_.set_network_delay(kNetworkDelay, kNetworkDelay);
  }

  static void start_move(Mover& mover, Duration idle_time) {
    mover.client.spawn([&mover, idle_time](FileSystem& files) -> Task<> {
      co_await sleep_for(idle_time);
      proto::Rename::Request request;
      request.set_source_directory_id(mover.source);
      request.set_source_name("file");
      request.set_target_directory_id(mover.target);
      request.set_target_name("file");
      mover.result = co_await files.rename(request);
    });
  }

  static bool is_moved(TestClient& client, const Mover& mover) {
    const bool has_target = client.lookup("file", mover.target).is_ok();
    EXPECT_NE(client.lookup("file", mover.source).is_ok(), has_target);
    return has_target;
  }

  SimulatedCluster cluster_{make_small_stripe_options(1)};
  Simulator& simulator_ = cluster_.get_simulator();
  TestClient other_{cluster_};
  std::deque<Mover> movers_;
};

TEST_F(SessionClosureTest, AMutationSucceedsWheneverItsIdleSessionCloses) {
  Duration idle_time = 1min;
  for (Mover& mover : movers_) {
    ASSERT_FALSE(is_moved(mover.client, mover));
    start_move(mover, idle_time += 70ms);
  }
  simulator_.run_for(idle_time + 5s);
  for (Mover& mover : movers_) {
    EXPECT_EQ(mover.result.value().get_message(), "");
    EXPECT_TRUE(is_moved(mover.client, mover));
  }
}

TEST_F(SessionClosureTest, AMutationHasOneOutcomeWheneverItsClientPausesUntilTheShardClosesTheSession) {
  Duration delay{};
  for (Mover& mover : movers_) {
    ASSERT_FALSE(is_moved(mover.client, mover));
    ASSERT_FALSE(is_moved(other_, mover));
    simulator_.set_host_isolated(mover.client.get_client().host, delay == 0s);
    start_move(mover, 0s);
    simulator_.run_for(delay += kNetworkDelay);
    mover.client.get_client().process->pause();
  }
  simulator_.run_for(6min);
  std::set<bool> outcomes;
  for (Mover& mover : movers_) {
    const bool was_moved = is_moved(other_, mover);
    outcomes.insert(was_moved);
    if (was_moved) {
      ASSERT_TRUE(other_.remove("file", mover.target).is_ok());
      other_.create("file", kReadOnly, mover.source);
    }
    simulator_.set_host_isolated(mover.client.get_client().host, false);
    mover.client.get_client().process->resume();
    simulator_.run_for(2s);
    EXPECT_EQ(mover.result.value().to_errno(), was_moved && mover.result->is_ok() ? 0 : EIO);
    EXPECT_FALSE(is_moved(mover.client, mover));
    EXPECT_FALSE(is_moved(other_, mover));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

}  // namespace
}  // namespace dcfs
