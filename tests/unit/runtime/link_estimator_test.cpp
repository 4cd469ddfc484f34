#include "runtime/flow/link_estimator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace dcfs {
namespace {

constexpr double kCapacity = 50 * kMiB;

// A server that always has fragments for eight peers, on a FIFO link.
class LinkEstimatorTest : public testing::Test {
 protected:
  // Returns the throughput over kCapacity.
  double send_fragments(Duration duration) {
    const uint64_t start_offset = offset_;
    max_queue_delay_ = 0s;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      const uint64_t size = LinkEstimator::compute_fragment_size(estimator_.get_bytes_per_second());
      const auto get_transfer_time = [size](double bytes_per_second) {
        return std::chrono::ceil<Duration>(static_cast<double>(size) / bytes_per_second * 1s);
      };
      const Duration expected_delay = get_transfer_time(estimator_.get_bytes_per_second());
      idle_time_ = std::max(idle_time_, now_) + get_transfer_time(kCapacity);
      max_queue_delay_ = std::max(max_queue_delay_, idle_time_ - now_);
      const Duration& peer_delay = peer_delays_[fragment_count_++ % peer_delays_.size()];
      const Duration delay = idle_time_ - now_ + peer_delay;
      offset_ += size;
      const Duration drain_time = estimator_.record_sample(
          {&peer_delay, size, {offset_, now_ + delay}, delay, std::max<Duration>(delay - expected_delay, 0s)});
      now_ += expected_delay + drain_time;
    }
    return static_cast<double>(offset_ - start_offset) / to_seconds(duration) / kCapacity;
  }

  LinkEstimator estimator_{/*is_server=*/true};
  std::array<Duration, 8> peer_delays_{};
  Duration max_queue_delay_{};

 private:
  TimePoint now_;
  TimePoint idle_time_;
  uint64_t offset_ = 0;
  size_t fragment_count_ = 0;
};

TEST_F(LinkEstimatorTest, FillsTheLinkForAMinuteWithoutAStandingQueue) {
  send_fragments(1s);
  EXPECT_GT(send_fragments(1min), 0.95);
  EXPECT_LT(max_queue_delay_, 4ms);
}

TEST_F(LinkEstimatorTest, IgnoresTheQueuesOfSomePeers) {
  peer_delays_[0] = peer_delays_[1] = peer_delays_[5] = 30ms;
  send_fragments(1s);
  EXPECT_GT(send_fragments(10s), 0.95);
}

TEST_F(LinkEstimatorTest, DoesNotYieldToAQueueThatADrainLeavesAsItIs) {
  send_fragments(1s);
  peer_delays_.fill(30ms);
  EXPECT_GT(send_fragments(10s), 0.8);
}

}  // namespace
}  // namespace dcfs
