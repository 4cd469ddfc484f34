#include "bench/faults/fault_benchmark.h"

#include "admin/bootstrap.h"
#include "bench/faults/fault_injector.h"
#include "bench/faults/history_file.h"
#include "bench/faults/round_checker.h"
#include "bench/faults/workload.h"
#include "bench/scratch_cluster.h"

namespace dcfs::bench {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRoundsPerProgressReport = 6;
constexpr char kFaultFileName[] = "faults.json";

fs::path get_history_path(const fs::path& directory, uint64_t round, uint32_t first_client) {
  return directory / fmt::format("{}.{}.json", round, first_client);
}

Result<std::unique_ptr<ScratchCluster>> create_cluster(const FaultOptions& options) {
  std::vector<proto::SettingRecord> settings(1);
  settings[0].set_key("rebuild.grace_period");
  settings[0].set_value(fmt::format("{}ms", options.grace_period / 1ms));
  DCFS_ASSIGN_OR_RETURN(const ClusterSettings requested_settings, parse_settings(options.settings));
  if (requested_settings.max_pieces_per_rack > 0) {
    settings.emplace_back().set_key("rebuild.rack_grace_period");
    settings.back().set_value(fmt::format("{}ms", 2 * options.grace_period / 1ms));
  }
  settings.insert(settings.end(), options.settings.begin(), options.settings.end());
  DCFS_ASSIGN_OR_RETURN(auto scratch, ScratchCluster::create(options.directory, options.shape, settings));
  if (!options.log_directory.empty()) DCFS_RETURN_IF_ERROR(ensure_directory(options.log_directory));
  scratch->keep_logs(options.log_directory);
  return scratch;
}

Status inject_faults(RunState& run, FaultInjector& injector, Duration duration) {
  for (const double end = run.get_seconds() + to_seconds(duration); run.get_seconds() < end;) {
    DCFS_RETURN_IF_ERROR(injector.run_round());
  }
  return injector.finish();
}

}  // namespace

Status run_fault_benchmark(const FaultOptions& options, nlohmann::ordered_json& report) {
  RunState run;
  DCFS_ASSIGN_OR_RETURN(const auto scratch, create_cluster(options));
  const fs::path config_path = scratch->get_cluster().get_client_config_path();
  run.report_progress(fmt::format("started {} at Unix time {}", config_path.parent_path().string(),
                                  history::format_time(get_history_time())));
  FaultLog fault_log;
  MountControl mounts(config_path, fault_log, options.restarts_mounts);
  while (mounts.get_mounts().size() < options.mount_count) DCFS_RETURN_IF_ERROR(mounts.add_client());

  RoundChecker checker(run, 0s);
  Workload workload(run, mounts.get_mounts(), 0, options.seed, [&](uint64_t round, history::History history) {
    fault_log.copy_to(history);
    if (!checker.check_round(round, history) && !options.log_directory.empty()) {
      run.record(save_history(history, get_history_path(options.log_directory, round, 0)));
    }
    if (round % kRoundsPerProgressReport == 0) run.report_progress("checked: " + checker.make_report().dump());
  });
  DCFS_RETURN_IF_ERROR(workload.start());
  DCFS_ASSIGN_OR_RETURN(const auto administrator, ClientRuntime::create(config_path, Role::kAdministrator));
  DCFS_RETURN_IF_ERROR(administrator->connect_file_system());
  ServerControl servers(run, scratch->get_cluster(), fault_log);
  FaultInjector injector(run, servers, mounts, *administrator, options.seed, options.recovery_timeout);
  run.record(inject_faults(run, injector, options.duration));

  for (size_t index = 0; index < options.mount_count; ++index) run.record(mounts.check_running(index));
  run.record(mounts.add_client());
  workload.finish(mounts.get_mounts().back(), options.mount_count);
  report = checker.make_report();
  report["faults"] = injector.get_fault_counts();
  report["seconds"] = run.get_seconds();
  DCFS_RETURN_IF_ERROR(run.get_status());
  return checker.get_status();
}

Status record_workload(const RecordOptions& options) {
  RunState run;
  DCFS_RETURN_IF_ERROR(ensure_directory(options.history_directory));
  Workload workload(
      run, {options.mounts.begin(), options.mounts.end()}, options.first_client, options.seed,
      [&](uint64_t round, const history::History& history) {
        run.record(save_history(history, get_history_path(options.history_directory, round, options.first_client)));
      });
  DCFS_RETURN_IF_ERROR(workload.start());
  run.wait_until([] { return false; }, run.get_seconds() + to_seconds(options.duration));
  workload.finish(options.mounts[0], options.first_client);
  return run.get_status();
}

Status check_recorded_workload(const fs::path& history_directory, Duration clock_error,
                               nlohmann::ordered_json& report) {
  std::map<uint64_t, std::vector<fs::path>> paths_by_round;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(history_directory, error)) {
    const uint64_t round = std::strtoull(entry.path().filename().c_str(), nullptr, 10);
    if (round != 0) paths_by_round[round].push_back(entry.path());
  }
  if (paths_by_round.empty()) return make_error(ErrorCode::kNotFound, "{} has no history", history_directory.string());
  history::History faults;
  if (const fs::path path = history_directory / kFaultFileName; fs::exists(path, error)) {
    DCFS_RETURN_IF_ERROR(load_history(path, faults));
  }

  const RunState run;
  RoundChecker checker(run, clock_error);
  for (const auto& [round, paths] : paths_by_round) {
    history::History history = faults;
    for (const fs::path& path : paths) DCFS_RETURN_IF_ERROR(load_history(path, history));
    checker.check_round(round, std::move(history));
    DCFS_RETURN_IF_ERROR(run.get_status());
  }
  report = checker.make_report();
  return checker.get_status();
}

}  // namespace dcfs::bench
