#include "bench/metadata/many_clients.h"
#include "bench/metadata/metadata_load.h"
#include "bench/metadata/small_files.h"
#include "commands/commands.h"

namespace dcfs {
namespace {

std::string format_cell(const nlohmann::ordered_json& value) {
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_number_float()) return value.dump();
  const auto number = value.get<double>();
  return fmt::format("{:.{}f}", number, number < 100 ? 3 : 0);
}

// Prints objects that have the same keys, the first of which is the name of the row.
void print_table(const nlohmann::ordered_json& rows) {
  constexpr size_t kNameWidth = 24;
  const auto print_line = [&](const nlohmann::ordered_json& row, bool is_header) {
    for (auto cell = row.begin(); cell != row.end(); ++cell) {
      const std::string text = is_header ? cell.key() : format_cell(*cell);
      fmt::print("{}", cell == row.begin() ? fmt::format("{:<{}}", text, kNameWidth)
                                           : fmt::format("  {:>{}}", text, cell.key().size()));
    }
    fmt::print("\n");
  };
  if (!rows.empty()) print_line(rows.front(), true);
  for (const nlohmann::ordered_json& row : rows) print_line(row, false);
}

// Adds a benchmark that creates a local cluster by default and reports a list of phases.
template <typename Options>
CLI::App& add_phased_command(CLI::App& parent, const std::string& name, const std::string& description,
                             const std::shared_ptr<Options>& options,
                             Result<nlohmann::ordered_json> (*run_benchmark)(bench::RunState&, const Options&)) {
  const auto is_json = std::make_shared<bool>(false);
  CLI::App& command = *parent.add_subcommand(name, description);
  command.option_defaults()->always_capture_default();
  add_scratch_cluster_options(command, options->shape);
  add_settings_option(command, options->settings);
  command.add_option("--dir", options->directory, "Where to create the cluster's temporary directory");
  command.add_flag("--json", *is_json, "Print JSON");
  set_action(command, [options, is_json, run_benchmark]() -> Status {
    bench::RunState run;
    DCFS_ASSIGN_OR_RETURN(const nlohmann::ordered_json phases, run_benchmark(run, *options));
    if (*is_json) {
      print_json({{"wrong_reads", run.get_wrong_read_count()},
                  {"failed_operations", run.get_failed_operation_count()},
                  {"valid", run.get_status().is_ok()},
                  {"phases", phases}});
    } else {
      print_table(phases);
    }
    return run.get_status();
  });
  return command;
}

void add_small_files_command(CLI::App& parent) {
  const auto options = std::make_shared<bench::SmallFilesOptions>();
  CLI::App& command = add_phased_command(parent, "small-files", "Time small files and 4 KiB writes through mounts",
                                         options, bench::run_small_files);
  command.add_option("--processes", options->process_count, "Callers, each with its own mount")
      ->check(CLI::Range(1, 256));
  command.add_option("--workloads", options->workloads, "What to run")
      ->delimiter(',')
      ->check(CLI::IsMember(bench::SmallFilesOptions::list_workloads()));
  command.add_option("--counts", options->counts, "Operations per process; each workload runs once with each")
      ->delimiter(',')
      ->check(CLI::Range(1, 10'000'000));
  command.add_option("--seed", options->seed, "Determines the data and the order of overwrites");
  command
      .add_option("--mounts", options->mounts,
                  "Use these mounts of any running file system, and leave the files there. Cold phases need three.")
      ->delimiter(',')
      ->check(CLI::ExistingDirectory);
}

void add_metadata_command(CLI::App& parent) {
  const auto options = std::make_shared<bench::MetadataLoadOptions>();
  CLI::App& command = add_phased_command(parent, "metadata", "Load the metadata shards from many client sessions",
                                         options, bench::run_metadata_load);
  command
      .add_option("--cluster-dir", options->cluster_directory, "Use this running local cluster, and leave the files")
      ->check(CLI::ExistingDirectory);
  command.add_option("--sessions", options->session_count, "Clients, each with its own connections")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--threads", options->thread_count, "Threads that run the clients")->check(CLI::Range(1, 256));
  command
      .add_option("--connect-concurrency", options->connect_concurrency, "Clients that start at once on each thread")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--writers", options->writer_count, "Operations in flight")->check(CLI::Range(1, 100'000));
  command.add_option("--directories", options->directory_count, "Directories that share the files")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--files", options->file_count, "Files to create");
  add_size_option(command, "--file-size", options->file_size, "Default: empty files");
  add_duration_option(command, "--idle-duration", options->idle_duration, "How long to measure the idle sessions");
}

void add_clients_command(CLI::App& parent) {
  const auto options = std::make_shared<bench::ManyClientsOptions>();
  CLI::App& command =
      add_phased_command(parent, "clients", "Start, idle, fail over and restore with thousands of clients", options,
                         bench::run_many_clients);
  command.add_option("--clients", options->client_count, "Readers, each with its own connections and an open file")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--writers", options->writer_count, "Clients that are killed with an open file")
      ->check(CLI::Range(1, 100'000));
  command
      .add_option("--processes", options->process_count,
                  "Processes that run the clients, with about three descriptors for each")
      ->check(CLI::Range(1, 100'000));
  add_duration_option(command, "--start-duration", options->start_duration, "The time in which all clients start");
  add_duration_option(command, "--phase-duration", options->phase_duration, "How long to measure each steady state");
}

}  // namespace

void add_metadata_bench_commands(CLI::App& bench_command) {
  add_small_files_command(bench_command);
  add_metadata_command(bench_command);
  add_clients_command(bench_command);
}

}  // namespace dcfs
