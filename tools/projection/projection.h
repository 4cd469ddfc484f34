#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "projection/client_throughput.h"
#include "projection/durability.h"
#include "projection/model_cluster.h"

// Projects rebuild times and durability for clusters too large to run, from the production placement and planner.
namespace dcfs::projection {

inline constexpr uint64_t kGigabyte = 1'000'000'000;
inline constexpr uint64_t kTerabyte = 1000 * kGigabyte;

// The defaults are the target cluster. Bandwidths and rates are in bytes per second.
struct ProjectionOptions {
  uint32_t server_count = 240;
  uint32_t drives_per_server = 24;
  uint32_t rack_count = 0;
  uint32_t max_pieces_per_rack = 0;  // If it is 0, the racks are the failure domains.
  uint64_t drive_size = 6400 * kGigabyte;
  uint64_t drive_bandwidth = 3 * kGigabyte;
  uint64_t network_bandwidth = 25 * kGigabyte;  // 0 means no limit.
  uint64_t file_bytes = 20'000 * kTerabyte;
  uint64_t read_rate = 400 * kGigabyte;
  uint64_t checkpoint_size = 12 * kTerabyte;  // One is saved at the start of each rebuild.
  Duration checkpoint_duration = 30s;
  Duration grace_period = 60s;
  FailureRates failure_rates;
  ClientOptions clients;
};

struct Code {
  uint32_t data_count = 0;
  uint32_t parity_count = 0;
  bool is_clay = false;  // Only at 8+2 and 8+3.
};

struct LossProjection {
  uint32_t server_count = 0;  // 0 for the loss of one drive.
  bool is_rack = false;
  uint64_t lost_bytes = 0;
  double exposure_seconds = 0;        // From the loss to full redundancy.
  double no_spare_seconds = 0;        // From the loss until every stripe has a spare piece again.
  std::optional<double> limit_ratio;  // Of a single loss: the time after the grace period, over Reed-Solomon's limit on
                                      // the scarcest resource.
  double drive_imbalance = 0;
  manager::ModelCluster::CpuUsage cpu_usage;
};

struct Projection {
  Code code;
  uint64_t group_count = 0;
  uint64_t stripe_count = 0;
  proto::GetClusterStatus::Response initial_status;
  manager::ModelCluster::CpuUsage table_cpu_usage;
  manager::ModelCluster::CpuUsage failover_cpu_usage;
  manager::ModelCluster::CpuUsage idle_cpu_usage;  // Per minute.
  uint64_t memory_bytes = 0;                       // The peak of the whole process so far.
  std::vector<LossProjection> losses;              // A drive; one, two and `parity_count` servers; and a rack, if any.
  double independent_loss_probability = 0;         // Per year, without correlated losses.
  double loss_probability = 0;
};

// Returns an error if the cluster of `options` cannot hold the data, carry the clients or rebuild the losses.
Status check_options(const ProjectionOptions& options, Code code);
Result<Projection> run_projection(const ProjectionOptions& options, Code code);

}  // namespace dcfs::projection
