#include "runtime/rpc/peer_health.h"

#include <gtest/gtest.h>

#include "common/timeouts.h"
#include "simulation/simulator.h"

namespace dcfs {
namespace {

class PeerHealthTest : public testing::Test {
 protected:
  void run(const std::function<Task<>()>& function) { simulator_.run_task(process_, function); }
  // Returns how many times the budget admits `work`.
  int exhaust_budget(ExtraWork work, uint64_t bytes = 0) {
    int count = 0;
    while (health_.get_budget().try_spend(work, bytes)) ++count;
    return count;
  }

  Simulator simulator_{1};
  SimulatedProcess& process_ = simulator_.create_process("host");
  PeerHealth health_;
};

TEST_F(PeerHealthTest, APeerIsSilentFromAnOverdueProbeUntilAnyAnswer) {
  run([&]() -> Task<> {
    health_.record_probe("a");
    EXPECT_FALSE(health_.is_silent("a"));
    co_await sleep_for(timeouts::kMinSilenceTimeout);
    EXPECT_TRUE(health_.is_silent("a"));
    EXPECT_FALSE(health_.is_silent("a", 1ms));
    EXPECT_FALSE(health_.is_silent("b"));
    health_.record_answer("a");
    EXPECT_FALSE(health_.is_silent("a"));
  });
}

TEST_F(PeerHealthTest, ManyOverdueProbesOrSlowAnswersExtendTheSilenceTimeout) {
  run([&]() -> Task<> {
    for (int index = 0; index < 200; ++index) health_.record_probe(std::to_string(index));
    co_await sleep_for(1s);
    EXPECT_FALSE(health_.is_silent("0"));
    for (int index = 1; index < 200; ++index) health_.record_answer(std::to_string(index));
    EXPECT_GE(health_.get_silence_timeout(), 1s);
    co_await sleep_for(timeouts::kMaxSilenceTimeout);
    EXPECT_TRUE(health_.is_silent("0"));
  });
}

TEST_F(PeerHealthTest, RepeatedSilencesOfSeveralLivePeersShowCongestion) {
  run([&]() -> Task<> {
    for (const std::string peer : {"a", "a", "a", "b", "c"}) {
      EXPECT_EQ(health_.estimate_congestion_silence(), 0s);
      health_.record_probe(peer);
      co_await sleep_for(400ms);
      health_.record_answer(peer);
    }
    EXPECT_EQ(health_.estimate_congestion_silence(), 800ms);
    EXPECT_EQ(exhaust_budget(ExtraWork::kHedge, kBlockSize), 0);
    co_await sleep_for(2 * timeouts::kMaxSilenceTimeout);
    EXPECT_EQ(health_.estimate_congestion_silence(), 0s);
  });
}

TEST_F(PeerHealthTest, TheEndOfOneOutageShowsNoCongestion) {
  run([&]() -> Task<> {
    for (int index = 0; index < 6; ++index) health_.record_probe(std::to_string(index));
    co_await sleep_for(1s);
    for (int index = 0; index < 6; ++index) {
      health_.record_answer(std::to_string(index));
      co_await sleep_for(100ms);
    }
    EXPECT_EQ(health_.estimate_congestion_silence(), 0s);
  });
}

TEST_F(PeerHealthTest, HedgesLeaveBudgetForReroutingAndReroutingForRetries) {
  run([&]() -> Task<> {
    EXPECT_GT(exhaust_budget(ExtraWork::kHedge, kBlockSize), 0);
    EXPECT_GE(exhaust_budget(ExtraWork::kReroute, kMiB), 30);
    EXPECT_GE(exhaust_budget(ExtraWork::kRetry), 1000);
    co_await sleep_for(1s);
    EXPECT_EQ(exhaust_budget(ExtraWork::kRetry), 256);
  });
}

TEST_F(PeerHealthTest, QueuedTransfersStopExtraTransfersButNotRetries) {
  run([&]() -> Task<> {
    for (int count = 0; count < 100; ++count) {
      health_.get_budget().record_prompt_transfer(kMiB);
      health_.get_budget().record_queued_transfer(kMiB);
    }
    EXPECT_EQ(exhaust_budget(ExtraWork::kReroute, kBlockSize), 0);
    EXPECT_GT(exhaust_budget(ExtraWork::kRetry), 0);
    co_return;
  });
}

TEST_F(PeerHealthTest, OverloadEmptiesTheBudgetUntilItEnds) {
  run([&]() -> Task<> {
    for (int count = 0; count < 20; ++count) {
      health_.get_budget().record_overload();
      co_await sleep_for(1s);
    }
    EXPECT_EQ(exhaust_budget(ExtraWork::kReroute, kBlockSize), 0);
    co_await sleep_for(timeouts::kMaxSilenceTimeout);
    EXPECT_GT(exhaust_budget(ExtraWork::kReroute, kMiB), 0);
  });
}

}  // namespace
}  // namespace dcfs
