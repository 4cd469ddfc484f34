#include "bench/growth.h"
#include "commands/commands.h"

namespace dcfs {
namespace {

Status run_growth(const bench::GrowthOptions& options, bool is_json) {
  bench::RunState run;
  DCFS_ASSIGN_OR_RETURN(const nlohmann::ordered_json report, bench::run_growth(run, options));
  if (is_json) {
    print_json(report);
    return {};
  }
  const auto copied_bytes = report["copied_bytes"].get<uint64_t>();
  const auto get_p99 = [&](const char* phase) {
    return report[phase]["p99_ms"].is_null() ? 0 : report[phase]["p99_ms"].get<double>();
  };
  fmt::print("Copied      {} in {:.1f} s, {:.2f} times the minimum\n", format_size(copied_bytes),
             report["seconds"].get<double>(), copied_bytes / report["minimum_bytes"].get<double>());
  fmt::print("Reader p99  {:.1f} ms before, {:.1f} ms during the copy\n", get_p99("healthy"), get_p99("rebalancing"));
  return {};
}

}  // namespace

void add_growth_command(CLI::App& bench_command) {
  const auto options = std::make_shared<bench::GrowthOptions>();
  const auto is_json = std::make_shared<bool>(false);
  CLI::App& command = *bench_command.add_subcommand("growth", "Add servers under a read load, and time the copy");
  command.option_defaults()->always_capture_default();
  add_scratch_cluster_options(command, options->shape);
  add_settings_option(command, options->settings);
  command.add_option("--dir", options->directory, "Where to create the cluster's temporary directory");
  command.add_option("--added-servers", options->added_server_count, "The number of servers to add")
      ->check(CLI::Range(1, 1000));
  add_size_option(command, "--bytes-per-server", options->bytes_per_server, "File data for each original server");
  command.add_option("--read-load", options->read_load, "The readers' share of the original drives' bandwidth")
      ->check(CLI::Range(0.001, 1.0));
  add_duration_option(command, "--healthy-duration", options->healthy_duration, "How long to measure before adding");
  command.add_flag("--json", *is_json, "Print JSON");
  set_action(command, [options, is_json] { return run_growth(*options, *is_json); });
}

}  // namespace dcfs
