#include "runtime/flow/extra_work_budget.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "common/timeouts.h"
#include "runtime/async/executor.h"

namespace dcfs {
namespace {

constexpr uint64_t kControlReserve = 8 * kMiB;
constexpr uint64_t kRerouteReserve = 40 * kMiB;
constexpr uint64_t kMaxBalance = 168 * kMiB;
constexpr double kRefillBytesPerSecond = 2 * kMiB;
// The balance falls once a third of the transfers are queued, which random arrivals reach at about 65% utilization.
constexpr uint64_t kQueuedTransferWeight = 2;

struct Price {
  uint64_t get_cost(uint64_t bytes) const { return fixed_cost + cost_per_byte * bytes; }

  uint64_t fixed_cost = 0;
  uint64_t cost_per_byte = 1;
  uint64_t reserve = 0;  // The balance that must remain.
};

// Indexed by ExtraWork. Most hedges gain little, so they may add only 1/32 to the traffic.
constexpr auto kPrices = std::to_array<Price>({{.fixed_cost = 8 * kKiB},
                                               {.fixed_cost = 2 * kKiB, .reserve = kControlReserve / 2},
                                               {.reserve = kControlReserve},
                                               {.cost_per_byte = 32, .reserve = kRerouteReserve}});

}  // namespace

bool ExtraWorkBudget::try_spend(ExtraWork work, uint64_t bytes) {
  const Price& price = kPrices[static_cast<size_t>(work)];
  const std::scoped_lock lock(mutex_);
  refill();
  if (balance_ < price.reserve + price.get_cost(bytes)) return false;
  balance_ -= price.get_cost(bytes);
  return true;
}

void ExtraWorkBudget::record_prompt_transfer(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  balance_ = std::min(kMaxBalance, balance_ + bytes);
}

void ExtraWorkBudget::record_queued_transfer(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  refill();
  if (balance_ > kControlReserve) balance_ -= std::min(balance_ - kControlReserve, kQueuedTransferWeight * bytes);
}

// Unlike a drain by bytes, this is as quick in a slow cluster as in a fast one.
void ExtraWorkBudget::record_overload() {
  const std::scoped_lock lock(mutex_);
  overload_end_time_ = get_time() + timeouts::kMaxSilenceTimeout;
  if (balance_ > kControlReserve) balance_ = std::midpoint(balance_, kControlReserve);
}

void ExtraWorkBudget::refill() {
  const TimePoint now = get_time();
  const Duration elapsed = std::max(now - refill_time_.value_or(now), Duration::zero());
  refill_time_ = now;
  const uint64_t limit = now < overload_end_time_ ? kControlReserve : kRerouteReserve;
  if (balance_ >= limit) return;
  balance_ = std::min(limit, balance_ + static_cast<uint64_t>(kRefillBytesPerSecond * to_seconds(elapsed)));
}

}  // namespace dcfs
