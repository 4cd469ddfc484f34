#include "projection/projection.h"

#include <sys/resource.h>

#include <algorithm>
#include <set>

#include "cluster/map/racks.h"
#include "placement/space.h"
#include "projection/transfer_model.h"

namespace dcfs::projection {
namespace {

using ClusterStatus = proto::GetClusterStatus;
using manager::ModelCluster;

constexpr Duration kMinStep = 100ms;
constexpr double kStepsPerRebuild = 500;
constexpr Duration kMaxRebuildTime = 30 * 24h;
constexpr double kUnlimitedBandwidth = 1e18;

uint32_t get_width(Code code) { return code.data_count + code.parity_count; }

// The numbers of servers that are lost together, in turn. 0 stands for one drive.
std::set<uint32_t> list_losses(Code code) { return {0, 1, 2, code.parity_count}; }

uint32_t count_servers_per_rack(const ProjectionOptions& options) {
  return options.rack_count == 0 ? 0 : divide_round_up(options.server_count, options.rack_count);
}

Status check_racks(const ProjectionOptions& options, Code code) {
  if (options.rack_count == 0) return {};
  if (options.rack_count > options.server_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} racks are more than the {} servers", options.rack_count,
                      options.server_count);
  }
  const ClusterSettings settings{.parity_piece_count = code.parity_count,
                                 .max_pieces_per_rack = options.max_pieces_per_rack,
                                 .feature_level = kMaxFeatureLevel.number};
  std::map<ServerId, proto::ServerRecord> servers;
  for (ServerId id = 0; id < options.server_count; ++id) {
    servers[id].set_id(id);
    if (options.max_pieces_per_rack > 0) {
      servers[id].set_placement_rack(id % options.rack_count);
    } else {
      servers[id].set_rack(id % options.rack_count);
    }
  }
  DCFS_RETURN_IF_ERROR(check_rack_settings(settings, servers));
  const uint32_t width = collect_racks(settings, servers).get_group_width(code.data_count, code.parity_count);
  if (width == get_width(code)) return {};
  return make_error(ErrorCode::kInvalidArgument, "{0} racks narrow the code {1}+{2} to {3}+{2}; pass that as --code",
                    options.rack_count, code.data_count, code.parity_count, width - code.parity_count);
}

uint64_t get_peak_resident_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * kKiB;
}

TransferCosts get_transfer_costs(const ClientOptions& clients) {
  return {.read = clients.rebuild_read_cost / kGigabyte,
          .decode = clients.rebuild_decode_cost / kGigabyte,
          .store = clients.rebuild_store_cost / kGigabyte,
          .task = clients.manager_task_cost};
}

// A checkpoint takes longer than requested if the processors of the servers or of the shards' leaders need it.
double get_save_seconds(const ProjectionOptions& options, Code code) {
  const std::vector<ResourceLoad> loads = project_client_load(options, code, true);
  return std::max(to_seconds(options.checkpoint_duration),
                  std::ranges::max(loads, {}, &ResourceLoad::save_seconds).save_seconds);
}

// Returns what the clients leave to each drive and server, while they save `save_rate` file bytes per second.
Bandwidths get_spare_bandwidths(const ProjectionOptions& options, Code code, double server_count, double save_rate) {
  const double read_rate = options.read_rate / server_count;
  const double write_rate = save_rate * get_width(code) / code.data_count / server_count;
  const double network = options.network_bandwidth == 0 ? kUnlimitedBandwidth : options.network_bandwidth;
  const ClientOptions& clients = options.clients;
  const double cores = get_data_core_count(options) - read_rate * clients.server_read_cost / kGigabyte;
  const double save_cores = save_rate / server_count * clients.server_write_cost / kGigabyte;
  return {.drive = options.drive_bandwidth - (read_rate + write_rate) / options.drives_per_server,
          .network_out = network - read_rate,
          .network_in = network - write_rate,
          .cores = std::max(cores - save_cores, std::min(cores, get_guaranteed_rebuild_cores(options))),
          .manager_cores = 1 - clients.client_count * clients.manager_client_cost};
}

