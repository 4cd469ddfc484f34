#include "monitor/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "admin/status/server_activity.h"
#include "cluster/client_statistics.h"
#include "cluster/recovery/backup_time.h"
#include "runtime/async/traffic_class.h"

namespace dcfs::monitor {
namespace {

using prometheus::Labels;

constexpr std::array<const char*, kTrafficClassCount> kTrafficClassNames = {
    "control", "client_read", "read_ahead", "client_write", "urgent_rebuild", "gentle_rebuild", "maintenance"};

// The metrics of one scrape. Values that are added under the same name and labels are summed.
class MetricSet {
 public:
  void add_gauge(const std::string& name, const std::string& help, double value, const Labels& labels = {}) {
    prometheus::BuildGauge().Name("dcfs_" + name).Help(help).Register(registry_).Add(labels).Increment(value);
  }

  void add_counter(const std::string& name, const std::string& help, double value, const Labels& labels = {}) {
    prometheus::BuildCounter().Name("dcfs_" + name).Help(help).Register(registry_).Add(labels).Increment(value);
  }

  void add_latency_histogram(const std::string& name, const std::string& help,
                             const proto::OperationStatistics& statistics, const Labels& labels) {
    prometheus::Histogram::BucketBoundaries bounds;
    for (const Duration bound : kLatencyBounds) bounds.push_back(to_seconds(bound));
    std::vector<double> counts(statistics.latency_counts().begin(), statistics.latency_counts().end());
    counts.resize(bounds.size() + 1);
    auto& family = prometheus::BuildHistogram().Name("dcfs_" + name).Help(help).Register(registry_);
    family.Add(labels, bounds).ObserveMultiple(counts, to_seconds(statistics.total_latency_us() * 1us));
  }

