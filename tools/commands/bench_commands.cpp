#include "bench/ride_through_report.h"
#include "commands/commands.h"
#include "common/files.h"

namespace dcfs {
namespace {

struct ReportOptions {
  bool is_json = false;
  std::filesystem::path directory;
};

nlohmann::ordered_json build_ride_through_report(const bench::RunState& run, const bench::RideThroughOptions& options,
                                                 const bench::RideThroughRecord& record) {
  nlohmann::ordered_json report{{"wrong_reads", run.get_wrong_read_count()},
                                {"failed_operations", run.get_failed_operation_count()},
                                {"valid", false}};
  if (run.get_status().is_ok()) report.update(bench::analyze_ride_through(options, record));
  return report;
}

Status write_report_files(const std::filesystem::path& directory, const std::string& name,
                          const nlohmann::ordered_json& report) {
  if (directory.empty()) return {};
  DCFS_RETURN_IF_ERROR(replace_text_file(directory / (name + ".json"), dump_json(report)));
  return report.contains("phases") ? replace_text_file(directory / (name + ".txt"), bench::format_ride_through(report))
                                   : Status();
}

Status run_ride_through(const bench::RideThroughOptions& options, const ReportOptions& output) {
  bench::RunState run;
  const auto write_preliminary_report = [&](const bench::RideThroughRecord& record) {
    if (options.client_index > 0 || output.directory.empty()) return;
    run.record(
        write_report_files(output.directory, "before-read-back", build_ride_through_report(run, options, record)));
  };
  DCFS_ASSIGN_OR_RETURN(const bench::RideThroughRecord record,
                        bench::run_ride_through(run, options, write_preliminary_report));
  Status status = run.get_status();
  if (options.client_index > 0) return status;
  const nlohmann::ordered_json report = build_ride_through_report(run, options, record);
  if (output.is_json) {
    print_json(report);
  } else if (status.is_ok()) {
    fmt::print("{}", bench::format_ride_through(report));
  }
  DCFS_RETURN_IF_ERROR(write_report_files(output.directory, "report", report));
  return status;
}

// These need the benchmark's own cluster.
void add_scenario_options(CLI::App& command, bench::RideThroughOptions& options) {
  using enum bench::RideThroughFault;
  const std::map<std::string, bench::RideThroughFault> faults{{"stop", kStop}, {"kill", kKill}, {"drive", kDrive}};
  command
      .add_option_function<std::string>(
          "--fault", [&options, faults](const std::string& name) { options.fault = faults.at(name); },
          "Stop a server with SIGSTOP, kill it, or fail one drive")
      ->check(CLI::IsMember(faults))
      ->default_str("stop")
      ->excludes("--mounts");
  add_duration_option(command, "--second-loss-delay", options.second_loss_delay,
                      "Repeat the fault on another server this long after the grace period")
      ->excludes("--mounts");
  command
      .add_option("--load-speedup", options.load_speedup,
                  "Multiplies the bandwidths while the dataset is written and read back")
      ->check(CLI::Range(1, 100'000))
      ->excludes("--mounts");
  command.add_option("--manager-cores", options.manager_core_count, "Cores to reserve for the manager's replicas")
      ->excludes("--mounts");
  command.add_option("--survivor-slowdown", options.survivor_slowdown, "Divides the drive bandwidth of one survivor")
      ->check(CLI::Range(1, 1000))
      ->excludes("--mounts");
}

void add_ride_through_command(CLI::App& parent) {
  const auto options = std::make_shared<bench::RideThroughOptions>();
  const auto output = std::make_shared<ReportOptions>();
  CLI::App& command =
      *parent.add_subcommand("ride-through", "Lose a server under a training load, and time the recovery");
  command.option_defaults()->always_capture_default();
  add_scratch_cluster_options(command, options->shape);
  add_settings_option(command, options->settings);
  command.add_option("--dir", options->directory, "Where to create the cluster's temporary directory");
  command.add_option("--log-dir", options->log_directory, "Where to keep the logs of the servers and the mounts");
  add_size_option(command, "--bytes-per-server", options->bytes_per_server, "The dataset's pieces on each server");
  add_size_option(command, "--checkpoint-size", options->checkpoint_size, "Default: 1/24 of the dataset");
  command.add_option("--small-files", options->small_file_count, "Files of 4KiB to store beside the dataset");
  add_size_option(command, "--extra-lost-bytes", options->extra_lost_bytes,
                  "Adds pieces to the server that is lost, by filling only its placement groups");
  command.add_option("--lost-server", options->lost_server, "The id of that server. Default: from the seed");
  command.add_option("--mount-count", options->mount_count, "The number of clients")->check(CLI::Range(1, 4096));
  command.add_option("--writers", options->writer_count, "Threads and files per checkpoint")
      ->check(CLI::Range(1, 16384));
  add_size_option(command, "--read-size", options->read_size, "The size of each random read");
  command.add_option("--read-load", options->read_load, "The readers' share of the cluster's bandwidth")
      ->check(CLI::Range(0.001, 2.0));
  add_bandwidth_option(command, "--read-rate", options->read_rate, "The readers' bytes per second")
      ->excludes("--read-load");
  add_duration_option(command, "--grace-period", options->grace_period, "The cluster's rebuild.grace_period");
  add_duration_option(command, "--start-delay", options->start_delay,
                      "The earliest start of the readers, which leaves time to throttle the filled servers");
  command.add_option("--start-file", options->start_path, "The readers also wait until client 0 finds this file");
  add_duration_option(command, "--healthy-duration", options->healthy_duration, "How long to measure before any fault");
  add_duration_option(command, "--recovery-timeout", options->recovery_timeout, "How long the rebuild may take");
  command.add_option("--seed", options->seed, "Determines the data, the reads and the lost server");
  command
      .add_option("--mounts", options->mounts,
                  "Use these mounts of any running file system, which the flags above describe")
      ->delimiter(',')
      ->check(CLI::ExistingDirectory);
  add_scenario_options(command, *options);
  command.add_option("--fault-command", options->fault_command, "A shell command that fails a server")
      ->needs("--mounts");
  command
      .add_option("--recovery-command", options->recovery_command, "A shell command that returns at full redundancy")
      ->needs("--mounts");
  command.add_option("--config", options->config_path, "The client configuration, if the mounts are dcfs")
      ->needs("--mounts");
  command.add_flag("--external-fault", options->is_fault_external, "Wait for servers to be failed by other means")
      ->needs("--config")
      ->excludes("--fault-command");
  command.add_option("--client-count", options->client_count, "Processes, on any machines, that share the load")
      ->check(CLI::Range(1, 4096))
      ->needs("--config");
  command.add_option("--client-index", options->client_index, "Which of them this is. Index 0 prints the report.");
  command.add_flag("--json", output->is_json, "Print JSON");
  command
      .add_option("--report-dir", output->directory,
                  "Where to write the report as text and JSON, also before the read-back")
      ->check(CLI::ExistingDirectory);
  set_action(command, [options, output] { return run_ride_through(*options, *output); });
}

}  // namespace

void add_bench_commands(CLI::App& app) {
  CLI::App& parent = *app.add_subcommand("bench", "Run a benchmark that verifies every byte")->require_subcommand(1);
  add_ride_through_command(parent);
  add_full_server_command(parent);
  add_fault_commands(parent);
  add_growth_command(parent);
  add_throughput_command(parent);
  add_metadata_bench_commands(parent);
}

}  // namespace dcfs
