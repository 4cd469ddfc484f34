#include "bench/faults/round_checker.h"

#include <set>

#include "bench/history/history_checker.h"
#include "bench/history/write_pattern.h"

namespace dcfs::bench {
namespace {

constexpr history::LatencyLimits kLatencyLimits{.client_fault_delay = 3s};
constexpr Duration kFirstClockErrorStep = 250us;

using history::History;
using history::Operation;
using history::OperationType;

constexpr size_t kMaxPrintedViolationsPerRound = 6;

// write(2) does not return the offset of an append, so it is taken from a read. An append that no read returned is
// moved beyond any real size: if it was synced, the read-back then shows a file that is too small.
void resolve_append_offsets(History& history) {
  constexpr uint64_t kUnreachableOffset = uint64_t{1} << 60;
  std::map<history::WriteId, uint64_t> offsets;
  for (const Operation& operation : history.operations) {
    for (const history::DataRun& run : operation.runs) offsets.emplace(run.write_id, run.write_offset);
  }
  for (Operation& operation : history.operations) {
    if (operation.type != OperationType::kAppend || !operation.has_succeeded()) continue;
    const auto [position, is_new] = offsets.emplace(operation.write_id, kUnreachableOffset);
    operation.offset = position->second;
    if (is_new) operation.type = OperationType::kWrite;
  }
}

// The workload does not record the creation of the directories that it works in.
void add_fixed_directories(History& history) {
  std::set<InodeId> directories;
  for (const Operation& operation : history.operations) {
    directories.insert({operation.entry.directory, operation.target.directory});
    if (operation.type == OperationType::kList) directories.insert(operation.inode);
  }
  directories.erase(0);
  for (const InodeId directory : directories) {
    Operation& operation = history.operations.emplace_back();
    operation.type = OperationType::kCreateDirectory;
    operation.end_time = operation.start_time;
    operation.entry = {history.root_directory, std::to_string(directory)};
    operation.inode = directory;
  }
}

const char* get_category(const Operation& operation) {
  switch (operation.type) {
    case OperationType::kRead:
      return operation.is_file_complete ? "read" : "read_during_writes";
    case OperationType::kWrite:
    case OperationType::kAppend:
    case OperationType::kTruncate:
      return "write";
    case OperationType::kSync:
      return "fsync";
    default:
      return "namespace";
  }
}

bool overlaps(const history::Outage& outage, const Operation& operation) {
  return outage.client.value_or(operation.client) == operation.client && outage.start_time <= operation.end_time &&
         operation.start_time <= outage.end_time;
}

// If a later request of a call fails, read(2) returns the bytes of the earlier ones. That is no end of the file.
void shorten_interrupted_reads(History& history) {
  for (Operation& operation : history.operations) {
    const auto is_interrupting = [&](const history::Outage& outage) {
      return outage.may_fail_operations && overlaps(outage, operation);
    };
    if (operation.runs.empty() || std::ranges::none_of(history.outages, is_interrupting)) continue;
    // The kernel can split a vectored call inside a cell, whose first bytes cannot be decoded.
    history::DataRun& last_run = operation.runs.back();
    last_run.length = align_down(last_run.length, history::kCellSize);
    if (last_run.length == 0) operation.runs.pop_back();
    operation.length = operation.get_read_end() - operation.offset;
  }
}

}  // namespace

bool RoundChecker::check_round(uint64_t round, History history) {
  add_statistics(history);
  shorten_interrupted_reads(history);
  resolve_append_offsets(history);
  add_fixed_directories(history);
  // An order that fits a smaller clock error fits the whole one too, and is much easier to find.
  bool has_namespace_order = false;
  for (Duration added_time{}; added_time < clock_error_;) {
    has_namespace_order = has_namespace_order || history::has_evident_namespace_order(history);
    const Duration step = std::min(std::max(added_time, kFirstClockErrorStep), clock_error_ - added_time);
    for (Operation& operation : history.operations) {
      if (operation.start_time != TimePoint() && operation.has_returned()) operation.end_time += step;
    }
    added_time += step;
  }
  const std::vector<history::Violation> violations =
      history::check_history(history, kLatencyLimits, has_namespace_order);
  for (size_t index = 0; index < violations.size(); ++index) {
    const auto& [promise, description] = violations[index];
    ++violation_counts_[promise];
    if (index >= kMaxPrintedViolationsPerRound) continue;
    run_.report_progress(fmt::format("VIOLATION of {} in round {}: {}", promise, round, description));
  }
  ++round_count_;
  return violations.empty();
}

Status RoundChecker::get_status() const {
  if (violation_counts_.empty()) return {};
  return make_error(ErrorCode::kCorruption, "violations by promise: {}", nlohmann::json(violation_counts_).dump());
}

nlohmann::ordered_json RoundChecker::make_report() const {
  nlohmann::ordered_json report{{"violations", violation_counts_},
                                {"rounds", round_count_},
                                {"read_bytes", read_bytes_},
                                {"written_bytes", written_bytes_},
                                {"failed_operations", failure_count_}};
  for (const auto& [category, statistics] : statistics_) {
    report["operations"][category] = {{"count", statistics.count}, {"longest_seconds", to_seconds(statistics.longest)}};
  }
  return report;
}

void RoundChecker::add_statistics(const History& history) {
  for (const Operation& operation : history.operations) {
    if (operation.start_time == TimePoint()) continue;
    if (!operation.has_known_outcome()) {
      ++failure_count_;
      continue;
    }
    Statistics& statistics = statistics_[get_category(operation)];
    ++statistics.count;
    const Duration latency = operation.end_time - operation.start_time;
    const auto is_delaying = [&](const history::Outage& outage) { return overlaps(outage, operation); };
    if (latency > statistics.longest && std::ranges::none_of(history.outages, is_delaying))
      statistics.longest = latency;
    if (operation.type == OperationType::kRead) {
      read_bytes_ += operation.get_read_end() - operation.offset;
    } else {
      written_bytes_ += operation.length;
    }
  }
}

}  // namespace dcfs::bench