class Projector {
 public:
  Projector(const ProjectionOptions& options, Code code)
      : options_(options),
        code_(code),
        cluster_({.server_count = options.server_count,
                  .drives_per_server = options.drives_per_server,
                  .drive_capacity = options.drive_size,
                  .rack_count = options.max_pieces_per_rack > 0 ? 0 : options.rack_count,
                  .placement_rack_count = options.max_pieces_per_rack > 0 ? options.rack_count : 0,
                  .settings = {{"layout.data_pieces", std::to_string(code.data_count)},
                               {"layout.parity_pieces", std::to_string(code.parity_count)},
                               {"layout.max_pieces_per_rack", std::to_string(options.max_pieces_per_rack)},
                               {"layout.codec", code.is_clay ? "clay" : "reed-solomon"},
                               {"rebuild.grace_period", fmt::format("{}ms", options.grace_period / 1ms)}},
                  .keeps_store = false}),
        live_server_count_(options.server_count),
        save_seconds_(get_save_seconds(options, code)) {}

  Result<Projection> run() {
    Projection projection{.code = code_, .group_count = cluster_.get_state().get_group_count()};
    projection.table_cpu_usage = cluster_.take_cpu_usage();
    projection.initial_status = cluster_.get_status();
    store_stripes();
    projection.stripe_count = cluster_.get_status().stripe_count();
    projection.failover_cpu_usage = measure_failover();
    cluster_.run_for(1min);
    projection.idle_cpu_usage = cluster_.take_cpu_usage();
    projection.memory_bytes = get_peak_resident_bytes();
    for (const uint32_t server_count : list_losses(code_)) {
      DCFS_ASSIGN_OR_RETURN(projection.losses.emplace_back(), project_loss({.server_count = server_count}));
    }
    estimate_durability(projection);
    if (options_.rack_count > 0) {
      DCFS_ASSIGN_OR_RETURN(projection.losses.emplace_back(),
                            project_loss({.server_count = count_servers_per_rack(options_), .is_rack = true}));
    }
    return projection;
  }

 private:
  // Clients walk the table, so the groups differ by at most one stripe.
  void store_stripes() {
    const double stripes_per_group = static_cast<double>(options_.file_bytes) /
                                     (code_.data_count * manager::kModelPieceSize) /
                                     cluster_.get_state().get_group_count();
    cluster_.store_stripes([&](GroupId group) {
      return static_cast<uint64_t>(group * stripes_per_group) - static_cast<uint64_t>((group - 1) * stripes_per_group);
    });
    wait_for_reports();
  }

  void wait_for_reports() {
    while (!cluster_.has_all_reports()) cluster_.run_for(kMinStep);
  }

  ModelCluster::CpuUsage measure_failover() {
    cluster_.take_cpu_usage();
    cluster_.fail_over();
    wait_for_reports();
    return cluster_.take_cpu_usage();
  }

  void inject_loss(uint32_t server_count) {
    if (server_count == 0) {
      cluster_.get_server(0).heartbeat.mutable_drives(0)->set_failure("I/O error");
      return;
    }
    for (; server_count > 0; --server_count) cluster_.get_server(--live_server_count_).is_silent = true;
  }

  // The ids of the live servers are no longer contiguous afterwards, so it must be the last loss.
  void inject_rack_loss() {
    const uint32_t end_id = live_server_count_;
    for (ServerId id = 0; id < end_id; id += options_.rack_count, --live_server_count_)
      cluster_.get_server(id).is_silent = true;
  }

  Result<LossProjection> project_loss(LossProjection loss) {
    const uint32_t server_count = loss.server_count;
    const uint64_t earlier_bytes = cluster_.get_status().rebuilt_bytes();
    loss.is_rack ? inject_rack_loss() : inject_loss(server_count);
    Duration time{};
    for (; cluster_.get_tasks().empty() && time < kMaxRebuildTime; time += kMinStep) cluster_.run_for(kMinStep);
    const Duration start_time = time;
    const double limit_seconds = get_limit_seconds(cluster_.get_status().rebuild_remaining_bytes());
    const Duration step =
        kMinStep * (1 + static_cast<int64_t>(limit_seconds / kStepsPerRebuild / to_seconds(kMinStep)));

    TransferModel transfers(cluster_, get_transfer_costs(options_.clients));
    for (auto health = cluster_.get_status().health(); health != ClusterStatus::HEALTHY;) {
      if (time >= kMaxRebuildTime) {
        return make_error(ErrorCode::kTimeout, "a rebuild takes more than {}", format_duration(kMaxRebuildTime));
      }
      transfers.advance(step, get_spare_resources(to_seconds(time - start_time) < save_seconds_));
      time += step;
      if (health >= ClusterStatus::CRITICAL) loss.no_spare_seconds = to_seconds(time);
      health = cluster_.get_status().health();
    }
    loss.lost_bytes = cluster_.get_status().rebuilt_bytes() - earlier_bytes;
    loss.exposure_seconds = to_seconds(time);
    const double grace_seconds = server_count == 0 ? 0 : to_seconds(options_.grace_period);
    if (server_count <= 1) loss.limit_ratio = (loss.exposure_seconds - grace_seconds) / limit_seconds;
    loss.drive_imbalance = transfers.get_drive_imbalance();
    loss.cpu_usage = cluster_.take_cpu_usage();
    return loss;
  }

