#include "bench/throughput/throughput_benchmark.h"
#include "commands/commands.h"

namespace dcfs {
namespace {

Status run_throughput(const bench::ThroughputOptions& options, bool is_json) {
  bench::RunState run;
  DCFS_ASSIGN_OR_RETURN(const nlohmann::ordered_json workloads, bench::run_throughput_benchmark(run, options));
  Status status = run.get_status();
  if (is_json) {
    print_json({{"wrong_reads", run.get_wrong_read_count()},
                {"failed_operations", run.get_failed_operation_count()},
                {"valid", status.is_ok()},
                {"workloads", workloads}});
  } else if (status.is_ok()) {
    fmt::print("{}", bench::format_throughput(workloads));
  }
  return status;
}

void add_workload_options(CLI::App& command, bench::ThroughputOptions& options) {
  std::vector<std::string> names;
  std::string footer = "Workloads:";
  for (const bench::Workload& workload : bench::list_workloads()) {
    names.emplace_back(workload.name);
    footer += fmt::format("\n  {:<19}{}", workload.name, workload.description);
  }
  command.footer(footer);
  command.add_option("WORKLOAD", options.workloads, "Default: all")->check(CLI::IsMember(names).description(""));
  command.add_option("--streams", options.stream_count, "Threads, and files of the dataset")
      ->check(CLI::Range(1, 4096));
  add_size_option(command, "--file-size", options.file_size, "The size of each stream's file. Default: 256MiB");
  command.add_option("--writers", options.writer_count, "Threads that together write as much as the streams")
      ->check(CLI::Range(1, 16384));
  add_size_option(command, "--read-size", options.read_size, "The size of each random read. Default: 128KiB");
  command.add_option("--reads-per-second", options.reads_per_second, "The rate of random reads")
      ->check(CLI::Range(1, 1'000'000));
  add_duration_option(command, "--read-duration", options.read_duration, "How long to time random reads");
  command.add_option("--seed", options.seed, "Determines the data and the random reads");
}

void add_test_bed_options(CLI::App& command, bench::ThroughputOptions& options) {
  add_scratch_cluster_options(command, options.shape);
  add_settings_option(command, options.settings);
  command.add_option("--dir", options.directory, "Where to create the cluster's temporary directory");
  command.add_option("--log-dir", options.log_directory, "Where to keep the logs of the servers and the mounts");
  command.add_option("--mount-count", options.mount_count, "The number of clients")->check(CLI::Range(1, 4096));
  add_size_option(command, "--memory-limit", options.memory_limit, "The memory_limit of each mount");
  command.add_flag("--sparse-drives", options.has_sparse_drives, "Do not allocate the drive files in advance");
  command.add_option("--mounts", options.mounts, "Use these mounts of any running file system")
      ->delimiter(',')
      ->check(CLI::ExistingDirectory);
  const auto add_shell_option = [&](const char* name, std::string& value, const char* purpose) {
    command.add_option(name, value, fmt::format("A shell command that {}", purpose))->needs("--mounts");
  };
  add_shell_option("--remount-command", options.remount_command, "empties the clients' caches before each workload");
  add_shell_option("--server-pids-command", options.server_pids_command, "prints the servers' process ids");
  add_shell_option("--mount-pids-command", options.mount_pids_command, "prints the mount daemons' process ids");
}

}  // namespace

void add_throughput_command(CLI::App& bench_command) {
  const auto options = std::make_shared<bench::ThroughputOptions>();
  const auto is_json = std::make_shared<bool>(false);
  CLI::App& command = *bench_command.add_subcommand("throughput", "Time streams, checkpoints and random reads");
  command.option_defaults()->always_capture_default();
  add_workload_options(command, *options);
  add_test_bed_options(command, *options);
  command.add_flag("--json", *is_json, "Print JSON");
  set_action(command, [options, is_json] { return run_throughput(*options, *is_json); });
}

}  // namespace dcfs
