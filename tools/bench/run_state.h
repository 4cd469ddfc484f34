#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <string>
#include <vector>

#include "common/status.h"

namespace dcfs::bench {

// The clock, the progress output and the failures of one benchmark run. Thread-safe.
class RunState {
 public:
  // Makes SIGINT and SIGTERM abort the run, so that it still cleans up.
  RunState();

  // Seconds since the run began.
  double get_seconds() const;
  void sleep_until(double seconds) const;
  // Sleeps in short steps until `predicate` holds. Returns false if the run was aborted or `deadline` passed.
  bool wait_until(const auto& predicate, double deadline) const {
    while (!predicate()) {
      if (is_aborted() || get_seconds() >= deadline) return false;
      sleep_until(get_seconds() + 0.01);
    }
    return true;
  }

  // Prints a line to standard error.
  void report_progress(std::string_view message) const;
  // Ignores success. kCorruption counts as wrong data, and any other error as a failed operation. Both abort the run.
  void record(const Status& status);
  bool is_aborted() const;

  uint64_t get_wrong_read_count() const { return wrong_read_count_; }
  uint64_t get_failed_operation_count() const { return failed_operation_count_; }
  // Returns the first failure, or an error if a signal aborted the run.
  Status get_status() const;

 private:
  const std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
  std::atomic<uint64_t> wrong_read_count_ = 0;
  std::atomic<uint64_t> failed_operation_count_ = 0;
  mutable std::mutex mutex_;
  Status first_failure_;
};

}  // namespace dcfs::bench