  std::string format() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

void add_cluster_metrics(MetricSet& metrics, const ClusterStatus& status) {
  metrics.add_gauge("health", "0 healthy, 1 degraded, 2 critical, 3 unavailable.", status.health());
  metrics.add_gauge("accepts_writes", "1 if the cluster accepts writes.", status.accepts_writes());
  metrics.add_gauge("full", "1 if writes fail for lack of space.", status.is_full());
  if (status.has_rebuildable_loss_count()) {
    metrics.add_gauge("rebuildable_losses",
                      "How many more lost failure domains can be rebuilt, up to the parity count.",
                      status.rebuildable_loss_count());
  }
  metrics.add_gauge("metadata_fully_replicated", "1 if every Raft group has all of its replicas.",
                    status.is_metadata_fully_replicated());
  metrics.add_gauge("garbage_collection_off", "1 from a metadata recovery until fsck has run.",
                    status.is_garbage_collection_off());
  if (decode_feature_level(status.feature_level()).has_feature(features::kBackupTime)) {
    metrics.add_gauge("backup_age_seconds", "The age of the last metadata backup. +Inf without one.",
                      status.has_backup_age_ms() ? to_seconds(status.backup_age_ms() * 1ms)
                                                 : std::numeric_limits<double>::infinity());
  }
  metrics.add_counter("lost_writers_total", "Clients that crashed or stopped responding with write leases.",
                      status.lost_writer_count());
  metrics.add_gauge("raw_capacity_bytes", "The capacity of the drives.", status.raw_bytes());
  metrics.add_gauge("raw_used_bytes", "The space that pieces occupy, with parity.", status.used_raw_bytes());
  metrics.add_gauge("raw_pinned_bytes", "The part of that space that only the latest metadata backup needs.",
                    status.pinned_raw_bytes());
  metrics.add_gauge("file_bytes", "The size of the stored file data.", status.file_bytes());
  metrics.add_gauge("stripes", "All stripes.", status.stripe_count());
  for (const auto& [state, count] : {std::pair{"one_piece_lost", status.one_piece_lost_count()},
                                     {"two_pieces_lost", status.two_pieces_lost_count()},
                                     {"unavailable", status.unavailable_count() + status.unavailable_pinned_count()}}) {
    metrics.add_gauge("stripes_at_risk", "Stripes that lack pieces.", count, {{"state", state}});
  }
  metrics.add_gauge("rebuild_active", "1 while pieces are being rebuilt.", status.is_rebuild_active());
  metrics.add_gauge("rebuild_remaining_bytes", "The size of the lost pieces that can be rebuilt.",
                    status.rebuild_remaining_bytes());
  if (status.has_rebuild_eta_seconds()) {
    metrics.add_gauge("rebuild_eta_seconds", "The estimated time until the rebuild ends.",
                      status.rebuild_eta_seconds());
  }
  metrics.add_counter("rebuilt_bytes_total", "Reconstructed pieces.", status.rebuilt_bytes());
  metrics.add_counter("copied_bytes_total", "Pieces moved by rebalancing and draining.", status.copied_bytes());
}

void add_capacity_metrics(MetricSet& metrics, const proto::GetCapacity::Response& capacity) {
  metrics.add_gauge("usable_bytes", "The capacity for file data, after parity and reserves.", capacity.total_bytes());
  metrics.add_gauge("available_bytes", "The free part of dcfs_usable_bytes.", capacity.available_bytes());
  metrics.add_gauge("inodes", "Files, directories and symbolic links.", capacity.inode_count());
}

void add_volume_metrics(MetricSet& metrics, const proto::ListVolumes::Volume& volume) {
  const Labels labels = {{"volume", volume.record().name()}};
  const proto::Usage& usage = volume.usage();
  metrics.add_gauge("volume_bytes", "The file bytes of the volume.", usage.file_bytes(), labels);
  metrics.add_gauge("volume_unlinked_bytes", "Of deleted files that are still open.", usage.unlinked_bytes(), labels);
  metrics.add_gauge("volume_inodes", "The inodes of the volume.", usage.inode_count(), labels);
  if (const uint64_t limit = volume.record().settings().byte_limit(); limit > 0) {
    metrics.add_gauge("volume_limit_bytes", "The byte limit of the volume.", limit, labels);
  }
  if (const uint64_t limit = volume.record().settings().inode_limit(); limit > 0) {
    metrics.add_gauge("volume_limit_inodes", "The inode limit of the volume.", limit, labels);
  }
  for (const proto::UserUsage& user : volume.users()) {
    const Labels user_labels = {{"volume", volume.record().name()}, {"uid", std::to_string(user.user_id())}};
    metrics.add_gauge("volume_user_bytes", "The file bytes of one owner.", user.usage().file_bytes(), user_labels);
    metrics.add_gauge("volume_user_inodes", "The inodes of one owner.", user.usage().inode_count(), user_labels);
  }
}

void add_activity_metrics(MetricSet& metrics, const proto::ServerActivity& activity, const std::string& id) {
  for (int cause = 0; cause < kWaitCauseCount; ++cause) {
    metrics.add_counter("server_repair_wait_seconds_total", "The elapsed time of its repairs, by what they waited for.",
                        get_wait_seconds(activity, cause), {{"server", id}, {"cause", format_wait_cause(cause)}});
  }
  const Labels labels = {{"server", id}};
  metrics.add_counter("server_received_bytes_total", "Piece traffic on its inbound link.", activity.received_bytes(),
                      labels);
  metrics.add_counter("server_sent_bytes_total", "Piece traffic on its outbound link.", activity.sent_bytes(), labels);
  metrics.add_counter("server_rebuild_received_bytes_total", "Payloads of rebuilds.", activity.rebuild_received_bytes(),
                      labels);
  metrics.add_counter("server_rebuild_sent_bytes_total", "Payloads of rebuilds.", activity.rebuild_sent_bytes(),
                      labels);
  const auto add_time = [&](const char* name, const char* help, uint64_t milliseconds) {
    metrics.add_counter(name, help, to_seconds(milliseconds * 1ms), labels);
  };
  add_time("server_drive_busy_seconds_total", "The mean over its drives.", activity.drive_busy_ms());
  add_time("server_cpu_seconds_total", "The processor time of the server's process.", activity.cpu_ms());
  add_time("server_host_busy_seconds_total", "The mean over its machine's cores.", activity.host_busy_ms());
  add_time("server_host_steal_seconds_total", "Taken by the hypervisor, likewise.", activity.host_steal_ms());
}

void add_server_metrics(MetricSet& metrics, const proto::GetClusterStatus::Server& server) {
  const proto::ServerRecord& record = server.record();
  const std::string id = std::to_string(record.id());
  const Labels labels = {{"server", id}, {"address", record.address()}};
  metrics.add_gauge("server_state", "0 up, 1 down, 2 out.", record.state(), labels);
  metrics.add_gauge("server_mode", "0 in service, 1 maintenance, 2 draining.", record.mode(), labels);
  metrics.add_gauge("server_probation", "1 while it gets no data because it keeps going down.",
                    server.is_on_probation(), labels);
  metrics.add_gauge("server_metadata_disk_fault", "1 if the disk of its Raft replicas has failed or is nearly full.",
                    server.metadata_disk_fault().empty() ? 0 : 1, labels);
  if (server.has_activity()) add_activity_metrics(metrics, server.activity(), id);
  const auto add_traffic = [&](const char* name, const char* help, const auto& counters) {
    for (int index = 1; index < std::min<int>(counters.size(), kTrafficClassCount); ++index) {
      metrics.add_counter(name, help, counters[index], {{"server", id}, {"class", kTrafficClassNames[index]}});
    }
  };
  for (const auto& drive : server.drives()) {
    add_traffic("server_read_bytes_total", "Reads of the server's drives.", drive.read_bytes());
    add_traffic("server_written_bytes_total", "Writes to the server's drives.", drive.written_bytes());
    if (drive.mode() == proto::REMOVED) continue;
    const Labels drive_labels = {{"server", id}, {"drive", std::to_string(drive.index())}};
    metrics.add_gauge("drive_state", "0 up, 1 down, 2 out.", drive.state(), drive_labels);
    Labels info_labels = drive_labels;
    // A label must be UTF-8.
    info_labels["path"] = nlohmann::json::parse(dump_json(drive.path()));
    metrics.add_gauge("drive_info", "Always 1. Gives the drive's path on its server.", 1, info_labels);
    metrics.add_counter("drive_corrupt_pieces_total", "Pieces that failed their checksums.",
                        drive.corrupt_piece_count(), drive_labels);
    metrics.add_gauge("drive_scrubbing", "1 from a corrupt piece until all pieces are verified.", drive.needs_scrub(),
                      drive_labels);
    metrics.add_gauge("drive_capacity_bytes", "The drive's capacity.", drive.capacity_bytes(), drive_labels);
    metrics.add_gauge("drive_used_bytes", "The space that the drive's pieces occupy.", drive.used_bytes(),
                      drive_labels);
  }
}

void add_client_metrics(MetricSet& metrics, const proto::ClientStatistics& clients) {
  for (const auto& [operation, statistics] :
       {std::pair{"read", &clients.reads()}, {"write", &clients.writes()}, {"sync", &clients.syncs()}}) {
    const Labels labels = {{"operation", operation}};
    metrics.add_latency_histogram("client_latency_seconds", "The latency of all clients' requests.", *statistics,
                                  labels);
    metrics.add_counter("client_errors_total", "Requests that failed.", statistics->error_count(), labels);
  }
  for (uint32_t index = 0; index < kMetadataOperations.size(); ++index) {
    const auto entry = clients.metadata_calls().find(index);
    const auto& calls =
        entry == clients.metadata_calls().end() ? proto::OperationStatistics::default_instance() : entry->second;
    const Labels labels = {{"operation", std::string(kMetadataOperations[index].label)}};
    metrics.add_latency_histogram("metadata_latency_seconds", "The latency of clients' calls to metadata shards.",
                                  calls, labels);
    metrics.add_counter("metadata_operations_total", "Clients' calls to metadata shards.", count_operations(calls),
                        labels);
    metrics.add_counter("metadata_timeouts_total", "Those of the calls that got no answer.", calls.error_count(),
                        labels);
  }
  metrics.add_counter("client_read_bytes_total", "Returned to programs.", clients.reads().transferred_bytes());
  metrics.add_counter("client_written_bytes_total", "Accepted from programs.", clients.writes().transferred_bytes());
}

}  // namespace

std::string format_metrics(const Poller& poller) {
  const auto result = poller.get_observation();
  MetricSet metrics;
  metrics.add_gauge("manager_up", "1 if the manager answered the last poll.", result.is_ok());
  if (result.is_ok()) {
    const Observation& observation = **result;
    add_cluster_metrics(metrics, observation.status);
    if (observation.capacity) add_capacity_metrics(metrics, *observation.capacity);
    for (const auto& volume : observation.volumes.volumes()) add_volume_metrics(metrics, volume);
    for (const auto& server : observation.status.servers()) {
      if (server.record().mode() != proto::REMOVED) add_server_metrics(metrics, server);
    }
    add_client_metrics(metrics, observation.clients);
    if (observation.busiest_clients.has_total())
      metrics.add_gauge("clients", "The connected mounts and library clients.",
                        observation.busiest_clients.client_count());
  }
  return metrics.format();
}

}  // namespace dcfs::monitor
