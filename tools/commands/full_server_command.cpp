#include "bench/full_server/full_server.h"
#include "commands/commands.h"

namespace dcfs {

void add_full_server_command(CLI::App& bench_command) {
  const auto options = std::make_shared<bench::FullServerOptions>();
  const auto is_json = std::make_shared<bool>(false);
  CLI::App& command = *bench_command.add_subcommand(
      "full-server", "Run one full-size server as a survivor among synthetic peers, and measure its rebuild");
  command.option_defaults()->always_capture_default();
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
