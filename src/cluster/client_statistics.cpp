#include "cluster/client_statistics.h"

#include <algorithm>
#include <numeric>

namespace dcfs {
namespace {

constexpr int kBucketCount = kLatencyBounds.size() + 1;

uint64_t get_bucket(const proto::OperationStatistics& statistics, int index) {
  return index < statistics.latency_counts_size() ? statistics.latency_counts(index) : 0;
}

void add_to_bucket(proto::OperationStatistics& statistics, int index, uint64_t count) {
  auto& counts = *statistics.mutable_latency_counts();
  if (index >= counts.size()) counts.Resize(index + 1, 0);
  counts[index] += count;
}

void add_operations(proto::OperationStatistics& totals, const proto::OperationStatistics& addend) {
  for (int index = 0; index < kBucketCount; ++index) add_to_bucket(totals, index, get_bucket(addend, index));
  totals.set_total_latency_us(totals.total_latency_us() + addend.total_latency_us());
  totals.set_error_count(totals.error_count() + addend.error_count());
  totals.set_transferred_bytes(totals.transferred_bytes() + addend.transferred_bytes());
}

}  // namespace

uint32_t find_metadata_operation(std::string_view method_name) {
  const auto* operation = std::ranges::find(kMetadataOperations, method_name.substr(method_name.rfind('.') + 1),
                                            &MetadataOperation::method_name);
  return operation == kMetadataOperations.end() ? 0 : operation - kMetadataOperations.begin();
}

void record_operation(proto::OperationStatistics& statistics, Duration latency, uint64_t transferred_bytes,
                      bool has_failed) {
  add_to_bucket(statistics, std::ranges::lower_bound(kLatencyBounds, latency) - kLatencyBounds.begin(), 1);
  statistics.set_total_latency_us(statistics.total_latency_us() + latency / 1us);
  statistics.set_error_count(statistics.error_count() + (has_failed ? 1 : 0));
  statistics.set_transferred_bytes(statistics.transferred_bytes() + transferred_bytes);
}

uint64_t count_operations(const proto::OperationStatistics& statistics) {
  return std::reduce(statistics.latency_counts().begin(), statistics.latency_counts().end());
}

std::optional<Duration> estimate_latency_quantile(const proto::OperationStatistics& statistics, double quantile) {
  double rank = quantile * count_operations(statistics);
  if (rank == 0) return std::nullopt;
  Duration lower_bound = 0s;
  for (int index = 0; const Duration upper_bound : kLatencyBounds) {
    const auto count = static_cast<double>(get_bucket(statistics, index++));
    if (rank <= count) return lower_bound + std::chrono::round<Duration>((upper_bound - lower_bound) * (rank / count));
    rank -= count;
    lower_bound = upper_bound;
  }
  return lower_bound;
}

void add_statistics(proto::ClientStatistics& totals, const proto::ClientStatistics& addend) {
  add_operations(*totals.mutable_reads(), addend.reads());
  add_operations(*totals.mutable_writes(), addend.writes());
  add_operations(*totals.mutable_syncs(), addend.syncs());
  for (const auto& [index, calls] : addend.metadata_calls())
    add_operations((*totals.mutable_metadata_calls())[index < kMetadataOperations.size() ? index : 0], calls);
}

proto::OperationStatistics compute_increase(const proto::OperationStatistics& previous,
                                            const proto::OperationStatistics& current) {
  bool was_reset = false;
  const auto subtract = [&was_reset](uint64_t minuend, uint64_t subtrahend) {
    was_reset |= minuend < subtrahend;
    return minuend - subtrahend;
  };
  proto::OperationStatistics increase;
  for (int index = 0; index < kBucketCount; ++index) {
    increase.add_latency_counts(subtract(get_bucket(current, index), get_bucket(previous, index)));
  }
  increase.set_total_latency_us(subtract(current.total_latency_us(), previous.total_latency_us()));
  increase.set_error_count(subtract(current.error_count(), previous.error_count()));
  increase.set_transferred_bytes(subtract(current.transferred_bytes(), previous.transferred_bytes()));
  return was_reset ? current : increase;
}

}  // namespace dcfs
