#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/local/local_cluster.h"
#include "bench/open_loop_readers.h"
#include "bench/status_monitor.h"

namespace dcfs::bench {

enum class RideThroughFault {
  kStop,   // A server stops answering, and its connections stay open.
  kKill,   // A server's process ends.
  kDrive,  // One drive fails, and its server keeps running.
};

inline constexpr uint64_t kSmallFileSize = 4 * kKiB;

// The defaults are the reference run.
struct RideThroughOptions {
  // Bytes per second that the drives or the network of `shape`, whichever is slower, can deliver to readers.
  double get_cluster_bandwidth() const;
  // A drive failure is certain, so it has no grace period.
  double get_grace_seconds() const { return fault == RideThroughFault::kDrive ? 0 : to_seconds(grace_period); }

  LocalClusterShape shape{.server_count = 24, .drive_bandwidth = 50 * kMiB};  // A drive size of 0 is derived.
  std::vector<proto::SettingRecord> settings;
  std::string directory = "/dev/shm";
  std::string log_directory;
  uint64_t bytes_per_server = 2 * kGiB;  // Of dataset pieces, parity included.
  uint64_t checkpoint_size = 0;          // 0 means 1/24 of the dataset.
  uint32_t small_file_count = 0;         // Stored beside the dataset.
  uint64_t extra_lost_bytes = 0;         // Of further pieces on the server that is lost, in its groups alone.
  std::optional<ServerId> lost_server;   // By default the seed selects it.
  uint32_t mount_count = 8;
  uint32_t writer_count = 32;
  uint64_t read_size = kMiB;
  double read_load = 0.2;  // The readers' share of the cluster's bandwidth.
  uint64_t read_rate = 0;  // Bytes per second. Overrides `read_load`.
  Duration grace_period = 10s;
  Duration start_delay{};  // From the start of the run to the earliest start of the readers.
  std::string start_path;  // If set, the readers also wait until this file exists on the machine of client 0.
  Duration healthy_duration = 15s;
  Duration recovery_timeout = 20min;
  uint64_t seed = 1;
  RideThroughFault fault = RideThroughFault::kStop;
  Duration second_loss_delay{};     // From the start of the rebuild to the loss of another server. 0 means never.
  uint32_t load_speedup = 1;        // Multiplies the bandwidths while the dataset is written and read back.
  uint32_t manager_core_count = 0;  // Reserved for the servers that run the manager.
  uint32_t survivor_slowdown = 1;   // Divides the drive bandwidth of one survivor.

  // For a file system that is already running, which `shape` then describes.
  std::vector<std::string> mounts;
  std::string fault_command;       // Fails one server.
  std::string recovery_command;    // Returns at full redundancy.
  std::string config_path;         // Replaces `recovery_command` for a dcfs cluster.
  bool is_fault_external = false;  // Replaces `fault_command`: the run waits for the operator to fail servers.
  // The load is shared by this many processes with the same options. The one with index 0 reports.
  uint32_t client_count = 1;
  uint32_t client_index = 0;
};

// When one mount completed its files of a checkpoint or a restore, in seconds since that began.
struct MountFinish {
  uint32_t client_index = 0;
  uint32_t mount_index = 0;
  double median_file_seconds = 0;
  double last_file_seconds = 0;
};

// What one run observed. Times are seconds since it began.
struct RideThroughRecord {
  uint64_t dataset_size = 0;
  uint64_t checkpoint_size = 0;
  double read_rate = 0;
  uint64_t extra_lost_bytes = 0;  // As stored.
  // Of a full stripe.
  StripeLayout layout{.codec = CodecId::kClay, .data_count = kClayDataCount, .parity_count = kClayParityCount};

  Interval warm_up_checkpoint;
  Interval healthy;
  Interval healthy_checkpoint;
  Interval healthy_restore;
  Interval failure_checkpoint;
  Interval grace;  // From the loss to the start of the rebuild.
  Interval rebuild;
  Interval rebuild_checkpoint;
  Interval rebuild_restore;

  std::vector<ReadSample> reads;
  std::map<std::string, std::vector<MountFinish>> mount_finishes;  // By the name of the Interval.
  std::vector<StatusSample> statuses;
  std::map<ServerId, ActivitySeries> activities;
  uint64_t failed_status_count = 0;
  std::optional<ClusterStatus> status_before;
  std::optional<ClusterStatus> status_after;
  std::vector<ServerId> lost_servers;  // Or the one whose drive was lost.
  std::vector<ServerId> destroyed_servers;
  uint64_t false_down_count = 0;  // Servers that were declared down without having failed.
  uint64_t read_back_bytes = 0;
};

// Runs the main job: readers and checkpoints continue while a server is lost and rebuilt. A wrong byte or a failed
// operation ends it early, and is recorded in `run`. Unless that has happened, `before_read_back` gets the record once
// the rebuild has ended.
Result<RideThroughRecord> run_ride_through(RunState& run, const RideThroughOptions& options,
                                           const std::function<void(const RideThroughRecord&)>& before_read_back);

}  // namespace dcfs::bench
