#include "bench/full_server/fair_server.h"
#include "bench/full_server/full_server.h"
#include "commands/commands.h"

namespace dcfs {
namespace {

void add_fair_server_command(CLI::App& bench_command) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  CLI::App& command = *bench_command.add_subcommand(bench::full_server::kFairServerCommand)->group("");
  command.add_option("CONFIG", *config_path)->required();
  set_action(command, [config_path] { return bench::full_server::run_fair_server(*config_path); });
}

}  // namespace

void add_full_server_command(CLI::App& bench_command) {
  add_fair_server_command(bench_command);
  const auto options = std::make_shared<bench::FullServerOptions>();
  const auto is_json = std::make_shared<bool>(false);
  CLI::App& command = *bench_command.add_subcommand(
      "full-server", "Run one full-size server as a survivor among synthetic peers, and measure its rebuild");
  command.option_defaults()->always_capture_default();
  const auto set_mode = [options](const std::string& mode) {
    options->mode = mode == "fair" ? bench::FullServerMode::kFair : bench::FullServerMode::kRelay;
  };
  command
      .add_option_function<std::string>("--mode", set_mode,
                                        "relay: an unmodified server, with drive files and peers that relay each byte. "
                                        "fair: model drives and no relay, which omits copies that real hardware does "
                                        "not make. Compare runs only within one mode.")
      ->check(CLI::IsMember({"relay", "fair"}))
      ->default_str("relay");
  command.add_option("--cores", options->core_count, "The server's cores. The load uses all others.")
      ->check(CLI::Range(1, 1024));
  command.add_option("--drives", options->drive_count, "The drives of each server")->check(CLI::Range(1, 64));
  command.add_option("--servers", options->server_count, "The cluster's servers before the loss")
      ->check(CLI::Range(12, 1000));
  command.add_option("--clients", options->client_count, "The reading clients")->check(CLI::Range(1, 10'000));
  command.add_option("--task-stripes", options->stripes_per_task, "Stripes per rebuild task. The drives grow with it.")
      ->check(CLI::Range(1, 4096));
  add_bandwidth_option(command, "--read-rate", options->read_rate,
                       "The bytes per second that clients read from the server");
  add_size_option(command, "--read-size", options->read_size, "The size of each read");
  add_bandwidth_option(command, "--rebuild-rate", options->rebuild_rate,
                       "Starts tasks for this many bytes per second, to measure the cost at a goal. 0: unlimited.");
  add_bandwidth_option(command, "--checkpoint-rate", options->checkpoint_rate,
                       "Adds a phase in which clients also write this many bytes per second");
  add_duration_option(command, "--connect-timeout", options->connect_timeout,
                      "The longest wait for the server to connect to all of its peers");
  add_duration_option(command, "--warm-up", options->warm_up_duration, "The unmeasured start of each phase");
  add_duration_option(command, "--duration", options->phase_duration, "The measured time of each phase");
  command.add_option("--dir", options->directory, "Where to create the temporary directory of the drives");
  command.add_option("--base-port", options->base_port, "The first port. It uses one per server, and two more.")
      ->check(CLI::Range(1, UINT16_MAX));
  command.add_option("--seed", options->seed, "Determines the data, the reads and the groups");
  add_plain_text_flag(command, options->is_network_trusted);
  command.add_flag("--json", *is_json, "Print JSON");
  set_action(command, [options, is_json]() -> Status {
    DCFS_ASSIGN_OR_RETURN(const auto report, bench::run_full_server(*options));
    if (*is_json) {
      print_json(report);
    } else {
      fmt::print("{}", bench::format_full_server(report));
    }
    return {};
  });
}

}  // namespace dcfs
