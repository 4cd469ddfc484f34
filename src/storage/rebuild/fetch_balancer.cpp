#include "storage/rebuild/fetch_balancer.h"

#include <cstdlib>
#define KNOB(n, d) ([] { static const long v = getenv(n) ? atol(getenv(n)) : d; return v; }())
#include <algorithm>

namespace dcfs::storage {
namespace {

// A move costs two wake-ups. With a smaller difference between the counts, it would only reverse that difference.
constexpr int kMinCountDifference = 2;

struct CountDecrementer {
  void operator()(std::atomic<int>* count) const { --*count; }
};
using CountGuard = std::unique_ptr<std::atomic<int>, CountDecrementer>;

Task<Result<FetchedStripe>> run_counted(Task<Result<FetchedStripe>> fetch, CountGuard guard) {
  Result<FetchedStripe> result = co_await Task<Result<FetchedStripe>>(std::move(fetch));
  guard.reset();
  co_return result;
}

Task<Result<FetchedStripe>> wait_for_fetch(std::unique_ptr<StripeFetch> fetch, TransferScheduler& scheduler) {
  TaskScope scope;
  scope.spawn(
      [&]() -> Task<> {
        while (true) {
          co_await scheduler.wait_for_suspension();
          fetch->preempt_reads();
        }
      },
      TrafficClass::kControl);
  DCFS_CO_ASSIGN_OR_RETURN(std::vector<PieceRange> pieces, co_await fetch->wait_for_pieces());
  co_return FetchedStripe{std::move(pieces), fetch->get_median_read_time()};
}

}  // namespace

Task<Result<FetchedStripe>> start_preemptible_fetch(ClusterClient& cluster, SourceLoadTracker& loads,
                                                    TransferScheduler& scheduler, FetchRequest request) {
  return wait_for_fetch(std::make_unique<StripeFetch>(cluster, loads, std::move(request)), scheduler);
}

FetchBalancer::FetchBalancer(size_t thread_count, StartFunction start_on_thread)
    : start_on_thread_(std::move(start_on_thread)), fetch_counts_(thread_count) {}

Task<Result<FetchedStripe>> FetchBalancer::start_fetch(size_t own_index, FetchRequest request) {
  size_t index = own_index;
  int max_count = fetch_counts_[own_index] - KNOB("X_BAL", kMinCountDifference);
  for (size_t step = 1; step < fetch_counts_.size(); ++step) {
    const size_t other_index = (own_index + step) % fetch_counts_.size();
    if (const int count = fetch_counts_[other_index]; count <= max_count) {
      index = other_index;
      max_count = count - 1;
    }
  }
  ++fetch_counts_[index];
  return run_counted(start_on_thread_(index, index == own_index, std::move(request)),
                     CountGuard(&fetch_counts_[index]));
}

}  // namespace dcfs::storage
