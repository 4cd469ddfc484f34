#include "bench/bandwidth_limit.h"

#include <algorithm>

namespace dcfs::bench {

// A Clay repair reads half of each of `data_count` + 1 pieces.
double get_repair_read_factor(const StripeLayout& layout) {
  return layout.codec == CodecId::kClay ? (layout.data_count + 1) / 2.0 : layout.data_count;
}

Traffic compute_checkpoint_traffic(const RideThroughRecord& record) {
  const double bytes =
      static_cast<double>(record.checkpoint_size) * record.layout.get_piece_count() / record.layout.data_count;
  return {.drive_bytes = bytes, .inbound_bytes = bytes};
}

Traffic compute_restore_traffic(const RideThroughRecord& record) {
  const auto bytes = static_cast<double>(record.checkpoint_size);
  return {.drive_bytes = bytes, .outbound_bytes = bytes};
}

double compute_overlap_fraction(Interval transfer, Interval interval) {
  const double overlap = std::min(transfer.end, interval.end) - std::max(transfer.begin, interval.begin);
  return overlap > 0 ? overlap / transfer.get_duration() : 0;
}

Traffic measure_client_transfers(const RideThroughRecord& record, Interval interval) {
  const double written_bytes = compute_checkpoint_traffic(record).inbound_bytes *
                               (compute_overlap_fraction(record.failure_checkpoint, interval) +
                                compute_overlap_fraction(record.rebuild_checkpoint, interval));
  const double read_bytes =
      compute_restore_traffic(record).outbound_bytes * compute_overlap_fraction(record.rebuild_restore, interval);
  return {read_bytes + written_bytes, read_bytes, written_bytes};
}

std::optional<BandwidthLimit> compute_limit(const RideThroughOptions& options, const RideThroughRecord& record,
                                            const ClusterStatus& status, Interval interval, Traffic traffic,
                                            Traffic concurrent_traffic) {
  double server_count = 0;
  double drive_count = -(options.shape.drives_per_server * (1 - 1.0 / options.survivor_slowdown));
  for (const auto& server : status.servers()) {
    server_count += server.record().state() == proto::UP ? 1 : 0;
    drive_count += std::ranges::count(server.drives(), proto::UP, &proto::GetClusterStatus::Drive::state);
  }
  const double read_count = std::ranges::count_if(
      record.reads, [&](const ReadSample& read) { return interval.contains(read.scheduled_time + read.latency); });
  const double read_rate = read_count * options.read_size / interval.get_duration();

  std::optional<BandwidthLimit> limit;
  bool is_overloaded = false;
  const auto apply_resource = [&](const char* name, double bandwidth, double reader_rate, double Traffic::* bytes) {
    const double total_bytes = traffic.*bytes + concurrent_traffic.*bytes;
    if (bandwidth == 0 || total_bytes == 0) return;
    is_overloaded |= reader_rate >= bandwidth;
    const double seconds = total_bytes / (bandwidth - reader_rate);
    if (is_overloaded || (limit && limit->seconds >= seconds)) return;
    std::string method = format_size(traffic.*bytes);
    if (concurrent_traffic.*bytes > 0)
      method += fmt::format(" + {} of clients", format_size(concurrent_traffic.*bytes));
    method += fmt::format(" on {} of {}/s", name, format_size(bandwidth));
    if (reader_rate > 0) method += fmt::format(", less {}/s of readers", format_size(reader_rate));
    limit = {seconds, std::move(method)};
  };
  const double link_bandwidth = options.shape.network_bandwidth * server_count;
  apply_resource("drives", options.shape.drive_bandwidth * drive_count, read_rate, &Traffic::drive_bytes);
  apply_resource("outbound links", link_bandwidth, read_rate, &Traffic::outbound_bytes);
  apply_resource("inbound links", link_bandwidth, 0, &Traffic::inbound_bytes);
  return is_overloaded ? std::nullopt : limit;
}

}  // namespace dcfs::bench
