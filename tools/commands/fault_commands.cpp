#include "bench/faults/fault_benchmark.h"
#include "commands/commands.h"

namespace dcfs {
namespace {

// Write ids have space for this many.
constexpr uint32_t kMaxClientCount = 250;

void print_report(const nlohmann::ordered_json& report, bool is_json) {
  if (report.is_null()) return;
  if (is_json) {
    print_json(report);
    return;
  }
  const auto operations = report.value("operations", nlohmann::ordered_json::object());
  fmt::print("{:<20}{:>10}{:>10}\n", "Operation", "count", "longest");
  for (const auto& [name, entry] : operations.items()) {
    fmt::print("{:<20}{:>10}{:>8.2f} s\n", name, entry["count"].get<uint64_t>(),
               entry["longest_seconds"].get<double>());
  }
  fmt::print("Data        {} read, {} written\n", format_size(report["read_bytes"]),
             format_size(report["written_bytes"]));
  fmt::print("Failures    {} (each is a violation, unless its client was impaired)\n",
             report["failed_operations"].dump());
  if (report.contains("faults")) fmt::print("Faults      {}\n", report["faults"].dump());
  fmt::print("Violations  {}\n", report["violations"].empty() ? "none" : report["violations"].dump());
}

// Makes `command` call `run`, and print the report that it fills in.
void set_reporting_action(CLI::App& command, std::function<Status(nlohmann::ordered_json&)> run) {
  const auto is_json = std::make_shared<bool>(false);
  command.add_flag("--json", *is_json, "Print JSON");
  set_action(command, [is_json, run = std::move(run)] {
    nlohmann::ordered_json report;
    const Status status = run(report);
    print_report(report, *is_json);
    return status;
  });
}

void add_faults_command(CLI::App& parent) {
  const auto options = std::make_shared<bench::FaultOptions>();
  CLI::App& command =
      *parent.add_subcommand("faults", "Inject random faults into a local cluster, and check every answer");
  command.option_defaults()->always_capture_default();
  add_scratch_cluster_options(command, options->shape);
  add_settings_option(command, options->settings);
  command.add_option("--dir", options->directory, "Where to create the cluster's temporary directory");
  command.add_option("--log-dir", options->log_directory, "Where to keep the logs, and the histories with violations");
  command.add_option("--mount-count", options->mount_count, "The number of clients")
      ->check(CLI::Range(1U, kMaxClientCount));
  command.add_flag("--restart-mounts", options->restarts_mounts,
                   "Let the supervisor restart a killed mount, instead of simulating a crash of its host");
  add_duration_option(command, "--duration", options->duration, "How long to inject faults");
  add_duration_option(command, "--grace-period", options->grace_period, "The cluster's rebuild.grace_period");
  add_duration_option(command, "--recovery-timeout", options->recovery_timeout, "How long each recovery may take");
  command.add_option("--seed", options->seed, "Determines the faults and the operations, but not their timing");
  set_reporting_action(command, [options](auto& report) { return bench::run_fault_benchmark(*options, report); });
}

void add_record_command(CLI::App& parent) {
  const auto options = std::make_shared<bench::RecordOptions>();
  CLI::App& command =
      *parent.add_subcommand("record", "Run the workload of `faults` on existing mounts, and save its history");
  command.option_defaults()->always_capture_default();
  command.add_option("--mounts", options->mounts, "The same new directory, through each client of this machine")
      ->required()
      ->delimiter(',')
      ->check(CLI::ExistingDirectory);
  command.add_option("--history-dir", options->history_directory, "Where to save the history")->required();
  command.add_option("--first-client", options->first_client, "The number of clients on the machines before this one")
      ->check(CLI::Range(0U, kMaxClientCount));
  add_duration_option(command, "--duration", options->duration, "How long to run");
  command.add_option("--seed", options->seed, "Determines the operations, but not their timing");
  set_action(command, [options]() -> Status {
    if (options->first_client + options->mounts.size() <= kMaxClientCount) return bench::record_workload(*options);
    return make_error(ErrorCode::kInvalidArgument, "--first-client and --mounts exceed {} clients", kMaxClientCount);
  });
}

void add_check_command(CLI::App& parent) {
  const auto directory = std::make_shared<std::string>();
  const auto clock_error = std::make_shared<Duration>();
  CLI::App& command = *parent.add_subcommand("check", "Check the history that `record` saved");
  command.add_option("--history-dir", *directory, "The files of all machines, and optionally faults.json")->required();
  add_duration_option(command, "--clock-error", *clock_error, "The largest difference between the machines' clocks");
  set_reporting_action(command,
                       [=](auto& report) { return bench::check_recorded_workload(*directory, *clock_error, report); });
}

}  // namespace

void add_fault_commands(CLI::App& bench_command) {
  add_faults_command(bench_command);
  add_record_command(bench_command);
  add_check_command(bench_command);
}

}  // namespace dcfs
