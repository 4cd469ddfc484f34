#pragma once

#include <nlohmann/json.hpp>

#include "bench/history/history.h"
#include "bench/run_state.h"

namespace dcfs::bench {

// Checks the workload's rounds against the promises, and sums up their operations.
class RoundChecker {
 public:
  // Two clients' clocks differ by at most `clock_error`.
  RoundChecker(const RunState& run, Duration clock_error) : run_(run), clock_error_(clock_error) {}

  // Prints the violations, and returns true if there are none.
  bool check_round(uint64_t round, history::History history);
  // Returns an error if any round had a violation.
  Status get_status() const;
  nlohmann::ordered_json make_report() const;

 private:
  struct Statistics {
    uint64_t count = 0;
    Duration longest{};  // Of those that overlap no outage of their client.
  };

  void add_statistics(const history::History& history);

  const RunState& run_;
  const Duration clock_error_;
  std::map<std::string, Statistics> statistics_;
  std::map<std::string, uint64_t> violation_counts_;  // By promise.
  uint64_t round_count_ = 0;
  uint64_t failure_count_ = 0;
  uint64_t read_bytes_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace dcfs::bench
