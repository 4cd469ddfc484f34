#include "storage/rebuild/fetch_balancer.h"

#include <gmock/gmock.h>

namespace dcfs::storage {
namespace {

Task<Result<FetchedStripe>> fetch_nothing() { co_return FetchedStripe(); }

TEST(FetchBalancerTest, MovesAFetchOnlyToAThreadWithClearlyFewer) {
  std::vector<size_t> thread_indexes;
  FetchBalancer balancer(3, [&](size_t thread_index, bool is_local, const FetchRequest&) {
    EXPECT_EQ(is_local, thread_index == 1);
    thread_indexes.push_back(thread_index);
    return fetch_nothing();
  });
  // The cancelled fetches of the first round must not count in the second.
  for (int round = 0; round < 2; ++round) {
    thread_indexes.clear();
    std::vector<Task<Result<FetchedStripe>>> fetches;
    while (fetches.size() < 7) fetches.push_back(balancer.start_fetch(1, {}));
    EXPECT_THAT(thread_indexes, testing::ElementsAre(1, 1, 2, 0, 1, 2, 0));
  }
}

}  // namespace
}  // namespace dcfs::storage
