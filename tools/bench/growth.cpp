#include "bench/growth.h"

#include "bench/open_loop_readers.h"
#include "bench/ride_through_report.h"
#include "bench/scratch_cluster.h"
#include "bench/status_monitor.h"

namespace dcfs::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kFileCount = 32;
constexpr size_t kMountCount = 4;
constexpr uint64_t kReadSize = kMiB;
constexpr uint64_t kDriveSizeFactor = 4;
constexpr double kGrowthPollSeconds = 0.1;
constexpr double kMaxWaitSeconds = 1200;

Result<ClusterStatus> wait_for_rebalancing(RunState& run, StatusMonitor& monitor, bool is_active) {
  const double deadline = run.get_seconds() + kMaxWaitSeconds;
  while (run.get_seconds() < deadline) {
    DCFS_RETURN_IF_ERROR(run.get_status());
    DCFS_ASSIGN_OR_RETURN(ClusterStatus status, monitor.fetch_status());
    if (status.is_rebalancing() == is_active) return status;
    run.sleep_until(run.get_seconds() + kGrowthPollSeconds);
  }
  return make_error(ErrorCode::kTimeout, "rebalancing did not {} in {} s", is_active ? "start" : "end",
                    kMaxWaitSeconds);
}

Json summarize_reads(const std::vector<ReadSample>& reads, Interval interval) {
  std::vector<double> latencies;
  for (const ReadSample& read : reads) {
    if (interval.contains(read.scheduled_time)) latencies.push_back(read.latency);
  }
  return summarize_latencies(std::move(latencies));
}

}  // namespace

Result<Json> run_growth(RunState& run, const GrowthOptions& options) {
  LocalClusterShape shape = options.shape;
  if (shape.drive_bandwidth == 0 || options.bytes_per_server == 0) {
    return Status(ErrorCode::kInvalidArgument, "--drive-bandwidth and --bytes-per-server must be above 0");
  }
  if (shape.drive_size == 0) {
    shape.drive_size = align_up(kDriveSizeFactor * options.bytes_per_server / shape.drives_per_server, kMiB);
  }
  DCFS_ASSIGN_OR_RETURN(const auto scratch, ScratchCluster::create(options.directory, shape, options.settings));
  DCFS_ASSIGN_OR_RETURN(const MountList mounts, scratch->add_mounts(kMountCount));
  DCFS_ASSIGN_OR_RETURN(auto client,
                        ClientRuntime::create(scratch->get_cluster().get_client_config_path(), Role::kClient));
  StatusMonitor monitor(run, std::move(client), {});
  const FileSet dataset{.directory = "dataset",
                        .seed = 1,
                        .file_count = kFileCount,
                        .file_size = align_up(options.bytes_per_server * shape.server_count / kFileCount, kReadSize)};
  run.report_progress(fmt::format("Writing {}", format_size(dataset.get_total_size())));
  std::atomic<uint64_t> transferred_bytes = 0;
  save_file_set(run, dataset, mounts, kFileCount, transferred_bytes);
  DCFS_ASSIGN_OR_RETURN(const ClusterStatus before, wait_for_rebalancing(run, monitor, false));

  const double read_rate = options.read_load * shape.drive_bandwidth * shape.drives_per_server * shape.server_count;
  OpenLoopReaders readers(run, dataset, mounts, kReadSize, read_rate / kReadSize);
  const Interval healthy{run.get_seconds(), run.get_seconds() + to_seconds(options.healthy_duration)};
  run.wait_until([] { return false; }, healthy.end);
  run.report_progress(fmt::format("Adding {} servers", options.added_server_count));
  DCFS_RETURN_IF_ERROR(scratch->get_cluster().add_servers(options.added_server_count));
  DCFS_RETURN_IF_ERROR(wait_for_rebalancing(run, monitor, true));
  Interval rebalancing{.begin = run.get_seconds()};
  DCFS_ASSIGN_OR_RETURN(const ClusterStatus after, wait_for_rebalancing(run, monitor, false));
  rebalancing.end = run.get_seconds();
  const std::vector<ReadSample> reads = readers.stop();
  verify_file_set(run, dataset, mounts, kFileCount, transferred_bytes);
  DCFS_RETURN_IF_ERROR(run.get_status());

  const proto::GetClusterStatus::Code& code = before.current_code();
  const uint64_t stored_bytes =
      dataset.get_total_size() / code.data_count() * (code.data_count() + code.parity_count());
  return Json{{"minimum_bytes", stored_bytes / after.servers_size() * options.added_server_count},
              {"copied_bytes", after.copied_bytes() - before.copied_bytes()},
              {"rebuilt_bytes", after.rebuilt_bytes()},
              {"seconds", rebalancing.get_duration()},
              {"healthy", summarize_reads(reads, healthy)},
              {"rebalancing", summarize_reads(reads, rebalancing)}};
}

}  // namespace dcfs::bench
