#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "placement/space.h"
#include "placement/table_shape.h"

namespace dcfs::placement {
namespace {

using Capacities = std::vector<uint64_t>;

constexpr uint64_t kSeedCount = 300;
constexpr uint64_t kPieceSize = 1 << 20;

struct RandomCluster {
  explicit RandomCluster(uint64_t seed) : random(seed) {
    capacities.resize(2 * parity_count + 1 + random() % 16);
    std::ranges::generate(capacities, [this] { return draw_capacity(); });
  }

  uint64_t draw_capacity() { return std::array{4, 30, 60, 60, 60, 64, 120, 500}[random() % 8] * kPieceSize; }
  SpaceBudget compute_budget() const { return {capacities, data_count, parity_count}; }
  uint32_t get_width() const { return get_group_width(data_count, parity_count, capacities.size()); }
  ShapeUsage make_usage(double data_bytes, uint32_t width) const {
    return {width, parity_count, data_bytes * width / (width - parity_count), data_bytes};
  }
  // Returns the most file bytes that fit as stripes of one width, each put in the domains with the most space.
  double fill_domains(const Capacities& domains) const {
    uint64_t max_bytes = 0;
    for (uint32_t width = parity_count + 1; width <= get_width(); ++width) {
      uint64_t bytes = 0;
      for (Capacities free_bytes = domains;; bytes += (width - parity_count) * kPieceSize) {
        std::ranges::sort(free_bytes, std::greater{});
        if (free_bytes[width - 1] < kPieceSize) break;
        for (uint32_t index = 0; index < width; ++index) free_bytes[index] -= kPieceSize;
      }
      max_bytes = std::max(max_bytes, bytes);
    }
    return max_bytes;
  }

  std::mt19937_64 random;
  const uint32_t data_count = 1 + random() % 12;
  const uint32_t parity_count = 2 + random() % 2;
  Capacities capacities;
};

double get_free_bytes(const SpaceBudget& budget, const ShapeUsage& usage) {
  return budget.get_free_bytes(usage.raw_bytes, {&usage, 1});
}

TEST(SpaceBudgetPropertyTest, TheBudgetFitsAfterAnyLossAndWastesNoSpace) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RandomCluster cluster(seed);
    const double total_bytes = cluster.compute_budget().get_total_bytes();
    const double rounding_bytes = cluster.data_count * kPieceSize;
    Capacities order = cluster.capacities;
    std::ranges::sort(order, std::greater{});
    const auto fill_survivors = [&] {
      return cluster.fill_domains({order.begin() + cluster.parity_count, order.end()});
    };
    EXPECT_GE(total_bytes + 1, kFillAfterRebuild * fill_survivors());
    for (int draw = 0; draw < 8; ++draw) {
      ASSERT_LE(total_bytes, kFillAfterRebuild * (fill_survivors() + rounding_bytes));
      std::ranges::shuffle(order, cluster.random);
    }
  }
}

TEST(SpaceBudgetPropertyTest, StoredAndFreeBytesSumToTheTotalAtAnyWidth) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RandomCluster cluster(seed);
    const SpaceBudget budget = cluster.compute_budget();
    const double data_bytes = budget.get_total_bytes() * (cluster.random() % 100) / 100;
    EXPECT_NEAR(data_bytes + get_free_bytes(budget, cluster.make_usage(data_bytes, cluster.get_width())),
                budget.get_total_bytes(), 1);
    // The stripes of an earlier code.
    const uint32_t width = cluster.data_count + cluster.parity_count + 1 + cluster.random() % 8;
    EXPECT_NEAR(data_bytes + get_free_bytes(budget, cluster.make_usage(data_bytes, width)), budget.get_total_bytes(),
                1);
  }
}

TEST(SpaceBudgetPropertyTest, AddingCapacityLowersNeitherTotalNorFreeBytes) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    RandomCluster cluster(seed);
    const ShapeUsage usage = cluster.make_usage(0.9 * cluster.compute_budget().get_total_bytes(), cluster.get_width());
    for (int step = 0; step < 10; ++step) {
      const SpaceBudget old_budget = cluster.compute_budget();
      if (cluster.random() % 2 == 0) {
        cluster.capacities.push_back(cluster.draw_capacity());
      } else {
        cluster.capacities[cluster.random() % cluster.capacities.size()] += cluster.draw_capacity();
      }
      const SpaceBudget budget = cluster.compute_budget();
      ASSERT_GE(budget.get_total_bytes(), old_budget.get_total_bytes());
      ASSERT_GE(get_free_bytes(budget, usage) + 1, get_free_bytes(old_budget, usage));
    }
  }
}

TEST(SpaceBudgetTest, EqualDomainsReserveOneForEachParityPiece) {
  for (uint32_t count = 5; count <= 40; ++count) {
    EXPECT_NEAR(SpaceBudget(Capacities(count, kPieceSize), 8, 2).get_fill_limit(), 0.93 * (count - 2) / count, 1e-4);
  }
}

TEST(SpaceBudgetTest, MoreParityIsChargedBeforeTheRewrite) {
  const SpaceBudget budget(Capacities(14, 1000), 8, 3);
  const ShapeUsage usage{.width = 10, .parity_count = 2, .raw_bytes = 5000, .data_bytes = 4000};
  EXPECT_NEAR(get_free_bytes(budget, usage), budget.get_total_bytes() - 4000, 1);
}

}  // namespace
}  // namespace dcfs::placement
