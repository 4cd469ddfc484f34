#include "bench/run_state.h"

#include <csignal>
#include <thread>

#include "common/units.h"

namespace dcfs::bench {
namespace {

std::atomic<bool> was_interrupted = false;

}  // namespace

RunState::RunState() {
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { was_interrupted = true; });
}

double RunState::get_seconds() const { return to_seconds(std::chrono::steady_clock::now() - start_); }

void RunState::sleep_until(double seconds) const {
  std::this_thread::sleep_until(start_ + std::chrono::duration<double>(seconds));
}

void RunState::report_progress(std::string_view message) const {
  fmt::print(stderr, "[{:6.1f} s] {}\n", get_seconds(), message);
}

void RunState::record(const Status& status) {
  if (status.is_ok()) return;
  const std::lock_guard lock(mutex_);
  ++(status.get_code() == ErrorCode::kCorruption ? wrong_read_count_ : failed_operation_count_);
  if (!first_failure_.is_ok()) return;
  first_failure_ = status;
  report_progress("FAILED: " + status.get_message());
}

bool RunState::is_aborted() const { return was_interrupted || wrong_read_count_ + failed_operation_count_ > 0; }

Status RunState::get_status() const {
  const std::lock_guard lock(mutex_);
  if (was_interrupted) return {ErrorCode::kInterrupted, "the benchmark was interrupted"};
  return first_failure_;
}

}  // namespace dcfs::bench
