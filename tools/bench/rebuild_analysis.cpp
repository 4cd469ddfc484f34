#include "bench/rebuild_analysis.h"

#include <algorithm>
#include <numeric>

namespace dcfs::bench {
namespace {

// A small file has one data piece and two parity pieces, of one block each. A drive transfers a block per operation,
// and rebuilding one piece takes three: its read, its write and its index record.
constexpr double kPiecesPerSmallFile = 3;
constexpr double kOperationsPerSmallPiece = 3;

struct SurvivorLoad {
  std::vector<double> server_bytes;
  std::vector<double> drive_bytes;
  uint64_t lost_used_bytes = 0;
  double read_bytes = 0;
};

SurvivorLoad measure_survivors(const ClusterStatus& before, const ClusterStatus& after) {
  const auto get_bytes = [](const auto& drive) {
    return get_rebuild_read_bytes(drive) + get_rebuild_written_bytes(drive);
  };
  SurvivorLoad load;
  for (int server_index = 0; server_index < before.servers_size(); ++server_index) {
    const auto& old_drives = before.servers(server_index).drives();
    const auto& new_drives = after.servers(server_index).drives();
    std::optional<double> server_bytes;
    for (int index = 0; index < std::min(old_drives.size(), new_drives.size()); ++index) {
      if (new_drives[index].state() != proto::UP) {
        load.lost_used_bytes += std::max(old_drives[index].used_bytes(), new_drives[index].used_bytes());
        continue;
      }
      load.drive_bytes.push_back(get_bytes(new_drives[index]) - get_bytes(old_drives[index]));
      load.read_bytes += get_rebuild_read_bytes(new_drives[index]) - get_rebuild_read_bytes(old_drives[index]);
      server_bytes = server_bytes.value_or(0) + load.drive_bytes.back();
    }
    if (server_bytes) load.server_bytes.push_back(*server_bytes);
  }
  return load;
}

double compute_imbalance(const std::vector<double>& loads) {
  return std::ranges::max(loads) * loads.size() / std::reduce(loads.begin(), loads.end());
}

double interpolate_cpu_seconds(const std::vector<StatusSample>& samples, double time) {
  const auto next = std::ranges::lower_bound(samples, time, {}, &StatusSample::time);
  if (next == samples.begin()) return next->server_cpu_seconds;
  const auto previous = std::prev(next);
  if (next == samples.end()) return previous->server_cpu_seconds;
  return std::lerp(previous->server_cpu_seconds, next->server_cpu_seconds,
                   (time - previous->time) / (next->time - previous->time));
}

Traffic compute_rebuild_traffic(double read_factor, double large_piece_bytes, double small_piece_bytes) {
  const double link_bytes = read_factor * large_piece_bytes + small_piece_bytes;
  return {(read_factor + 1) * large_piece_bytes + kOperationsPerSmallPiece * small_piece_bytes, link_bytes, link_bytes};
}

std::optional<BandwidthLimit> compute_rebuild_limit(const RideThroughOptions& options, const RideThroughRecord& record,
                                                    Interval interval, Traffic traffic) {
  return compute_limit(options, record, *record.status_after, interval, traffic,
                       measure_client_transfers(record, interval));
}

bool is_critical(const StatusSample& sample) { return sample.two_pieces_lost_count > 0; }

// The limit allows each stripe only one rebuilt piece, although it regains two.
std::optional<RebuildAnalysis::SecondLoss> analyze_second_loss(const RideThroughOptions& options,
                                                               const RideThroughRecord& record) {
  const auto first = std::ranges::find_if(record.statuses, is_critical);
  const auto end = std::find_if(record.statuses.rbegin(), record.statuses.rend(), is_critical).base();
  if (first == record.statuses.end() || end == record.statuses.end()) return std::nullopt;
  const Interval interval{first->time, end->time};
  const double piece_size = static_cast<double>(first->rebuild_remaining_bytes) /
                            (first->one_piece_lost_count + 2 * first->two_pieces_lost_count);
  const Traffic traffic =
      compute_rebuild_traffic(record.layout.data_count, first->two_pieces_lost_count * piece_size, 0);
  return {{first->two_pieces_lost_count, interval.get_duration(),
           compute_rebuild_limit(options, record, interval, traffic)}};
}

}  // namespace

double measure_excess_cpu_seconds(const RideThroughRecord& record, Interval interval) {
  const auto measure_total = [&](Interval phase) {
    return interpolate_cpu_seconds(record.statuses, phase.end) - interpolate_cpu_seconds(record.statuses, phase.begin);
  };
  const double healthy_seconds = record.healthy.get_duration();
  const double reader_core_count = healthy_seconds > 0 ? measure_total(record.healthy) / healthy_seconds : 0;
  const auto measure_beyond_readers = [&](Interval phase) {
    return measure_total(phase) - reader_core_count * phase.get_duration();
  };
  const double checkpoint_count = compute_overlap_fraction(record.failure_checkpoint, interval) +
                                  compute_overlap_fraction(record.rebuild_checkpoint, interval);
  const double restore_count = compute_overlap_fraction(record.rebuild_restore, interval);
  return measure_beyond_readers(interval) - checkpoint_count * measure_beyond_readers(record.healthy_checkpoint) -
         restore_count * measure_beyond_readers(record.healthy_restore);
}

RebuildAnalysis analyze_rebuild(const RideThroughOptions& options, const RideThroughRecord& record) {
  const SurvivorLoad load = measure_survivors(*record.status_before, *record.status_after);
  RebuildAnalysis analysis;
  // Pieces that were deleted before their turn are not lost, and rebuilding a piece twice earns nothing.
  analysis.lost_bytes =
      std::min(load.lost_used_bytes, record.status_after->rebuilt_bytes() - record.status_before->rebuilt_bytes());
  analysis.read_amplification = load.read_bytes / analysis.lost_bytes;
  for (const auto& [id, series] : record.activities) {
    const Interval interval{record.grace.begin, record.statuses.back().time};
    analysis.link_amplification += series.measure_interval(interval)[kRebuildReceivedBytes] / analysis.lost_bytes;
  }
  analysis.server_imbalance = compute_imbalance(load.server_bytes);
  analysis.drive_imbalance = compute_imbalance(load.drive_bytes);

  const auto first = std::ranges::lower_bound(record.statuses, record.rebuild.begin, {}, &StatusSample::time);
  auto last = first;
  for (auto sample = first; sample + 1 < record.statuses.end() && sample->time < record.rebuild.end; ++sample) {
    analysis.lost_piece_count = std::max(analysis.lost_piece_count, sample->one_piece_lost_count);
    if (sample->rebuild_remaining_bytes > 0) last = sample + 1;
  }
  analysis.data_seconds = last->time - first->time;
  if (first->server_cpu_seconds > 0)
    analysis.cpu_seconds = measure_excess_cpu_seconds(record, {first->time, last->time});

  // The servers of one rack count as one loss.
  if (record.lost_servers.size() > 1 &&
      (options.second_loss_delay > 0s || std::ranges::any_of(record.statuses, is_critical))) {
    analysis.second_loss = analyze_second_loss(options, record);
    return analysis;
  }
  const double small_piece_bytes = kPiecesPerSmallFile * options.small_file_count * kSmallFileSize /
                                   (options.shape.server_count * options.shape.drives_per_server) *
                                   (options.fault == RideThroughFault::kDrive ? 1 : options.shape.drives_per_server);
  const double read_factor = get_repair_read_factor(record.layout);
  const double large_piece_bytes = std::max(0.0, analysis.lost_bytes - small_piece_bytes);
  analysis.limit = compute_rebuild_limit(options, record, record.rebuild,
                                         compute_rebuild_traffic(read_factor, large_piece_bytes, small_piece_bytes));
  if (analysis.limit) {
    analysis.limit->method = fmt::format("{} lost, {} reads per byte: {}", format_size(analysis.lost_bytes),
                                         read_factor, analysis.limit->method);
  }
  return analysis;
}

}  // namespace dcfs::bench
