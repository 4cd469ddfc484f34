#pragma once

#include <set>

#include "simulation/system/support/simulated_cluster.h"

namespace dcfs::faults {

// Checks the rack limit of each stripe when the first replica of its shard applies its commit.
class CommitChecker {
 public:
  // Observes the servers that `cluster` has now.
  explicit CommitChecker(SimulatedCluster& cluster);
  ~CommitChecker();

  Status get_result() const;

 private:
  void check_batch(const WriteBatch& batch);

  SimulatedCluster& cluster_;
  std::set<StripeId> checked_stripes_;
  Status first_violation_;
};

}  // namespace dcfs::faults