  Bandwidths get_spare_resources(bool is_saving) const {
    return get_spare_bandwidths(options_, code_, live_server_count_,
                                is_saving ? options_.checkpoint_size / save_seconds_ : 0);
  }

  // Each lost byte takes `data_count` reads and transfers, and one write.
  double get_limit_seconds(double lost_bytes) const {
    const double bytes_per_server = lost_bytes / live_server_count_;
    const auto get_seconds = [&](bool is_saving) {
      const Bandwidths spare = get_spare_resources(is_saving);
      const TransferCosts costs = get_transfer_costs(options_.clients);
      return bytes_per_server *
             std::max({(code_.data_count + 1) / (spare.drive * options_.drives_per_server),
                       code_.data_count / std::min(spare.network_out, spare.network_in),
                       (code_.data_count * (costs.read + costs.decode) + costs.store) / spare.cores});
    };
    const double saving_seconds = std::min(get_seconds(true), save_seconds_);
    return saving_seconds + (1 - saving_seconds / get_seconds(true)) * get_seconds(false);
  }

  void estimate_durability(Projection& projection) const {
    const auto group_count = static_cast<double>(projection.group_count);
    const DurabilityInputs inputs{.server_count = options_.server_count,
                                  .drives_per_server = options_.drives_per_server,
                                  .data_count = code_.data_count,
                                  .parity_count = code_.parity_count,
                                  .group_count = group_count,
                                  .slot_bytes = options_.file_bytes / group_count / code_.data_count,
                                  .drive_seconds = projection.losses[0].exposure_seconds,
                                  .server_seconds = projection.losses[1].exposure_seconds,
                                  .urgent_seconds = projection.losses.back().no_spare_seconds};
    FailureRates rates = options_.failure_rates;
    projection.loss_probability = estimate_yearly_loss_probability(inputs, rates);
    rates.correlation = 0;
    projection.independent_loss_probability = estimate_yearly_loss_probability(inputs, rates);
  }

  const ProjectionOptions& options_;
  const Code code_;
  ModelCluster cluster_;
  uint32_t live_server_count_;
  const double save_seconds_;
};

}  // namespace

Status check_options(const ProjectionOptions& options, Code code) {
  DCFS_RETURN_IF_ERROR(check_racks(options, code));
  uint32_t lost_count = count_servers_per_rack(options);
  for (const uint32_t count : list_losses(code)) lost_count += std::max(count, 1U);
  if (options.server_count < get_width(code) + lost_count) {
    return make_error(ErrorCode::kInvalidArgument, "the losses at {}+{} need at least {} servers, not {}",
                      code.data_count, code.parity_count, get_width(code) + lost_count, options.server_count);
  }
  const uint32_t survivor_count = options.server_count - lost_count;
  const double max_file_bytes = placement::kFillAfterRebuild * options.drives_per_server * options.drive_size *
                                survivor_count * code.data_count / get_width(code);
  const double min_file_bytes = 1.0 * options.server_count * options.drives_per_server * code.data_count * kMiB;
  if (options.file_bytes < min_file_bytes || options.file_bytes > max_file_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data size {} is not between {} and {}, which the survivors hold",
                      format_size(options.file_bytes), format_size(min_file_bytes), format_size(max_file_bytes));
  }
  const Bandwidths spare = get_spare_bandwidths(options, code, survivor_count,
                                                options.checkpoint_size / to_seconds(options.checkpoint_duration));
  if (options.checkpoint_duration <= 0s || std::min({spare.drive, spare.network_out, spare.network_in}) <= 0) {
    return {ErrorCode::kInvalidArgument, "the reads and the checkpoint leave no bandwidth for a rebuild"};
  }
  if (spare.cores <= 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the reads alone need more than the {:g} usable cores of each server's data threads",
                      get_data_core_count(options));
  }
  if (spare.manager_cores <= 0) {
    return make_error(ErrorCode::kInvalidArgument, "{} clients need more than the one core of the manager's leader",
                      options.clients.client_count);
  }
  return {};
}

Result<Projection> run_projection(const ProjectionOptions& options, Code code) {
  DCFS_RETURN_IF_ERROR(check_options(options, code));
  return Projector(options, code).run();
}

}  // namespace dcfs::projection
