// Prints the time of a rebuild on uneven machines over its limit, in simulated time.
#include <CLI/CLI.hpp>

#include "simulation/system/support/uneven_rebuild.h"

int main(int argument_count, char** arguments) {
  using namespace dcfs;
  UnevenRebuildScenario scenario;
  const CLI::AsSizeValue size(/*kb_is_1000=*/false);
  CLI::App app("Simulates the loss of a server on uneven machines");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", scenario.seed);
  app.add_option("--servers", scenario.server_count)->check(CLI::Range(16, 1000));
  app.add_option("--drives", scenario.drives_per_server);
  app.add_option("--drive-size", scenario.drive_size)->transform(size);
  app.add_option("--piece-size", scenario.piece_size)->transform(size);
  app.add_option("--pieces-per-survivor", scenario.pieces_per_survivor);
  app.add_option("--bandwidth", scenario.bandwidth)->transform(size);
  app.add_flag("--limit-drives", scenario.are_drives_the_limit);
  app.add_option("--read-load", scenario.read_load);
  app.add_option("--slow-servers", scenario.slow_server_count);
  app.add_option("--slowdown", scenario.slowdown);
  app.add_flag("--slow-only-inbound", scenario.slows_only_inbound);
  app.add_option_function<int>("--slowdown-delay-s", [&](int seconds) { scenario.slowdown_delay = seconds * 1s; });
  app.add_option_function<int>("--second-loss-delay-s",
                               [&](int seconds) { scenario.second_loss_delay = seconds * 1s; });
  app.add_option_function<int>("--max-pause-ms", [&](int milliseconds) { scenario.max_pause = milliseconds * 1ms; });
  CLI11_PARSE(app, argument_count, arguments);

  const Result<UnevenRebuildFigures> figures = measure_uneven_rebuild(scenario);
  if (!figures.is_ok()) {
    fmt::print(stderr, "{}\n", figures.get_status().to_string());
    return 1;
  }
  const std::vector<double>& finish_seconds = figures->finish_seconds;
  fmt::print(
      "ratio {:.2f}: {:.1f} s, limit {:.1f} s; 50% of the workers {:.1f} s, 90% {:.1f} s; p99 ratio {:.2f}; "
      "link bytes {:.2f} (omission {:.2f}, failure {:.2f}, discarded {:.2f}), with headers and control {:.2f}\n",
      figures->get_limit_ratio(), figures->seconds, figures->limit_seconds, finish_seconds[finish_seconds.size() / 2],
      finish_seconds[finish_seconds.size() * 9 / 10], figures->p99_ratio, figures->link_bytes_per_rebuilt_byte,
      figures->received.omission, figures->received.failure, figures->received.discarded, figures->received.total);
}
