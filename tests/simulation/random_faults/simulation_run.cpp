#include "simulation/random_faults/simulation_run.h"

#include "admin/check/file_system_check.h"
#include "admin/service_modes.h"
#include "admin/upgrade/upgrade.h"
#include "bench/history/history_checker.h"
#include "cluster/map/racks.h"
#include "codec/stripe_layout.h"
#include "placement/rack_set.h"
#include "server/server_config.h"
#include "simulation/random_faults/commit_checker.h"
#include "simulation/random_faults/fault_injector.h"
#include "simulation/random_faults/range_faults.h"
#include "simulation/random_faults/stored_files.h"
#include "simulation/random_faults/volume_workload.h"

namespace dcfs::faults {
namespace {

constexpr uint64_t kPieceSize = 16 * kKiB;
// Some rules apply only above 32 servers.
constexpr uint32_t kLargeClusterPercent = 4;
constexpr Duration kWorkerStopTimeout = 1min;
constexpr Duration kRecoveryTimeout = 3min;
// The files that a crashed client had open are kept for 5 minutes, in case it is only paused.
constexpr Duration kReclamationTimeout = 6min;

SimulatedClusterOptions draw_cluster_options(Random& random, uint32_t server_count) {
  SimulatedClusterOptions options{.seed = random.draw_seed(), .drive_size = 128 * kMiB};
  options.server_count =
      random.draw_percent(kLargeClusterPercent) ? random.draw_integer(33, 48) : random.draw_integer(5, 14);
  if (server_count > 0) options.server_count = server_count;
  options.drives_per_server = random.draw_percent(25) ? 2 : 1;
  options.max_data_thread_count = options.seed % 4 == 0 ? 1 : options.drives_per_server;
  if (options.server_count * options.drives_per_server <= 7) options.drive_size = kMinDriveSize;
  options.limits = draw_machine_limits(random);
  if (options.server_count > 5 && random.draw_percent(20)) {
    options.rack_count = random.draw_integer(5, options.server_count - 1);
  }
  if (random.draw_percent(40)) options.drive_bandwidth = random.draw_scaled(4 * kMiB, 64 * kMiB);
  if (random.draw_percent(20)) options.network_bandwidth = random.draw_scaled(8 * kMiB, 64 * kMiB);
  if (random.draw_percent(40)) {
    options.raft = {.retained_entry_count = random.draw_scaled(8, 512), .snapshot_chunk_bytes = 4 * kKiB};
  }
  options.settings = {
      {"layout.piece_size", std::to_string(kPieceSize)},
      {"layout.cell_size", std::to_string(random.draw_element<uint64_t>({kBlockSize, kPieceSize}))},
      {"layout.data_pieces", std::to_string(random.draw_element<uint32_t>({2, 3, 4, 8, 8}))},
      {"metadata.shards", std::to_string(random.draw_integer(1, 3))},
      {"rebuild.grace_period", random.draw_element<std::string>({"0s", "3s", "3s", "10s", "60s"})},
      {"compaction.quiet_period", random.draw_element<std::string>({"0s", "1s", "5s"})},
      {"scrub.interval", random.draw_element<std::string>({"30s", "168h", "168h"})},
  };
  // The Clay codec needs groups of 8+2 and large pieces, which make a run several times as expensive.
  if (options.server_count >= 12 && options.rack_count == 0 && options.drive_bandwidth == 0 &&
      random.draw_percent(30)) {
    options.settings["layout.codec"] = "clay";
    options.settings["layout.data_pieces"] = std::to_string(kClayDataCount);
    options.settings["layout.piece_size"] = std::to_string(kClayDepth * kBlockSize);
  }
  return options;
}

void draw_placement_racks(Random& random, SimulatedClusterOptions& options) {
  options.rack_count = 0;
  options.placement_rack_count = random.draw_element<uint32_t>({4, 5, 6, 7, 8, 8});
  options.server_count = options.placement_rack_count * 3 - random.draw_integer(0, 1);
  const uint32_t parity_count = random.draw_percent(80) ? 3 : 2;
  options.settings["layout.parity_pieces"] = std::to_string(parity_count);
  options.settings["layout.max_pieces_per_rack"] = std::to_string(random.draw_percent(80) ? 2 : parity_count);
  options.settings["rebuild.rack_grace_period"] = random.draw_element<std::string>({"0s", "10s", "60s"});
}

// Unlimited machines and large pieces keep the fill, and the rebuild of a rack, short.
void draw_unequal_racks(Random& random, SimulatedClusterOptions& options) {
  const uint32_t rack_count = random.draw_integer(3, 5);
  const uint32_t parity_count = random.draw_integer(2, 3);
  const uint32_t rack_size = random.draw_integer(parity_count + 1, 20 / rack_count);
  options = {.seed = options.seed,
             .server_count = static_cast<uint32_t>(rack_count * rack_size + random.draw_integer(0, rack_count - 1)),
             .placement_rack_count = rack_count,
             .drive_size = 32 * kMiB,
             .settings = options.settings};
  if (random.draw_percent(30)) {
    for (ServerId id = 0; id < options.server_count; id += rack_count) options.drive_sizes_by_server[id] = 48 * kMiB;
  }
  options.settings.erase("layout.codec");
  options.settings["layout.piece_size"] = std::to_string(64 * kKiB);
  options.settings["layout.parity_pieces"] = std::to_string(parity_count);
  options.settings["layout.max_pieces_per_rack"] =
      std::to_string(rack_count > 3 && random.draw_percent(50) ? 2 : parity_count);
  options.settings["rebuild.rack_grace_period"] = random.draw_element<std::string>({"0s", "5s", "60s"});
  options.settings["rebalance.mode"] = random.draw_percent(30) ? "off" : "automatic";
  options.settings["scrub.interval"] = "168h";
}

void use_triple_parity_clay(SimulatedClusterOptions& options) {
  options.placement_rack_count = 8;
  options.server_count = 24;
  options.drive_bandwidth = 0;
  options.settings["layout.data_pieces"] = std::to_string(kClayDataCount);
  options.settings["layout.parity_pieces"] = "3";
  options.settings["layout.max_pieces_per_rack"] = "2";
  options.settings["layout.piece_size"] = std::to_string(get_clay_depth(3) * kBlockSize);
}

std::string describe_shape(const SimulatedClusterOptions& options, Duration network_delay) {
  std::string text = fmt::format("servers={}x{} threads={} racks={} drive={}/s network={}/s delay={} raft_log={}",
                                 options.server_count, options.drives_per_server, options.max_data_thread_count,
                                 options.rack_count + options.placement_rack_count,
                                 format_size(options.drive_bandwidth), format_size(options.network_bandwidth),
                                 format_duration(network_delay), options.raft.retained_entry_count);
  for (const auto& [key, value] : options.settings) text += fmt::format(" {}={}", key, value);
  return text + " " + describe_limits(options.limits);
}

std::string summarize_status(proto::GetClusterStatus::Response status) {
  std::string servers;
  for (const auto& server : status.servers()) {
    for (const auto& drive : server.drives()) {
      servers +=
          fmt::format(" {}:{}:{}", server.record().id(), proto::Availability_Name(drive.state()), drive.used_bytes());
    }
  }
  status.clear_servers();
  return status.ShortDebugString() + " drives:" + servers;
}

Status verify_failure_domains(const ClusterMap& map) {
  for (const auto& [id, group] : map.get_groups().get_records()) {
    std::set<uint64_t> domains;
    for (const DriveId drive : group.drive_ids()) {
      if (domains.insert(get_failure_domain(*map.find_server_of_drive(drive))).second) continue;
      return make_error(ErrorCode::kInternal, "P1: group {} has two members in one failure domain", id);
    }
  }
  for (const auto& [id, group] : map.get_raft_groups().get_records()) {
    std::set<uint64_t> domains;
    for (const proto::RaftMember& member : group.members()) {
      if (!member.is_learner()) domains.insert(get_failure_domain(*map.get_servers().find(member.server_id())));
    }
    if (domains.size() >= get_raft_replica_count(map.get_settings())) continue;
    return make_error(ErrorCode::kInternal, "P1: Raft group {} has voters in {} failure domains", id, domains.size());
  }
  return {};
}

// Every group must obey the limit, unless it is wider than the racks of the remaining servers permit.
Status verify_rack_limit(const ClusterMap& map) {
  const uint32_t limit = map.get_settings().max_pieces_per_rack;
  if (limit == 0) return {};
  placement::RackSet remaining_racks(limit);
  for (const auto& [id, server] : map.get_servers().get_records()) {
    if (server.state() == proto::UP) remaining_racks.add_capacity(get_rack(server), id, /*bytes=*/0);
  }
  const auto exceeds_limit = [&](const std::multiset<uint64_t>& racks) {
    return racks.size() <= remaining_racks.get_max_width() &&
           std::ranges::any_of(racks, [&](uint64_t rack) { return racks.count(rack) > limit; });
  };
  for (const auto& [id, group] : map.get_groups().get_records()) {
    std::multiset<uint64_t> racks;
    for (const DriveId drive : group.drive_ids()) racks.insert(get_rack(*map.find_server_of_drive(drive)));
    if (exceeds_limit(racks)) return make_error(ErrorCode::kInternal, "group {} exceeds the rack limit", id);
  }
  for (const auto& [id, group] : map.get_raft_groups().get_records()) {
    std::multiset<uint64_t> racks;
    for (const proto::RaftMember& member : group.members()) {
      if (!member.is_learner()) racks.insert(get_rack(*map.get_servers().find(member.server_id())));
    }
    if (exceeds_limit(racks)) return make_error(ErrorCode::kInternal, "Raft group {} exceeds the rack limit", id);
  }
  return {};
}

Status wait_for_rack_limit(SimulatedCluster& cluster, const ClusterMap& map) {
  for (Duration elapsed{}; elapsed < kRecoveryTimeout && !verify_rack_limit(map).is_ok(); elapsed += 1s)
    cluster.get_simulator().run_for(1s);
  return verify_rack_limit(map);
}

Status verify_pieces(SimulatedCluster& cluster, SimulatedClient& administrator) {
  const CheckReport report =
      cluster.run(administrator, [&] { return check_file_system(*administrator.cluster, *administrator.file_system); });
  if (report.corrected_usage_count > 0) {
    return make_error(ErrorCode::kInternal, "{} usage records were wrong", report.corrected_usage_count);
  }
  if (!report.name_repairs.empty())
    return {ErrorCode::kCorruption, "fsck repaired a name: " + report.name_repairs.back()};
  if (report.is_clean()) return {};
  return make_error(ErrorCode::kCorruption,
                    "P4: the check of a healthy cluster found {} missing, {} corrupt and {} unreachable pieces, {} "
                    "errors, and metadata replication {}",
                    report.missing_piece_count, report.corrupt_piece_count, report.unreachable_piece_count,
                    report.errors.size(), report.is_metadata_fully_replicated);
}

Status wait_until_empty(SimulatedCluster& cluster, SimulatedClient& administrator, const FaultBudget& budget) {
  const proto::GetClusterStatus::Response& status = budget.get_last_status();
  uint64_t inode_count = 0;
  for (Duration elapsed{}; elapsed < kReclamationTimeout; elapsed += 1s) {
    cluster.get_simulator().run_for(1s);
    if (status.health() != proto::GetClusterStatus::HEALTHY || status.used_raw_bytes() > 0) continue;
    const auto capacity = cluster.run(administrator, [&] { return administrator.file_system->get_capacity(); });
    inode_count = capacity.is_ok() ? capacity->inode_count() : 0;
    if (inode_count == 1 && status.stripe_count() == 0 && status.file_bytes() == 0) return {};
  }
  return make_error(ErrorCode::kNoSpace, "space was not reclaimed: inode_count: {} {}", inode_count,
                    summarize_status(status));
}

// A finalization is refused while a server is down, so it is repeated.
void start_finalization(SimulatedCluster& cluster, Duration delay) {
  SimulatedClient& administrator = cluster.add_unconnected_client(Role::kAdministrator);
  administrator.process->run_function([&] {
    administrator.scope->spawn([&administrator, delay]() -> Task<> {
      co_await sleep_for(delay);
      while (!(co_await finalize_upgrade(*administrator.cluster)).is_ok()) co_await sleep_for(100ms);
    });
  });
}

// A permanently lost server prevents the finalization until the operator removes it.
Status verify_finalization(SimulatedCluster& cluster) {
  SimulatedClient& administrator = cluster.add_unconnected_client(Role::kAdministrator);
  DCFS_ASSIGN_OR_RETURN(const auto last_status, cluster.get_status());
  for (const auto& server : last_status.servers()) {
    const ServerId id = server.record().id();
    if (cluster.get_server(id).is_running() || !cluster.wait_for_server_state(id, proto::OUT)) continue;
    DCFS_RETURN_IF_ERROR(cluster.run(administrator, [&] {
      return set_service_mode(*administrator.cluster, {id}, proto::REMOVED, /*is_forced=*/true);
    }));
  }
  const auto is_finalized = [](const auto& status) { return status.feature_level() == kMaxFeatureLevel.number; };
  if (cluster.wait_for_status(is_finalized, kRecoveryTimeout)) return {};
  return {ErrorCode::kTimeout, "the upgrade was not finalized"};
}

Status verify_recovery(SimulatedCluster& cluster, Workload& workload, std::optional<VolumeWorkload>& volumes,
                       std::optional<StoredFiles>& stored_files, FaultInjector& injector) {
  const FaultBudget& budget = injector.get_budget();
  if (!workload.stop_workers(kWorkerStopTimeout)) return {ErrorCode::kTimeout, "P3: the workers did not stop"};
  if (volumes) DCFS_RETURN_IF_ERROR(volumes->stop_client(kWorkerStopTimeout));
  if (!cluster.get_simulator().run_until([&] { return injector.get_operator().is_idle(); }, kRecoveryTimeout)) {
    return make_error(ErrorCode::kTimeout, "an operator's procedure did not end: {}: {}",
                      injector.get_operator().get_last_error().to_string(), summarize_status(budget.get_last_status()));
  }
  const auto is_healthy = [&] {
    return budget.is_fully_recovered() && budget.get_last_status().health() == proto::GetClusterStatus::HEALTHY;
  };
  if (!cluster.get_simulator().run_until(is_healthy, kRecoveryTimeout)) {
    return make_error(ErrorCode::kTimeout, "P4: no full redundancy: {}", summarize_status(budget.get_last_status()));
  }
  SimulatedClient& administrator = cluster.add_unconnected_client(Role::kAdministrator);
  DCFS_RETURN_IF_ERROR(cluster.run(administrator, [&] { return administrator.file_system->connect(1min); }));
  DCFS_RETURN_IF_ERROR(verify_failure_domains(administrator.cluster->get_map()));
  DCFS_RETURN_IF_ERROR(verify_pieces(cluster, administrator));
  DCFS_RETURN_IF_ERROR(wait_for_rack_limit(cluster, administrator.cluster->get_map()));
  Status contents;
  injector.run_without_redundancy([&] {
    workload.read_everything();
    if (stored_files) contents = stored_files->verify_contents();
  });
  DCFS_RETURN_IF_ERROR(contents);
  workload.delete_everything();
  if (stored_files) DCFS_RETURN_IF_ERROR(stored_files->delete_files());
  if (volumes) DCFS_RETURN_IF_ERROR(volumes->delete_volumes());
  return wait_until_empty(cluster, administrator, budget);
}

}  // namespace

RunReport run_simulation(uint64_t seed, const RunOptions& run_options) {
  Random random(seed);
  SimulatedClusterOptions options = draw_cluster_options(random, run_options.server_count);
  if (run_options.has_placement_racks) draw_placement_racks(random, options);
  if (run_options.has_rack_faults) draw_unequal_racks(random, options);
  if (run_options.uses_triple_parity_clay) use_triple_parity_clay(options);
  if (run_options.finalizes_upgrade) {
    options.settings[std::string(kFeatureLevelKey)] = std::to_string(kBaseFeatureLevel.number);
  }
  if (run_options.uses_relays) options.settings["metadata.relay_threshold"] = "0";
  const Duration network_delay = random.draw_duration(100us, 10ms);
  RunReport report{.shape = describe_shape(options, network_delay)};
  DCFS_LOG_INFO("seed {}: {}", seed, report.shape);
  if (run_options.has_range_faults) enable_range_faults(options, report.range_count);

  SimulatedCluster cluster(options);
  Simulator& simulator = cluster.get_simulator();
  const TimePoint start_time = simulator.get_time();
  simulator.set_network_delay(network_delay / 10, network_delay);
  simulator.enable_retransmission_backoff();
  Recorder recorder(simulator);
  std::optional<VolumeWorkload> volumes;
  if (run_options.has_volumes) {
    recorder.get_history().root_directory =
        volumes.emplace(cluster, random.draw_seed(), run_options.has_teams).get_workload_root();
  }
  std::optional<CommitChecker> commit_checker;
  std::optional<StoredFiles> stored_files;
  if (run_options.has_rack_faults) {
    commit_checker.emplace(cluster);
    recorder.get_history().root_directory = stored_files.emplace(cluster).create_workload_root();
    const uint32_t fill_percent = random.draw_integer(70, 95);
    report.shape += fmt::format(" fill={}%", fill_percent);
    stored_files->fill_cluster(fill_percent);
  }
  const uint64_t stripe_size =
      std::stoul(options.settings.at("layout.piece_size")) * std::stoul(options.settings.at("layout.data_pieces"));
  Workload workload(cluster, recorder, random.draw_seed(), stripe_size,
                    volumes ? volumes->get_client_identity() : PeerIdentity());
  FaultInjector injector(cluster, options, workload, recorder.get_history(), random.draw_seed(),
                         run_options.required_faults);
  if (run_options.has_rack_faults) injector.use_rack_faults();
  if (run_options.finalizes_upgrade) {
    start_finalization(cluster, random.draw_integer(0, run_options.fault_seconds * uint64_t{500}) * 1ms);
  }

  if (run_options.has_consecutive_client_crashes) {
    injector.inject_consecutive_client_crashes();
  } else {
    injector.inject_faults(std::chrono::seconds(run_options.fault_seconds));
  }
  Status recovery = verify_recovery(cluster, workload, volumes, stored_files, injector);
  if (recovery.is_ok() && run_options.finalizes_upgrade) recovery = verify_finalization(cluster);
  report.failures = injector.get_failures();
  for (const history::Violation& violation : history::check_history(recorder.get_history())) {
    report.failures.push_back(fmt::format("{}: {}", violation.promise, violation.description));
  }
  if (commit_checker && !commit_checker->get_result().is_ok())
    report.failures.emplace_back(commit_checker->get_result().get_message());
  if (!recovery.is_ok()) report.failures.insert(report.failures.begin(), recovery.get_message());
  report.operation_count = recorder.get_history().operations.size();
  report.fault_events = injector.get_fault_events();
  report.simulated_time = simulator.get_time() - start_time;
  report.trace_hash = simulator.get_trace_hash();
  return report;
}

}  // namespace dcfs::faults
